package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/dosmark/tidemark/internal/model/compression"
)

const (
	// gramSize is the length of the substrings that are counted.
	gramSize = 8
	// minOccurrenceCount is the number of samples that must contain a substring before
	// a dictionary may. It keeps out what is particular to one record, such as a secret.
	minOccurrenceCount = 16
	// edgeSize is the bytes at each end of a phrase that belong to it by chance,
	// such as the first digits of a number. They do not make a phrase new.
	edgeSize = 3
)

// buildDictionary returns the phrases that cover the most bytes of samples. A phrase
// is a longest substring whose grams each occur in minOccurrenceCount samples.
func buildDictionary(samples [][]byte) []byte {
	grams, coveredBytes := countGrams(samples), map[string]int{}
	for _, sample := range samples {
		for start := 0; start < len(sample); start++ {
			end := start
			for end+gramSize <= len(sample) && grams[readGram(sample, end)].count >= minOccurrenceCount {
				end++
			}
			if end > start {
				phrase := sample[start : end-1+gramSize]
				coveredBytes[string(phrase)] += len(phrase)
				start = end
			}
		}
	}
	var dictionary []byte
	for _, phrase := range slices.SortedFunc(maps.Keys(coveredBytes), func(a, b string) int {
		return cmp.Or(cmp.Compare(coveredBytes[b], coveredBytes[a]), cmp.Compare(a, b))
	}) {
		if len(dictionary)+len(phrase) <= compression.MaxDictionarySize && !bytes.Contains(dictionary, []byte(phrase[edgeSize:len(phrase)-edgeSize])) {
			dictionary = append(dictionary, phrase...)
		}
	}
	return dictionary
}

type gramCount struct{ count, lastSample int32 }

// countGrams returns the number of samples in which each gram occurs.
func countGrams(samples [][]byte) map[uint64]gramCount {
	grams := map[uint64]gramCount{}
	for index, sample := range samples {
		for offset := 0; offset+gramSize <= len(sample); offset++ {
			gram := readGram(sample, offset)
			if seen := grams[gram]; seen.count == 0 || seen.lastSample != int32(index) {
				grams[gram] = gramCount{count: seen.count + 1, lastSample: int32(index)}
			}
		}
	}
	return grams
}

func readGram(data []byte, offset int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }
