package migration

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestProgressIsReliableOnlyInFixedReleases(t *testing.T) {
	for _, version := range []string{"3.4.31", "3.5.13", "3.6.0", "3.7.5", "4.0.0"} {
		require.True(t, hasReliableProgress(version), version)
	}
	for _, version := range []string{"3.3.27", "3.4.23", "3.4.30", "3.5.0", "3.5.12", "3.6.0-alpha.0", ""} {
		require.False(t, hasReliableProgress(version), version)
	}
}

// progressCountingWatch counts the progress requests that it sends.
type progressCountingWatch struct {
	grpc.ClientStream
	requestCount *atomic.Int64
}

func (w progressCountingWatch) SendMsg(message any) error {
	if request, isWatch := message.(*pb.WatchRequest); isWatch && request.GetProgressRequest() != nil {
		w.requestCount.Add(1)
	}
	return w.ClientStream.SendMsg(message)
}

// connectSourceAs returns a client to which the source reports version.
func (f *fixture) connectSourceAs(version string, interceptStream grpc.StreamClientInterceptor) *clientv3.Client {
	reportOldVersion := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, reply, connection, options...)
		if response, isStatus := reply.(*pb.StatusResponse); isStatus {
			response.Version = version
		}
		return err
	}
	source, err := clientv3.New(clientv3.Config{Endpoints: f.source.Endpoints(), DialOptions: []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(reportOldVersion), grpc.WithChainStreamInterceptor(interceptStream),
	}})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { source.Close() })
	return source
}

func TestOldEtcdIsFollowedWithoutProgressRequests(t *testing.T) {
	f := startFixture(t)
	var requestCount atomic.Int64
	countRequests := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := openStream(ctx, description, connection, method, options...)
		return progressCountingWatch{stream, &requestCount}, err
	}
	m := f.newMigration()
	m.Source, m.Prefix = f.connectSourceAs("3.4.23", countRequests), "policy/"
	var lastRevision int64
	require.NoError(t, f.runMigration(m, func() {
		f.writeSource(clientv3.OpPut("policy/a", "deny"), clientv3.OpPut("other/a", "1"))
		lastRevision = f.writeSource(clientv3.OpPut("other/b", "1"))
	}))
	require.Zero(t, requestCount.Load())
	require.Equal(t, lastRevision, m.state.Revision)
	require.Equal(t, []string{"other/a", "other/b"}, f.listDifferentKeys())
}

func TestEventBelowTheSavedRevisionStopsTheMigration(t *testing.T) {
	m := &Migration{state: state{Revision: 9}}
	late := sourceRevision{number: 9, events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Key: []byte("policy"), ModRevision: 9}}}}
	require.ErrorContains(t, m.addRevision(testnode.NewContext(t), &changeSet{}, late), "after it had reported")
}
