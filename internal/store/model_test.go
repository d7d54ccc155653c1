package store_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/requests"
)

const modelKeyCount = 40

var allKeys = kv.NewPrefixRange(nil)

// model is the naive twin of a store: the full journal, and a copy of the whole
// state at every cursor.
type model struct {
	random   *rand.Rand
	journal  *batchtest.Journal
	batches  []batch.Batch // batches[i] has index i + 1
	states   map[uint64]map[string]kv.Record
	requests []modelRequest
	// dictionary is the newest one in the journal.
	dictionary []byte
}

type modelRequest struct {
	requests.Entry
	batchIndex uint64
}

func newModel(seed uint64) *model {
	return &model{
		random:  rand.New(rand.NewPCG(seed, 0)),
		journal: batchtest.NewVersion1Journal(),
		states:  map[uint64]map[string]kv.Record{batch.Genesis.Cursor: {}},
	}
}

func (m *model) getLastIndex() uint64 { return uint64(len(m.batches)) }

// appendBatch seals one batch with a transaction for each group of writes.
func (m *model) appendBatch(transactions ...[]batchtest.Write) batch.Batch {
	for _, writes := range transactions {
		entry := batch.Entry{RequestResult: batch.RequestResult{Fingerprint: m.random.Uint32()}}
		copy(entry.RequestID[:], fmt.Sprint("request ", len(m.requests)))
		entry.Cursor = m.journal.AppendTransaction(entry, writes...)
		m.states[entry.Cursor] = maps.Clone(m.journal.Records)
		m.requests = append(m.requests, modelRequest{requests.Entry{ID: entry.RequestID, RequestResult: entry.RequestResult}, m.getLastIndex() + 1})
	}
	m.batches = append(m.batches, m.journal.Seal(nil))
	return m.batches[len(m.batches)-1]
}

func (m *model) appendPut(key, value string) batch.Batch {
	return m.appendBatch([]batchtest.Write{{Key: key, Value: []byte(value)}})
}

func (m *model) appendCompact(cursor uint64) {
	m.journal.AppendTransaction(batch.Entry{CompactCursor: cursor})
	m.appendBatch()
}

// appendRandomBatches adds heartbeats, epoch starts, compactions, dictionaries, the upgrade, and
// transactions that put, delete and re-create keys with skewed frequencies.
func (m *model) appendRandomBatches(count int) {
	for range count {
		switch m.random.IntN(30) {
		case 0:
			membership := &batch.Membership{Voters: []batch.Voter{{Name: fmt.Sprint("voter-", len(m.batches))}}}
			m.batches = append(m.batches, m.journal.StartEpoch(membership))
		case 1:
			m.appendCompact(1 + m.random.Uint64N(m.journal.GetCursor()))
		case 2, 3:
			if m.journal.GetCluster().FormatVersion > batch.FormatVersion1 || m.dictionary != nil && m.random.IntN(2) == 0 {
				m.journal.Upgrade(batch.FormatVersion2)
			} else {
				m.dictionary = bytes.Repeat(m.drawBytes(150), 1+m.random.IntN(2))
				m.journal.AddDictionary(m.dictionary)
			}
			m.appendBatch()
		default:
			transactions := make([][]batchtest.Write, m.random.IntN(4))
			for i := range transactions {
				transactions[i] = m.drawWrites()
			}
			m.appendBatch(transactions...)
		}
	}
}

func (m *model) drawWrites() (writes []batchtest.Write) {
	for range 1 + m.random.IntN(4) {
		write := batchtest.Write{Key: m.drawKey()}
		if m.random.IntN(4) > 0 {
			write.Value = m.drawBytes(m.random.IntN(8) * m.random.IntN(200)) // Sometimes empty.
			if m.random.IntN(2) == 0 {
				write.Value = append(write.Value, m.dictionary...)
			}
		}
		if !slices.ContainsFunc(writes, func(other batchtest.Write) bool { return other.Key == write.Key }) {
			writes = append(writes, write)
		}
	}
	return writes
}

func (m *model) drawBytes(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(m.random.Uint32())
	}
	return data
}

func (m *model) drawKey() string {
	return fmt.Sprint("key/", m.random.IntN(1+m.random.IntN(modelKeyCount)))
}

func (m *model) getPosition(batchIndex uint64) batch.Position {
	if batchIndex == 0 {
		return batch.Genesis
	}
	return m.batches[batchIndex-1].GetPosition()
}

// listRecords returns the records in keys at cursor, in key order.
func (m *model) listRecords(keys kv.Range, cursor uint64) (records []kv.Record) {
	for _, key := range slices.Sorted(maps.Keys(m.states[cursor])) {
		if keys.ContainsKey([]byte(key)) {
			records = append(records, m.states[cursor][key])
		}
	}
	return records
}

// verifyStore compares the head and the whole retained history with the model.
func (m *model) verifyStore(t require.TestingT, reader *store.Reader) {
	head := reader.GetHead()
	m.verifyHead(t, head)
	for cursor := head.TrimCursor; cursor <= head.Cursor; cursor++ {
		m.verifyState(t, reader, cursor)
		afterIndex, err := reader.FindIndex(cursor)
		require.NoError(t, err)
		require.LessOrEqual(t, m.getPosition(afterIndex).Cursor, cursor)
		require.True(t, afterIndex == head.Index || m.getPosition(afterIndex+1).Cursor > cursor)
	}
	for afterIndex := head.TrimIndex; afterIndex < head.Index; {
		batches, err := reader.ReadBatches(afterIndex, 4096)
		require.NoError(t, err)
		require.NotEmpty(t, batches)
		for _, b := range batches {
			require.Equal(t, m.batches[afterIndex].GetBytes(), b.GetBytes())
			afterIndex++
		}
	}
	m.verifyRequests(t, reader)
}

func (m *model) verifyHead(t require.TestingT, head *store.Head) {
	require.Equal(t, m.getPosition(head.Index), head.Position)
	require.Equal(t, m.getPosition(head.TrimIndex).Cursor, head.TrimCursor)
	require.Len(t, m.states[head.Cursor], int(head.KeyCount))
	var membership *batch.Membership
	var compactCursor uint64
	for _, b := range m.batches[:head.Index] {
		if b.GetMembership() != nil {
			membership = b.GetMembership()
		}
		for entry := range b.GetEntries() {
			compactCursor = max(compactCursor, entry.CompactCursor)
		}
	}
	require.Equal(t, membership, head.Membership)
	require.Equal(t, compactCursor, head.CompactCursor)
}

// verifyState checks every kind of read at one cursor.
func (m *model) verifyState(t require.TestingT, reader *store.Reader, cursor uint64) {
	key := m.drawKey()
	record, err := reader.Get([]byte(key), cursor, nil)
	require.NoError(t, err)
	expected := m.states[cursor][key]
	expected.Key = []byte(key)
	requireEqualRecords(t, []kv.Record{expected}, []kv.Record{record})

	for _, keys := range []kv.Range{allKeys, {Key: []byte(m.drawKey()), End: []byte(m.drawKey())}, {Key: []byte(key)}} {
		options, expected := store.ScanOptions{Cursor: cursor, Descending: m.random.IntN(2) == 0, WithValues: true}, m.listRecords(keys, cursor)
		if options.Descending {
			slices.Reverse(expected)
		}
		actual, err := scanRecords(reader, keys, options)
		require.NoError(t, err)
		requireEqualRecords(t, expected, actual)
		count, err := reader.Count(keys, cursor)
		require.NoError(t, err)
		require.Len(t, expected, int(count))
	}
}

// verifyRequests checks that a result is right, and absent only if the evicted cursor says so.
func (m *model) verifyRequests(t require.TestingT, reader *store.Reader) {
	for _, request := range m.requests {
		switch result, found := reader.LookupRequest(request.ID); {
		case request.batchIndex > reader.GetHead().Index:
			require.False(t, found)
		case found:
			require.Equal(t, request.RequestResult, result.RequestResult)
		default:
			require.LessOrEqual(t, request.Cursor, reader.GetEvictedRequestCursor())
		}
	}
}

func scanRecords(reader *store.Reader, keys kv.Range, options store.ScanOptions) (records []kv.Record, err error) {
	err = reader.Scan(keys, options, func(record kv.Record) bool {
		records = append(records, kv.Record{Key: bytes.Clone(record.Key), Value: bytes.Clone(record.Value), Metadata: record.Metadata})
		return true
	})
	return records, err
}

// areRecordsEqual treats nil and empty values alike.
func areRecordsEqual(expected, actual []kv.Record) bool {
	return slices.EqualFunc(expected, actual, func(a, b kv.Record) bool {
		return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Metadata == b.Metadata
	})
}

func requireEqualRecords(t require.TestingT, expected, actual []kv.Record) {
	if !areRecordsEqual(expected, actual) {
		require.Equal(t, expected, actual) // For the diff.
	}
}
