package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
)

func TestProofAgeOfAVoterIncludesAPause(t *testing.T) {
	const pauseDuration = 800 * time.Millisecond
	manual := new(clock.Manual)
	opened, err := store.Open(store.Options{FS: faultfs.NewMemory(0), Directory: "store", Clock: manual})
	require.NoError(t, err)
	defer opened.Close()
	getSafeTime := func() time.Duration {
		defer manual.Advance(pauseDuration)
		return manual.GetElapsed()
	}
	voter := New(Options{IsVoter: true, GetVoterSafeTime: getSafeTime, Store: opened, Liveness: liveness.NewTracker(manual), Clock: manual})
	require.Equal(t, pauseDuration, time.Duration(voter.buildNodeStatus().ProofAgeNanos))
}
