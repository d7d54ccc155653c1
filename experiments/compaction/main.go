// Command compaction models the store's segments at the trim point, and prints the values
// that each policy writes for one write of a client. See journal/compaction.md.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
)

var (
	keyCount      = flag.Int("keys", 500_000, "number of keys")
	segmentLength = flag.Int("segment-length", 300, "values in a segment")
	passCount     = flag.Int("passes", 40, "writes for each key; the second half is measured")
)

type segment struct {
	id, liveCount int
	keys          []int32
	// writtenAt is the time of the segment's creation, and newestVersion that of its newest value.
	writtenAt, newestVersion int
}

type policy struct {
	name string
	// getScore is highest for the best victim.
	getScore func(s *segment, liveShare float64, now int) float64
	// sortsValues writes the values of all victims in version order, instead of victim by victim.
	sortsValues bool
}

func scoreByGarbage(_ *segment, liveShare float64, _ int) float64 { return 1 - liveShare }

func scoreByFileAge(s *segment, liveShare float64, now int) float64 {
	return (1 - liveShare) / liveShare * float64(now-s.writtenAt)
}

func scoreByRootOfFileAge(s *segment, liveShare float64, now int) float64 {
	return (1 - liveShare) / liveShare * math.Sqrt(float64(now-s.writtenAt))
}

func scoreByValueAge(s *segment, liveShare float64, now int) float64 {
	return (1 - liveShare) / liveShare * float64(now-s.newestVersion)
}

func scoreByRootOfValueAge(s *segment, liveShare float64, now int) float64 {
	return (1 - liveShare) / liveShare * math.Sqrt(float64(now-s.newestVersion))
}

var policies = []policy{
	{"greedy", scoreByGarbage, false},
	{"greedy, sorted", scoreByGarbage, true},
	{"file age", scoreByFileAge, false},
	{"root of file age", scoreByRootOfFileAge, false},
	{"root of file age, sorted", scoreByRootOfFileAge, true},
	{"value age, sorted", scoreByValueAge, true},
	{"root of value age", scoreByRootOfValueAge, false},
	{"root of value age, sorted", scoreByRootOfValueAge, true},
}

type model struct {
	policy
	garbageShare           float64
	sealed                 []*segment
	log, values            *segment
	locations              []*segment
	versions               []int
	now, lastID            int
	storedCount, copyCount int
}

func (m *model) appendValue(open **segment, key int32) {
	if *open == nil {
		m.lastID++
		*open = &segment{id: m.lastID, writtenAt: m.now}
	}
	target := *open
	if previous := m.locations[key]; previous != nil {
		previous.liveCount--
	}
	m.locations[key] = target
	target.keys, target.newestVersion = append(target.keys, key), max(target.newestVersion, m.versions[key])
	target.liveCount++
	m.storedCount++
	if len(target.keys) == *segmentLength {
		m.sealed, *open = append(m.sealed, target), nil
	}
}

func (m *model) writeKey(key int32) {
	m.now++
	m.versions[key] = m.now
	m.appendValue(&m.log, key)
	if float64(m.storedCount) > (1+m.garbageShare)*float64(*keyCount) {
		m.compactSegments()
	}
}

// compactSegments takes victims of an eighth of the live data, or fewer if they free a twentieth.
func (m *model) compactSegments() {
	getScore := func(s *segment) float64 { return m.getScore(s, float64(s.liveCount)/float64(*segmentLength), m.now+1) }
	slices.SortFunc(m.sealed, func(a, b *segment) int { return cmp.Compare(getScore(b), getScore(a)) })
	victimCount := 0
	for freedCount := 0; freedCount < *keyCount/20 && victimCount**segmentLength < *keyCount/8; victimCount++ {
		freedCount += *segmentLength - m.sealed[victimCount].liveCount
	}
	victims := slices.Clone(m.sealed[:victimCount])
	m.sealed, m.storedCount = m.sealed[victimCount:], m.storedCount-victimCount**segmentLength
	slices.SortFunc(victims, func(a, b *segment) int { return cmp.Compare(a.id, b.id) })
	var keys []int32
	for _, victim := range victims {
		for _, key := range victim.keys {
			if m.locations[key] == victim {
				keys, m.locations[key] = append(keys, key), nil
			}
		}
	}
	if m.sortsValues {
		slices.SortFunc(keys, func(a, b int32) int { return cmp.Compare(m.versions[a], m.versions[b]) })
	}
	for _, key := range keys {
		m.appendValue(&m.values, key)
	}
	m.copyCount += len(keys)
}

func drawKeys(exponent float64) []int32 {
	random, cumulative, sum := rand.New(rand.NewPCG(1, 1)), make([]float64, *keyCount), 0.0
	for rank := range cumulative {
		sum += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = sum
	}
	keys := make([]int32, *passCount**keyCount)
	for i := range keys {
		keys[i] = int32(sort.SearchFloat64s(cumulative, random.Float64()*sum))
	}
	return keys
}

func measureAmplification(p policy, garbageShare float64, keys []int32) float64 {
	m := &model{policy: p, garbageShare: garbageShare, locations: make([]*segment, *keyCount), versions: make([]int, *keyCount)}
	for _, key := range rand.New(rand.NewPCG(2, 2)).Perm(*keyCount) {
		m.writeKey(int32(key))
	}
	for i, key := range keys {
		if i == len(keys)/2 {
			m.copyCount = 0
		}
		m.writeKey(key)
	}
	return 1 + float64(m.copyCount)/float64(len(keys)/2)
}

func main() {
	flag.Parse()
	for _, exponent := range []float64{0.99, 0} {
		keys := drawKeys(exponent)
		fmt.Printf("Zipf(%v), at 20, 50, 100 and 150%% garbage\n", exponent)
		for _, p := range policies {
			fmt.Printf("%-28s", p.name)
			for _, garbageShare := range []float64{0.2, 0.5, 1, 1.5} {
				fmt.Printf(" %5.2f", measureAmplification(p, garbageShare, keys))
			}
			fmt.Println()
		}
	}
}
