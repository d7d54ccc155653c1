package sim

import (
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// CompressionSeedBit is set in the seeds whose writer compresses values. The others
// stay uncompressed, so that their values keep rolling segments and filling windows.
const CompressionSeedBit = 1 << 32

// drawPhrases returns size bytes from a small vocabulary, which a dictionary compresses well.
func (s *simulation) drawPhrases(size int) []byte {
	var text []byte
	for len(text) < size {
		text = fmt.Appendf(text, "%016x", uint64(1+s.random.IntN(40))*0x9e3779b97f4a7c15)
	}
	return text[:size]
}

// scheduleDictionary replaces training, for which a simulation has too few keys.
func (p *process) scheduleDictionary() {
	p.scheduleStep(p.sim.drawDuration(0, time.Second), func() {
		p.scheduleDictionary()
		p.voter.core.AddDictionary(p.sim.drawPhrases(400))
	})
}

func (p *process) prepareRequest(forwarded *peerpb.ForwardRequest) sequencer.Request {
	request := sequencer.Request{ForwardRequest: forwarded}
	if p.sim.hasCompression {
		request = sequencer.NewCompressor(p.store.Reader).CompressRequest(forwarded)
	}
	request.LookUpSaved(p.store.Reader)
	return request
}
