package driver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench"
)

const (
	// The stream and subjects are those of a key-value bucket named "bench".
	natsStreamName    = "KV_bench"
	natsSubjectPrefix = "$KV.bench."
	// natsAttemptTimeout bounds one management request, which is lost while there is no leader.
	natsAttemptTimeout = 2 * time.Second
)

// natsConfigFormat raises the buffer limits, so that a delayed link is not dropped as a slow
// consumer. Only voters sync: a mirror, like a Tidemark replica, can copy its data again.
const natsConfigFormat = `
server_name: %[1]q
server_tags: [%[1]q, "voter:%[2]t"]
listen: %[3]q
max_payload: 2MB
max_pending: 1GB
jetstream { store_dir: %[4]q, sync_interval: %[5]q, max_buffered_size: 1GB, max_buffered_msgs: 1000000 }
cluster { name: "bench", listen: %[6]q, routes: [%[7]s], %[8]s }
%[8]s
`

// NewNATS returns the NATS JetStream system that executable runs: a key-value stream with one copy
// on each voter and sync_interval "always". A replica is a server with a mirror of that stream.
func NewNATS(executable string) bench.System {
	start := func(ctx context.Context, options bench.ClusterOptions) (bench.Cluster, error) {
		cluster := &natsCluster{peerGroup: peerGroup{options: options, executable: executable}}
		if err := cluster.startServers(ctx); err != nil {
			return nil, errors.Join(err, cluster.Close())
		}
		return cluster, nil
	}
	return bench.System{Name: "nats", Start: start, IsPeer: true, SkipsOverwrittenVersions: true, MayReadBehindWatch: true}
}

type natsCluster struct {
	peerGroup
	voters []*peerServer
}

func (n *natsCluster) startServers(ctx context.Context) (err error) {
	const maxStreamReplicaCount = 5 // A limit of JetStream.
	n.options.Topology = n.options.Topology.KeepFirstVoters(min(len(n.options.Topology.Voters), maxStreamReplicaCount))
	if n.voters, err = n.allocateVoters(); err != nil {
		return err
	}
	for _, voter := range n.voters {
		if err := n.startMember(voter); err != nil {
			return err
		}
		n.initialNodes = append(n.initialNodes, voter.Endpoint)
	}
	err = n.createStream(ctx, jetstream.StreamConfig{
		Name: natsStreamName, Subjects: []string{natsSubjectPrefix + ">"}, Replicas: len(n.voters),
		MaxMsgsPerSubject: 1, Placement: &jetstream.Placement{Tags: []string{"voter:true"}},
	})
	if err != nil {
		return err
	}
	if n.options.HasReplicas {
		if err := n.startMirrors(ctx); err != nil {
			return err
		}
	}
	if err := n.moveLeader(ctx, n.getPreferredVoter().Endpoint); err != nil {
		return err
	}
	return n.waitForMirrors(ctx)
}

// waitForMirrors writes one message and waits until every mirror has it. A new mirror often
// receives nothing for its first 30 s, which must not count as the latency of a measured write.
func (n *natsCluster) waitForMirrors(ctx context.Context) error {
	return n.retryCall(ctx, func(ctx context.Context, jetStream jetstream.JetStream) error {
		if _, err := jetStream.Publish(ctx, natsSubjectPrefix+"ready", nil, jetstream.WithMsgID("ready")); err != nil {
			return err
		}
		for _, mirror := range n.initialNodes[len(n.voters):] {
			stream, err := jetStream.Stream(ctx, mirror.Name)
			if err != nil {
				return err
			}
			if stream.CachedInfo().State.LastSeq == 0 {
				return fmt.Errorf("the mirror %s is empty", mirror.Name)
			}
		}
		return nil
	})
}

// startMirrors adds a replica to every region. Each takes seconds, so they start concurrently.
func (n *natsCluster) startMirrors(ctx context.Context) error {
	mirrors := make([]bench.Endpoint, len(n.options.Topology.Regions))
	var group errgroup.Group
	for index, region := range n.options.Topology.Regions {
		group.Go(func() (err error) {
			mirrors[index], err = n.AddReplica(ctx, region)
			return err
		})
	}
	err := group.Wait()
	n.initialNodes = append(n.initialNodes, mirrors...)
	return err
}

func (n *natsCluster) startMember(server *peerServer) error {
	var routes []string
	for _, voter := range n.voters {
		if voter != server {
			routes = append(routes, fmt.Sprintf("%q", "nats://"+voter.clusterAddress))
		}
	}
	syncInterval := "2m"
	if server.IsVoter {
		syncInterval = "always"
	}
	var tlsBlock string
	if files := server.certificate; files.IsEnabled() {
		tlsBlock = fmt.Sprintf("tls { ca_file: %q, cert_file: %q, key_file: %q, verify: true }", files.CAFile, files.CertificateFile, files.KeyFile)
	}
	config := fmt.Sprintf(natsConfigFormat, server.Name, server.IsVoter, server.Address, server.DataDirectory,
		syncInterval, server.clusterAddress, strings.Join(routes, ", "), tlsBlock)
	configPath := server.DataDirectory + ".conf"
	if err := os.WriteFile(configPath, []byte(config), 0o600); err != nil {
		return err
	}
	return n.startServer(server, "--config", configPath)
}

// retryCall repeats a management call through the preferred voter until it succeeds.
func (n *natsCluster) retryCall(ctx context.Context, call func(context.Context, jetstream.JetStream) error) error {
	client, err := connectNATS(n.getPreferredVoter().Endpoint)
	if err != nil {
		return err
	}
	defer client.Close()
	return bench.WaitUntil(ctx, peerStartTimeout, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, natsAttemptTimeout)
		defer cancel()
		return call(ctx, client.jetStream)
	})
}

func (n *natsCluster) createStream(ctx context.Context, config jetstream.StreamConfig) error {
	return n.retryCall(ctx, func(ctx context.Context, jetStream jetstream.JetStream) error {
		_, err := jetStream.CreateStream(ctx, config)
		return err
	})
}

func (n *natsCluster) moveLeader(ctx context.Context, target bench.Endpoint) error {
	return n.retryCall(ctx, func(ctx context.Context, jetStream jetstream.JetStream) error {
		leader, err := findNATSLeader(ctx, jetStream)
		if err != nil || leader == target.Name {
			return err
		}
		request := fmt.Appendf(nil, `{"placement":{"preferred":%q}}`, target.Name)
		_, err = jetStream.Conn().RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+natsStreamName, request)
		return errors.Join(err, fmt.Errorf("the leader is %s, not %s", leader, target.Name))
	})
}

func findNATSLeader(ctx context.Context, jetStream jetstream.JetStream) (string, error) {
	stream, err := jetStream.Stream(ctx, natsStreamName)
	if err != nil {
		return "", err
	}
	if cluster := stream.CachedInfo().Cluster; cluster != nil && cluster.Leader != "" {
		return cluster.Leader, nil
	}
	return "", errors.New("the stream has no leader")
}

func (n *natsCluster) GetWriter(ctx context.Context) (bench.Endpoint, error) {
	var leader string
	err := n.retryCall(ctx, func(ctx context.Context, jetStream jetstream.JetStream) (err error) {
		leader, err = findNATSLeader(ctx, jetStream)
		return err
	})
	if err != nil {
		return bench.Endpoint{}, err
	}
	return n.findServer(leader).Endpoint, nil
}

func (*natsCluster) Connect(node bench.Endpoint) (bench.Client, error) { return connectNATS(node) }

// AddReplica starts a server, and creates on it a mirror that has the server's name.
func (n *natsCluster) AddReplica(ctx context.Context, region string) (bench.Endpoint, error) {
	server, err := n.allocateServer(region, false)
	if err != nil {
		return bench.Endpoint{}, err
	}
	if err := n.startMember(server); err != nil {
		return bench.Endpoint{}, err
	}
	return server.Endpoint, n.createStream(ctx, jetstream.StreamConfig{
		Name: server.Name, Mirror: &jetstream.StreamSource{Name: natsStreamName}, AllowDirect: true,
		MaxMsgsPerSubject: 1, Placement: &jetstream.Placement{Tags: []string{server.Name}},
	})
}
