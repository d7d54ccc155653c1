package test

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/transport"
)

// progressTimeout bounds every wait for something that must happen. It detects a
// hang, and is no measure of speed.
const progressTimeout = time.Minute

// scenario is a cluster of six voters and six replicas under a checked workload.
type scenario struct {
	t          *testing.T
	cluster    *devcluster.Cluster
	workload   checker.Workload
	run        *checker.Run
	faultCount int
	// faultStart is the instant just before the last injected fault could take effect, and injectionEnd the one at which it had.
	faultStart, injectionEnd time.Time
	// damaged names the nodes whose files the test has corrupted.
	damaged []string
	// removed names the voters that must exit, because they have lost their slots.
	removed []string
}

func getDefaultWorkload() checker.Workload {
	return checker.Workload{
		WriterCount:        selectSize(44, 4000),
		CounterClientCount: selectSize(11, 100),
		ReadInterval:       selectSize(50*time.Millisecond, 5*time.Millisecond),
		ValueSize:          selectSize(100, 256),
		Seed:               1,
		IsExclusive:        true,
	}
}

// startScenario returns once the workload is being saved.
func startScenario(t *testing.T) *scenario {
	s := startCluster(t, devcluster.Options{})
	s.startWorkload(getDefaultWorkload())
	return s
}

// startCluster fills in the directory, the executable and at least one replica for each region.
func startCluster(t *testing.T, options devcluster.Options) *scenario {
	if !*isFullSize {
		t.Parallel()
	}
	return startSerialCluster(t, options)
}

// startSerialCluster is for a test whose load would make others miss their time bounds.
func startSerialCluster(t *testing.T, options devcluster.Options) *scenario {
	startWatchdog(t)
	s := &scenario{t: t}
	directory := t.TempDir()
	t.Cleanup(func() { require.NoError(t, os.CopyFS(t.ArtifactDir(), os.DirFS(filepath.Join(directory, "logs")))) })
	var err error
	options.Directory, options.Executable, options.ReplicasPerRegion = directory, cmp.Or(options.Executable, executable), max(1, options.ReplicasPerRegion)
	s.cluster, err = devcluster.Start(s.newContext(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.cluster.Stop()) })
	return s
}

func (s *scenario) startWorkload(workload checker.Workload) {
	s.startWorkloadOn(s.listNodes(), workload)
}

func (s *scenario) startWorkloadOn(names []string, workload checker.Workload) {
	endpoints, closeEndpoints, err := checker.ConnectEndpoints(s.getNetwork(), s.getAddresses(names))
	require.NoError(s.t, err)
	s.t.Cleanup(closeEndpoints)
	s.workload = workload
	s.run, err = checker.Start(s.t.Context(), workload, endpoints)
	require.NoError(s.t, err)
	s.waitForWrites()
}

func (s *scenario) getNetwork() transport.Network {
	return transport.Network{Dialer: new(net.Dialer), TLS: s.cluster.GetNodes()[0].TLS}
}

func (s *scenario) newContext() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), progressTimeout)
	s.t.Cleanup(cancel)
	return ctx
}

// addReplica starts an empty replica, which the workload reads from at once.
func (s *scenario) addReplica(region string) string {
	nodes, err := s.cluster.AddReplicas(region, 1)
	require.NoError(s.t, err)
	connection, err := s.getNetwork().Connect(nodes[0].Address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { connection.Close() })
	s.run.AddEndpoint(checker.NewNodeEndpoint(nodes[0].Address, connection))
	return nodes[0].Name
}

// injectAction returns the names of the nodes that the action applied to.
func (s *scenario) injectAction(action devcluster.Action, targets ...string) []string {
	s.t.Helper()
	return s.injectFault(devcluster.Fault{Action: action, Targets: targets})
}

func (s *scenario) injectFault(fault devcluster.Fault) []string {
	s.t.Helper()
	nodes, start, err := s.cluster.InjectTimed(s.newContext(), fault)
	require.NoError(s.t, err)
	s.faultStart, s.injectionEnd = start, time.Now()
	s.logFault(fault, nodes)
	return devcluster.GetNames(nodes)
}

func (s *scenario) logFault(fault devcluster.Fault, nodes []devcluster.NodeSpec) {
	s.t.Logf("%s %s %v", time.Now().Format("15:04:05.000"), fault.Action, devcluster.GetNames(nodes))
	if !slices.Contains([]devcluster.Action{devcluster.ActionStart, devcluster.ActionResume, devcluster.ActionHeal}, fault.Action) {
		s.faultCount++
	}
}

// restartNodes starts the targets that are down, and waits until they have recovered.
func (s *scenario) restartNodes(targets ...string) {
	s.t.Helper()
	s.waitUntilServing(s.injectAction(devcluster.ActionStart, targets...)...)
}

// healFaults ends all faults of the network, disks and clocks, and waits for all nodes.
func (s *scenario) healFaults() {
	s.t.Helper()
	s.injectAction(devcluster.ActionHeal)
	s.waitUntilServing(s.listNodes()...)
}

func (s *scenario) waitUntilServing(names ...string) {
	s.t.Helper()
	require.NoError(s.t, s.cluster.WaitUntilServing(s.newContext(), names...))
}

func (s *scenario) waitForStatus(names []string, isReady func(*api.NodeStatus) bool) {
	s.t.Helper()
	require.NoError(s.t, s.cluster.WaitForStatus(s.newContext(), names, isReady))
}

// waitForWrites waits until more writes are saved than can have been in flight.
func (s *scenario) waitForWrites() {
	s.t.Helper()
	const incrementsInFlight = 20
	expectedCount := s.run.GetSavedCount() + 2*s.workload.WriterCount + incrementsInFlight
	require.Eventually(s.t, func() bool { return s.run.GetSavedCount() >= expectedCount }, progressTimeout, 10*time.Millisecond, "writes are not being saved")
}

// expectStaleNotice requires that the watches on all nodes hear of the last injected fault.
func (s *scenario) expectStaleNotice(names []string) {
	s.t.Logf("The fault took %v to inject, which counts toward the bound on notices", s.injectionEnd.Sub(s.faultStart).Round(time.Millisecond))
	s.run.ExpectStaleNotice(s.faultStart, s.getAddresses(names))
}

func (s *scenario) getAddresses(names []string) (addresses []string) {
	for _, name := range names {
		addresses = append(addresses, s.getNode(name).Address)
	}
	return addresses
}

func (s *scenario) getNode(name string) devcluster.NodeSpec {
	node, err := s.cluster.GetNode(name)
	require.NoError(s.t, err)
	return node
}

func (s *scenario) getStatus(name string) (status *api.NodeStatus) {
	s.waitForStatus([]string{name}, func(reported *api.NodeStatus) bool { status = reported; return true })
	return status
}

func (s *scenario) countInLog(name, text string) int {
	content, err := os.ReadFile(s.getNode(name).LogFile)
	require.NoError(s.t, err)
	return bytes.Count(content, []byte(text))
}

func (s *scenario) findWriter() string {
	writer, err := s.cluster.FindWriter(s.newContext())
	require.NoError(s.t, err)
	return writer.Name
}

// listNodes returns the names of all nodes but the excluded ones, voters first.
func (s *scenario) listNodes(excluded ...string) []string {
	return slices.DeleteFunc(devcluster.GetNames(s.cluster.GetNodes()), func(name string) bool { return slices.Contains(excluded, name) })
}

func (s *scenario) listVoters(excluded ...string) []string {
	return slices.DeleteFunc(s.listNodes(excluded...), func(name string) bool { return s.getNode(name).Role != devcluster.RoleVoter })
}

// checkPromises requires that no promise was violated and that no node crashed.
func (s *scenario) checkPromises() *checker.Report {
	s.t.Helper()
	report := checker.Check(s.run.Finish(progressTimeout))
	s.t.Logf("Faults: %d; slowest stale notice: %v\n%v", s.faultCount, report.SlowestNotice, report)
	if report.GetViolationCount() > 0 {
		s.t.Logf("Nodes: %+v", s.cluster.GetNodes())
	}
	require.Zero(s.t, report.GetViolationCount())
	require.ElementsMatch(s.t, s.removed, s.cluster.GetExitedNodes(), "nodes exited by themselves")
	// Repair from a peer would hide a faulty read path from the checker.
	for _, name := range s.listNodes(s.damaged...) {
		require.Zero(s.t, s.countInLog(name, "is corrupt"), "%s reported corruption on an intact disk", name)
	}
	for _, promise := range []checker.Promise{checker.PromiseDurability, checker.PromiseReadState, checker.PromiseWatches, checker.PromiseLinearizability} {
		require.Positive(s.t, report.GetResult(promise).CheckCount, "the workload did not exercise %q", promise)
	}
	return report
}
