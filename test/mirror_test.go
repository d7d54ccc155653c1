package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

// startMirrorScenario has 24 mirrors, or 5,000 at full size.
func startMirrorScenario(t *testing.T) *scenario {
	s, workload := startCluster(t, devcluster.Options{}), getDefaultWorkload()
	workload.WriterCount, workload.MirrorCount = selectSize(44, 500), selectSize(24, 5000)
	s.startWorkload(workload)
	require.Len(t, s.run.ListMirrorNames(), workload.MirrorCount)
	return s
}

// F1: no mirror shows the failed write, and each is told within 2 s.
func TestWriterSyncFailsBesideMirrors(t *testing.T) {
	s := startMirrorScenario(t)
	s.failWriterSync()
	s.run.ExpectStaleNotice(s.faultStart, s.run.ListMirrorNames())
	s.waitForWrites()
	// About half of the failed batches hold no first attempt. The next fault waits, so that its notices cannot count for the first one.
	time.Sleep(outageDuration)
	for s.faultCount < maxSyncFailureCount && !s.run.HasStorageRefusal() {
		s.waitUntilServing(s.listVoters()...)
		s.failSync(s.findWriter())
		s.waitForWrites()
	}
	report := s.checkPromises()
	require.Positive(t, report.Writes[refusedByStorage])
	require.Equal(t, s.workload.MirrorCount, report.GetResult(checker.PromiseStaleNotices).CheckCount)
	require.Positive(t, report.GetResult(checker.PromiseMirrors).CheckCount)
}

func TestWriterFailoverMakesNoMirrorRefuseARead(t *testing.T) {
	s := startMirrorScenario(t)
	for _, fault := range [][2]devcluster.Action{{devcluster.ActionKill, devcluster.ActionStart}, {devcluster.ActionPause, devcluster.ActionResume}} {
		writer, _ := s.failWriterWithAction(fault[0], fault[1])
		s.run.ExpectStaleNotice(s.faultStart, s.run.ListMirrorNames())
		s.waitForWrites()
		time.Sleep(time.Until(s.faultStart.Add(mirrorLeaseDuration))) // Every lease from before the fault ends while the old writer is away.
		s.waitUntilServing(s.injectAction(fault[1], writer)...)
	}
	report := s.checkPromises()
	require.Zero(t, report.FailedReads[checker.RefusedMirrorRead])
	require.Positive(t, report.GetResult(checker.PromiseConfirmations).CheckCount)
}

const mirrorLeaseDuration = 5 * time.Second

func openMirror(t *testing.T, options client.MirrorOptions) *client.Mirror {
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	mirror, err := client.OpenMirror(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { mirror.Close() })
	return mirror
}

// forbidRefusals fails the test if mirror refuses reads before the returned function is called.
func forbidRefusals(t *testing.T, mirror *client.Mirror) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var watch errgroup.Group
	watch.Go(func() error {
		for update := range mirror.Watch(ctx) {
			if update.Refusal != nil {
				return update.Refusal
			}
		}
		return nil
	})
	return func() {
		cancel()
		assert.NoError(t, watch.Wait())
	}
}

func (s *scenario) connectClient(names ...string) *client.Client {
	connected, err := client.New(client.Options{Endpoints: s.getAddresses(names)})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { connected.Close() })
	return connected
}

func TestMirrorsSpreadOverARegionAndOutliveItsReplicas(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	added, err := s.cluster.AddReplicas("eu-west", 2)
	require.NoError(t, err)
	replicas := append(devcluster.GetNames(added), "eu-west-replica-1")
	s.waitUntilServing(replicas...)
	options := client.MirrorOptions{Endpoints: s.getAddresses(replicas[:1]), Prefixes: []string{"policy/"}}
	var mirrors []*client.Mirror
	for len(mirrors) < selectSize(60, 3000) {
		mirrors = append(mirrors, openMirror(t, options))
		defer forbidRefusals(t, mirrors[len(mirrors)-1])()
	}
	for _, name := range replicas {
		require.Greater(t, int(s.getStatus(name).MirrorCount), len(mirrors)/20, name)
	}

	writer := s.connectClient("us-east-replica-1")
	for index, action := range []devcluster.Action{devcluster.ActionStop, devcluster.ActionKill} {
		s.injectAction(action, replicas[index])
		cursor, err := writer.Put(s.newContext(), "policy/key", fmt.Append(nil, index))
		require.NoError(t, err)
		for _, mirror := range mirrors {
			_, err := mirror.WaitForCursor(s.newContext(), cursor)
			require.NoError(t, err)
		}
	}
	require.Len(t, mirrors, int(s.getStatus(replicas[2]).MirrorCount))
}

func TestCutOffRegionRefusesLeasedReadsAndStartsStaleMirrors(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	cursor, err := s.connectClient("ap-south-replica-1").Put(s.newContext(), "policy/key", nil)
	require.NoError(t, err)
	options := client.MirrorOptions{Endpoints: s.getAddresses([]string{"ap-south-replica-1"}), Prefixes: []string{"policy/"}}
	leased := openMirror(t, options)

	s.injectAction(devcluster.ActionIsolate, "ap-south")
	time.Sleep(mirrorLeaseDuration)
	_, err = leased.Get("policy/key")
	require.ErrorIs(t, err, client.ErrLeaseExpired)
	options.AllowStale = true
	stale := openMirror(t, options)
	result, err := stale.Get("policy/key")
	require.NoError(t, err)
	require.Equal(t, cursor, result.Version)
	require.True(t, result.Stale)

	cursor, err = s.connectClient("us-east-replica-1").Delete(s.newContext(), "policy/key")
	require.NoError(t, err)
	s.healFaults()
	for _, mirror := range []*client.Mirror{leased, stale} {
		view, err := mirror.WaitForCursor(s.newContext(), cursor)
		require.NoError(t, err)
		record, err := view.Get("policy/key")
		require.NoError(t, err)
		require.Zero(t, record.Version)
	}
}
