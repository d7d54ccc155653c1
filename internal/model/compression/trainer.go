package compression

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// A round of training takes the first maxSampleSize bytes of the values of sampleCount keys.
	sampleCount   = 256
	maxSampleSize = 2 << 10
	// The number of values between two rounds doubles, from sampleCount up to maxRoundInterval.
	maxRoundInterval = 1 << 20
	// minGainPercent keeps the few dictionaries for real changes in the data.
	minGainPercent = 10
)

// Trainer proposes dictionaries for the values that it is shown. The zero value is
// ready to use. It is deterministic, and safe for concurrent use.
type Trainer struct {
	// skipCount is the number of values until the next round takes samples.
	skipCount atomic.Int64

	mutex         sync.Mutex
	samples       map[string][]byte // by key
	roundInterval int64
}

// ObserveValue offers a value as a sample.
func (t *Trainer) ObserveValue(key, value []byte) {
	if !isCompressibleSize(len(value)) || t.skipCount.Add(-1) >= 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.samples == nil {
		t.samples = map[string][]byte{}
	}
	if len(t.samples) < sampleCount && t.samples[string(key)] == nil {
		t.samples[string(key)] = bytes.Clone(value[:min(len(value), maxSampleSize)])
	}
}

// ProposeDictionary ends a round if it has all its samples, which takes tens of
// milliseconds. It returns a dictionary that is worth adding to current, or nil.
func (t *Trainer) ProposeDictionary(current Dictionaries) []byte {
	samples := t.takeSamples()
	if samples == nil || len(current) == MaxDictionaryCount {
		return nil
	}
	candidate := buildDictionary(samples)
	if 100*measureStoredSize(current.AddDictionary(candidate), samples) > (100-minGainPercent)*measureStoredSize(current, samples) {
		return nil
	}
	return candidate
}

func (t *Trainer) takeSamples() [][]byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.samples) < sampleCount {
		return nil
	}
	samples := slices.Collect(maps.Values(t.samples)) // No result depends on their order.
	t.samples, t.roundInterval = nil, min(max(2*t.roundInterval, sampleCount), maxRoundInterval)
	t.skipCount.Store(t.roundInterval)
	return samples
}

func measureStoredSize(dictionaries Dictionaries, values [][]byte) (size int) {
	for _, value := range values {
		size += cmp.Or(len(dictionaries.CompressValue(value)), len(value))
	}
	return size
}
