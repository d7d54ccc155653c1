package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/etcd"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var (
	cgroupDirectory = flag.String("cgroup", "", "memory cgroup in which TestEveryRouteStaysWithinAMemoryCap may create one for each node (default: only check their peak sizes)")
	loadsWriter     = flag.Bool("load-writer", false, "make TestEveryRouteStaysWithinAMemoryCap call the writer instead of a replica")
)

// TestEveryRouteStaysWithinAMemoryCap puts each of listRouteLoads on each of listRoutes. No node may exceed
// memoryCap, another client's calls must succeed meanwhile, and the node must release everything afterwards.
func TestEveryRouteStaysWithinAMemoryCap(t *testing.T) {
	s := startSerialCluster(t, devcluster.Options{UsesTLS: true, OmitsFaultLayer: true, Executable: writeCappedExecutable(t), VoterHistory: testcluster.History})
	targetName := "us-east-replica-1"
	if *loadsWriter {
		targetName = s.findWriter()
	}
	f := newRouteFixture(s, targetName)
	for _, r := range listRoutes(t) {
		t.Run(r.httpMethod+strings.ReplaceAll(r.path, "/", "_"), func(t *testing.T) {
			// A route that does nothing but refuse gets less.
			isRefused, divisor := f.checkCoverage(t, r), selectSize(1000, 1)
			if isRefused {
				divisor = selectSize(10_000, 100)
			}
			for _, load := range listRouteLoads() {
				load.form.isPadded = load.form.isPadded && (*isFullSize || !isRefused)
				f.runLoad(t, r, load.divideSize(divisor), selectSize(0, 3*time.Second)/time.Duration(divisor))
			}
			f.waitUntilReleased(t)
		})
	}
	t.Run("together", f.runLoadsTogether)
	checkPeakSizes(t, s)
}

// TestClusterStateOfFormatVersion3StaysWithinAMemoryCap covers the one route that later format versions refuse.
func TestClusterStateOfFormatVersion3StaysWithinAMemoryCap(t *testing.T) {
	const targetName = "us-east-replica-1"
	s, installThisRelease := startReleaseCluster(t, previousReleaseCommit)
	installThisRelease()
	s.restartNodes(s.injectAction(devcluster.ActionStop, targetName)...)
	f, r := newRouteFixture(s, targetName), findGRPCRoute(t, "tidemark.v1.Tidemark.GetClusterState")
	single := routeLoad{form: requestForm{shape: ordinaryShape}, callCount: 1, connectionCount: 1}
	require.Contains(t, collectOutcomes(t, f.newRouteClient(t, r, single), func() {}), "OK")
	divisor := selectSize(1000, 1)
	for _, load := range listRouteLoads() {
		f.runLoad(t, r, load.divideSize(divisor), selectSize(0, 3*time.Second))
	}
	f.waitUntilReleased(t)
	checkPeakSizes(t, s)
}

func checkPeakSizes(t *testing.T, s *scenario) {
	for _, node := range s.cluster.GetNodes() {
		process, err := procfs.NewProc(node.PID)
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		t.Logf("%s had at most %d MiB resident", node.Name, status.VmHWM>>20)
		assert.Less(t, status.VmHWM, uint64(memoryCap), node.Name)
	}
}

// writeCappedExecutable returns a program that runs a node in a new cgroup, or else with the limit that it would take from one.
func writeCappedExecutable(t *testing.T) string {
	script := fmt.Sprintf("export GOMEMLIMIT=%d\n", memoryCap*8/10)
	if *cgroupDirectory != "" {
		prefix := filepath.Join(*cgroupDirectory, fmt.Sprint("tidemark-", os.Getpid(), "-"))
		// The two files are those of cgroup versions 2 and 1.
		script = fmt.Sprintf("mkdir '%[1]s'$$\ncd '%[1]s'$$\necho %[2]d > $(ls | grep -x -e memory.max -e memory.limit_in_bytes)\necho $$ > cgroup.procs\n", prefix, memoryCap)
		t.Cleanup(func() {
			groups, _ := filepath.Glob(prefix + "*")
			for _, group := range groups {
				assert.NoError(t, os.Remove(group))
			}
		})
	}
	path := filepath.Join(t.TempDir(), "tidemark")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh -e\n%sexec '%s' \"$@\"\n", script, executable), 0o755))
	return path
}

// routeFixture is the node under load, and the other client of that node.
type routeFixture struct {
	scenario *scenario
	target   devcluster.NodeSpec
	// administrator may call every client method. Methods between nodes trust it, so client calls those.
	administrator, client *tls.Config
	other                 api.TidemarkClient
	metrics               http.Client
}

func newRouteFixture(s *scenario, name string) *routeFixture {
	f := &routeFixture{scenario: s, target: s.getNode(name)}
	f.metrics.Transport = &http.Transport{TLSClientConfig: f.target.TLS.Clone()}
	f.administrator, f.client = f.issueConfig(auth.RoleAdministrator, "load", false), f.issueConfig(auth.RoleClient, "load", false)
	connection, err := s.getNetwork().Connect(f.target.Address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { connection.Close() })
	f.other = api.NewTidemarkClient(connection)
	for i := range selectSize(2, 400) {
		require.NoError(s.t, f.putValue(fmt.Sprint(largeKey, i), kv.MaxValueSize))
	}
	require.NoError(s.t, f.changeWatchedKeys())
	return f
}

func (f *routeFixture) putValue(key string, size int) error {
	response, err := f.other.Put(f.scenario.newContext(), &api.PutRequest{Key: []byte(key), Value: bytes.Repeat([]byte("\x01"), size)})
	if err == nil && response.Outcome != api.Outcome_OUTCOME_SAVED {
		return fmt.Errorf("put %s: %v", key, response)
	}
	return err
}

func (f *routeFixture) changeWatchedKeys() error {
	if err := f.putValue(mediumKey, 200<<10); err != nil {
		return err
	}
	return f.putValue(largeKey, kv.MaxValueSize)
}

// fetchHeadPosition has its own connection, since the node would no longer count the other client's after a call between nodes.
func (f *routeFixture) fetchHeadPosition(t *testing.T) string {
	connection, err := f.scenario.getNetwork().Connect(f.target.Address)
	require.NoError(t, err)
	defer connection.Close()
	status, err := peerpb.NewInspectionClient(connection).Probe(f.scenario.newContext(), &peerpb.ProbeRequest{})
	require.NoError(t, err)
	head := status.Head
	position := batch.Position{Epoch: head.Epoch, Index: head.Index, Cursor: head.Cursor, Digest: head.Digest, Hash: batch.Hash(head.Hash)}
	return string(batch.AppendPosition(nil, position))
}

func (f *routeFixture) newRouteClient(t *testing.T, r route, load routeLoad) *routeClient {
	if r.path == api.Tidemark_StreamJournal_FullMethodName {
		load.form.shape.journalPosition = f.fetchHeadPosition(t)
	}
	c := &routeClient{route: r, routeLoad: load, address: f.target.Address, tlsConfig: f.administrator, request: r.encodeRequest(t, load.form)}
	isEtcdPath := strings.HasPrefix(r.path, etcd.GatewayPathPrefix) || r.path == "/version" || r.path == "/health"
	if r.httpMethod != "" && !isEtcdPath {
		c.address = f.target.HTTPAddress
	}
	if strings.HasPrefix(r.path, "/tidemark.peer.") || strings.HasPrefix(r.path, "/debug/") || r.path == "/" {
		c.tlsConfig = f.client
	}
	return c
}

// checkCoverage fails unless the node accepts the route's requests, or refuses the route itself.
func (f *routeFixture) checkCoverage(t *testing.T, r route) (isRefused bool) {
	hasRequests := r.method == nil
	if !hasRequests {
		_, hasRequests = findRequest(ordinaryShape, getFullName(r.method))
	}
	for _, shape := range []requestShape{ordinaryShape, largestResponseShape, largestRequestShape} {
		c := f.newRouteClient(t, r, routeLoad{form: requestForm{shape: shape}, callCount: 1, connectionCount: 1})
		outcome := slices.Collect(maps.Keys(collectOutcomes(t, c, func() {})))[0]
		if r.path == api.Tidemark_GetClusterState_FullMethodName { // Only format version 3 answers it.
			require.Equal(t, "FailedPrecondition", outcome)
			continue
		}
		if slices.Contains([]string{"Unimplemented", "501", "PermissionDenied", "403"}, outcome) {
			require.False(t, hasRequests && r.method != nil, "the outcome is %s", outcome)
			return true
		}
		require.True(t, hasRequests, "the node implements the method, so buildRequests must cover it")
		// A lease that does not exist and a cursor that is compacted are legal too.
		if !regexp.MustCompile(`(?i)compact|revoke`).MatchString(r.path) {
			require.Contains(t, []string{"OK", "200"}, outcome, "with lists of %d", shape.listLength)
		}
	}
	return false
}

// collectOutcomes runs the calls of c until holdLoad has returned and a call has an outcome.
func collectOutcomes(t *testing.T, c *routeClient, holdLoad func()) outcomes {
	ctx, cancel := context.WithTimeout(t.Context(), 2*progressTimeout)
	defer cancel()
	var seen outcomes
	c.runCalls(ctx, func() {
		defer cancel()
		holdLoad()
		for len(seen) == 0 && clock.Sleep(ctx, time.Millisecond) {
			seen = c.outcomes.takeCounts()
		}
	})
	require.NotEmpty(t, seen, "%s: no call had an outcome", c.name)
	return seen
}

// runLoadsTogether fills the limits on streams, connections, calls and unsent responses at once.
func (f *routeFixture) runLoadsTogether(t *testing.T) {
	watch, txn := findGRPCRoute(t, "etcdserverpb.Watch.Watch"), findGRPCRoute(t, "etcdserverpb.KV.Txn")
	ordinary, divisor := requestForm{shape: ordinaryShape}, selectSize(1000, 1)
	holdLoads := func() {
		f.runLoad(t, findGRPCRoute(t, "tidemark.v1.Tidemark.StreamGets"), unreadLoad.divideSize(divisor), selectSize(0, 10*time.Second))
	}
	for _, c := range []*routeClient{
		f.newRouteClient(t, txn, routeLoad{form: ordinary, callCount: 30_000, connectionCount: 8}.divideSize(divisor)),
		f.newRouteClient(t, watch, routeLoad{form: ordinary, callCount: 30_000, connectionCount: 8}.divideSize(divisor)),
		f.newRouteClient(t, watch, routeLoad{form: ordinary, callCount: 9000, connectionCount: 9000}.divideSize(divisor)),
	} {
		holdInner := holdLoads
		holdLoads = func() { t.Log(map[string]int64(collectOutcomes(t, c, holdInner))) }
	}
	holdLoads()
	f.waitUntilReleased(t)
}

// runLoad holds the load for minDuration, while the other client writes what the load reads.
func (f *routeFixture) runLoad(t *testing.T, r route, load routeLoad, minDuration time.Duration) {
	liveMB := 0
	if minDuration > time.Second {
		f.fetchPage("/version") // This takes a connection before the load takes all.
	}
	seen := collectOutcomes(t, f.newRouteClient(t, r, load), func() {
		deadline := time.Now().Add(minDuration)
		_, err := f.other.Get(f.scenario.newContext(), &api.GetRequest{Key: []byte("absent")})
		for err == nil && time.Until(deadline) > time.Second {
			err = f.changeWatchedKeys()
			liveMB = max(liveMB, f.measureLiveMB())
			clock.Sleep(t.Context(), 500*time.Millisecond)
		}
		assert.NoError(t, err, "%s: a call of the other client failed", load.name)
	})
	require.Empty(t, f.scenario.cluster.GetExitedNodes(), load.name)
	t.Logf("%s: %d MB of heap and stacks, outcomes %v", load.name, liveMB, map[string]int64(seen))
}

// fetchPage returns an empty page if the node has no connection to spare.
func (f *routeFixture) fetchPage(path string) string {
	response, err := f.metrics.Get("https://" + f.target.HTTPAddress + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

// measureLiveMB returns the node's heap and stacks after a garbage collection.
func (f *routeFixture) measureLiveMB() int {
	total := 0
	for _, match := range regexp.MustCompile(`(?m)^# (?:HeapAlloc|Stack) = (\d+)`).FindAllStringSubmatch(f.fetchPage("/debug/pprof/heap?gc=1&debug=1"), -1) {
		size, _ := strconv.Atoi(match[1])
		total += size
	}
	return total / 1e6
}

func (f *routeFixture) waitUntilReleased(t *testing.T) {
	f.metrics.CloseIdleConnections()
	held := regexp.MustCompile(`(?m)^tidemark_admission_(transit_bytes|\w+_used) [^0].*`)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		// This scrape's own handshake counts for 4 ms, and the other client keeps its connection.
		page := strings.Replace(f.fetchPage("/metrics"), "tidemark_admission_tls_handshakes_used 1\n", "", 1)
		require.Equal(t, []string{"tidemark_admission_client_connections_used 1"}, held.FindAllString(page, -1))
	}, progressTimeout, 10*time.Millisecond)
}
