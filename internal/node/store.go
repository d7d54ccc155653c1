package node

import (
	"cmp"
	"math"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/platform/maxprocs"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
)

func (n *Node) openStore() (err error) {
	n.store, err = store.Open(store.Options{
		FS:            n.fs,
		Directory:     filepath.Join(n.settings.DataDirectory, StoreDirectoryName),
		Clock:         n.clock,
		Logger:        n.logger,
		NodeName:      n.identity.Name,
		Retention:     store.Retention{MaxAge: n.settings.Retention.Duration.Duration, MaxBytes: n.settings.Retention.Bytes, MaxChanges: n.settings.Retention.Changes},
		TrackRequests: n.identity.IsVoter,

		GetSpareDiskSize: n.getSpareDiskSize,
		GetDiskSpace:     func() (vfs.Space, error) { return vfs.GetSpace(n.settings.DataDirectory) },
		GetCacheSize:     getCacheSize,
		WorkerCount:      store.ComputeWorkerCount(maxprocs.GetLimit()),
		MayHoldLastCopy:  n.identity.IsVoter,
		KeepsBatchHashes: n.identity.IsVoter && n.credentials != nil,
		MaxBacklogLength: admission.ScaleLimit(store.DefaultMaxBacklogLength),
	})
	if err == nil {
		n.closers = append(n.closers, n.store)
	}
	return err
}

// getSpareDiskSize leaves out the space that a voter's archive keeps free, so that garbage displaces no history.
// A replica needs no reserve, because the store leaves a quarter of the spare space free.
func (n *Node) getSpareDiskSize() int64 {
	space, _ := vfs.GetSpace(n.settings.DataDirectory) // After an error, no space is available.
	if !n.identity.IsVoter {
		return space.AvailableSize
	}
	return space.AvailableSize - cmp.Or(n.minFreeBytes, space.GetReservedSize())
}

func getCacheSize() int64 {
	size, err := vfs.EstimateCacheSize()
	if err != nil {
		return math.MaxInt64
	}
	return size
}

func (n *Node) servesAllKeys() bool {
	state := n.service.GetServingState()
	return state.MayBeginRead() && len(state.ExceededPrefixes) == 0
}
