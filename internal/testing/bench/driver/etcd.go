package driver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/transport"
)

// etcdFlags follow etcd's tuning guide for a 200 ms round trip: a heartbeat of one round trip and
// an election timeout of ten. The limits admit the data set and the import's transactions.
// With TLS, etcd serves gRPC through the slower net/http server unless HTTP has a listener of its own.
var etcdFlags = []string{
	"--heartbeat-interval=200", "--election-timeout=2000",
	"--quota-backend-bytes=17179869184", "--max-txn-ops=1000", "--log-level=warn",
	"--listen-client-http-urls=http://127.0.0.1:2381",
}

// NewEtcd returns the etcd system that executable runs.
//
// A learner accepts neither writes nor watches. A region with a voter therefore uses a follower,
// and the clients of every other region connect to a follower beside the leader. That
// has the same floor as a replica of the leader would, and etcd keeps six copies instead of twelve.
func NewEtcd(executable string) bench.System {
	start := func(ctx context.Context, options bench.ClusterOptions) (bench.Cluster, error) {
		cluster := &etcdCluster{peerGroup: peerGroup{options: options, executable: executable}, memberIDs: map[string]uint64{}}
		if err := cluster.startServers(ctx); err != nil {
			return nil, errors.Join(err, cluster.Close())
		}
		return cluster, nil
	}
	return newEtcdSystem(start)
}

// AttachEtcd is NewEtcd for running members, which the manifest lists in the order of the topology's voters.
func AttachEtcd(manifest Manifest) bench.System {
	return newEtcdSystem(func(ctx context.Context, options bench.ClusterOptions) (bench.Cluster, error) {
		nodes, err := manifest.readNodes()
		if err != nil {
			return nil, err
		}
		if !slices.EqualFunc(nodes, options.Topology.Voters, func(node devcluster.NodeSpec, region string) bool { return node.Region == region }) {
			return nil, fmt.Errorf("%s must list etcd members in the regions %v, in that order", manifest.Path, options.Topology.Voters)
		}
		cluster := &etcdCluster{peerGroup: peerGroup{options: options, credentials: manifest.Credentials}, memberIDs: map[string]uint64{}}
		for _, node := range nodes {
			cluster.servers = append(cluster.servers, &peerServer{Endpoint: convertNode(node, manifest.Credentials)})
		}
		cluster.members = cluster.servers
		return attachedEtcd{cluster}, cluster.prepareMembers(ctx)
	})
}

func newEtcdSystem(start func(context.Context, bench.ClusterOptions) (bench.Cluster, error)) bench.System {
	return bench.System{Name: "etcd", Start: start, IsPeer: true, MayReadBehindWatch: true, CannotWatchJoiners: true}
}

// attachedEtcd is a cluster whose processes this program does not control.
type attachedEtcd struct{ *etcdCluster }

func (attachedEtcd) AddReplica(context.Context, string) (bench.Endpoint, error) {
	return bench.Endpoint{}, errAttached
}

func (attachedEtcd) InjectFault(context.Context, bench.Fault, bench.Endpoint) (bench.Recovery, error) {
	return nil, errAttached
}

func (attachedEtcd) Close() error { return nil }

type etcdCluster struct {
	peerGroup
	// members holds the current members, as --initial-cluster lists them for a new one.
	members   []*peerServer
	memberIDs map[string]uint64
}

func (e *etcdCluster) startServers(ctx context.Context) (err error) {
	if e.members, err = e.allocateVoters(); err != nil {
		return err
	}
	for _, voter := range e.members {
		if err := e.startMember(voter, "new"); err != nil {
			return err
		}
	}
	return e.prepareMembers(ctx)
}

// prepareMembers waits until the members answer, and moves the leader to the preferred region.
func (e *etcdCluster) prepareMembers(ctx context.Context) error {
	for _, voter := range e.members {
		e.initialNodes = append(e.initialNodes, voter.Endpoint)
		err := e.retryCall(ctx, voter.Endpoint, func(ctx context.Context, client *etcdClient) error {
			status, err := client.getMemberStatus(ctx)
			e.memberIDs[voter.Name] = status.GetHeader().GetMemberId()
			return err
		})
		if err != nil {
			return err
		}
	}
	if e.options.HasReplicas {
		e.addRemoteGateways()
	}
	return e.moveLeader(ctx, e.getPreferredVoter().Endpoint)
}

func (e *etcdCluster) startMember(server *peerServer, clusterState string) error {
	var members []string
	for _, member := range e.members {
		members = append(members, member.Name+"="+getPeerURL(member))
	}
	clientURL := getScheme(server) + server.Address
	arguments := append([]string{
		"--name=" + server.Name, "--data-dir=" + server.DataDirectory,
		"--listen-client-urls=" + clientURL, "--advertise-client-urls=" + clientURL,
		"--listen-peer-urls=" + getPeerURL(server), "--initial-advertise-peer-urls=" + getPeerURL(server),
		"--initial-cluster=" + strings.Join(members, ","), "--initial-cluster-state=" + clusterState,
	}, etcdFlags...)
	if files := server.certificate; files.IsEnabled() {
		for _, prefix := range []string{"--", "--peer-"} {
			arguments = append(arguments, prefix+"client-cert-auth",
				prefix+"trusted-ca-file="+files.CAFile, prefix+"cert-file="+files.CertificateFile, prefix+"key-file="+files.KeyFile)
		}
	}
	return e.startServer(server, arguments...)
}

func getScheme(server *peerServer) string {
	if server.certificate.IsEnabled() {
		return "https://"
	}
	return "http://"
}

func getPeerURL(server *peerServer) string { return getScheme(server) + server.clusterAddress }

// addRemoteGateways lists, for each region without a voter, the last voter in the leader's region.
func (e *etcdCluster) addRemoteGateways() {
	var address string
	for _, voter := range e.members {
		if voter.Region == e.options.Topology.PreferredWriterRegion {
			address = voter.Address
		}
	}
	for _, region := range e.options.Topology.Regions {
		if !slices.Contains(e.options.Topology.Voters, region) {
			e.initialNodes = append(e.initialNodes, bench.Endpoint{Name: region + "-remote-client", Region: region, Address: address, Credentials: e.credentials})
		}
	}
}

// retryCall connects to node, and repeats call until it succeeds.
func (e *etcdCluster) retryCall(ctx context.Context, node bench.Endpoint, call func(context.Context, *etcdClient) error) error {
	client, err := connectEtcd(node)
	if err != nil {
		return err
	}
	defer client.Close()
	return bench.WaitUntil(ctx, peerStartTimeout, func(ctx context.Context) error { return call(ctx, client) })
}

func (e *etcdCluster) moveLeader(ctx context.Context, target bench.Endpoint) error {
	return bench.WaitUntil(ctx, peerStartTimeout, func(ctx context.Context) error {
		leader, err := e.GetWriter(ctx)
		if err != nil || leader == target {
			return err
		}
		client, err := connectEtcd(leader)
		if err != nil {
			return err
		}
		defer client.Close()
		_, err = etcdserverpb.NewMaintenanceClient(client.connections[0]).MoveLeader(ctx, &etcdserverpb.MoveLeaderRequest{TargetID: e.memberIDs[target.Name]})
		return errors.Join(err, fmt.Errorf("the leader is %s, not %s", leader.Name, target.Name))
	})
}

func (e *etcdCluster) GetWriter(ctx context.Context) (leader bench.Endpoint, err error) {
	err = e.retryCall(ctx, e.getPreferredVoter().Endpoint, func(ctx context.Context, client *etcdClient) error {
		status, err := client.getMemberStatus(ctx)
		for _, member := range e.members {
			if e.memberIDs[member.Name] == status.GetLeader() {
				leader = member.Endpoint
				return nil
			}
		}
		return errors.Join(err, errors.New("etcd has no leader"))
	})
	return leader, err
}

func (e *etcdCluster) Connect(node bench.Endpoint) (bench.Client, error) {
	member := e.members[slices.IndexFunc(e.members, func(member *peerServer) bool { return member.Address == node.Address })]
	if node.Region == member.Region {
		return connectEtcd(node)
	}
	// Beside running members, this program can only delay its own connections. They lose nothing, which favours etcd.
	var dialer transport.Dialer = netfault.NewLink(e.options.Topology.GetDelay(node.Region, member.Region))
	if e.options.Network != nil {
		var err error
		if dialer, err = e.options.Network.AddHost(node.Region); err != nil {
			return nil, err
		}
	}
	return connectEtcd(node, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	}))
}

func (e *etcdCluster) AddReplica(ctx context.Context, region string) (bench.Endpoint, error) {
	learner, err := e.allocateServer(region, false)
	if err != nil {
		return bench.Endpoint{}, err
	}
	err = e.retryCall(ctx, e.getPreferredVoter().Endpoint, func(ctx context.Context, client *etcdClient) error {
		request := &etcdserverpb.MemberAddRequest{PeerURLs: []string{getPeerURL(learner)}, IsLearner: true}
		response, err := etcdserverpb.NewClusterClient(client.connections[0]).MemberAdd(ctx, request)
		e.memberIDs[learner.Name] = response.GetMember().GetID()
		return err
	})
	if err != nil {
		return bench.Endpoint{}, err
	}
	e.members = append(e.members, learner)
	err = e.startMember(learner, "existing")
	return learner.Endpoint, err
}
