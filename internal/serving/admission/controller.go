// Package admission divides the resources of a node among its clients (I10, I12).
// A request queues while there is memory to hold it, and the client that
// holds the most is the first to wait or to be refused. See journal/admission.md.
package admission

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/maxprocs"
)

// Limits holds the capacity of each part of a Controller. A zero field selects
// its default, which follows the memory and the CPUs of the process.
type Limits struct {
	UnaryCallCount, StreamingCallCount int64
	WaitingReadCount                   int64
	WatchCount                         int64
	// The rest are in bytes.
	RequestMemorySize, ResponseMemorySize, PendingWriteSize, TransitMemorySize, ReplicaTransitSize int64
}

// startingCallsPerCPU keeps the run queue of each CPU near a millisecond.
const startingCallsPerCPU = 32

// Controller holds the resources that the clients of one node share.
type Controller struct {
	// Calls that wait for a commit or a cursor cannot use up UnaryCalls, so local reads continue.
	UnaryCalls, StreamingCalls *Pool
	WaitingReads               *Pool
	Watches                    *Pool
	// Backups is small, because each one holds the keys that change while it runs.
	Backups *Pool
	// StartingCalls counts the calls that are read from a connection and wait for a CPU.
	StartingCalls *Pool
	// RequestMemory counts the large requests of the unary calls in progress, and the requests that are being decompressed.
	RequestMemory *Pool
	// PendingWrites counts the bytes of the writes that have no result yet, and of the calls that wait for them.
	PendingWrites *Pool
	// ArchivedEvents counts the bytes that etcd watches have read from an archive beyond one update each, until they send them.
	ArchivedEvents *Pool
	// The capacity of these two is set by their listeners, from DivideDescriptors.
	GRPCConnections, HTTPConnections *Pool
	Transit                          *TransitMemory
	// ReplicaTransit counts what the calls between nodes hold for replicas.
	ReplicaTransit *TransitMemory
	// WatchCacheSize bounds the bytes of events that all watches share.
	WatchCacheSize int

	// These are used through a Call.
	responseMemory, scans, batchReads, bulkSlots *Pool
	// validationMemory is used through BeginValidation.
	validationMemory  *Pool
	maxValidationSize int64
	// handshakes is used through AdmitHandshake.
	handshakes *Pool
	pools      []*Pool
}

// NewController returns a controller for this process.
func NewController(limits Limits, logger *slog.Logger) *Controller {
	return newController(limits, getMemoryLimit(), logger)
}

func newController(limits Limits, memoryLimit int64, logger *slog.Logger) *Controller {
	memoryFactor := computeMemoryFactor(memoryLimit)
	scaleLimit := func(limit int64) int64 { return int64(float64(limit) * memoryFactor) }
	c := &Controller{WatchCacheSize: int(scaleLimit(192 << 20))}
	c.Transit = newTransitMemory(cmp.Or(limits.TransitMemorySize, scaleLimit(256<<20)), logger)
	c.ReplicaTransit = newTransitMemory(cmp.Or(limits.ReplicaTransitSize, scaleLimit(512<<20)), logger)
	// A default is what one client can hold, so the pool adds its reserve for the others.
	addScaledPool := func(name string, capacity, defaultShare int64) *Pool {
		return c.addPool(name, cmp.Or(capacity, scaleLimit(defaultShare+defaultShare/reserveDivisor)))
	}
	c.UnaryCalls = addScaledPool("unary calls", limits.UnaryCallCount, 24_000)
	c.StreamingCalls = addScaledPool("streaming calls", limits.StreamingCallCount, 40_000)
	c.WaitingReads = addScaledPool("waiting reads", limits.WaitingReadCount, 10_000)
	c.Watches = addScaledPool("watches", limits.WatchCount, 100_000)
	c.Backups = c.addPool("backups", 4)
	c.RequestMemory = addScaledPool("bytes of requests", limits.RequestMemorySize, 128<<20)
	c.responseMemory = addScaledPool("bytes of responses", limits.ResponseMemorySize, 128<<20)
	c.PendingWrites = addScaledPool("bytes of pending writes", limits.PendingWriteSize, 128<<20)
	c.ArchivedEvents = addScaledPool("bytes of archived events", 0, 32<<20)
	c.validationMemory, c.maxValidationSize = addScaledPool("bytes of validations", 0, 128<<20), scaleLimit(96<<20)
	c.scans = addScaledPool("large scans", 0, 512)
	c.batchReads = addScaledPool("reads of get streams", 0, 64)
	c.GRPCConnections, c.HTTPConnections = c.addPool("client connections", 0), c.addPool("HTTP connections", 0)
	c.StartingCalls, c.bulkSlots = c.addPool("starting calls", 0), c.addPool("steps of bulk work", 0)
	c.handshakes = c.addPool("TLS handshakes", 0)
	c.handshakes.isNewestFirst = true // In a long queue, the client of the oldest handshake is about to time out.
	if memoryLimit != 0 {
		shared := &budget{limit: memoryLimit / 16 * 9} // One client can then use half of the memory.
		c.GRPCConnections.shareBudget(shared, connectionSize)
		c.HTTPConnections.shareBudget(shared, connectionSize)
		c.StreamingCalls.shareBudget(shared, streamingCallSize)
		c.UnaryCalls.shareBudget(shared, unaryCallSize)
		c.Watches.shareBudget(shared, watchSize)
		for _, pool := range []*Pool{c.RequestMemory, c.responseMemory, c.PendingWrites, c.ArchivedEvents} {
			pool.shareBudget(shared, 1)
		}
	}
	c.applyCPUCount()
	return c
}

// Run follows the CPU limit of the process, and passes the budget that one pool has released to the waiters of another, until ctx ends.
func (c *Controller) Run(ctx context.Context) {
	for clock.SleepUntilTick(ctx, time.Second) {
		c.applyCPUCount()
		for _, pool := range c.pools {
			pool.retryWaiters()
		}
	}
}

func (c *Controller) applyCPUCount() {
	cpuCount := int64(maxprocs.GetLimit())
	c.StartingCalls.SetCapacity(startingCallsPerCPU * cpuCount)
	c.handshakes.SetCapacity(handshakesPerCPU * cpuCount)
	c.bulkSlots.SetCapacity(max(cpuCount/2, 1)) // The runtime polls the network promptly only while a CPU is idle.
}

// BeginValidation waits until the caller in ctx may use size bytes to validate a value. It releases the grant before it
// waits for anything else. A validation that exceeds the pool runs without another such one, and leaves room for small ones.
func (c *Controller) BeginValidation(ctx context.Context, size int64) (Grant, error) {
	return c.validationMemory.Acquire(ctx, GetCall(ctx).GetClient(), min(size, c.maxValidationSize))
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
