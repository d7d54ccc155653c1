package index

import (
	"sync"

	"github.com/dosmark/tidemark/internal/store/hashtable"
)

// Loader builds an index from runs of ascending keys, several times faster than Set.
// Its RunBuilders may work concurrently with each other, but not with its own methods.
type Loader struct {
	index    *Index
	builders []*RunBuilder
	// arenaMutex guards the list of the arena's chunks.
	arenaMutex sync.Mutex
}

// KeyRun is consecutive keys that are stored, but not yet linked into the index.
type KeyRun struct {
	leaves      []*leaf
	attachments []Attachment
}

// RunBuilder builds one KeyRun at a time, in arena chunks of its own.
type RunBuilder struct {
	loader *Loader
	run    KeyRun
	usageTable
	hashes hashtable.Entries[itemID]

	chunk      *[chunkWordCount]uint64
	chunkUsage *chunkUsage
	// nextID and endID delimit the free part of chunk.
	nextID, endID itemID
}

// NewLoader returns a loader without keys, which has builderCount builders.
func NewLoader(builderCount int) *Loader {
	l := &Loader{index: New()}
	for range builderCount {
		l.builders = append(l.builders, &RunBuilder{loader: l, usageTable: newUsageTable()})
	}
	return l
}

// GetBuilder returns the builder with builderIndex.
func (l *Loader) GetBuilder(builderIndex int) *RunBuilder { return l.builders[builderIndex] }

// AppendKey adds a live key that is greater than the earlier ones of the run.
func (b *RunBuilder) AppendKey(key []byte, revision Revision, leaseID int64) {
	id := b.storeItem(key, revision)
	b.addTotals(len(key), &revision, +1)
	b.addSegmentUsage(len(key), &revision, +1)
	b.hashes.Add(b.loader.index.hashKey(key), id)
	if count := len(b.run.leaves); count == 0 || len(b.run.leaves[count-1].items) == maxLeafItems-1 {
		b.run.leaves = append(b.run.leaves, newLeaf(key))
	}
	last := b.run.leaves[len(b.run.leaves)-1]
	last.items = append(last.items, id)
	last.recordExistenceChange(&revision)
	if leaseID != 0 {
		b.run.attachments = append(b.run.attachments, Attachment{leaseID, id})
	}
}

func (b *RunBuilder) storeItem(key []byte, revision Revision) itemID {
	wordCount := getItemWordCount(len(key))
	if b.nextID+wordCount > b.endID {
		b.chunk, b.chunkUsage = new([chunkWordCount]uint64), new(chunkUsage)
		b.loader.arenaMutex.Lock()
		b.nextID = b.loader.index.items.appendChunk(b.chunk, b.chunkUsage)
		b.loader.arenaMutex.Unlock()
		b.endID = b.nextID + chunkWordCount
	}
	id := b.nextID
	b.nextID += wordCount
	writeItem(b.chunk, b.chunkUsage, id, key, revision)
	return id
}

// FinishRun returns the keys that were appended since the last call.
func (b *RunBuilder) FinishRun() (run KeyRun) {
	run, b.run = b.run, KeyRun{}
	return run
}

// AppendRun links run into the index. Its keys must be greater than those of all earlier runs.
func (l *Loader) AppendRun(run KeyRun) {
	x, firstLeafIndex := l.index, len(l.index.leaves)
	x.leaves = append(x.leaves, run.leaves...)
	x.mergeWithPrevious(firstLeafIndex)
	for _, attachment := range run.attachments {
		x.attachItem(attachment.item, attachment.LeaseID)
	}
}

// BuildIndex returns the index. Every run must have been appended, and the loader must not be used again.
func (l *Loader) BuildIndex() *Index {
	var hashes []*hashtable.Entries[itemID]
	for _, builder := range l.builders {
		l.index.addUsageTable(&builder.usageTable)
		hashes = append(hashes, &builder.hashes)
	}
	l.index.table.Build(hashes)
	l.builders = nil
	return l.index
}
