package backup

import (
	"context"
	"errors"
	"io"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// writeRequestIDs writes the IDs of the writes up to header.Cursor. Only voters keep them. If the
// source is a replica that outlived them, the section is empty, since the records matter more.
func (s Source) writeRequestIDs(ctx context.Context, frames *frameWriter, header *api.Header) (hasRequestIDs bool, err error) {
	// A write that changes no key has no cursor, so MinCursor does not keep this read from a voter that lacks its ID.
	request := &api.ExportRequestIDsRequest{Options: s.newReadOptions(header.ClusterId, !s.OmitsProof)}
	request.Options.MinCursor = header.Cursor
	responses, err := s.fetchRequestIDs(ctx, s.Node, request)
	if s.AcceptsLostProof && request.Options.Linearizable && IsUnavailable(err) {
		header.Stale, header.StaleReason = true, unprovenReason
		request.Options.Linearizable = false
		responses, err = s.fetchRequestIDs(ctx, s.Node, request)
	}
	if err != nil {
		return false, err
	}
	if voterAddresses := responses[0].VoterAddresses; len(voterAddresses) > 0 {
		responses = s.fetchFromVoters(ctx, voterAddresses, request)
	}
	for _, response := range responses {
		if err := frames.writeFrame(response); err != nil {
			return false, err
		}
	}
	return len(responses) > 0, frames.writeFrame(&api.ExportRequestIDsResponse{})
}

// fetchFromVoters returns the responses of the first voter that answers, or nil.
func (s Source) fetchFromVoters(ctx context.Context, addresses []string, request *api.ExportRequestIDsRequest) (responses []*api.ExportRequestIDsResponse) {
	for _, address := range addresses {
		err := s.CallVoter(address, func(voter api.TidemarkClient) (err error) {
			responses, err = s.fetchRequestIDs(ctx, voter, request)
			return err
		})
		if err == nil && len(responses[0].Chunk) > 0 { // The address may have passed to a replica.
			return responses
		}
	}
	return nil
}

// fetchRequestIDs returns at least one response. It holds them all, because a part of them must not be written.
func (s Source) fetchRequestIDs(ctx context.Context, node api.TidemarkClient, request *api.ExportRequestIDsRequest) (responses []*api.ExportRequestIDsResponse, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := callWithTimeout(s.Timeout, cancel, func() (api.Tidemark_ExportRequestIDsClient, error) { return node.ExportRequestIDs(ctx, request) })
	if err != nil {
		return nil, err
	}
	for {
		response, err := callWithTimeout(s.Timeout, cancel, stream.Recv)
		if errors.Is(err, io.EOF) && len(responses) > 0 {
			return responses, nil
		} else if err != nil {
			return nil, err
		}
		responses = append(responses, response)
	}
}

// readRequestIDs returns nil if the section is empty.
func readRequestIDs(frames *frameReader) (*requests.Retained, error) {
	decoder := chunk.NewDecoder(0, 1, func(uint32) bool { return false })
	for chunkCount := 0; ; chunkCount++ {
		var response api.ExportRequestIDsResponse
		if err := frames.readFrame(&response); err != nil {
			return nil, err
		}
		if len(response.Chunk) == 0 && chunkCount == 0 {
			return nil, nil
		}
		if len(response.Chunk) == 0 {
			snapshot, err := decoder.GetSnapshot()
			return snapshot.RetainedRequests, err
		}
		if err := decoder.AddChunk(response.Chunk); err != nil {
			return nil, err
		}
	}
}
