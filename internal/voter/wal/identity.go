package wal

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

const (
	// FormatVersion versions the identity file and the frames. See also SetFormatVersion.
	FormatVersion = 1

	identityFileName     = "identity"
	identityChecksumSize = 8
)

var (
	// ErrForeign reports a log that belongs to another cluster or another voter.
	ErrForeign = errors.New("data directory belongs to another cluster or voter")

	errCorruptIdentity = errors.New("identity file is corrupt")
)

// Identity names the voter that owns a log.
type Identity struct {
	Cluster string `json:"cluster"`
	Voter   string `json:"voter"`
}

// identityRecord is stored as JSON followed by its XXH3-64. It is first written
// after the first frame, so its presence means that the log was created completely.
type identityRecord struct {
	FormatVersion uint32 `json:"format_version"`
	Identity
	Salt uint64 `json:"salt"`
}

// SetFormatVersion durably stores version in the identity file, so that a release that cannot parse batches of
// that version refuses the log. Releases up to 0.2.0 and earlier builds of format version 3
// accept only FormatVersion, and discard a log with such a batch as damaged.
func (l *Log) SetFormatVersion(version uint32) error {
	if l.failure == nil && version != l.formatVersion {
		l.formatVersion = version
		if err := l.writeIdentity(); err != nil {
			l.failure = fmt.Errorf("write-ahead log: %w", err)
		}
	}
	return l.failure
}

func (l *Log) writeIdentity() error {
	data, err := json.Marshal(identityRecord{l.formatVersion, l.identity, l.salt})
	if err != nil {
		return err
	}
	data = binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
	return vfs.ReplaceFile(l.segments.fs, filepath.Join(l.segments.directory, identityFileName), data)
}

// readIdentity adopts the salt and the version of the log in options.Directory, after checking its owner and version.
func (l *Log) readIdentity(options Options) error {
	data, err := vfs.ReadFile(options.FS, filepath.Join(options.Directory, identityFileName))
	if err != nil {
		return err
	}
	record, err := parseIdentity(data)
	switch {
	case err != nil:
		return err
	case record.FormatVersion < FormatVersion || record.FormatVersion > batch.LatestFormatVersion:
		return fmt.Errorf("%s has format version %d; this release reads versions %d to %d",
			options.Directory, record.FormatVersion, FormatVersion, batch.LatestFormatVersion)
	case record.Identity != options.Identity:
		return fmt.Errorf("%w: %s holds voter %q of cluster %q, expected voter %q of cluster %q", ErrForeign,
			options.Directory, record.Voter, record.Cluster, options.Identity.Voter, options.Identity.Cluster)
	}
	l.salt, l.formatVersion = record.Salt, record.FormatVersion
	return nil
}

func parseIdentity(data []byte) (record identityRecord, err error) {
	size := len(data) - identityChecksumSize
	if size < 0 || binary.LittleEndian.Uint64(data[size:]) != xxh3.Hash(data[:size]) {
		return record, errCorruptIdentity
	}
	if err := json.Unmarshal(data[:size], &record); err != nil {
		return record, fmt.Errorf("identity file: %w", err)
	}
	return record, nil
}

// getDiskID derives the disk ID from the salt, which every log has had since
// its creation. The hash keeps the salt from those who can read the journal.
func (l *Log) getDiskID() batch.DiskID {
	hash := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, l.salt))
	return max(batch.DiskID(binary.LittleEndian.Uint64(hash[:])), 1)
}
