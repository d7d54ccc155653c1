package gcpacer

import (
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A growth below minGrowthBytes is not worth a collection. maxGrowthBytes bounds the effect of a wrong estimate.
const minGrowthBytes, maxGrowthBytes = 32 << 20, 2 << 30

// ownsHeap is set by Start. It is false in a program that embeds a node.
var ownsHeap atomic.Bool

// PrepareGrowth asks the kernel to back the next growthBytes of the heap with huge pages, for data that will stay.
// Page faults are otherwise 40% of the load of an index. It uses no memory itself, and does nothing before Start.
//
// The rest of the heap keeps the host's setting, because the fault of a huge page can wait for the kernel's compaction.
func PrepareGrowth(growthBytes uint64) {
	size := int(min(growthBytes, maxGrowthBytes, uint64(debug.SetMemoryLimit(-1))/2))
	if size < minGrowthBytes || !ownsHeap.Load() {
		return
	}
	adviseHeapRange(size)
	runtime.GC() // It frees the range, which the allocator uses before it maps more.
}

// adviseHeapRange allocates with a strings.Builder, because make may clear the range and so fault it in as small pages.
func adviseHeapRange(size int) {
	var reservation strings.Builder
	reservation.Grow(size)
	reservation.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(reservation.String()), size), unix.MADV_HUGEPAGE) // A kernel may lack huge pages.
}
