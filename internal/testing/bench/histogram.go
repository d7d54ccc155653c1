package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxLatency is the largest latency that a Histogram distinguishes.
const maxLatency = time.Hour

// Histogram holds latencies to three significant digits. It is not safe for concurrent use.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

// NewHistogram returns an empty histogram.
func NewHistogram() Histogram {
	return Histogram{hdrhistogram.New(1, maxLatency.Microseconds(), 3)}
}

// Record adds latency, clamped to the range from 0 to maxLatency.
func (h Histogram) Record(latency time.Duration) {
	_ = h.microseconds.RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // Fails only out of range.
}

// GetCount returns the number of recorded latencies.
func (h Histogram) GetCount() int { return int(h.microseconds.TotalCount()) }

// GetPercentile returns the latency at percentile (0 to 100), in milliseconds.
func (h Histogram) GetPercentile(percentile float64) float64 {
	return float64(h.microseconds.ValueAtPercentile(percentile)) / 1000
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
