package sim

import (
	"testing"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// A change of the simulated schedule also makes this seed pass, so find the cause before removing the known issue.
func TestLeaseClockStopsOnlyDuringAnOutage(t *testing.T) {
	_, err := Run(105553896270681, nil)
	knownbug.ExpectFailure(t, "K464", err, "stops the lease clock")
}
