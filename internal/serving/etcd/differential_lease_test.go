package etcd_test

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// ttlUnit, in seconds, outlasts a run.
const ttlUnit = 100_000

func (r *differentialRun) sendLeaseRequest() {
	switch id, choice := r.drawLeaseID(), r.IntN(10); {
	case choice < 4:
		ttl := []int64{ttlUnit, 2 * ttlUnit, 9_000_000_000, 9_000_000_001}[r.IntN(4)]
		r.compareCall(pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{ID: id, TTL: ttl}, &pb.LeaseGrantResponse{})
	case choice < 5:
		r.compareCall(pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: id}, &pb.LeaseRevokeResponse{})
	case choice < 8:
		response := &pb.LeaseTimeToLiveResponse{}
		r.compareCall(pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: id, Keys: r.drawPercent(80)}, response)
		r.outcomes["leased key"] += len(response.Keys)
	case choice < 9:
		r.compareCall(pb.Lease_LeaseLeases_FullMethodName, &pb.LeaseLeasesRequest{}, &pb.LeaseLeasesResponse{})
	default:
		request := &pb.LeaseKeepAliveRequest{ID: id}
		r.requireSameResponse(request, r.reference.renewLease(request), r.subject.renewLease(request))
	}
}

// normalizeLeases removes from response what depends on the time, or on the order of a map.
func normalizeLeases(response responseWithHeader) responseWithHeader {
	switch response := response.(type) {
	case *pb.LeaseTimeToLiveResponse:
		slices.SortFunc(response.Keys, bytes.Compare)
		if response.TTL > 0 {
			response.TTL = (response.TTL + ttlUnit - 1) / ttlUnit
		}
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(response.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	}
	return response
}

func (r *recorder) renewLease(request *pb.LeaseKeepAliveRequest) *pb.LeaseKeepAliveResponse {
	stream, err := pb.NewLeaseClient(r.connection).LeaseKeepAlive(r.t.Context())
	require.NoError(r.t, err)
	require.NoError(r.t, errors.Join(stream.Send(request), stream.CloseSend()))
	response, err := stream.Recv()
	require.NoError(r.t, err)
	_, err = stream.Recv()
	require.ErrorIs(r.t, err, io.EOF)
	return response
}

func (r *differentialRun) compareRangeStream(request *pb.RangeRequest) {
	if request.SortOrder == pb.RangeRequest_NONE { // Intended difference: etcd sorts each message by itself.
		request.SortTarget = pb.RangeRequest_KEY
	}
	expected, expectedError := r.reference.mergeRangeStream(request)
	actual, actualError := r.subject.mergeRangeStream(request)
	r.compareResults(request, expected, expectedError, actual, actualError)
	r.outcomes["streamed record"] += len(expected.Kvs)
}

func (r *recorder) mergeRangeStream(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	merged := &pb.RangeResponse{}
	stream, err := pb.NewKVClient(r.connection).RangeStream(r.t.Context(), request)
	for err == nil {
		var message *pb.RangeStreamResponse
		message, err = stream.Recv()
		proto.Merge(merged, message.GetRangeResponse())
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return merged, err
}
