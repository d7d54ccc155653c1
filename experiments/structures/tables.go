package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"

	"github.com/dosmark/tidemark/internal/store/hashtable"
)

// compareTables favors the map, which would also need a second structure for equal hashes.
func compareTables() {
	table := new(hashtable.Table[uint32])
	measureTable("hashtable", table.Prefetch, table.Insert, func(hash uint64) uint32 { return table.Find(hash, func(uint32) bool { return true }) })
	standard := map[uint64]uint32{}
	measureTable("map", func([]uint64) {}, func(hash uint64, ref uint32) { standard[hash] = ref }, func(hash uint64) uint32 { return standard[hash] })
}

func measureTable(name string, prefetch func([]uint64), insert func(uint64, uint32), find func(uint64) uint32) {
	hashes := make([]uint64, 2_000_000)
	for i := range hashes {
		hashes[i] = rand.Uint64()
	}
	heapBefore := getHeapMegabytes()
	insertion, _ := timeGroups(len(hashes), func(start int) {
		prefetch(hashes[start:][:groupLength])
		for i, hash := range hashes[start:][:groupLength] {
			insert(hash, uint32(start+i+1))
		}
	})
	size, ref := getHeapMegabytes()-heapBefore, uint32(0)
	single, _ := timeGroups(len(hashes), func(int) {
		for range groupLength {
			ref = find(hashes[ref])
		}
	})
	grouped, _ := timeGroups(len(hashes), func(start int) {
		prefetch(hashes[start:][:groupLength])
		for _, hash := range hashes[start:][:groupLength] {
			ref += find(hash)
		}
	})
	runtime.KeepAlive(ref)
	fmt.Printf("%-14s %.0f MB  insert %v  one lookup %v  lookup in a group %v\n", name, size, insertion, single, grouped)
}
