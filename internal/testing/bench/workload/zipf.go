package workload

import (
	"math"
	"math/rand/v2"
	"sort"
)

const (
	zipfExponent = 0.99
	// scatterPrime is coprime with every key count, so multiplying by it permutes the ranks.
	scatterPrime = 4_294_967_311
)

// Zipf draws key indexes from the exact Zipf(0.99) distribution. It is safe for concurrent use.
// rand.Zipf cannot be used, because it requires an exponent above 1.
type Zipf struct {
	cumulativeWeights []float64
}

// NewZipf returns the distribution over keyCount keys.
func NewZipf(keyCount int) *Zipf {
	weights := make([]float64, keyCount)
	total := 0.0
	for rank := range weights {
		total += math.Pow(float64(rank+1), -zipfExponent)
		weights[rank] = total
	}
	return &Zipf{cumulativeWeights: weights}
}

// DrawKeyIndex returns a random key index. The frequent keys are scattered over the index range,
// so that they are not adjacent in an imported journal.
func (z *Zipf) DrawKeyIndex(random *rand.Rand) uint32 {
	return z.getKeyIndex(sort.SearchFloat64s(z.cumulativeWeights, random.Float64()*z.cumulativeWeights[len(z.cumulativeWeights)-1]))
}

func (z *Zipf) getKeyIndex(rank int) uint32 {
	return uint32(uint64(rank) * scatterPrime % uint64(len(z.cumulativeWeights)))
}
