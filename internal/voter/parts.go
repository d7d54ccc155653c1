package voter

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A batch that exceeds maxPartSize travels as consecutive messages of one stream.
// On a link of 1 Mbit/s or more, each arrives before the writer takes the batch as lost.
const maxPartSize = 64 << 10

func sendInParts(stream peerpb.Consensus_SendBatchesClient, epoch uint64, isSaved bool, packed []byte) error {
	for part := range slices.Chunk(packed, maxPartSize) {
		if err := stream.Send(&peerpb.VoterAppend{Epoch: epoch, IsSaved: isSaved, Batch: part}); err != nil {
			return err
		}
	}
	return nil
}

// partJoiner receives whole batches from sendInParts.
type partJoiner struct {
	peerpb.Consensus_SendBatchesServer
	// observePart receives the batch's index for each part but the last.
	observePart func(index uint64)
}

func (j partJoiner) Recv() (*peerpb.VoterAppend, error) {
	message, err := j.Consensus_SendBatchesServer.Recv()
	if err != nil {
		return nil, err
	}
	size, _ := batch.ReadSize(message.Batch) // An invalid size is 0 here, and decodeAppend reports it.
	for len(message.Batch) < size {
		j.observePart(batch.ReadIndex(message.Batch))
		next, err := j.Consensus_SendBatchesServer.Recv()
		if err != nil {
			return nil, err
		}
		message.Batch = append(slices.Grow(message.Batch, size-len(message.Batch)), next.Batch...)
	}
	return message, nil
}
