package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// After a snapshot, a subscriber that has the other 4 MiB would fetch only the edited value of 8 KiB.
func TestReplayOfOneBusyKeyCostsLittleMoreThanItsValue(t *testing.T) {
	const maxReplaySize = 100 * 8 << 10
	f := newLargeRetentionFixture(t, 4<<20, 100)
	firstEditIndex := f.source.GetHead().Index + 1
	for range 1500 {
		f.applyEdit(f.model.drawBytes(900))
	}
	f.advanceTime(10 * time.Second)
	replaySize := 0
	if f.source.GetPackedDeltas(firstEditIndex) != nil { // Otherwise the subscriber takes a snapshot.
		for index := firstEditIndex; index <= f.source.GetHead().TrimIndex; index++ {
			replaySize += len(f.source.GetPackedDeltas(index))
		}
	}
	var err error
	if replaySize > maxReplaySize {
		err = fmt.Errorf("the replay has %d bytes, expected at most %d", replaySize, maxReplaySize)
	}
	knownbug.ExpectFailure(t, "K1024", err, "the replay has")
}
