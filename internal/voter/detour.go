package voter

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// detourServer is a forwarder's second path to the writer.
type detourServer struct {
	peerpb.UnimplementedDetourServer
	peerpb.UnimplementedDetourDeliveryServer
	voter *Voter
}

// RelayCopies passes groups on under the caller's identity, so that they gain none of this voter's rights.
func (s detourServer) RelayCopies(inbound peerpb.Detour_RelayCopiesServer) error {
	membership := s.voter.options.Store.GetHead().Membership
	if membership == nil {
		return ErrNotRunning
	}
	writer, sender := membership.GetWriter(), peerpb.EncodeClient(auth.GetClient(inbound.Context()))
	connection, err := s.voter.options.Network.ConnectTarget(transport.Target{Address: writer.Address, Region: writer.Region, Class: transport.ClassJournal})
	if err != nil {
		return err
	}
	defer connection.Close()
	outbound, err := peerpb.NewDetourDeliveryClient(connection).DeliverCopies(inbound.Context())
	for err == nil {
		var group *peerpb.DetourGroup
		if group, err = inbound.Recv(); err == nil {
			group.Sender = sender
			err = outbound.Send(group)
		}
	}
	return err
}

// DeliverCopies orders the groups that have overtaken their originals. The sequencer drops the later arrival.
func (s detourServer) DeliverCopies(stream peerpb.DetourDelivery_DeliverCopiesServer) error {
	group, err := stream.Recv()
	if err != nil {
		return err
	}
	v, sender, directSequence := s.voter, s.voter.newSender(stream.Context()), new(atomic.Uint64)
	if sender != nil {
		sender.Identity = group.Sender.Decode()
	}
	v.directSequences.Store(group.Session, directSequence)
	defer v.directSequences.CompareAndDelete(group.Session, directSequence)
	for ; err == nil; group, err = stream.Recv() {
		if group.LastSequence <= directSequence.Load() {
			continue
		}
		for _, encoded := range group.Requests {
			request := &peerpb.ForwardRequest{}
			if err := request.UnmarshalOwned(encoded); err != nil {
				return status.Error(codes.InvalidArgument, err.Error())
			}
			if err := v.orderRequest(stream.Context(), v.prepareRequest(sender, request), v.admitLiveRequest); err != nil {
				return err
			}
		}
	}
	return err
}

// recordDirectArrival lets DeliverCopies skip the copy of request without decoding it.
func (v *Voter) recordDirectArrival(request *peerpb.ForwardRequest) {
	if sequence, hasDetour := v.directSequences.Load(request.Session); hasDetour {
		sequence.(*atomic.Uint64).Store(request.GetLastSequence())
	}
}
