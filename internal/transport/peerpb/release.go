package peerpb

import "fmt"

// ConversionStep is the remedy for a cluster of format version 1 or 2.
const ConversionStep = "stop all nodes, then start each on this release, which converts their data (docs/upgrading.md)"

// NewReleaseError returns the refusal of a peer that cannot read batch.MinRunningFormatVersion. Its data still opens.
func NewReleaseError(peer string) error {
	return fmt.Errorf("%s runs release 0.1.0 or 0.2.0, which this release does not work with; %s", peer, ConversionStep)
}
