package subscription

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxGroupSize ends a message to a subscriber that is behind. One batch may exceed it.
	maxGroupSize   = 256 << 10
	maxStripeCount = 32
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

	packer batch.Packer
}

// Subscribe implements peerpb.ReplicationServer.
func (s *Server) Subscribe(request *peerpb.SubscribeRequest, stream peerpb.Replication_SubscribeServer) error {
	if request.Stripe >= request.StripeCount || request.StripeCount > maxStripeCount {
		return status.Errorf(codes.InvalidArgument, "stripe is %d and stripe_count is %d; expected stripe < stripe_count <= %d",
			request.Stripe, request.StripeCount, maxStripeCount)
	}
	step := uint64(request.StripeCount)
	next := request.AfterIndex + 1
	next += (uint64(request.Stripe) + step - next%step) % step
	for {
		applied := s.Reader.GetBatchChannel(next)
		group, err := s.ReadGroup(next, step)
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
		next += step * uint64(len(group.Batches))
		if err := stream.Send(group); err != nil {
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
	var isPulling bool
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
			group, err := s.ReadGroup(sentIndex+1, 1)
			if err != nil {
				return err
			}
			if sentIndex += uint64(len(group.Batches)); sentIndex < headIndex {
				applied = closedChannel
			}
			if err := stream.Send(group); err != nil {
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
			isPulling, sentIndex = request.IsPulling, max(sentIndex, request.AfterIndex)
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

// ReadGroup returns the batches at first, first+step and so on, up to the head or about maxGroupSize.
// The error has the code OutOfRange if first is trimmed.
func (s *Server) ReadGroup(first, step uint64) (*peerpb.BatchGroup, error) {
	// The other stripes' batches are read too: one long read of the disk costs less than many short ones.
	batches, err := s.Reader.ReadBatches(first-1, maxGroupSize*int(step))
	if errors.Is(err, store.ErrTrimmed) {
		return nil, status.Error(codes.OutOfRange, err.Error())
	}
	group := &peerpb.BatchGroup{AfterIndex: first - 1}
	for index := 0; index < len(batches); index += int(step) {
		data := batches[index].GetBytes()
		if s.IsCompressing {
			data = s.packer.Pack(batches[index])
		}
		group.Batches = append(group.Batches, data)
	}
	return group, err
}
