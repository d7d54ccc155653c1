package index

import "fmt"

// Usage counts revisions and the bytes of their keys and values.
type Usage struct {
	Count int64
	// Bytes counts values as they are stored, and DecodedBytes as they are read.
	Bytes, DecodedBytes int64
}

func (u *Usage) addRevision(keySize int, revision *Revision, sign int64) {
	u.Count += sign
	u.Bytes += sign * (int64(keySize) + int64(revision.GetStoredSize()))
	u.DecodedBytes += sign * (int64(keySize) + int64(revision.ValueSize))
}

func (u *Usage) addUsage(other Usage) {
	u.Count += other.Count
	u.Bytes += other.Bytes
	u.DecodedBytes += other.DecodedBytes
}

// Totals describes the newest revisions of all keys.
type Totals struct {
	Live    Usage
	Missing Usage // the part of Live whose values are missing
	// UnhashedCount is the number of values whose Revision.SecureHash is unknown.
	UnhashedCount int64
}

// SegmentUsage describes the revisions, the history included, that refer to one segment.
type SegmentUsage struct {
	Usage
	UnreadableCount int64
}

// usageTable sums the usage of revisions.
type usageTable struct {
	totals   Totals
	segments map[uint32]SegmentUsage
}

func newUsageTable() usageTable { return usageTable{segments: map[uint32]SegmentUsage{}} }

// GetTotals returns the totals over the newest revisions.
func (t *usageTable) GetTotals() Totals { return t.totals }

// GetSegmentUsage returns the usage of segment.
func (t *usageTable) GetSegmentUsage(segment uint32) SegmentUsage { return t.segments[segment] }

func (t *usageTable) addTotals(keySize int, revision *Revision, sign int64) {
	if revision.IsLive() {
		t.totals.Live.addRevision(keySize, revision, sign)
	}
	if revision.IsValueMissing() {
		t.totals.Missing.addRevision(keySize, revision, sign)
	}
	if revision.IsValueUnhashed() {
		t.totals.UnhashedCount += sign
	}
}

func (t *usageTable) addSegmentUsage(keySize int, revision *Revision, sign int64) {
	segment := revision.Location.Segment
	if segment == 0 {
		return
	}
	usage := t.segments[segment]
	if revision.IsUnreadable {
		usage.UnreadableCount += sign
	}
	usage.addRevision(keySize, revision, sign)
	if usage.Count <= 0 && usage != (SegmentUsage{}) {
		panic(fmt.Sprintf("segment %d has usage %+v", segment, usage))
	}
	if usage.Count == 0 {
		delete(t.segments, segment)
	} else {
		t.segments[segment] = usage
	}
}

func (t *usageTable) addUsageTable(other *usageTable) {
	t.totals.Live.addUsage(other.totals.Live)
	t.totals.Missing.addUsage(other.totals.Missing)
	t.totals.UnhashedCount += other.totals.UnhashedCount
	for segment, added := range other.segments {
		usage := t.segments[segment]
		usage.addUsage(added.Usage)
		usage.UnreadableCount += added.UnreadableCount
		t.segments[segment] = usage
	}
}
