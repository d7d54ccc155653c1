package snapshot

import (
	"math/bits"
	"sort"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// minPieceSize and maxPieceCount set the size of a piece. Small pieces
	// spread sooner among joiners, and few pieces keep a status short.
	minPieceSize  = 4 << 20
	maxPieceCount = 512
	// valueOverhead stands for a value's key and framing.
	valueOverhead = 64
)

// Piece is the unit that a joiner copies from one source, and then offers to others.
type Piece struct {
	// Start and End delimit the piece in the list of missing values.
	Start, End int
	// FirstVersion and LastVersion are those of its first and last value.
	FirstVersion, LastVersion uint64

	state pieceState
	// lackedBy lists the addresses of the sources that answered without some of
	// the piece's values. They are not asked again before retryAt.
	lackedBy []string
	retryAt  time.Duration
}

type pieceState int

const (
	piecePending pieceState = iota
	pieceActive
	pieceDone
)

// splitIntoPieces cuts missing at multiples of powers of two in version space.
// Joiners whose snapshots were cut at different cursors thus get the same
// boundaries, and a piece that one of them has copied is whole for the others.
func splitIntoPieces(missing MissingValues, missingBytes int64) []*Piece {
	length := missing.GetLength()
	if length == 0 {
		return nil
	}
	meanSize := int(missingBytes/int64(length)) + valueOverhead
	maxLength := max(minPieceSize/meanSize, length/maxPieceCount)
	var pieces []*Piece
	var split func(start, end int)
	split = func(start, end int) {
		first, last := missing.GetVersion(start), missing.GetVersion(end-1)
		if first == last || end-start <= maxLength {
			pieces = append(pieces, &Piece{Start: start, End: end, FirstVersion: first, LastVersion: last})
			return
		}
		shift := bits.Len64(first^last) - 1
		boundary := last >> shift << shift
		middle := start + sort.Search(end-start, func(offset int) bool { return missing.GetVersion(start+offset) >= boundary })
		split(start, middle)
		split(middle, end)
	}
	split(0, length)
	return pieces
}

// listMissingRanges returns the versions of the pieces that are not done, in order.
func listMissingRanges(pieces []*Piece) []*peerpb.VersionRange {
	var ranges []*peerpb.VersionRange
	for index, piece := range pieces {
		switch {
		case piece.state == pieceDone:
		case index > 0 && pieces[index-1].state != pieceDone:
			ranges[len(ranges)-1].Last = piece.LastVersion
		default:
			ranges = append(ranges, &peerpb.VersionRange{First: piece.FirstVersion, Last: piece.LastVersion})
		}
	}
	return ranges
}

// overlapsRanges reports whether one of the ordered ranges has a version from first to last.
func overlapsRanges(ranges []*peerpb.VersionRange, first, last uint64) bool {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Last >= first })
	return index < len(ranges) && ranges[index].First <= last
}
