package test

import (
	"testing"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

// Every read and watch is compared with a journal in which each saved push is at one cursor, and no refused one is.
func TestPushesAreAtomicThroughAFailedSyncAndAKilledWriter(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	workload := getDefaultWorkload()
	workload.PushClientCount, workload.WriterCount, workload.CounterClientCount = selectSize(1, 8), selectSize(11, 400), 0
	s.startWorkloadOn(selectSize([]string{"us-east-replica-1", "eu-west-voter-1", "ap-south-replica-1"}, s.listNodes()), workload)
	for range selectSize(1, 5) {
		s.failSync(s.findWriter())
		s.waitForWrites()
		s.healFaults()
		writer := s.injectAction(devcluster.ActionKill, devcluster.TargetWriter)
		s.waitForWrites()
		s.restartNodes(writer...)
	}
	s.checkPromises()
}
