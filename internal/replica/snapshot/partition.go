package snapshot

import (
	"math/bits"
	"sort"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// minPartitionSize and maxPartitionCount set the size of a partition. Small partitions
	// spread sooner among joiners, and few partitions keep a status short.
	minPartitionSize  = 4 << 20
	maxPartitionCount = 512
	// valueOverhead stands for a value's key and framing.
	valueOverhead = 64
)

// Partition is the unit that a joiner copies from one source, and then offers to others.
type Partition struct {
	// Start and End delimit the partition in the list of missing values.
	Start, End int
	// FirstVersion and LastVersion are those of its first and last value.
	FirstVersion, LastVersion uint64

	state partitionState
	// lackedBy lists the addresses of the sources that answered without some of
	// the partition's values. They are not asked again before retryAt.
	lackedBy []string
	retryAt  time.Duration
}

type partitionState int

const (
	partitionPending partitionState = iota
	partitionRequesting
	partitionStoring
	partitionDone
)

// splitIntoPartitions cuts missing at multiples of powers of two in version space.
// Joiners whose snapshots were cut at different cursors thus get the same
// boundaries, and a partition that one of them has copied is whole for the others.
func splitIntoPartitions(missing MissingValues, missingBytes int64) []*Partition {
	length := missing.GetLength()
	if length == 0 {
		return nil
	}
	meanSize := int(missingBytes/int64(length)) + valueOverhead
	maxLength := max(minPartitionSize/meanSize, length/maxPartitionCount)
	var partitions []*Partition
	var split func(start, end int)
	split = func(start, end int) {
		first, last := missing.GetVersion(start), missing.GetVersion(end-1)
		if first == last || end-start <= maxLength {
			partitions = append(partitions, &Partition{Start: start, End: end, FirstVersion: first, LastVersion: last})
			return
		}
		shift := bits.Len64(first^last) - 1
		boundary := last >> shift << shift
		middle := start + sort.Search(end-start, func(offset int) bool { return missing.GetVersion(start+offset) >= boundary })
		split(start, middle)
		split(middle, end)
	}
	split(0, length)
	return partitions
}

// listMissingRanges returns the versions of the partitions that are not done, in order.
func listMissingRanges(partitions []*Partition) []*peerpb.VersionRange {
	var ranges []*peerpb.VersionRange
	for index, partition := range partitions {
		switch {
		case partition.state == partitionDone:
		case index > 0 && partitions[index-1].state != partitionDone:
			ranges[len(ranges)-1].Last = partition.LastVersion
		default:
			ranges = append(ranges, &peerpb.VersionRange{First: partition.FirstVersion, Last: partition.LastVersion})
		}
	}
	return ranges
}
