package workload

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
)

// Service is the number of one service, whose keys share a prefix.
type Service uint32

// GetService returns the service of an index, modulo the number of services.
func GetService(index uint64) Service { return Service(index % serviceCount) }

// GetServicePrefix returns the prefix of the keys of service.
func (d Dataset) GetServicePrefix(service Service) string {
	return string(d.appendServicePrefix(nil, uint64(service))) + "/"
}

// FindServiceWithShare returns the service whose keys get the share of the writes that is closest to share.
func (d Dataset) FindServiceWithShare(zipf *Zipf, share float64) Service {
	weights, previousSum := make([]float64, serviceCount), 0.0
	for rank, sum := range zipf.cumulativeWeights {
		weights[d.getService(zipf.getKeyIndex(rank))] += sum - previousSum
		previousSum = sum
	}
	expected := share * previousSum
	closest := slices.MinFunc(weights, func(a, b float64) int { return cmp.Compare(math.Abs(a-expected), math.Abs(b-expected)) })
	return Service(slices.Index(weights, closest))
}

// HashRecord returns the term of a record in a digest, which is the wrapping sum of all terms. It is 0 for an absent key.
func HashRecord(key string, value []byte, version uint64) uint64 {
	if version == 0 {
		return 0
	}
	return combineHashes(xxh3.HashString(key), xxh3.Hash(value), version)
}

func combineHashes(keyHash, valueHash, version uint64) uint64 {
	return mixBits(keyHash ^ mixBits(valueHash^mixBits(version)))
}

// TimelineStep is one saved write, and the digest of its service's records after it.
type TimelineStep struct {
	*Write
	Digest uint64
}

// Timeline holds the saved writes of one service, in order.
type Timeline []TimelineStep

// CountThrough returns the number of writes up to cursor.
func (t Timeline) CountThrough(cursor uint64) int {
	return sort.Search(len(t), func(index int) bool { return t[index].GetVersion() > cursor })
}

// BuildTimelines returns the timeline of each service. Every saved write must have a known version.
func (l *Ledger) BuildTimelines() []Timeline {
	timelines := make([]Timeline, serviceCount)
	for write := range l.GetWrites() {
		if write.GetVersion() != 0 {
			service := l.dataset.getService(write.KeyIndex)
			timelines[service] = append(timelines[service], TimelineStep{Write: write})
		}
	}
	terms := make([]uint64, l.dataset.KeyCount)
	for _, timeline := range timelines {
		slices.SortFunc(timeline, func(a, b TimelineStep) int { return cmp.Compare(a.GetVersion(), b.GetVersion()) })
		var digest uint64
		for index, step := range timeline {
			term := combineHashes(xxh3.Hash(l.GenerateKey(step.KeyIndex)), step.valueHash, step.GetVersion())
			digest += term - terms[step.KeyIndex]
			terms[step.KeyIndex], timeline[index].Digest = term, digest
		}
	}
	return timelines
}
