package voter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/wal"
)

// DiskOptions locates a voter's storage.
type DiskOptions struct {
	FS     vfs.FS
	Config *config.Voter
	Store  *store.Store
	// The remaining fields are as in wal.Options.
	Salt               uint64
	SegmentSize        int64
	DiscardsUnreadable bool
}

func (o DiskOptions) getLogOptions() wal.Options {
	return wal.Options{
		FS:                 o.FS,
		Directory:          filepath.Join(o.Config.DataDirectory, config.LogDirectoryName),
		Identity:           wal.Identity{Cluster: o.Config.Cluster, Voter: o.Config.Name},
		Salt:               o.Salt,
		SegmentSize:        o.SegmentSize,
		DiscardsUnreadable: o.DiscardsUnreadable,
	}
}

// Disk executes one Core's disk tasks. It has one caller at a time.
type Disk struct {
	log   *wal.Log
	store *store.Store
	// state and watermark are in the header of every frame.
	state     consensus.State
	watermark batch.Position
	// loggedVersion and syncedVersion are the highest format versions in the log since OpenDisk and in the store's files.
	loggedVersion, syncedVersion uint32
	// upgradeIndex is the index of the log's first batch above syncedVersion, while loggedVersion exceeds that.
	upgradeIndex uint64
}

// FormatDisk declares that the voter belongs to a new cluster, and so has lost
// no data. It accepts a voter that was started blank and has seen no election.
// It does not use options.Store.
func FormatDisk(options DiskOptions) error {
	formatErr := wal.Format(options.getLogOptions(), encodeState(consensus.State{}, batch.Position{}))
	if !errors.Is(formatErr, wal.ErrFormatted) {
		return formatErr
	}
	log, recovered, err := openLog(options)
	if err != nil {
		return err
	}
	if recovered.State == (consensus.State{LostData: true, Incarnation: recovered.State.Incarnation}) && recovered.Base.Index == 0 && len(recovered.Batches) == 0 {
		formatErr = log.SaveState(encodeState(consensus.State{}, batch.Position{}))
	}
	return errors.Join(formatErr, log.Close())
}

// OpenDisk recovers the log. It succeeds only if both the log and the store can
// write and sync, so it is also the probe of a disk that has failed.
func OpenDisk(options DiskOptions) (*Disk, consensus.Recovered, error) {
	if err := completeStoreRecovery(options); err != nil {
		return nil, consensus.Recovered{}, err
	}
	syncedVersion := options.Store.GetHead().FormatVersion
	if _, err := options.Store.Sync(); err != nil {
		return nil, consensus.Recovered{}, fmt.Errorf("sync the store: %w", err)
	}
	log, recovered, err := openLog(options)
	if err != nil {
		return nil, consensus.Recovered{}, err
	}
	if err := log.SaveState(encodeState(recovered.State, recovered.Watermark)); err != nil {
		return nil, consensus.Recovered{}, errors.Join(err, log.Close())
	}
	disk := &Disk{log: log, store: options.Store, state: recovered.State, watermark: recovered.Watermark, syncedVersion: syncedVersion}
	if err := disk.updateFormatVersion(recovered.Batches); err != nil {
		return nil, consensus.Recovered{}, errors.Join(err, log.Close())
	}
	return disk, recovered, nil
}

// updateFormatVersion makes a release that cannot parse batches refuse the data directory, before they enter the log.
// The log's identity has their version only until the store's files do, because earlier builds of format version 3 refuse it despite parsing them.
func (d *Disk) updateFormatVersion(batches []batch.Batch) error {
	for _, b := range batches {
		if d.loggedVersion <= d.syncedVersion {
			d.upgradeIndex = b.GetIndex()
		}
		d.loggedVersion = max(d.loggedVersion, b.GetFormatVersion())
	}
	if d.loggedVersion > d.syncedVersion {
		if d.store.GetHead().FormatVersion < d.loggedVersion {
			return d.log.SetFormatVersion(d.loggedVersion)
		}
		if _, err := d.store.Sync(); err != nil {
			return fmt.Errorf("sync the store: %w", err)
		}
		d.syncedVersion = d.loggedVersion
	}
	return d.log.SetFormatVersion(wal.FormatVersion)
}

func openLog(options DiskOptions) (*wal.Log, consensus.Recovered, error) {
	log, recovered, err := wal.Open(options.getLogOptions())
	if err != nil {
		return nil, consensus.Recovered{}, err
	}
	return log, decodeRecovered(recovered), nil
}

// InspectDisk is OpenDisk for a disk that cannot be written. The result has no disk ID if an error that shows no damage prevents the read.
func InspectDisk(options DiskOptions) consensus.Recovered {
	recovered, err := wal.Inspect(options.getLogOptions())
	if err == nil {
		return decodeRecovered(recovered)
	}
	lost := consensus.Recovered{State: consensus.State{LostData: true}, Base: options.Store.GetHead().Position}
	if vfs.IsUnreadable(err) {
		lost.Disk = batch.DiskID(options.Salt) // As with a corrupt identity, it is an unknown disk.
	}
	return lost
}

func decodeRecovered(recovered wal.Recovered) consensus.Recovered {
	state, watermark, isValid := decodeState(recovered.State)
	state.LostData = state.LostData || !isValid || recovered.Blank || recovered.Damaged
	return consensus.Recovered{Disk: recovered.Disk, State: state, Base: recovered.Base, Batches: recovered.Batches, Watermark: watermark}
}

// Execute carries out task. After an error the Disk must be closed.
func (d *Disk) Execute(task *consensus.DiskTask) error {
	if task.State != nil {
		d.state = *task.State
		if err := d.log.SaveState(encodeState(d.state, d.watermark)); err != nil {
			return err
		}
	}
	if task.SyncStore {
		if _, err := d.store.Sync(); err != nil {
			return fmt.Errorf("sync the store: %w", err)
		}
	}
	if task.Reset != nil {
		if err := d.log.Reset(*task.Reset); err != nil {
			return err
		}
	}
	if task.TruncateAfter != nil {
		if err := d.log.Truncate(*task.TruncateAfter); err != nil {
			return err
		}
	}
	if task.Reset != nil || d.log.GetSynced().Index < d.upgradeIndex { // No batch above syncedVersion remains in the log.
		d.loggedVersion = min(d.loggedVersion, d.syncedVersion)
	}
	d.log.Trim(task.TrimThrough)
	if err := d.updateFormatVersion(task.Batches); err != nil {
		return err
	}
	if task.Watermark.Index > d.watermark.Index {
		d.watermark = task.Watermark
		if err := d.log.StageState(encodeState(d.state, d.watermark)); err != nil {
			return err
		}
	}
	if len(task.Batches) == 0 && d.log.GetConfirmed() == d.log.GetSynced() {
		return nil // An earlier step has written the confirm record.
	}
	if task.IsShipped {
		return d.log.AppendShipped(task.Batches)
	}
	return d.log.Append(task.Batches)
}

// Close closes the log.
func (d *Disk) Close() error { return d.log.Close() }

const (
	flagLostData = 1 << iota
	flagRetired
)

// encodeState returns the epoch (8 bytes), the vote (16), the flags (1), the incarnation (16), which release 0.1.0
// neither writes nor reads, and then the admission proof and watermark, up to the last that is not zero. Any reader may ignore those two.
func encodeState(state consensus.State, watermark batch.Position) []byte {
	var flags byte
	if state.LostData {
		flags |= flagLostData
	}
	if state.Retired {
		flags |= flagRetired
	}
	data := slices.Concat(binary.LittleEndian.AppendUint64(nil, state.Epoch), state.Vote[:], []byte{flags}, state.Incarnation[:])
	if state.AdmissionProof.Index != 0 || watermark.Index != 0 {
		data = batch.AppendPosition(data, state.AdmissionProof)
	}
	if watermark.Index != 0 {
		data = batch.AppendPosition(data, watermark)
	}
	return data
}

func decodeState(data []byte) (state consensus.State, watermark batch.Position, isValid bool) {
	decoder := wire.NewDecoder(data, 0)
	state.Epoch = decoder.ReadUint64()
	copy(state.Vote[:], decoder.ReadBytes(uint64(idSize)))
	flags := decoder.ReadUint8()
	state.LostData, state.Retired = flags&flagLostData != 0, flags&flagRetired != 0
	isValid = decoder.GetError() == nil
	copy(state.Incarnation[:], decoder.ReadBytes(uint64(idSize)))
	state.AdmissionProof = batch.ReadPosition(&decoder)
	return state, batch.ReadPosition(&decoder), isValid
}
