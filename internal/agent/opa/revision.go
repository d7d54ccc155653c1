package opa

import (
	"fmt"
	"strconv"
	"strings"
)

const revisionFormat = "%d-%x-%x-%d-%s"

// revision is both the ETag of a bundle and the revision in its manifest. OPA's polls carry no other identity.
type revision struct {
	cursor uint64
	// runID identifies the agent's process, and consumerID the OPA within that process.
	runID, consumerID uint64
	// sequence counts the offers of the process.
	sequence  uint64
	clusterID string
	// validUntilMillis is the Unix time at which the bundle expires. It is 0 in a revision of 0.4.0.
	validUntilMillis int64
}

func (r revision) String() string {
	return fmt.Sprintf(revisionFormat+".%d", r.cursor, r.runID, r.consumerID, r.sequence, r.clusterID, r.validUntilMillis)
}

// parseRevision returns the zero value for text that no agent has made.
func parseRevision(text string) (r revision) {
	text, validUntil, _ := strings.Cut(text, ".")
	r.validUntilMillis, _ = strconv.ParseInt(validUntil, 10, 64) // Without a number, the bundle counts as expired.
	if _, err := fmt.Sscanf(text, revisionFormat, &r.cursor, &r.runID, &r.consumerID, &r.sequence, &r.clusterID); err != nil {
		return revision{}
	}
	return r
}

// parseIfNoneMatch returns the active revision. With superseded_etag_ttl_seconds, OPA lists earlier ones after it.
func parseIfNoneMatch(header string) revision {
	first, _, _ := strings.Cut(header, ",")
	return parseRevision(strings.Trim(strings.TrimPrefix(first, "W/"), `"`))
}
