package driver

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// preloader restores one store and gives each voter hard links to its files,
// which are immutable. Five copies of the large data set would not fit on one disk.
type preloader struct {
	// directory holds every voter's store. It is "" if nothing is preloaded.
	directory string
	records   iter.Seq[workload.Record]
	// firstStore is the directory of the store that was restored.
	firstStore string
}

func applyFleetOptions(target *devcluster.Options, options bench.ClusterOptions) (preload *preloader, err error) {
	target.VoterRetention.Duration.Duration, target.VoterHistory.Bytes = options.Retention, options.HistorySize
	if options.Retention != 0 || options.CopyRateLimit != 0 {
		target.ReplicaFlags = []string{fmt.Sprint("--retention-duration=", options.Retention), fmt.Sprint("--copy-rate-limit=", options.CopyRateLimit)}
	}
	preload = &preloader{records: options.Preload}
	if options.Preload != nil {
		target.PrepareVoter = preload.prepareVoter
		preload.directory, err = os.MkdirTemp(cmp.Or(options.PreloadDirectory, options.Directory), "tidemark-preload-")
	}
	return preload, err
}

func (p *preloader) prepareVoter(voter devcluster.NodeSpec) error {
	directory, err := filepath.Abs(filepath.Join(p.directory, voter.Name))
	if err != nil {
		return err
	}
	if err := errors.Join(os.Mkdir(directory, 0o755), os.Symlink(directory, filepath.Join(voter.DataDirectory, node.StoreDirectoryName))); err != nil {
		return err
	}
	if p.firstStore == "" {
		p.firstStore = directory
		return store.Restore(store.Options{FS: vfs.OS{}, Directory: directory, Clock: clock.System{}, TrackRequests: true}, store.Content{Cursor: bench.PreloadCursor, Records: p.convertRecords})
	}
	entries, err := os.ReadDir(p.firstStore)
	for _, entry := range entries {
		err = errors.Join(err, os.Link(filepath.Join(p.firstStore, entry.Name()), filepath.Join(directory, entry.Name())))
	}
	return err
}

func (p *preloader) convertRecords(yield func(kv.Record, error) bool) {
	for record := range p.records {
		if !yield(kv.Record{Key: record.Key, Value: record.Value, Metadata: kv.Metadata{}.ApplyPut(record.Version, record.Value)}, nil) {
			return
		}
	}
}
