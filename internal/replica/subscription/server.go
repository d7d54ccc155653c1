package subscription

import (
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxGroupSize ends a message to a subscriber that is behind. One batch may exceed it.
	maxGroupSize = 256 << 10
	// announcementDelay is the age of an announced head, and the least time between two announcements.
	// By then the batch has usually arrived from the subscriber's parent.
	announcementDelay = 4 * time.Millisecond
)

// Server implements the subscription methods of peerpb.ReplicationServer. Each stream
// reads the store from its own position, so a slow subscriber costs no memory (I10).
type Server struct {
	Reader *store.Reader
	// IsCompressing is set on voters, because only they send to other regions.
	IsCompressing bool
	// Signer is set on a voter with TLS. Any other node passes on the signatures that it has verified.
	Signer *signing.Signer

	missingValues sync.Map // From subscription ID to *atomic.Pointer[peerpb.MissingValues].
}

// Subscribe implements peerpb.ReplicationServer.
func (s *Server) Subscribe(request *peerpb.SubscribeRequest, stream peerpb.Replication_SubscribeServer) error {
	if request.StripeCount > 1 {
		return status.Error(codes.FailedPrecondition, peerpb.NewReleaseError("the subscriber").Error())
	}
	missing, stopTracking := s.trackMissingValues(request)
	defer stopTracking()
	var keys keySlots
	for next := request.AfterIndex + 1; ; {
		applied := s.Reader.GetBatchChannel(next)
		group, err := s.ReadDecodableGroup(next, request.AcceptsDeltas, missing.Load())
		if err != nil {
			return err
		}
		if len(group.Batches) == 0 {
			select {
			case <-stream.Context().Done():
				return nil
			case <-applied:
				continue
			}
		}
		next += uint64(len(group.Batches))
		if err := s.sendSigned(group, &keys, stream.Send); err != nil {
			return err
		}
	}
}

// SubscribeBackup implements peerpb.ReplicationServer.
func (s *Server) SubscribeBackup(stream peerpb.Replication_SubscribeBackupServer) error {
	ended, requests := stream.Context().Done(), make(chan *peerpb.PullRequest)
	go func() {
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			select {
			case requests <- request:
			case <-ended:
			}
		}
	}()
	var isPulling, acceptsDeltas bool
	var missing *peerpb.MissingValues
	var keys keySlots
	// sentIndex never decreases, so repeated pulls cost at most one copy of the journal.
	var sentIndex, announcedIndex uint64
	// announcementDue is nil unless announcedIndex has yet to be sent.
	var announcementDue <-chan time.Time
	timer := time.NewTimer(announcementDelay)
	for {
		var applied <-chan struct{}
		if isPulling || announcementDue == nil {
			applied = s.Reader.GetChangeChannel()
		}
		switch headIndex := s.Reader.GetHead().Index; {
		case isPulling && headIndex > sentIndex:
			group, err := s.ReadDecodableGroup(sentIndex+1, acceptsDeltas, missing)
			if err != nil {
				return err
			}
			sentIndex += uint64(len(group.Batches))
			if sentIndex < headIndex {
				applied = closedChannel
			}
			if err := s.sendSigned(group, &keys, stream.Send); err != nil {
				return err
			}
		case !isPulling && announcementDue == nil && headIndex > announcedIndex:
			timer.Reset(announcementDelay)
			announcedIndex, announcementDue, applied = headIndex, timer.C, nil
		}
		select {
		case <-ended:
			return nil
		case <-applied:
		case request := <-requests:
			isPulling, acceptsDeltas, sentIndex = request.IsPulling, request.AcceptsDeltas, max(sentIndex, request.AfterIndex)
			missing = request.MissingValues
		case <-announcementDue:
			announcementDue = nil
			if err := stream.Send(&peerpb.BatchGroup{AfterIndex: announcedIndex}); err != nil {
				return err
			}
		}
	}
}

// closedChannel keeps a select from blocking.
var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// ReadGroup returns the batches from index first on, up to the head or about maxGroupSize.
// The error has the code OutOfRange if first is trimmed, unless acceptsDeltas is set and the delta log has it.
func (s *Server) ReadGroup(first uint64, acceptsDeltas bool) (*peerpb.BatchGroup, error) {
	group := &peerpb.BatchGroup{AfterIndex: first - 1}
	findDeltas := func() []byte {
		if !acceptsDeltas {
			return nil
		}
		return s.Reader.GetPackedDeltas(first + uint64(len(group.Batches)))
	}
	for size, data := 0, findDeltas(); size < maxGroupSize && data != nil; size, data = size+len(data), findDeltas() {
		group.Batches = append(group.Batches, data)
	}
	if len(group.Batches) > 0 {
		s.Reader.RetainBacklog(first - 1 + uint64(len(group.Batches)))
		return group, nil
	}
	batches, err := s.Reader.ReadSubscribedBatches(first-1, maxGroupSize)
	if errors.Is(err, store.ErrTrimmed) {
		// A batch without deltas comes from the delta log only once it is trimmed, which can have happened during this call.
		if data := findDeltas(); data != nil {
			group.Batches = append(group.Batches, data)
			return group, nil
		}
		return nil, status.Error(codes.OutOfRange, err.Error())
	}
	for _, saved := range batches {
		data := findDeltas()
		if data == nil && s.IsCompressing {
			data = saved.PackWhole()
		} else if data == nil {
			data = saved.GetBytes()
		}
		group.Batches = append(group.Batches, data)
	}
	return group, err
}
