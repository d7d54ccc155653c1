package archive

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// spanNameFormat takes a file's span and the hash of its footer.
const spanNameFormat = "%020d-%020d-%016x"

// A file has one of these names until it is added to the archive. They are numbers, so that the previous release removes what a crash leaves.
var (
	builtName  = segment.Name{ID: 3_000_000_000, Kind: segment.KindHistory}
	copiedName = segment.Name{ID: 4_000_000_000, Kind: segment.KindHistory}
)

// summary is all that the archive keeps in memory about a file.
type summary struct {
	name segment.Name
	// footer identifies a finished file on every voter, since its checksum covers the index and the values' hashes.
	footer []byte
	// isDamaged is true if a read or a verification of the file has failed.
	isDamaged *atomic.Bool

	clusterID batch.ClusterID
	// The file has every change in Span.
	Span
	// These are the cluster's uptime at the first and last change. Unlike wall times they never step.
	firstUptime, lastUptime time.Duration
	// minTime and maxTime bound the times of the changes, in Unix nanoseconds.
	minTime, maxTime int64
	blockList        extent
	// priorMaxTime, unless it is 0, bounds the times of all changes before Span.
	priorMaxTime int64
	// missingRecordCount is the number of replaced records whose values the store lacked.
	missingRecordCount uint64
	// truncatedCursor is 0, or that of the last transaction whose replaced records exceeded the copy limit.
	truncatedCursor uint64
}

// isWhole reports whether no other file can have more of this one's span.
func (s *summary) isWhole() bool { return s.missingRecordCount == 0 && !s.isDamaged.Load() }

func (s *summary) hasSameContent(other *summary) bool { return bytes.Equal(s.footer, other.footer) }

func (s *summary) getSpanName() segment.Name {
	return segment.Name{Stem: fmt.Sprintf(spanNameFormat, s.AfterCursor, s.LastCursor, xxh3.Hash(s.footer)), Kind: segment.KindHistory}
}

// parseSpanName fails for the numbered names of format version 3.
func parseSpanName(name segment.Name) (span Span, err error) {
	_, err = fmt.Sscanf(name.Stem, spanNameFormat, &span.AfterCursor, &span.LastCursor, new(uint64))
	return span, err
}

func (s *summary) getBodySize() uint64 { return s.blockList.offset + s.blockList.size }

// getSize returns the size of the file, or up to two blocks of the file system more.
func (s *summary) getSize() int64 { return int64(s.getBodySize()) + 2*vfs.BlockSize }

func (s *summary) encodeFooter() []byte {
	footer := appendUvarints(s.clusterID[:], s.AfterCursor, s.LastCursor, uint64(s.firstUptime), uint64(s.lastUptime), uint64(s.minTime), uint64(s.maxTime))
	footer = appendUvarints(appendExtent(footer, s.blockList), uint64(s.priorMaxTime), s.missingRecordCount)
	if s.truncatedCursor != 0 {
		footer = appendUvarints(footer, s.truncatedCursor)
	}
	return footer
}

func decodeFooter(footer []byte) (*summary, error) {
	s, decoder := &summary{footer: bytes.Clone(footer), isDamaged: new(atomic.Bool)}, wire.NewDecoder(footer, 0)
	copy(s.clusterID[:], decoder.ReadBytes(uint64(len(s.clusterID))))
	s.AfterCursor, s.LastCursor = decoder.ReadUvarint(), decoder.ReadUvarint()
	s.firstUptime, s.lastUptime = time.Duration(decoder.ReadUvarint()), time.Duration(decoder.ReadUvarint())
	s.minTime, s.maxTime = int64(decoder.ReadUvarint()), int64(decoder.ReadUvarint())
	s.blockList = readExtent(&decoder)
	if decoder.HasRemaining() { // The previous release neither writes nor reads these fields.
		s.priorMaxTime, s.missingRecordCount = int64(decoder.ReadUvarint()), decoder.ReadUvarint()
	}
	if decoder.HasRemaining() { // Earlier releases ignore this field.
		s.truncatedCursor = decoder.ReadUvarint()
	}
	return s, decoder.GetError()
}

func readSummary(directory *segment.Directory, name segment.Name) (*summary, error) {
	footer, err := directory.ReadFooter(name)
	if err != nil {
		return nil, err
	}
	s, err := decodeFooter(footer)
	s.name = name
	return s, err
}
