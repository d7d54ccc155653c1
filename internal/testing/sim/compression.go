package sim

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// CompressionSeedBit is set in the seeds whose writer compresses values. The others
// stay uncompressed, so that their values keep rolling segments and filling windows.
const CompressionSeedBit = 1 << 32

// drawPhrases returns size bytes from a small vocabulary.
func (s *simulation) drawPhrases(size int) []byte {
	var text []byte
	for len(text) < size {
		text = fmt.Appendf(text, "%016x", uint64(1+s.random.IntN(4))*0x9e3779b97f4a7c15)
	}
	return text[:size]
}

func (p *process) prepareRequest(forwarded *peerpb.ForwardRequest) sequencer.Request {
	request := sequencer.Request{ForwardRequest: forwarded}
	if p.sim.hasCompression {
		request = sequencer.CompressRequest(forwarded)
	}
	request.LookUpSaved(p.store.Reader)
	return request
}
