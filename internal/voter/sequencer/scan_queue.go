package sequencer

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// maxRunningTaskCount bounds the processors and the memory that scans take.
	maxRunningTaskCount = 8
	// A task ends after maxTaskWriteCount writes or maxTaskKeyCount keys, since its writes are ordered in one step.
	maxTaskWriteCount = 16
	maxTaskKeyCount   = 4096
	// maxQueuedSize bounds the bytes of the deferred writes (I10). A client may queue as much as is free.
	maxQueuedSize = 256 << 20
	// deferredWriteOverhead approximates the memory of a deferred write beyond its encoding.
	deferredWriteOverhead = 1 << 10
)

// deferredWrite is a transaction that waits for its scans.
type deferredWrite struct {
	incomingWrite
	window *sessionWindow
	size   int
	scans  scanSet
	// arrivalIndex is that of the last batch that was sealed before the write arrived.
	arrivalIndex uint64
	// minIndex is the batch that the store must hold before the next scan.
	minIndex uint64
}

// clientKey identifies a client. Connections are numbered by each node, and so by session.
type clientKey struct {
	identity.Client
	session uint64
}

type clientQueue struct {
	key    clientKey
	writes []*deferredWrite
	// size includes the writes of the client's task.
	size int
}

// scanQueue takes the clients in turn, and runs one task of each at a time (I12).
type scanQueue struct {
	clients map[clientKey]*clientQueue
	// waiting holds the clients without a task.
	waiting      []*clientQueue
	completed    []*ScanTask
	runningCount int
	size         int
}

// ScanTask reads from the store what some transactions of one client need.
type ScanTask struct {
	queue  *scanQueue
	saved  *store.Reader
	client *clientQueue
	writes []*deferredWrite
	// scannedCount is the number of writes that Run got to.
	scannedCount int
}

// Run may take seconds, and may run concurrently with the Sequencer.
func (t *ScanTask) Run() {
	for keyCount := 0; t.scannedCount < len(t.writes) && keyCount < maxTaskKeyCount; t.scannedCount++ {
		keyCount += t.writes[t.scannedCount].scans.readSaved(t.saved)
	}
}

// Complete returns the task to its Sequencer after Run. It must not run concurrently with the Sequencer.
func (t *ScanTask) Complete() { t.queue.completed = append(t.queue.completed, t) }

// addWrite reports whether the queue had room for write.
func (q *scanQueue) addWrite(write *deferredWrite) bool {
	key := clientKey{Client: write.client.Decode()}
	if key.Name == "" {
		key.session = write.session
	}
	client, isKnown := q.clients[key]
	if !isKnown {
		client = &clientQueue{key: key}
	}
	if client.size >= maxQueuedSize-q.size {
		return false
	}
	if !isKnown {
		q.clients[key], q.waiting = client, append(q.waiting, client)
	}
	write.size = write.SizeVT() + deferredWriteOverhead
	client.writes, client.size, q.size = append(client.writes, write), client.size+write.size, q.size+write.size
	return true
}

func (q *scanQueue) takeTasks(saved *store.Reader) (tasks []*ScanTask) {
	savedIndex := saved.GetHead().Index
	for i := 0; i < len(q.waiting) && q.runningCount < maxRunningTaskCount; {
		client, count := q.waiting[i], 0
		for count < min(len(client.writes), maxTaskWriteCount) && client.writes[count].minIndex <= savedIndex {
			count++
		}
		if count == 0 {
			i++
			continue
		}
		tasks = append(tasks, &ScanTask{queue: q, saved: saved, client: client, writes: slices.Clone(client.writes[:count])})
		clear(client.writes[:count])
		client.writes, q.waiting = client.writes[count:], slices.Delete(q.waiting, i, i+1)
		q.runningCount++
	}
	return tasks
}

// finishTask passes the writes of the oldest completed task to order, and queues again those for which it returns false.
func (q *scanQueue) finishTask(order func(*deferredWrite) (isDone bool)) {
	if len(q.completed) == 0 {
		return
	}
	task := q.completed[0]
	q.completed, q.runningCount = slices.Delete(q.completed, 0, 1), q.runningCount-1
	client := task.client
	for i, write := range task.writes {
		if i < task.scannedCount && order(write) {
			client.size, q.size = client.size-write.size, q.size-write.size
		} else {
			client.writes = append(client.writes, write)
		}
	}
	if len(client.writes) > 0 {
		q.waiting = append(q.waiting, client)
	} else {
		delete(q.clients, client.key)
	}
}
