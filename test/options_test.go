package test

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/embed"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// nodeCondition is a state of the cluster in which an option changes the result of a call.
type nodeCondition int

const (
	// withSilentMember has a live node under test, and an isolated remoteReplica.
	withSilentMember nodeCondition = iota
	// withExpiredMember follows once that replica has expired.
	withExpiredMember
	withoutWriter
	// pastStalenessBound is withoutWriter for longer than the cluster's max-staleness.
	pastStalenessBound
)

const (
	// blockedCallTimeout ends a call that must wait forever. A slow machine cannot fail such a check.
	blockedCallTimeout = 500 * time.Millisecond
	otherClusterID     = "00000000000000000000000000000001"
	futureCursor       = 9999
)

// optionCase shows the effect of one option.
type optionCase struct {
	// option is a field of an options message of the native API, or etcd metadata.
	option    string
	condition nodeCondition
	// Each API is in offeredBy, or has a reason in absentFrom.
	offeredBy  []string
	absentFrom map[string]string
	check      func(optionCall)
}

const (
	noEtcdField   = "etcd's messages have no such field"
	readsOnly     = "an embedded replica only reads"
	usesDeadline  = "the call's deadline does this"
	reportsStale  = "each result's header says whether the node is stale"
	setInternally = "only the CLI or the client itself sets it"
)

var (
	nativeAPIs  = []string{nativeAPI, goClientAPI, httpAPI}
	etcdAPIs    = []string{etcdAPI, gatewayAPI}
	networkAPIs = slices.Concat(nativeAPIs, etcdAPIs)
	allAPIs     = slices.Concat(networkAPIs, []string{embeddedAPI})

	absentFromEtcdAndEmbedded = map[string]string{etcdAPI: noEtcdField, gatewayAPI: noEtcdField, embeddedAPI: readsOnly}
)

var optionCases = []optionCase{
	{
		"ReadOptions.cluster_id", withoutWriter, nativeAPIs,
		map[string]string{etcdAPI: noEtcdField, gatewayAPI: noEtcdField, embeddedAPI: "its data belongs to one cluster"},
		func(c optionCall) {
			c.requireRead(&api.ReadOptions{ClusterId: c.clusterID}, c.newVersion)
			require.ErrorContains(c.t, c.tryRead(progressTimeout, &api.ReadOptions{ClusterId: otherClusterID}), "cluster")
		},
	},
	{"ReadOptions.min_cursor", withoutWriter, allAPIs, nil, func(c optionCall) {
		c.requireRead(&api.ReadOptions{MinCursor: c.newVersion}, c.newVersion)
		require.Error(c.t, c.tryRead(blockedCallTimeout, &api.ReadOptions{MinCursor: futureCursor}))
	}},
	{"ReadOptions.at_cursor", withoutWriter, allAPIs, nil, func(c optionCall) {
		c.requireRead(&api.ReadOptions{AtCursor: c.oldVersion}, c.oldVersion)
	}},
	{"ReadOptions.linearizable", withoutWriter, allAPIs, nil, func(c optionCall) {
		c.requireRead(&api.ReadOptions{}, c.newVersion)
		require.Error(c.t, c.tryRead(blockedCallTimeout, &api.ReadOptions{Linearizable: true}))
	}},
	{
		"ReadOptions.max_staleness_ms", withoutWriter, slices.Concat(nativeAPIs, []string{embeddedAPI}),
		map[string]string{etcdAPI: noEtcdField, gatewayAPI: noEtcdField},
		func(c optionCall) {
			c.requireRead(&api.ReadOptions{MaxStalenessMs: 3_600_000}, c.newVersion)
			require.Error(c.t, c.tryRead(blockedCallTimeout, &api.ReadOptions{MaxStalenessMs: 1}))
		},
	},
	{
		"ReadOptions.ignore_staleness_bound", pastStalenessBound, []string{nativeAPI, httpAPI},
		map[string]string{goClientAPI: setInternally, etcdAPI: noEtcdField, gatewayAPI: noEtcdField, embeddedAPI: "it is no administrator"},
		func(c optionCall) {
			c.requireRead(&api.ReadOptions{IgnoreStalenessBound: true}, c.newVersion)
			require.Error(c.t, c.tryRead(blockedCallTimeout, &api.ReadOptions{}))
		},
	},
	{"WriteOptions.cluster_id", withSilentMember, nativeAPIs, absentFromEtcdAndEmbedded, func(c optionCall) {
		c.requireWrite(&api.WriteOptions{ClusterId: c.clusterID})
		require.ErrorContains(c.t, c.tryWrite(progressTimeout, &api.WriteOptions{ClusterId: otherClusterID}), "cluster")
	}},
	{"WriteOptions.request_id", withSilentMember, nativeAPIs, absentFromEtcdAndEmbedded, func(c optionCall) {
		options := &api.WriteOptions{RequestId: c.t.Name()}
		require.Equal(c.t, c.requireWrite(options), c.requireWrite(options))
	}},
	{
		"WriteOptions.first_attempt", withSilentMember, []string{nativeAPI, httpAPI},
		map[string]string{goClientAPI: setInternally, etcdAPI: noEtcdField, gatewayAPI: noEtcdField, embeddedAPI: readsOnly},
		func(c optionCall) {
			options := &api.WriteOptions{RequestId: c.t.Name(), ClusterId: otherClusterID}
			require.NotRegexp(c.t, "(?i)refused", c.tryWrite(progressTimeout, options))
			options.FirstAttempt = true
			require.Regexp(c.t, `(?i)attempt_refused"?: ?true`, c.tryWrite(progressTimeout, options))
		},
	},
	{
		"WriteOptions.first_attempt_epoch", withSilentMember, []string{nativeAPI, httpAPI},
		map[string]string{goClientAPI: setInternally, etcdAPI: noEtcdField, gatewayAPI: noEtcdField, embeddedAPI: readsOnly},
		func(c optionCall) {
			require.ErrorContains(c.t, c.tryWrite(progressTimeout, &api.WriteOptions{RequestId: c.t.Name(), FirstAttemptEpoch: 1}), "request ID was closed")
		},
	},
	{"WriteOptions.retry_after_cursor", withSilentMember, nativeAPIs, absentFromEtcdAndEmbedded, func(c optionCall) {
		c.requireWrite(&api.WriteOptions{RequestId: c.t.Name(), RetryAfterCursor: c.oldVersion})
		err := c.tryWrite(progressTimeout, &api.WriteOptions{RequestId: c.t.Name() + " 2", RetryAfterCursor: futureCursor})
		require.ErrorContains(c.t, err, "has not reached the cursor")
	}},
	{"WriteOptions.wait_fleet", withSilentMember, networkAPIs, map[string]string{embeddedAPI: readsOnly}, func(c optionCall) {
		c.requireWrite(&api.WriteOptions{})
		require.Error(c.t, c.tryWrite(2*time.Second, &api.WriteOptions{WaitFleet: &api.FleetOptions{}}))
	}},
	{"FleetOptions.regions", withSilentMember, networkAPIs, map[string]string{embeddedAPI: readsOnly}, func(c optionCall) {
		require.Equal(c.t, 3, c.requireWrite(&api.WriteOptions{WaitFleet: &api.FleetOptions{Regions: []string{"eu-west"}}}).confirmedCount)
	}},
	{"FleetOptions.accept_expired", withExpiredMember, networkAPIs, map[string]string{embeddedAPI: readsOnly}, func(c optionCall) {
		require.Positive(c.t, c.requireWrite(&api.WriteOptions{WaitFleet: &api.FleetOptions{AcceptExpired: new(true)}}).confirmedCount)
		err := c.tryWrite(progressTimeout, &api.WriteOptions{WaitFleet: &api.FleetOptions{AcceptExpired: new(false)}})
		require.ErrorContains(c.t, err, remoteReplica+" expired")
	}},
	{
		"FleetOptions.timeout_ms", withSilentMember, []string{nativeAPI, httpAPI},
		map[string]string{goClientAPI: usesDeadline, etcdAPI: usesDeadline, gatewayAPI: usesDeadline, embeddedAPI: readsOnly},
		func(c optionCall) {
			start := time.Now()
			require.ErrorContains(c.t, c.tryWrite(2*progressTimeout, &api.WriteOptions{WaitFleet: &api.FleetOptions{TimeoutMs: 100}}), remoteReplica)
			require.Less(c.t, time.Since(start), progressTimeout, "the wait lasted until the call's deadline")
		},
	},
	{
		"hasleader", withoutWriter, etcdAPIs,
		map[string]string{nativeAPI: reportsStale, goClientAPI: reportsStale, httpAPI: reportsStale, embeddedAPI: reportsStale},
		func(c optionCall) {
			ctx, options := testnode.NewContext(c.t), callOptions{requiresLeader: true}
			testnode.WaitUntil(c.t, "reads fail", func() bool { return keepError(c.read(ctx, options)) != nil })
			require.ErrorContains(c.t, keepError(c.read(ctx, options)), "etcdserver: no leader")
			require.ErrorContains(c.t, keepError(c.write(ctx, options)), "etcdserver: no leader")
		},
	},
	{
		"min-cursor of a write", withSilentMember, etcdAPIs,
		map[string]string{nativeAPI: "its writes read nothing", goClientAPI: "its writes read nothing", httpAPI: "its writes read nothing", embeddedAPI: readsOnly},
		func(c optionCall) {
			require.NoError(c.t, keepError(c.write(c.newContext(progressTimeout), callOptions{read: &api.ReadOptions{MinCursor: c.oldVersion}})))
			require.Error(c.t, keepError(c.write(c.newContext(2*time.Second), callOptions{read: &api.ReadOptions{MinCursor: futureCursor}})))
		},
	},
}

func TestEveryOptionHasACaseForEveryAPI(t *testing.T) {
	var options []string
	for _, c := range optionCases {
		options = append(options, c.option)
		require.ElementsMatch(t, allAPIs, slices.AppendSeq(slices.Clone(c.offeredBy), maps.Keys(c.absentFrom)), c.option)
	}
	for _, message := range []proto.Message{new(api.ReadOptions), new(api.WriteOptions), new(api.FleetOptions)} {
		descriptor := message.ProtoReflect().Descriptor()
		for i := range descriptor.Fields().Len() {
			require.Contains(t, options, string(descriptor.Name()+"."+descriptor.Fields().Get(i).Name()))
		}
	}
}

// TestEveryAPIAppliesEveryOption calls one embedded replica, which also serves the network APIs.
func TestEveryAPIAppliesEveryOption(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	s.restartNodes(s.injectAction(devcluster.ActionKill, devcluster.TargetWriter)...) // Epoch 1 must end in a failure.
	s.waitForStatus(s.listNodes(), func(status *api.NodeStatus) bool { return status.Epoch > 1 })
	httpAddress := testnode.ReserveAddress(t)
	replica, err := embed.Start(s.newContext(), embed.Options{
		DataDirectory: t.TempDir(), HTTPListen: httpAddress, Region: "us-east", Join: s.getAddresses(s.listVoters()), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, replica.Close()) })
	drivers := connectOptionDrivers(t, replica, httpAddress)
	native := optionCall{t: t, optionDriver: drivers[nativeAPI]}
	data := optionData{clusterID: s.getStatus(remoteReplica).ClusterId}
	data.oldVersion = native.requireWrite(&api.WriteOptions{}).cursor

	s.runFleetCommand(exitSuccess, "admin set member-timeout 10m") // The silent member must not expire during its cases.
	s.injectAction(devcluster.ActionIsolate, farthestRegion)
	checkOptionCases(t, withSilentMember, drivers, data)
	s.runFleetCommand(exitSuccess, "admin set member-timeout 8s")
	s.runFleetCommand(exitSuccess, "fleet wait --accept-expired")
	checkOptionCases(t, withExpiredMember, drivers, data)

	data.newVersion = native.requireWrite(&api.WriteOptions{}).cursor
	s.injectAction(devcluster.ActionPause, s.listVoters()...)
	checkOptionCases(t, withoutWriter, drivers, data)

	s.injectAction(devcluster.ActionResume, s.listVoters()...)
	s.healFaults()
	s.waitForStatus(s.listNodes(), func(status *api.NodeStatus) bool { return status.State == "live" })
	s.runFleetCommand(exitSuccess, "admin set max-staleness 2s")
	s.injectAction(devcluster.ActionKill, s.listVoters()...)
	testnode.WaitUntil(t, "the replica refuses reads", func() bool { return native.tryRead(blockedCallTimeout, &api.ReadOptions{}) != nil })
	checkOptionCases(t, pastStalenessBound, drivers, data)
}

// checkOptionCases runs the cases concurrently, since most of them wait.
func checkOptionCases(t *testing.T, condition nodeCondition, drivers map[string]optionDriver, data optionData) {
	var checks sync.WaitGroup
	for _, c := range optionCases {
		if c.condition != condition {
			continue
		}
		for _, name := range c.offeredBy {
			checks.Go(func() { t.Run(c.option+"/"+name, func(t *testing.T) { c.check(optionCall{t, drivers[name], data}) }) })
		}
	}
	checks.Wait()
}

// optionData describes the cluster. newVersion is the last version of optionsKey, and is set once there is no writer.
type optionData struct {
	clusterID              string
	oldVersion, newVersion uint64
}

type optionCall struct {
	t *testing.T
	optionDriver
	optionData
}

func (c optionCall) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c optionCall) tryRead(timeout time.Duration, options *api.ReadOptions) error {
	return keepError(c.read(c.newContext(timeout), callOptions{read: options}))
}

func (c optionCall) tryWrite(timeout time.Duration, options *api.WriteOptions) error {
	return keepError(c.write(c.newContext(timeout), callOptions{write: options}))
}

func (c optionCall) requireRead(options *api.ReadOptions, expectedVersion uint64) {
	version, err := c.read(c.newContext(progressTimeout), callOptions{read: options})
	require.NoError(c.t, err)
	require.Equal(c.t, expectedVersion, version)
}

func (c optionCall) requireWrite(options *api.WriteOptions) writeReceipt {
	receipt, err := c.write(c.newContext(progressTimeout), callOptions{write: options})
	require.NoError(c.t, err)
	return receipt
}
