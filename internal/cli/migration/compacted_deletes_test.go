package migration

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

// editedWatch passes each response to editResponse.
type editedWatch struct {
	grpc.ClientStream
	editResponse func(*pb.WatchResponse)
}

func (w editedWatch) RecvMsg(message any) error {
	err := w.ClientStream.RecvMsg(message)
	if response, isWatch := message.(*pb.WatchResponse); isWatch && err == nil {
		w.editResponse(response)
	}
	return err
}

// newOldEtcdMigration sees the source as etcd 3.5.15, and calls beforeWatch before it opens the first watch.
func (f *fixture) newOldEtcdMigration(beforeWatch func(), editResponse func(*pb.WatchResponse)) *Migration {
	beforeWatch = sync.OnceFunc(beforeWatch)
	editStream := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		beforeWatch()
		stream, err := openStream(ctx, description, connection, method, options...)
		return editedWatch{stream, editResponse}, err
	}
	m := f.newMigration()
	m.Source = f.connectSourceAs("3.5.15", editStream)
	return m
}

func omitDeletes(response *pb.WatchResponse) {
	response.Events = slices.DeleteFunc(response.Events, func(event *mvccpb.Event) bool { return event.Type == mvccpb.DELETE })
}

func TestDeleteThatIsCompactedBeforeTheWatchStopsTheMigration(t *testing.T) {
	f := startFixture(t)
	f.fillSource("", 2)
	m := f.newOldEtcdMigration(func() { f.compactSource(f.writeSource(clientv3.OpDelete("000000"))) }, omitDeletes)
	var restartCause error
	m.ReportRestart = func(cause error) { restartCause = cause }
	require.ErrorContains(t, f.runMigration(m), `key "000000" differs`)
	require.ErrorContains(t, restartCause, "etcd has compacted the revisions before")
}

func TestCompactionDuringTheWatchStopsTheMigrationOnlyIfADeleteIsOmitted(t *testing.T) {
	f := startFixture(t)
	f.fillSource("", 2)
	m := f.newOldEtcdMigration(func() {}, func(response *pb.WatchResponse) {
		for _, event := range response.Events {
			if string(event.Kv.Key) != "compact" {
				continue
			}
			f.compactSource(event.Kv.ModRevision)
			if string(event.Kv.Value) == "omit" {
				omitDeletes(response)
			}
			return
		}
	})
	err := f.runMigration(m,
		func() { f.writeSource(clientv3.OpDelete("000000"), clientv3.OpPut("compact", "keep")) },
		func() { f.writeSource(clientv3.OpDelete("000001"), clientv3.OpPut("compact", "omit")) },
	)
	require.ErrorContains(t, err, `key "000001" differs`)
	require.Equal(t, []string{"000001", "compact"}, f.listDifferentKeys(), "no part of the second transaction is copied")
}
