package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestHandoverToARemoteVoterIsNotRepeatedWhileTheOtherDisksAreSlow(t *testing.T) {
	const taskDuration, maxEpochCount = 700 * time.Millisecond, 5
	c := newWideAreaCluster(t)
	for range time.Minute / stepDuration {
		for _, v := range c.getVoters("ABCD") {
			v.isDiskStalled = v.task == nil || v.machine.now < v.machine.disk.startTime+taskDuration
		}
		c.runStep()
	}
	var err error
	if len(c.writers) > maxEpochCount {
		err = fmt.Errorf("%d epochs had a writer in one minute", len(c.writers))
	}
	knownbug.ExpectFailure(t, "K303", err, "epochs had a writer")
}
