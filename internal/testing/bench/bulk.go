package bench

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// An import transaction fits etcd's default request limit of 1.5 MiB.
	maxImportRecords = 1000
	maxImportBytes   = 1 << 20
	// importConcurrency keeps about 64 MiB in flight, which is 800 MB/s at an 80 ms commit.
	importConcurrency = 64

	// readBackWindow is the number of concurrent reads on each node.
	readBackWindow = 1024
	// catchUpTimeout bounds the wait for a node to serve every saved write.
	catchUpTimeout = 5 * time.Minute
)

// Import writes every key once, through the gateway in the writer's region, and waits until every
// gateway and voter serves the data and the disk is quiet.
func (r *Run) Import(ctx context.Context) error {
	if err := r.importDataset(ctx); err != nil {
		return err
	}
	for _, node := range r.Cluster.GetNodes() {
		if err := r.waitForVoter(ctx, node); err != nil {
			return err
		}
	}
	return r.waitForQuietDisk(ctx)
}

// waitForVoter returns once node, if it is a voter, has every saved write. One outside the quorum may be seconds behind an import.
func (r *Run) waitForVoter(ctx context.Context, node Endpoint) error {
	if !node.IsVoter {
		return nil
	}
	client, err := r.Cluster.Connect(node)
	if err != nil {
		return err
	}
	defer client.Close()
	return r.waitForSavedWrites(ctx, Gateway{Endpoint: node, Client: client})
}

func (r *Run) importDataset(ctx context.Context) error {
	slog.Info("importing", "records", r.KeyCount)
	client := r.GetHomeGateway().Client
	startedAt := time.Now()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(importConcurrency)
	step := max(1, min(maxImportRecords, maxImportBytes/r.ValueSize))
	for first := 0; first < r.KeyCount && groupContext.Err() == nil; first += step {
		group.Go(func() error { return r.importRange(groupContext, client, first, min(step, r.KeyCount-first)) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("import: %w", err)
	}
	for _, gateway := range r.Gateways {
		if err := r.waitForSavedWrites(ctx, gateway); err != nil {
			return err
		}
	}
	r.Report.AddFigure("import_s", time.Since(startedAt).Seconds())
	return nil
}

func (r *Run) importRange(ctx context.Context, client Client, firstKeyIndex, count int) error {
	writes, records := make([]*workload.Write, count), make([]workload.Record, count)
	for index := range records {
		writes[index], records[index] = r.Ledger.Begin(uint32(firstKeyIndex+index), 0, 0)
	}
	if err := client.Import(ctx, records); err != nil {
		return err
	}
	for index, write := range writes {
		r.Ledger.Complete(write, workload.Saved, records[index].Version)
	}
	return nil
}

// GetHomeGateway returns the gateway in the preferred writer region.
func (r *Run) GetHomeGateway() Gateway {
	return r.Gateways[slices.IndexFunc(r.Gateways, func(gateway Gateway) bool {
		return gateway.Region == r.Topology.PreferredWriterRegion
	})]
}

func (r *Run) waitForSavedWrites(ctx context.Context, gateway Gateway) error {
	savedVersion := r.Ledger.GetSavedVersion()
	return WaitUntil(ctx, catchUpTimeout, func(ctx context.Context) error {
		status, err := gateway.Client.GetStatus(ctx)
		if err == nil && status.Cursor < savedVersion {
			err = fmt.Errorf("%s is at cursor %d, below saved version %d", gateway.Name, status.Cursor, savedVersion)
		}
		return err
	})
}

// ReadBack reads every key that was written after the import, once no write is in flight. The keys
// are divided among gateways. Ledger.Verify then fails if a read missed a saved write.
func (r *Run) ReadBack(ctx context.Context, gateways []Gateway) error {
	isSelected := make([]bool, r.KeyCount)
	shares := make([][]uint32, len(gateways))
	for write := range r.Ledger.GetWrites() {
		if write.ScheduledAt != 0 && !isSelected[write.KeyIndex] {
			isSelected[write.KeyIndex] = true
			share := &shares[int(write.ID)%len(shares)]
			*share = append(*share, write.KeyIndex)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, gateway := range gateways {
		group.Go(func() error {
			if err := r.waitForSavedWrites(ctx, gateway); err != nil {
				return err
			}
			reader := r.NewReader(gateway.Client, readBackWindow)
			for _, keyIndex := range shares[index] {
				if ctx.Err() == nil {
					reader.Read(keyIndex, r.Ledger.GetSavedVersion(), nil)
				}
			}
			if err := reader.Wait(); err != nil {
				return fmt.Errorf("read back from %s: %w", gateway.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Reader issues checked reads to one node, with a bounded number in flight.
type Reader struct {
	ledger      *workload.Ledger
	client      Client
	slots       chan struct{}
	pending     sync.WaitGroup
	failedCount atomic.Int64
	lastError   atomic.Pointer[error]
}

// NewReader returns a reader that allows window concurrent reads.
func (r *Run) NewReader(client Client, window int) *Reader {
	return &Reader{ledger: r.Ledger, client: client, slots: make(chan struct{}, window)}
}

// Read starts a read of keyIndex, and blocks only while the window is full. knownCursor is a cursor
// that the node has already reached, or 0. done, if not nil, receives the version that a successful
// read returned.
func (r *Reader) Read(keyIndex uint32, knownCursor uint64, done func(version uint64)) {
	r.slots <- struct{}{}
	r.pending.Add(1)
	r.client.Get(r.ledger.GenerateKey(keyIndex), func(record workload.Record, cursor uint64, err error) {
		defer r.pending.Done()
		<-r.slots
		if err != nil {
			failure := err // Only a failed read allocates.
			r.lastError.Store(&failure)
			r.failedCount.Add(1)
			return
		}
		if cursor != 0 && cursor < knownCursor {
			r.ledger.ReportViolation("a read reported cursor %d after the node had reached %d", cursor, knownCursor)
		}
		r.ledger.CheckRead(keyIndex, record, max(cursor, knownCursor))
		if done != nil {
			done(record.Version)
		}
	})
}

// Wait waits for the reads in flight, and returns an error if any read has failed.
func (r *Reader) Wait() error {
	r.pending.Wait()
	if err := r.lastError.Load(); err != nil {
		return fmt.Errorf("%d reads failed, the last with: %w", r.failedCount.Load(), *err)
	}
	return nil
}
