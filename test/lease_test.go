package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

func TestLocksAndIncrementsUnderFaults(t *testing.T) {
	s, workload := startCluster(t, devcluster.Options{}), getDefaultWorkload()
	workload.WriterCount, workload.CounterClientCount, workload.IsExclusive = 6, 0, false
	workload.LockClientCount, workload.IncrementClientCount, workload.TTLClientCount = 4, selectSize(11, 500), 4
	s.startWorkload(workload)
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		s.injectFault(devcluster.Fault{Action: devcluster.ActionSkewClock, Targets: s.listVoters(), Skew: skew})
		time.Sleep(time.Second)
		killed := s.injectAction(devcluster.ActionKill, devcluster.TargetWriter)
		s.waitForWrites()
		s.injectAction(devcluster.ActionStart, killed...)
		require.NoError(t, s.cluster.WaitUntilServing(s.newContext(), killed...))
	}
	report := s.runRandomFaults(selectSize(5*time.Second, time.Minute))
	for _, promise := range []checker.Promise{checker.PromiseLocks, checker.PromiseLeases, checker.PromiseTTLs, checker.PromiseIncrements} {
		require.Positive(t, report.GetResult(promise).CheckCount, promise)
	}
}
