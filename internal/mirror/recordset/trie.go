package recordset

import "slices"

const (
	bitsPerLevel = 4
	fanout       = 1 << bitsPerLevel
	hashBitCount = 64
	// maxLeafLength is exceeded only by a leaf whose entries have one hash.
	maxLeafLength = 16
)

type trieEntry struct {
	hash   uint64
	record *Record
}

// newTrieEntry does not write to a record that is in a Set already.
func newTrieEntry(hash uint64, record *Record) trieEntry {
	if !record.hasKey(record.Key) {
		copy(record.keyCopy[:], record.Key)
	}
	return trieEntry{hash, record}
}

// trieNode has a branch, or is a leaf with entries, which are never changed in place. The zero value is the empty trie.
// A branch holds its children by value, so that a lookup has no cache miss for the leaf itself.
type trieNode struct {
	branch  *trieBranch
	entries []trieEntry
}

type trieBranch struct {
	children [fanout]trieNode
	// builderID names the only Builder that may change the branch in place.
	builderID uint64
}

func (n trieNode) isEmpty() bool { return n.branch == nil && len(n.entries) == 0 }

func (n trieNode) findRecord(hash uint64, key string) *Record {
	for path := hash; n.branch != nil; path /= fanout {
		n = n.branch.children[path%fanout]
	}
	for _, entry := range n.entries {
		if entry.hash == hash && entry.record.hasKey(key) {
			return entry.record
		}
	}
	return nil
}

// editBranch returns b if the builder owns it, and otherwise a copy that it owns.
func (b *trieBranch) editBranch(builderID uint64) *trieBranch {
	if b.builderID == builderID {
		return b
	}
	return &trieBranch{b.children, builderID}
}

// putEntry returns the node that replaces n. shift is the number of hash bits that lead to n.
func (n trieNode) putEntry(builderID uint64, shift int, added trieEntry) trieNode {
	if n.branch != nil {
		branch := n.branch.editBranch(builderID)
		branch.putInChild(shift, added)
		return trieNode{branch: branch}
	}
	entries := append(make([]trieEntry, 0, len(n.entries)+1), added)
	for _, entry := range n.entries {
		if entry.hash != added.hash || entry.record.Key != added.record.Key {
			entries = append(entries, entry)
		}
	}
	if len(entries) <= maxLeafLength || shift == hashBitCount {
		return trieNode{entries: entries}
	}
	branch := &trieBranch{builderID: builderID}
	for _, entry := range entries {
		branch.putInChild(shift, entry)
	}
	return trieNode{branch: branch}
}

func (b *trieBranch) putInChild(shift int, added trieEntry) {
	child := &b.children[added.hash>>shift%fanout]
	*child = child.putEntry(b.builderID, shift+bitsPerLevel, added)
}

// deleteEntry returns the node that replaces n, which must hold deleted.
func (n trieNode) deleteEntry(builderID uint64, shift int, deleted trieEntry) trieNode {
	if n.branch == nil {
		return trieNode{entries: slices.DeleteFunc(slices.Clone(n.entries), func(entry trieEntry) bool { return entry == deleted })}
	}
	branch := n.branch.editBranch(builderID)
	child := &branch.children[deleted.hash>>shift%fanout]
	*child = child.deleteEntry(builderID, shift+bitsPerLevel, deleted)
	if !slices.ContainsFunc(branch.children[:], func(child trieNode) bool { return !child.isEmpty() }) {
		return trieNode{}
	}
	return trieNode{branch: branch}
}

// visitRecords returns false once visit has.
func (n trieNode) visitRecords(visit func(*Record) bool) bool {
	if n.branch != nil {
		return !slices.ContainsFunc(n.branch.children[:], func(child trieNode) bool { return !child.visitRecords(visit) })
	}
	return !slices.ContainsFunc(n.entries, func(entry trieEntry) bool { return !visit(entry.record) })
}

// visitDifferences visits the records of the nodes that left and right do not share. It returns false once a visitor has.
func visitDifferences(left, right trieNode, visitLeft, visitRight func(*Record) bool) bool {
	if left.branch == right.branch && slices.Equal(left.entries, right.entries) {
		return true
	}
	if left.branch == nil || right.branch == nil {
		return left.visitRecords(visitLeft) && right.visitRecords(visitRight)
	}
	for index := range fanout {
		if !visitDifferences(left.branch.children[index], right.branch.children[index], visitLeft, visitRight) {
			return false
		}
	}
	return true
}
