// Package continuous keeps snapshots of a cluster and the batches after them in an object store, and
// restores the state at any cursor or time that they cover. See journal/continuous-backup.md.
//
// The objects are named by batch index, in 20 digits:
//
//	journal-FIRST-LAST  the packed batches FIRST through LAST, each after its size
//	snapshot-INDEX      a manifest, in JSON. It is stored after its parts
//	part-UPLOAD-NUMBER  the next partSize bytes of a backup file; see package backup
//	head                a lower bound of the backup's end, in JSON
//	follower            the follower that has started last, in JSON
//	claim-CLUSTER       empty. It precedes the first head, and is then deleted
//
// Each object ends with the XXH3-64 of its content, little-endian, and seeded with the XXH3 of formatName and its name.
// Journal objects may overlap. Two with the same name have the same batches, so no write needs a condition.
package continuous

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/wire"
)

const (
	formatName   = "tidemark continuous backup 1/"
	checksumSize = 8

	headName           = "head"
	ownerName          = "follower"
	claimPrefix        = "claim-"
	journalNameFormat  = "journal-%020d-%020d"
	manifestNameFormat = "snapshot-%020d"
	partNameFormat     = "part-%016x-%08d"

	// transferCount is the number of concurrent requests of an upload or a deletion.
	transferCount = 4
	// readAttemptCount is the number of reads that must find an object absent or corrupt, or a listing inconsistent.
	readAttemptCount = 3
)

var errCorrupt = errors.New("is corrupt or truncated")

// head is the content of the object headName. It makes the loss of the newest objects evident.
type head struct {
	ClusterID string `json:"cluster_id"`
	// FollowerID makes a follower of an earlier release exit, which does not read the object ownerName.
	FollowerID string `json:"follower_id"`
	Index      uint64 `json:"index"`
	Cursor     uint64 `json:"cursor"`
}

// manifest describes a complete snapshot.
type manifest struct {
	ClusterID string         `json:"cluster_id"`
	Position  batch.Position `json:"position"`
	// Time is from the writer's clock, and UploadTime from that of the backup's process.
	Time       time.Time `json:"time"`
	UploadTime time.Time `json:"upload_time"`
	// PurgeCursor is that of the latest purge before the snapshot began.
	PurgeCursor uint64 `json:"purge_cursor"`
	UploadID    uint64 `json:"upload_id"`
	Size        int64  `json:"size"`
	// FollowsPurge means that the objects before this snapshot may hold purged text.
	FollowsPurge bool `json:"follows_purge,omitempty"`
	// IsDamaged means that a follower could not read the parts back. If a restore cannot either, it uses another snapshot.
	IsDamaged bool `json:"is_damaged,omitempty"`
}

func (m manifest) getName() string { return fmt.Sprintf(manifestNameFormat, m.Position.Index) }

// journalObject is the batches from firstIndex through lastIndex.
type journalObject struct {
	firstIndex, lastIndex uint64
	size                  int64
	// storeTime is the modification time in the listing, in Unix seconds.
	storeTime int64
}

func (o journalObject) getName() string {
	return fmt.Sprintf(journalNameFormat, o.firstIndex, o.lastIndex)
}

// repository reads and writes the objects of one backup.
type repository struct{ objectstore.Store }

func computeChecksum(name string, content []byte) uint64 {
	return xxh3.HashSeed(content, xxh3.HashString(formatName+name))
}

// writeObject may overwrite the capacity of content beyond its length.
func (r repository) writeObject(ctx context.Context, name string, content []byte) error {
	return r.PutObject(ctx, name, binary.LittleEndian.AppendUint64(content, computeChecksum(name, content)))
}

// writeJournalObject stores pending, and reads it back while its batches are still at hand.
func (r repository) writeJournalObject(ctx context.Context, firstIndex uint64, pending *pendingObject) error {
	name := journalObject{firstIndex: firstIndex, lastIndex: pending.last.Index}.getName()
	if err := r.writeObject(ctx, name, pending.content); err != nil {
		return err
	}
	_, err := r.readObject(ctx, name)
	return err
}

// readObject does not take one bad read for a damaged object.
func (r repository) readObject(ctx context.Context, name string) (content []byte, err error) {
	for range readAttemptCount {
		if content, err = r.readObjectOnce(ctx, name); !isDamage(err) {
			break
		}
	}
	return content, err
}

func (r repository) readObjectOnce(ctx context.Context, name string) ([]byte, error) {
	data, err := r.GetObject(ctx, name)
	if err != nil {
		return nil, err
	}
	size := len(data) - checksumSize
	if size < 0 || binary.LittleEndian.Uint64(data[size:]) != computeChecksum(name, data[:size]) {
		return nil, fmt.Errorf("object %s %w", name, errCorrupt)
	}
	return data[:size], nil
}

func (r repository) writeJSON(ctx context.Context, name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return r.writeObject(ctx, name, append(content, '\n'))
}

func (r repository) readJSON(ctx context.Context, name string, value any) error {
	content, err := r.readObject(ctx, name)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

// readBatches returns the batches that the name of object states, or an error unless they belong to clusterID.
func (r repository) readBatches(ctx context.Context, object journalObject, clusterID string) (batches []batch.Batch, _ error) {
	name := object.getName()
	content, err := r.readObject(ctx, name)
	if err != nil {
		return nil, err
	}
	decoder := wire.NewDecoder(content, 0)
	for index := object.firstIndex; index <= object.lastIndex; index++ {
		next, err := batch.Unpack(decoder.ReadSized(), rejectDelta)
		switch {
		case err != nil:
			return nil, fmt.Errorf("object %s %w: batch %d: %w", name, errCorrupt, index, err)
		case next.GetClusterID().String() != clusterID:
			return nil, newForeignError(name, next.GetClusterID().String(), clusterID)
		case next.GetIndex() != index:
			return nil, fmt.Errorf("object %s %w: it has batch %d, expected %d", name, errCorrupt, next.GetIndex(), index)
		}
		batches = append(batches, next)
	}
	return batches, nil
}

func rejectDelta(*compression.Base, []byte, uint64) error {
	return errors.New("a backup holds only whole values")
}

func newForeignError(name, actualID, expectedID string) error {
	return fmt.Errorf("object %s belongs to cluster %s, expected cluster %s; each cluster, also a restored one, needs a URL of its own", name, actualID, expectedID)
}
