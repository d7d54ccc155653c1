package voter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const (
	// DefaultResumeDirectory is a tmpfs on every Linux system, under systemd's sandbox too.
	DefaultResumeDirectory = "/dev/shm"

	bootIDPath       = "/proc/sys/kernel/random/boot_id"
	resumeRecordSize = 2*idSize + 2*8 + 2*batch.PositionSize
	// resumeDiskOffset follows the checksum, where the file of release 0.2.0 ends.
	resumeDiskOffset = resumeRecordSize + 8
)

// ResumeFile holds a consensus.ResumeRecord, followed by its XXH3-64. The boot ID and the virtual machine's
// generation seed that, so a record from another boot, machine or snapshot reads as a torn one.
type ResumeFile struct {
	file    *os.File
	vmClock vmgeneration.Counter
	// generation is that of vmClock when the file was opened.
	generation uint64
	seed       uint64
	buffer     [resumeDiskOffset + 8]byte
}

// GetResumePath returns the path of the resume file for the named voter's data directory, however dataDirectory is spelled.
// Safety does not depend on it: a record matches only the disk that its incarnation used last.
func GetResumePath(directory, name, dataDirectory string) string {
	for _, resolvePath := range []func(string) (string, error){vfs.GetAbsolutePath, filepath.EvalSymlinks} {
		if resolved, err := resolvePath(dataDirectory); err == nil {
			dataDirectory = resolved
		}
	}
	return formatResumePath(directory, name, dataDirectory)
}

func formatResumePath(directory, name, dataDirectory string) string {
	return filepath.Join(directory, fmt.Sprintf("tidemark-voter-%016x", xxh3.HashString(name+"\x00"+filepath.Clean(dataDirectory))))
}

// MoveResumeFile moves a file that is named after the spelling of dataDirectory, as earlier releases name it, to GetResumePath.
// A copy would leave an outdated record of the same incarnation. It does nothing if there is no such file.
func MoveResumeFile(directory, name, dataDirectory string) error {
	spelledPath, path := formatResumePath(directory, name, dataDirectory), GetResumePath(directory, name, dataDirectory)
	if _, err := os.Lstat(spelledPath); err != nil || spelledPath == path {
		return nil
	}
	file, err := OpenResumeFile(spelledPath) // A voter of another cluster may hold it, in another working directory.
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(spelledPath, path), file.Close())
}

// OpenResumeFile creates the file if needed, and locks it: two processes must never be one incarnation.
func OpenResumeFile(path string) (*ResumeFile, error) {
	return openResumeFile(path, vmgeneration.DevicePath)
}

func openResumeFile(path, vmClockPath string) (*ResumeFile, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	f := &ResumeFile{file: file, vmClock: vmgeneration.OpenCounter(vmClockPath)}
	f.generation = f.vmClock.GetGeneration()
	f.seed = xxh3.Hash(bootID) + f.generation
	if err := f.claimFile(); err != nil {
		return nil, errors.Join(fmt.Errorf("resume file %s: %w", path, err), f.Close())
	}
	return f, nil
}

func (f *ResumeFile) claimFile() error {
	var fileSystem unix.Statfs_t
	var info unix.Stat_t
	descriptor := int(f.file.Fd())
	err := errors.Join(unix.Fstatfs(descriptor, &fileSystem), unix.Fstat(descriptor, &info))
	switch {
	case err != nil:
		return err
	case fileSystem.Type != unix.TMPFS_MAGIC:
		return errors.New("it is not on a tmpfs, so a backup could include it")
	case int(info.Uid) != os.Geteuid() || info.Mode&0o077 != 0 || info.Nlink != 1:
		return fmt.Errorf("it has owner %d, mode %o and %d links, so it is not private", info.Uid, info.Mode, info.Nlink)
	}
	if err := vfs.LockFile(f.file); err != nil {
		return fmt.Errorf("lock: %w", err)
	}
	// This allocates the page, so that a full tmpfs fails no later write.
	return f.writeRecord(new(f.readRecord()))
}

// readRecord returns the zero record unless the file holds a valid one.
func (f *ResumeFile) readRecord() (record consensus.ResumeRecord) {
	fields := f.buffer[:resumeRecordSize]
	clear(f.buffer[:])
	if size, _ := f.file.ReadAt(f.buffer[:], 0); size < resumeDiskOffset || binary.LittleEndian.Uint64(f.buffer[resumeRecordSize:]) != xxh3.HashSeed(fields, f.seed) {
		return record
	}
	record.Incarnation, record.Vote = batch.Incarnation(fields), batch.Incarnation(fields[idSize:])
	decoder := wire.NewDecoder(fields, 2*idSize)
	record.Epoch, record.Timestamp = decoder.ReadUint64(), time.Duration(decoder.ReadUint64())
	record.Confirmed, record.Watermark = batch.ReadPosition(&decoder), batch.ReadPosition(&decoder)
	record.Disk = batch.DiskID(binary.LittleEndian.Uint64(f.buffer[resumeDiskOffset:]))
	return record
}

func (f *ResumeFile) writeRecord(record *consensus.ResumeRecord) error {
	data := append(append(f.buffer[:0], record.Incarnation[:]...), record.Vote[:]...)
	data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, record.Epoch), uint64(record.Timestamp))
	data = batch.AppendPosition(batch.AppendPosition(data, record.Confirmed), record.Watermark)
	data = binary.LittleEndian.AppendUint64(data, xxh3.HashSeed(data, f.seed))
	_, err := f.file.WriteAt(binary.LittleEndian.AppendUint64(data, uint64(record.Disk)), 0)
	return err
}

// checkGeneration returns an error if the machine was restored from a snapshot while this process ran.
func (f *ResumeFile) checkGeneration() error {
	if generation := f.vmClock.GetGeneration(); generation != f.generation {
		return fmt.Errorf("%w: its generation went from %d to %d", consensus.ErrReverted, f.generation, generation)
	}
	return nil
}

// CheckPath returns an error if the next process would not find this file. It is safe for concurrent use.
func (f *ResumeFile) CheckPath() error {
	named, namedErr := os.Lstat(f.file.Name())
	opened, openedErr := f.file.Stat()
	if openedErr == nil && (namedErr != nil || !os.SameFile(named, opened)) {
		return fmt.Errorf("the next restart of this voter counts as a reboot, because its resume file %s was deleted or replaced", f.file.Name())
	}
	return nil
}

// Close releases the lock, and leaves the record for the next process.
func (f *ResumeFile) Close() error {
	return errors.Join(vfs.CloseLockedFile(f.file), f.vmClock.Close())
}
