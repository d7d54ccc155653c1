package localapi

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/dosmark/tidemark/api"
)

// headerInterval is the greatest time between two messages of a write stream, from which a client learns that its node is alive.
const headerInterval = 400 * time.Millisecond

// refuseWrite keeps the agent's certificate from callers that it has not authenticated.
func refuseWrite(options *api.WriteOptions) *api.WriteResponse {
	response := &api.WriteResponse{
		Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_PERMISSION_DENIED, Reason: "an agent serves only reads: send writes to a node",
	}
	if options.GetRequestId() != "" { // A node may save another attempt (I4).
		response.Outcome, response.AttemptRefused = api.Outcome_OUTCOME_UNKNOWN, new(options.FirstAttempt)
	}
	return response
}

// Put implements api.TidemarkServer.
func (*Server) Put(_ context.Context, request *api.PutRequest) (*api.WriteResponse, error) {
	return refuseWrite(request.Options), nil
}

// Increment implements api.TidemarkServer.
func (*Server) Increment(_ context.Context, request *api.IncrementRequest) (*api.WriteResponse, error) {
	return refuseWrite(request.Options), nil
}

// Delete implements api.TidemarkServer.
func (*Server) Delete(_ context.Context, request *api.DeleteRequest) (*api.WriteResponse, error) {
	return refuseWrite(request.Options), nil
}

// DeletePrefix implements api.TidemarkServer.
func (*Server) DeletePrefix(_ context.Context, request *api.DeletePrefixRequest) (*api.WriteResponse, error) {
	return refuseWrite(request.Options), nil
}

// Transact implements api.TidemarkServer.
func (*Server) Transact(_ context.Context, request *api.TransactRequest) (*api.WriteResponse, error) {
	return refuseWrite(request.Options), nil
}

// StreamWrites implements api.TidemarkServer. The Go client opens one for each session, also if it only reads.
func (s *Server) StreamWrites(stream api.Tidemark_StreamWritesServer) error {
	batches, ended := make(chan *api.WriteBatch), make(chan error, 1)
	go func() { ended <- receiveBatches(stream, batches) }()
	ticker := time.NewTicker(headerInterval)
	defer ticker.Stop()
	var sequence uint64
	for message := new(api.WriteResultBatch); ; {
		view, err := s.GetView()
		if err != nil {
			return convertError(err)
		}
		message.Header = convertHeader(view.Header)
		if err := stream.Send(message); err != nil {
			return err
		}
		message = new(api.WriteResultBatch)
		select {
		case err := <-ended:
			return err
		case <-ticker.C:
		case batch := <-batches:
			for _, write := range batch.Writes {
				message.Sequences, message.Results = append(message.Sequences, sequence), append(message.Results, refuseWrite(write.Options))
				sequence++
			}
		}
	}
}

func receiveBatches(stream api.Tidemark_StreamWritesServer, batches chan<- *api.WriteBatch) error {
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case batches <- batch:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}
