package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestVotersThatPreferEachOthersRegionSettleOnOneWriter(t *testing.T) {
	c := newWideAreaCluster(t)
	c.preferredRegion = "west"
	for _, name := range []string{"A", "B"} {
		c.restartProcesses(name)
		c.advanceTime(5 * time.Second)
	}
	epochCount := len(c.writers)
	c.advanceTime(30 * time.Second)
	var err error
	if handoverCount := len(c.writers) - epochCount; handoverCount > 1 {
		err = fmt.Errorf("the writer changed %d times in 30 s", handoverCount)
	}
	knownbug.ExpectFailure(t, "K898", err, "the writer changed")
}
