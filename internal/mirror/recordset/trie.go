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

// trieNode is a leaf if it has entries, and otherwise has at least one child. nil is the empty trie.
type trieNode struct {
	entries []trieEntry
	// builderID names the only Builder that may change the node in place.
	builderID uint64
	children  [fanout]*trieNode
}

func (n *trieNode) isLeaf() bool { return len(n.entries) > 0 }

func (n *trieNode) findRecord(hash uint64, key string) *Record {
	for path := hash; n != nil; n, path = n.children[path%fanout], path/fanout {
		if !n.isLeaf() {
			continue
		}
		for _, entry := range n.entries {
			if entry.hash == hash && entry.record.Key == key {
				return entry.record
			}
		}
		break
	}
	return nil
}

// editNode returns n if the builder owns it, and otherwise a copy that it owns.
func (n *trieNode) editNode(builderID uint64) *trieNode {
	if n.builderID == builderID {
		return n
	}
	return &trieNode{entries: slices.Clone(n.entries), builderID: builderID, children: n.children}
}

// putEntry returns the node that replaces n. shift is the number of hash bits that lead to n.
func (n *trieNode) putEntry(builderID uint64, shift int, added trieEntry) *trieNode {
	if n == nil {
		return &trieNode{entries: []trieEntry{added}, builderID: builderID}
	}
	n = n.editNode(builderID)
	if !n.isLeaf() {
		n.putInChild(shift, added)
		return n
	}
	index := slices.IndexFunc(n.entries, func(entry trieEntry) bool { return entry.hash == added.hash && entry.record.Key == added.record.Key })
	switch {
	case index >= 0:
		n.entries[index] = added
	case len(n.entries) < maxLeafLength || shift == hashBitCount:
		n.entries = append(n.entries, added)
	default:
		for _, entry := range n.entries {
			n.putInChild(shift, entry)
		}
		n.putInChild(shift, added)
		n.entries = nil
	}
	return n
}

func (n *trieNode) putInChild(shift int, added trieEntry) {
	index := added.hash >> shift % fanout
	n.children[index] = n.children[index].putEntry(n.builderID, shift+bitsPerLevel, added)
}

// deleteEntry returns the node that replaces n, which must hold deleted.
func (n *trieNode) deleteEntry(builderID uint64, shift int, deleted trieEntry) *trieNode {
	n = n.editNode(builderID)
	if n.isLeaf() {
		n.entries = slices.DeleteFunc(n.entries, func(entry trieEntry) bool { return entry == deleted })
	} else {
		index := deleted.hash >> shift % fanout
		n.children[index] = n.children[index].deleteEntry(builderID, shift+bitsPerLevel, deleted)
	}
	if !n.isLeaf() && n.children == [fanout]*trieNode{} {
		return nil
	}
	return n
}

// visitRecords returns false once visit has.
func (n *trieNode) visitRecords(visit func(*Record) bool) bool {
	if n == nil {
		return true
	}
	for _, entry := range n.entries {
		if !visit(entry.record) {
			return false
		}
	}
	for _, child := range n.children {
		if !child.visitRecords(visit) {
			return false
		}
	}
	return true
}

// visitDifferences visits the records of the nodes that left and right do not share. It returns false once a visitor has.
func visitDifferences(left, right *trieNode, visitLeft, visitRight func(*Record) bool) bool {
	if left == right {
		return true
	}
	if left == nil || right == nil || left.isLeaf() || right.isLeaf() {
		return left.visitRecords(visitLeft) && right.visitRecords(visitRight)
	}
	for index := range fanout {
		if !visitDifferences(left.children[index], right.children[index], visitLeft, visitRight) {
			return false
		}
	}
	return true
}
