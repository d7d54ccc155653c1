package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxQueuedRevisionCount is several times what one transaction takes.
const maxQueuedRevisionCount = 4096

// sourceRevision holds all events of one revision. Without events it reports progress.
type sourceRevision struct {
	number int64
	events []*mvccpb.Event
}

// sourceWatch is a watch that ends with its stream. clientv3's would resume, even on an etcd that was restored meanwhile.
type sourceWatch struct {
	stream pb.Watch_WatchClient
	prefix string
	// Without hasProgress the stream covers every key, so each revision has an event.
	watchSupport
	firstRevision int64
	// revisions is closed after err is set.
	revisions chan sourceRevision
	err       error
}

// startWatch delivers the revisions from firstRevision on, until ctx ends.
func startWatch(ctx context.Context, source *clientv3.Client, prefix string, firstRevision int64, timeout time.Duration) (*sourceWatch, error) {
	support, err := checkWatchSupport(ctx, source, timeout)
	if err != nil {
		return nil, err
	}
	stream, err := pb.NewWatchClient(source.ActiveConnection()).Watch(clientv3.WithRequireLeader(ctx), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return nil, convertStreamError(err)
	}
	w := &sourceWatch{stream: stream, prefix: prefix, watchSupport: support, firstRevision: firstRevision, revisions: make(chan sourceRevision, maxQueuedRevisionCount)}
	go func() {
		w.err = w.receiveRevisions(ctx)
		close(w.revisions)
	}()
	if !w.hasProgress {
		prefix = ""
	}
	if !w.hasCompactedDeletes {
		firstRevision-- // etcd then reports a compaction at w.firstRevision, instead of omitting that revision's deletes.
	}
	create := &pb.WatchCreateRequest{Key: []byte(cmp.Or(prefix, "\x00")), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix)), StartRevision: firstRevision}
	return w, w.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
}

func (w *sourceWatch) requestProgress() error {
	if !w.hasProgress {
		return nil
	}
	return w.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

func (w *sourceWatch) sendRequest(request *pb.WatchRequest) error {
	err := w.stream.Send(request)
	if errors.Is(err, io.EOF) {
		return nil // The stream has ended, and Recv returns the cause.
	}
	return err
}

func (w *sourceWatch) receiveRevisions(ctx context.Context) error {
	for {
		response, err := w.stream.Recv()
		switch {
		case err != nil:
			return convertStreamError(err)
		case response.CompactRevision != 0:
			return fmt.Errorf("%w: etcd has compacted the revisions before %d", errInterrupted, response.CompactRevision)
		case response.Canceled && !w.hasProgress:
			return fmt.Errorf("etcd ended the watch, which must cover every key before etcd 3.4.31 and 3.5.13: %s", response.CancelReason)
		case response.Canceled:
			return fmt.Errorf("etcd ended the watch: %s", response.CancelReason)
		case response.Created:
			continue
		}
		for _, revision := range splitRevisions(response) {
			if revision.number == w.firstRevision-1 {
				continue
			}
			revision.events = slices.DeleteFunc(revision.events, func(event *mvccpb.Event) bool { return !strings.HasPrefix(string(event.Kv.Key), w.prefix) })
			select {
			case w.revisions <- revision:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func splitRevisions(response *pb.WatchResponse) (revisions []sourceRevision) {
	if len(response.Events) == 0 {
		return []sourceRevision{{number: response.Header.Revision}}
	}
	for i, event := range response.Events {
		if i == 0 || event.Kv.ModRevision != response.Events[i-1].Kv.ModRevision {
			revisions = append(revisions, sourceRevision{number: event.Kv.ModRevision})
		}
		last := &revisions[len(revisions)-1]
		last.events = append(last.events, event)
	}
	return revisions
}

func convertStreamError(err error) error {
	// etcd cancels its streams when it stops.
	if code := status.Code(err); code == codes.Unavailable || code == codes.Canceled || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: watch etcd: %w", errInterrupted, err)
	}
	return fmt.Errorf("watch etcd: %w", err)
}
