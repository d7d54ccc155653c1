// Package admission divides the resources of a node among its clients (I10, I12).
// A request queues while there is memory to hold it, and the client that
// holds the most is the first to wait or to be refused. See journal/admission.md.
package admission

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

// Limits holds the capacity of each part of a Controller. A zero field selects
// its default, which follows the memory and the CPUs of the process.
type Limits struct {
	UnaryCallCount, StreamingCallCount  int64
	WaitingReadCount, WaitingWriteCount int64
	WatchCount                          int64
	// The rest are in bytes.
	RequestMemorySize, ResponseMemorySize, PendingWriteSize, TransitMemorySize int64
}

// startingCallsPerCPU keeps the run queue of each CPU near a millisecond.
const startingCallsPerCPU = 32

// Controller holds the resources that the clients of one node share.
type Controller struct {
	// Calls that wait for a commit or a cursor cannot use up UnaryCalls, so local reads continue.
	UnaryCalls, StreamingCalls  *Pool
	WaitingReads, WaitingWrites *Pool
	Watches                     *Pool
	// StartingCalls counts the calls that are read from a connection and wait for a CPU.
	StartingCalls *Pool
	// RequestMemory counts the large requests of the unary calls in progress.
	RequestMemory *Pool
	// PendingWrites counts the bytes of the writes that have no result yet.
	PendingWrites *Pool
	// The capacity of these two is set by their listeners, from DivideDescriptors.
	GRPCConnections, HTTPConnections *Pool
	Transit                          *TransitMemory
	// WatchCacheSize bounds the bytes of events that all watches share.
	WatchCacheSize int

	// These are used through a Call.
	responseMemory, scans, batchReads, bulkSlots *Pool
	pools                                        []*Pool
}

// NewController returns a controller for this process.
func NewController(limits Limits, logger *slog.Logger) *Controller {
	return newController(limits, getMemoryFactor(), logger)
}

func newController(limits Limits, memoryFactor float64, logger *slog.Logger) *Controller {
	scaleLimit := func(limit int64) int64 { return int64(float64(limit) * memoryFactor) }
	c := &Controller{WatchCacheSize: int(scaleLimit(192 << 20))}
	c.Transit = newTransitMemory(cmp.Or(limits.TransitMemorySize, scaleLimit(256<<20)), logger)
	// A default is what one client can hold, so the pool adds its reserve for the others.
	addScaledPool := func(name string, capacity, defaultShare int64) *Pool {
		return c.addPool(name, cmp.Or(capacity, scaleLimit(defaultShare+defaultShare/reserveDivisor)))
	}
	c.UnaryCalls = addScaledPool("unary calls", limits.UnaryCallCount, 24_000)
	c.StreamingCalls = addScaledPool("streaming calls", limits.StreamingCallCount, 40_000)
	c.WaitingReads = addScaledPool("waiting reads", limits.WaitingReadCount, 10_000)
	c.WaitingWrites = addScaledPool("waiting write calls", limits.WaitingWriteCount, 10_000)
	c.Watches = addScaledPool("watches", limits.WatchCount, 100_000)
	c.RequestMemory = addScaledPool("bytes of requests", limits.RequestMemorySize, 128<<20)
	c.responseMemory = addScaledPool("bytes of responses", limits.ResponseMemorySize, 128<<20)
	c.PendingWrites = addScaledPool("bytes of pending writes", limits.PendingWriteSize, 128<<20)
	c.scans = addScaledPool("large scans", 0, 512)
	c.batchReads = addScaledPool("reads of get streams", 0, 64)
	c.GRPCConnections, c.HTTPConnections = c.addPool("client connections", 0), c.addPool("HTTP connections", 0)
	c.StartingCalls, c.bulkSlots = c.addPool("starting calls", 0), c.addPool("steps of bulk work", 0)
	c.applyCPUCount()
	return c
}

// FollowCPUCount runs until ctx ends. The runtime changes GOMAXPROCS with the CPU limit of the process.
func (c *Controller) FollowCPUCount(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) {
		c.applyCPUCount()
	}
}

func (c *Controller) applyCPUCount() {
	cpuCount := int64(runtime.GOMAXPROCS(0))
	c.StartingCalls.SetCapacity(startingCallsPerCPU * cpuCount)
	c.bulkSlots.SetCapacity(max(cpuCount/2, 1)) // The runtime polls the network promptly only while a CPU is idle.
}

func (c *Controller) addPool(name string, capacity int64) *Pool {
	c.pools = append(c.pools, NewPool(name, capacity))
	return c.pools[len(c.pools)-1]
}

// GetReports describes every pool.
func (c *Controller) GetReports() (reports []Report) {
	for _, pool := range c.pools {
		reports = append(reports, pool.GetReport())
	}
	return reports
}
