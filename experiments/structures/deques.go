package main

import (
	"fmt"

	ring "github.com/gammazero/deque"

	"github.com/dosmark/tidemark/internal/store/deque"
)

type historyEntry [64]byte

func compareDeques() {
	var chunked deque.Deque[historyEntry]
	measureDeque("deque", func() { chunked.Append(historyEntry{}) }, chunked.RemoveFirst)
	var circular ring.Deque[historyEntry]
	measureDeque("gammazero", func() { circular.PushBack(historyEntry{}) }, func() { circular.PopFront() })
	var slice []historyEntry
	measureDeque("slice", func() { slice = append(slice, historyEntry{}) }, func() { slice = slice[1:] })
}

func measureDeque(name string, appendEntry, removeFirst func()) {
	const length = 1_050_000 // The default history, and what arrives between two trims.
	heapBefore := getHeapMegabytes()
	mean, slowest := timeGroups(3*length, func(start int) {
		for range groupLength {
			if appendEntry(); start >= length {
				removeFirst()
			}
		}
	})
	fmt.Printf("%-14s %.0f MB  append and remove %v  slowest group %v\n", name, getHeapMegabytes()-heapBefore, mean, slowest)
	removeFirst() // Keeps the deque alive until here.
}
