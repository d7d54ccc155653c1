// Package migration copies a live etcd into Tidemark, and follows it.
package migration

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

const copyConcurrency = 16

// Migration copies the keys under Prefix.
type Migration struct {
	Source      *clientv3.Client
	Destination *client.Client
	Prefix      string
	// StatePath names the file by which an interrupted migration resumes.
	StatePath string
	// Overwrites makes the prefix equal to etcd's, which undoes the changes that were made in Tidemark.
	Overwrites     bool
	ReportProgress func(Progress)

	state state
}

// Progress says that Tidemark has every change through Revision, and that etcd is Lag revisions further.
type Progress struct {
	Revision int64 `json:"revision"`
	Lag      int64 `json:"lag"`
	// LeasedCount is the number of keys that the copy left out.
	LeasedCount int `json:"leased_count"`
}

type state struct {
	EtcdClusterID uint64 `json:"etcd_cluster_id,string"`
	ClusterID     string `json:"cluster_id"`
	Prefix        string `json:"prefix"`
	// IsCopied is true once a copy has completed. Tidemark then had every put through Revision.
	IsCopied bool `json:"copied"`
	// Revision is the last one whose deletes are known to be copied.
	Revision int64 `json:"revision"`
}

// Run copies what differs at etcd's current revision, and then follows etcd until ctx ends.
// It never replays an older put, which could undo a later change for a moment.
func (m *Migration) Run(ctx context.Context) error {
	header, err := m.readHeader(ctx)
	if err != nil {
		return err
	}
	if err := m.loadState(ctx, header); err != nil {
		return err
	}
	snapshot := &Snapshot{Source: m.Source, Prefix: m.Prefix, Revision: header.Revision}
	extraKeys, err := m.copySnapshot(ctx, snapshot)
	if err != nil {
		return err
	}
	if m.state.IsCopied = true; len(extraKeys) == 0 {
		m.state.Revision = snapshot.Revision
	}
	return m.followSource(ctx, snapshot, extraKeys)
}

func (m *Migration) readHeader(ctx context.Context) (*pb.ResponseHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	response, err := m.Source.Get(ctx, cmp.Or(m.Prefix, "\x00"), clientv3.WithCountOnly())
	if err != nil {
		return nil, fmt.Errorf("read etcd's revision: %w", err)
	}
	return response.Header, nil
}

func (m *Migration) loadState(ctx context.Context, header *pb.ResponseHeader) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	status, err := m.Destination.GetStatus(ctx)
	if err != nil {
		return err
	}
	m.state = state{EtcdClusterID: header.ClusterId, ClusterID: status.ClusterId, Prefix: m.Prefix, Revision: header.Revision}
	data, err := os.ReadFile(m.StatePath)
	if errors.Is(err, fs.ErrNotExist) {
		return m.saveState()
	}
	var saved state
	if err := cmp.Or(err, json.Unmarshal(data, &saved)); err != nil {
		return fmt.Errorf("%s: %w", m.StatePath, err)
	}
	if m.state.IsCopied, m.state.Revision = saved.IsCopied, min(saved.Revision, header.Revision); m.state != saved {
		return fmt.Errorf("%s belongs to another etcd, Tidemark cluster or prefix; remove it to start anew", m.StatePath)
	}
	return nil
}

func (m *Migration) saveState() error {
	data, err := json.Marshal(m.state)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS{}, m.StatePath, data)
}

// copySnapshot returns the keys that only Tidemark has.
func (m *Migration) copySnapshot(ctx context.Context, snapshot *Snapshot) (extraKeys map[string]bool, _ error) {
	extraKeys = map[string]bool{}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(copyConcurrency)
	batcher := batcher{ctx: ctx, destination: m.Destination, writes: writes}
	err := snapshot.VisitDifferences(ctx, m.Destination, func(operation client.Operation, revision int64) {
		switch {
		case m.Overwrites:
			batcher.addOperations(operation)
		case operation.Type == api.OperationType_OPERATION_TYPE_DELETE:
			extraKeys[operation.Key] = true
		case m.state.IsCopied && revision <= m.state.Revision:
			writes.Go(func() error {
				return fmt.Errorf("key %q was changed in Tidemark after it was copied; --overwrite would undo all such changes", operation.Key)
			})
		default:
			batcher.addOperations(operation)
		}
	})
	batcher.flushOperations()
	return extraKeys, cmp.Or(writes.Wait(), err)
}
