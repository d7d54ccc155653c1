package test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

var (
	recoveryRate       = flag.Int("recovery-rate", 0, "writes per second in TestClusterRecoversFromEachFaultUnderLoad (default: skip it)")
	recoveryWatchCount = flag.Int("recovery-watches", 5000, "watches in that test, beside a tenth as many clients and mirrors")
	recoveryOutage     = flag.Duration("recovery-outage", 20*time.Second, "length of each fault in that test")
)

const (
	loadServiceCount, loadKeysPerService = 40_000, 5
	loadValueSize                        = 200
	watchesPerClient                     = 10
	// One write in editInterval changes editSize bytes of one of its client's documents.
	editInterval, documentCount, documentSize, editSize = 10, 10, 15_000, 100
	importValueSize, importWindowLength                 = 15_000, 1000
	// steadyDuration is how long the cluster must save the whole load, after everything has caught up.
	steadyDuration = 3 * time.Second
)

// constantLoad writes at a fixed rate whatever the results are, and follows the writes with watches and mirrors.
type constantLoad struct {
	*scenario
	ctx     context.Context
	workers sync.WaitGroup
	// writers has one client for each region.
	writers []*client.Client
	// failureCount counts the writes that were refused, or had no result within steadyDuration.
	failureCount atomic.Int64
	// watchCursors has the cursor of each watch's last update, or 0 if that was stale.
	watchCursors []atomic.Uint64
	mirrors      []*client.Mirror
	// watchers has the clients of the watches, which read no update while watchGate is locked.
	watchers  []*client.Client
	watchGate sync.RWMutex
}

func formatServicePrefix(index int) string { return fmt.Sprintf("load/%06d/", index%loadServiceCount) }

// startConstantLoad writes through one replica of each region. The watches and mirrors use the first of observed that works.
func startConstantLoad(s *scenario, observed []string) *constantLoad {
	ctx, cancel := context.WithCancel(s.t.Context())
	l := &constantLoad{scenario: s, ctx: ctx, watchCursors: make([]atomic.Uint64, *recoveryWatchCount)}
	regions := s.cluster.GetTopology().Regions
	for _, region := range regions {
		writer := l.connectSecurely(s.listReplicas(region))
		l.writers = append(l.writers, writer)
		l.workers.Go(func() { l.runWriter(writer, region, float64(*recoveryRate)/float64(len(regions))) })
	}
	for firstIndex := 0; firstIndex < len(l.watchCursors); firstIndex += watchesPerClient {
		watcher := l.connectSecurely(observed)
		l.watchers = append(l.watchers, watcher)
		for index := firstIndex; index < min(firstIndex+watchesPerClient, len(l.watchCursors)); index++ {
			l.workers.Go(func() { l.runWatch(watcher, index) })
		}
		options := client.MirrorOptions{Endpoints: s.getAddresses(observed), TLS: s.getNetwork().TLS, Prefixes: []string{formatServicePrefix(firstIndex)}}
		l.mirrors = append(l.mirrors, openMirror(s.t, options))
	}
	s.t.Cleanup(func() { // It precedes the closing of the clients.
		cancel()
		l.workers.Wait()
	})
	return l
}

func (l *constantLoad) connectSecurely(names []string) *client.Client {
	connected, err := client.New(client.Options{Endpoints: l.getAddresses(names), TLS: l.getNetwork().TLS, GetConnections: 1})
	require.NoError(l.t, err)
	l.t.Cleanup(func() { connected.Close() })
	return connected
}

func (l *constantLoad) runWriter(writer *client.Client, region string, ratePerSecond float64) {
	documents := make([]byte, documentCount*documentSize)
	_, _ = rand.Read(documents) // It never fails.
	for sentCount, startTime := 0, time.Now(); l.ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		for ; float64(sentCount) < time.Since(startTime).Seconds()*ratePerSecond && l.ctx.Err() == nil; sentCount++ {
			key, value := fmt.Sprint(formatServicePrefix(mathrand.N(loadServiceCount)), mathrand.N(loadKeysPerService)), make([]byte, loadValueSize)
			_, _ = rand.Read(value) // It never fails.
			if sentCount%editInterval == 0 {
				index := mathrand.N(documentCount)
				document := documents[index*documentSize:][:documentSize]
				copy(document[mathrand.N(documentSize-editSize):], value[:editSize])
				key, value = fmt.Sprint("documents/", region, "/", index), slices.Clone(document)
			}
			// The deadline counts from when the write was due, so a client that blocks does not lower the load unnoticed.
			ctx, cancel := context.WithDeadline(l.ctx, startTime.Add(time.Duration(float64(sentCount)/ratePerSecond*float64(time.Second))+steadyDuration))
			writer.TransactAsync(ctx, client.Transaction{Operations: []client.Operation{client.NewPut(key, value)}}, func(_ uint64, err error) {
				if cancel(); err != nil {
					l.failureCount.Add(1)
				}
			})
		}
	}
}

func (l *constantLoad) runWatch(watcher *client.Client, index int) {
	for update, err := range watcher.Watch(l.ctx, formatServicePrefix(index), 0) {
		if l.ctx.Err() != nil || !assert.NoError(l.t, err, "watch %d has ended", index) {
			return
		}
		if update.Stale {
			update.Cursor = 0
		}
		l.watchGate.RLock()
		l.watchCursors[index].Store(update.Cursor)
		l.watchGate.RUnlock()
	}
}

// runImport writes through the named nodes as fast as they allow, for duration.
func (l *constantLoad) runImport(names []string, duration time.Duration) {
	ctx, cancel := context.WithTimeout(l.ctx, duration)
	defer cancel()
	importer, slots := l.connectSecurely(names), make(chan struct{}, importWindowLength)
	for index := 0; ctx.Err() == nil; index++ {
		slots <- struct{}{}
		value := make([]byte, importValueSize)
		_, _ = rand.Read(value) // It never fails.
		put := client.NewPut(fmt.Sprint("import/", index%importWindowLength), value)
		importer.TransactAsync(ctx, client.Transaction{Operations: []client.Operation{put}}, func(uint64, error) { <-slots })
	}
}

// listRelays returns those of replicas that follow a voter.
func (l *constantLoad) listRelays(replicas []string) []string {
	relays := slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return !slices.Contains(l.listVoters(), l.getStatus(name).Upstream) })
	require.NotEmpty(l.t, relays)
	return relays
}

// waitForRecovery requires that every part returns to its state without a fault, and logs when each had.
func (l *constantLoad) waitForRecovery(name string) {
	startTime, report := time.Now(), name+":"
	recordPart := func(part string) {
		report += fmt.Sprintf(" %s %v,", part, time.Since(startTime).Round(100*time.Millisecond))
	}
	waitForPart := func(part string, isRecovered func() bool) {
		require.Eventually(l.t, isRecovered, 2*progressTimeout, 50*time.Millisecond, "%s %s have not recovered", report, part)
		recordPart(part)
	}
	var cursor uint64
	waitForPart("writes", func() bool {
		ctx, cancel := context.WithTimeout(l.ctx, steadyDuration)
		defer cancel()
		return !slices.ContainsFunc(l.writers, func(writer *client.Client) bool {
			var err error
			cursor, err = writer.Put(ctx, "load/marker", nil)
			return err != nil
		})
	})
	l.waitUntilServing(l.listNodes()...)
	l.waitForStatus(l.listNodes(), func(status *api.NodeStatus) bool { return status.Cursor >= cursor })
	recordPart("nodes")
	waitForPart("watches", func() bool {
		for index := range l.watchCursors {
			if l.watchCursors[index].Load() < cursor {
				return false
			}
		}
		return true
	})
	waitForPart("mirrors", func() bool {
		return !slices.ContainsFunc(l.mirrors, func(mirror *client.Mirror) bool {
			view, err := mirror.GetView()
			return err != nil || view.Stale || view.Cursor < cursor
		})
	})
	waitForPart("clients", func() bool {
		ctx, cancel := context.WithTimeout(l.ctx, steadyDuration)
		defer cancel()
		return !slices.ContainsFunc(l.watchers, func(watcher *client.Client) bool {
			record, err := watcher.Get(ctx, "load/marker")
			return err != nil || record.Version < cursor
		})
	})
	failureCount, failureTime := l.failureCount.Load(), time.Now()
	waitForPart("the whole load", func() bool {
		if count := l.failureCount.Load(); count != failureCount {
			failureCount, failureTime = count, time.Now()
		}
		return time.Since(failureTime) >= steadyDuration
	})
	l.t.Logf("%s %d failed writes so far", report, failureCount)
}

// The load never falls, so a backlog that costs more to clear than it did to avoid never ends.
func TestClusterRecoversFromEachFaultUnderLoad(t *testing.T) {
	if *recoveryRate == 0 {
		t.Skip("it needs -recovery-rate, and -full for more than 5 minutes")
	}
	const region, voter = "ap-south", "eu-west-voter-1" // The region has no voter.
	s := startSerialCluster(t, devcluster.Options{UsesTLS: true})
	added, err := s.cluster.AddReplicas(region, 2)
	require.NoError(t, err)
	s.waitUntilServing(devcluster.GetNames(added)...)
	replicas := s.listReplicas(region)
	slices.Reverse(replicas)
	workload := getDefaultWorkload()
	workload.WriterCount, workload.CounterClientCount, workload.ReadInterval = 44, 11, 50*time.Millisecond
	workload.MirrorCount, workload.IsExclusive = 24, false
	s.startWorkload(workload)
	load := startConstantLoad(s, replicas)
	load.waitForRecovery("without a fault")

	for _, fault := range []struct {
		action, repair devcluster.Action
		targets        []string
	}{
		{devcluster.ActionPause, devcluster.ActionResume, replicas[:1]},
		{devcluster.ActionStop, devcluster.ActionStart, replicas[:2]},
		{devcluster.ActionIsolate, devcluster.ActionHeal, []string{region}},
		{devcluster.ActionWipe, devcluster.ActionStart, []string{region}},
		{devcluster.ActionIsolate, devcluster.ActionHeal, []string{"eu-west"}},
		{devcluster.ActionKill, devcluster.ActionStart, []string{devcluster.TargetWriter}},
		{devcluster.ActionSlowDisk, devcluster.ActionHeal, []string{voter}},
		{devcluster.ActionWipe, devcluster.ActionStart, []string{voter}},
	} {
		names := s.injectAction(fault.action, fault.targets...)
		time.Sleep(*recoveryOutage)
		if fault.repair == devcluster.ActionHeal {
			names = nil
		}
		s.injectAction(fault.repair, names...)
		load.waitForRecovery(fmt.Sprint(fault.action, fault.targets))
	}

	relays := s.injectAction(devcluster.ActionKill, load.listRelays(replicas)...)
	time.Sleep(*recoveryOutage)
	s.injectAction(devcluster.ActionStart, relays...)
	load.waitForRecovery("kill the relays")

	s.injectFault(devcluster.Fault{Action: devcluster.ActionLimitBandwidth, Targets: []string{region}, BandwidthMbit: 1})
	time.Sleep(*recoveryOutage)
	s.injectAction(devcluster.ActionHeal)
	load.waitForRecovery("narrow the region's links")

	load.watchGate.Lock()
	time.Sleep(*recoveryOutage)
	load.watchGate.Unlock()
	load.waitForRecovery("stall the watches")

	load.runImport(replicas, *recoveryOutage)
	load.waitForRecovery("import")

	s.injectAction(devcluster.ActionIsolate, region)
	writer := s.injectAction(devcluster.ActionKill, devcluster.TargetWriter)
	time.Sleep(*recoveryOutage)
	s.injectAction(devcluster.ActionHeal)
	s.injectAction(devcluster.ActionStart, writer...)
	load.waitForRecovery("isolate the region and kill the writer")
	s.checkPromises()
}
