package voter_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestFailedVoterAnswersWritesWhileItReopensAStalledDisk(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	_, followers := c.splitRoles()
	failed, stallEnded := followers[0], make(chan struct{})
	endStall := sync.OnceFunc(func() { close(stallEnded) })
	defer endStall()
	var hasFailed, isReopening atomic.Bool
	failed.fs.SetHook(func(operation faultfs.Operation, path string) error {
		if operation != faultfs.OperationSync || !strings.HasPrefix(path, "/data/wal") {
			return nil
		}
		if !hasFailed.Swap(true) {
			return syscall.EIO
		}
		if failed.voter.GetStatus().Failed {
			isReopening.Store(true)
			<-stallEnded
		}
		return nil
	})
	testnode.WaitUntil(t, "the voter reopens its log", isReopening.Load)
	for range 3 {
		require.NoError(t, failed.forwarder.Write(testnode.NewContext(t), forward.Request{Transaction: txn.New(txn.NewPut([]byte("key"), nil))}).Err)
	}
	endStall()
	c.waitForAdmission(c.nodes...)
}
