package voter

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A batch that exceeds maxPartSize travels as consecutive messages of one stream.
// On a link of 1 Mbit/s or more, each arrives before the writer takes the batch as lost.
const maxPartSize = 64 << 10

func sendInParts(send func(message any) error, epoch uint64, isSaved bool, packed []byte) error {
	for part := range slices.Chunk(packed, maxPartSize) {
		if err := send(&peerpb.VoterAppend{Epoch: epoch, IsSaved: isSaved, Batch: part}); err != nil {
			return err
		}
	}
	return nil
}

// partJoiner restores the batches of sendInParts.
type partJoiner struct {
	// observePart receives the batch's index for each part but the last.
	observePart  func(index uint64)
	receiveBatch func(*peerpb.VoterAppend) error
	// joined holds the parts so far of a batch of size bytes. It is nil between two batches.
	joined *peerpb.VoterAppend
	size   int
}

// receivePart implements bypass.Handler.
func (j *partJoiner) receivePart(encoding []byte) error {
	part := new(peerpb.VoterAppend)
	if err := part.UnmarshalOwned(encoding); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if j.joined == nil {
		j.size, _ = batch.ReadSize(part.Batch) // An invalid size is 0 here, and decodeAppend reports it.
		j.joined = &peerpb.VoterAppend{Epoch: part.Epoch, IsSaved: part.IsSaved, Batch: make([]byte, 0, j.size)}
	}
	message := j.joined
	message.Batch = append(message.Batch, part.Batch...)
	if len(message.Batch) < j.size {
		j.observePart(batch.ReadIndex(message.Batch))
		return nil
	}
	j.joined = nil
	return j.receiveBatch(message)
}
