package bench

import (
	"context"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// defect is a bug that a memoryStore has on purpose.
type defect int

const (
	noDefect defect = iota
	dropsEvent
	losesSavedWrite
	appliesRefusedWrite
	ignoresCondition
)

// defectivePutNumber is the put, counted from 1, that the single-write defects affect.
const defectivePutNumber = 100

// conditionalPutDelay slows the thousands of clients that retry conditional puts in a loop.
const conditionalPutDelay = 200 * time.Millisecond

// memoryStore is a single copy of the data that acts as a cluster and as every client of it.
type memoryStore struct {
	defect  defect
	nodes   []Endpoint
	changed syncutil.Signal

	mutex sync.Mutex
	// journal[i] has version i+1.
	journal        []workload.Record
	latest         map[string]workload.Record
	putCount       int
	droppedVersion uint64
}

func newMemorySystem(defect defect) System {
	return System{Name: "memory", Start: func(_ context.Context, options ClusterOptions) (Cluster, error) {
		store := &memoryStore{defect: defect, latest: map[string]workload.Record{}}
		for _, region := range options.Topology.Regions {
			store.nodes = append(store.nodes, Endpoint{Name: region, Region: region, Address: region, PID: os.Getpid(), DataDirectory: options.Directory})
		}
		return store, nil
	}}
}

func (m *memoryStore) GetNodes() []Endpoint                          { return m.nodes }
func (m *memoryStore) GetWriter(context.Context) (Endpoint, error)   { return m.nodes[0], nil }
func (m *memoryStore) Connect(Endpoint) (Client, error)              { return m, nil }
func (m *memoryStore) RemoveReplica(context.Context, Endpoint) error { return nil }
func (m *memoryStore) Close() error                                  { return nil }

func (m *memoryStore) InjectFault(context.Context, Fault, Endpoint) (Recovery, error) {
	return SkipRecovery, nil
}

func (m *memoryStore) AddReplica(_ context.Context, region string) (Endpoint, error) {
	node := m.nodes[0]
	node.Name, node.Region = region+"-joiner", region
	return node, nil
}

func (m *memoryStore) Import(_ context.Context, records []workload.Record) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, record := range records {
		records[index].Version = m.appendRecord(record.Key, record.Value)
	}
	return nil
}

func (m *memoryStore) appendRecord(key, value []byte) uint64 {
	record := workload.Record{Key: key, Value: value, Version: uint64(len(m.journal) + 1)}
	m.journal, m.latest[string(key)] = append(m.journal, record), record
	m.changed.Broadcast()
	return record.Version
}

func (m *memoryStore) Put(put Put, done func(uint64, error)) {
	if put.ExpectedVersion != 0 {
		time.AfterFunc(conditionalPutDelay, func() { done(m.applyPut(put)) })
		return
	}
	go func() { done(m.applyPut(put)) }()
}

func (m *memoryStore) applyPut(put Put) (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.latest[string(put.Key)]
	if put.ExpectedVersion != 0 && put.ExpectedVersion != previous.Version && m.defect != ignoresCondition {
		return 0, ErrRefused
	}
	version := m.appendRecord(put.Key, put.Value)
	m.putCount++
	switch {
	case m.defect == losesSavedWrite && m.putCount >= defectivePutNumber:
		m.latest[string(put.Key)] = previous
	case m.defect == dropsEvent && m.putCount == defectivePutNumber:
		m.droppedVersion = version
	case m.defect == appliesRefusedWrite && m.putCount == defectivePutNumber:
		return 0, ErrRefused
	}
	return version, nil
}

func (m *memoryStore) Get(key []byte, done func(workload.Record, uint64, error)) {
	m.mutex.Lock()
	record, cursor := m.latest[string(key)], uint64(len(m.journal))
	m.mutex.Unlock()
	done(record, cursor, nil)
}

func (m *memoryStore) Watch(ctx context.Context, prefix string, afterVersion uint64, deliver func(workload.Record)) error {
	for {
		m.mutex.Lock()
		changed, records, droppedVersion := m.changed.GetChannel(), m.journal[afterVersion:], m.droppedVersion
		m.mutex.Unlock()
		for _, record := range records {
			if afterVersion = record.Version; record.Version != droppedVersion && strings.HasPrefix(string(record.Key), prefix) {
				deliver(record)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *memoryStore) GetStatus(context.Context) (Status, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return Status{Cursor: uint64(len(m.journal)), IsComplete: true}, nil
}
