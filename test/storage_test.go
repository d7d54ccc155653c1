package test

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

const (
	refusedByStorage    = "refused: storage_failed"
	maxSyncFailureCount = 40
	// A joiner copies preloadedBytes at copyBytesPerSecond, so it stays in mid-bootstrap until that limit is lifted.
	preloadedBytes     = 16 << 20
	copyBytesPerSecond = 16 << 10
)

// F1, with the failure on the writer.
func TestWriterSyncFailsDuringBootstrap(t *testing.T) {
	startBootstrapScenario(t).checkFailedSyncsOfTheWriter()
}

func (s bootstrapScenario) checkFailedSyncsOfTheWriter() {
	s.failWriterSync()
	s.expectStaleNotice(s.listNodes())
	s.waitForWrites()
	// Only a first attempt is refused with storage_failed, and about half of the failed batches hold none.
	// The next fault waits, so that its stale notices cannot count for the first one.
	time.Sleep(outageDuration)
	for s.faultCount < maxSyncFailureCount && !s.run.HasStorageRefusal() {
		s.waitUntilServing(s.listVoters()...)
		s.failSync(s.findWriter())
		s.waitForWrites()
	}
	report := s.finishAfterRestart()
	require.Positive(s.t, report.Writes[refusedByStorage])
	require.Positive(s.t, report.GetResult(checker.PromiseStaleNotices).CheckCount)
}

// F1, with the failure on another voter: the quorum still saves every write.
func TestOtherVoterSyncFailsDuringBootstrap(t *testing.T) {
	s := startBootstrapScenario(t)
	s.failSync(s.listVoters(s.findWriter())[1])
	s.waitForWrites()
	require.Zero(t, s.finishAfterRestart().Writes[refusedByStorage])
}

// F1, with the failure on a majority that excludes the writer, so the batch has
// been shipped and only two voters hold it.
func TestMajoritySyncFailsDuringBootstrap(t *testing.T) {
	s := startBootstrapScenario(t)
	s.failSync(s.listVoters(s.findWriter())[1:]...)
	s.expectStaleNotice(s.listNodes())
	s.waitForWrites()
	require.Positive(t, s.finishAfterRestart().GetResult(checker.PromiseStaleNotices).CheckCount)
}

// The refused writes are intact on the disk of the voter with the longest log,
// and no node has had time to repair it.
func TestRefusedWritesStayAbsentAfterAnImmediateRestart(t *testing.T) {
	s := startScenario(t)
	for range selectSize(1, 3) {
		writer := s.findWriter()
		// The others must not start an epoch that supersedes the writer's log.
		s.injectAction(devcluster.ActionSlowDisk, s.listVoters(writer)...)
		s.failSync(writer)
		time.Sleep(150 * time.Millisecond) // The refusals reach the farthest region.
		s.injectAction(devcluster.ActionKill, s.listNodes()...)
		s.injectAction(devcluster.ActionHeal)
		s.restartNodes(s.listNodes()...)
		s.waitForWrites()
	}
	s.checkPromises()
}

// failSync returns once a sync has failed on each target.
func (s *scenario) failSync(targets ...string) {
	s.t.Helper()
	errorCounts := make(map[string]int)
	for _, name := range targets {
		errorCounts[name] = s.countInLog(name, syscall.EIO.Error())
	}
	for _, name := range s.injectAction(devcluster.ActionFailSync, targets...) {
		require.Eventually(s.t, func() bool { return s.countInLog(name, syscall.EIO.Error()) > errorCounts[name] },
			progressTimeout, 5*time.Millisecond, "no sync failed on %s", name)
	}
}

func TestFullDiskLosesNoSavedWrite(t *testing.T) {
	s := startScenario(t)
	full := s.injectAction(devcluster.ActionFillDisk, devcluster.TargetWriter, "ap-south")
	s.waitForWrites()
	// A node that starts on a full disk waits for space, with or without its data.
	for _, action := range []devcluster.Action{devcluster.ActionKill, devcluster.ActionWipe} {
		s.injectAction(devcluster.ActionStart, s.injectAction(action, full...)...)
	}
	s.healFaults()

	s.injectAction(devcluster.ActionFillDisk, s.listNodes()...)
	s.expectStaleNotice(s.listNodes())
	time.Sleep(outageDuration)
	s.healFaults()
	s.waitForWrites()
	s.checkPromises()
}

// bootstrapScenario is a scenario with replicas in mid-bootstrap: some still copy the index, and none is complete.
type bootstrapScenario struct {
	*scenario
	joiners []string
}

func startBootstrapScenario(t *testing.T) bootstrapScenario {
	workload := getDefaultWorkload()
	// Each of 61 nodes stores every write on one disk, and streams it to the checker.
	workload.WriterCount, workload.ValueSize, workload.ReadInterval = selectSize(44, 500), 100, 50*time.Millisecond
	return startBootstrapWorkload(t, workload)
}

func startBootstrapWorkload(t *testing.T, workload checker.Workload) bootstrapScenario {
	s := bootstrapScenario{scenario: startCluster(t, devcluster.Options{})}
	s.preloadValues()
	s.startWorkload(workload)

	s.cluster.SetReplicaFlags("--copy-rate-limit", strconv.Itoa(copyBytesPerSecond))
	regions := s.cluster.GetTopology().Regions
	for index := range selectSize(6, 50) {
		s.joiners = append(s.joiners, s.addReplica(regions[index%len(regions)]))
	}
	s.waitForStatus(s.joiners[:1], func(status *api.NodeStatus) bool { return status.Serving })
	return s
}

func (s bootstrapScenario) preloadValues() {
	const valueSize, valuesPerWrite = 4 << 10, 512
	goClient, err := client.New(client.Options{Endpoints: devcluster.GetAddresses(s.cluster.GetNodes())})
	require.NoError(s.t, err)
	defer goClient.Close()
	var transaction client.Transaction
	for index := range preloadedBytes / valueSize {
		value := make([]byte, valueSize)
		rand.Read(value)
		transaction.Operations = append(transaction.Operations, client.NewPut(fmt.Sprint("preloaded/", index), value))
		if len(transaction.Operations) == valuesPerWrite {
			_, err := goClient.Transact(s.newContext(), transaction)
			require.NoError(s.t, err)
			transaction.Operations = nil
		}
	}
}

// finishAfterRestart requires that all joiners are still in mid-bootstrap. It
// restarts every node, and lets the joiners complete.
func (s bootstrapScenario) finishAfterRestart() *checker.Report {
	s.waitUntilServing(s.joiners...)
	for _, name := range s.joiners {
		require.False(s.t, s.getStatus(name).Complete, "%s has finished its bootstrap", name)
	}
	s.cluster.SetReplicaFlags()
	s.restartNodes(s.injectAction(devcluster.ActionKill, s.listNodes()...)...)
	s.waitForStatus(s.joiners, func(status *api.NodeStatus) bool { return status.Complete })
	s.waitForWrites()
	report := s.checkPromises()
	runCommand(s.t, exitSuccess, "verify", "--endpoint", s.cluster.GetNodes()[0].Address)
	return report
}
