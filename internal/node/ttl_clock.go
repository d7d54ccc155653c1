package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
)

const (
	ttlClockFileName = "ttl-clock"
	// ttlClockInterval is that of the writer's heartbeats, and so of new proofs.
	ttlClockInterval = 100 * time.Millisecond
)

func (n *Node) getTTLClockFile() ttlclock.File {
	return ttlclock.File{Path: filepath.Join(n.settings.DataDirectory, ttlClockFileName), Clock: n.clock}
}

// loadTTLClock continues with the sample of the previous process, if the machine has not rebooted since.
func (n *Node) loadTTLClock() {
	sample, err := n.getTTLClockFile().ReadSample()
	if err == nil {
		n.ttlClock.RestoreSample(sample)
	} else if n.store.HasKeyWithTTL() {
		n.logger.Warn("this node refuses reads of keys with a TTL until it hears from a writer", "cause", err)
	}
}

// saveTTLSample first lists the data directory, which fails if another one has replaced it. ttlclock.File does not use n.fs.
func (n *Node) saveTTLSample(sample ttlclock.Sample) error {
	if _, err := n.fs.ListDirectory(n.settings.DataDirectory); err != nil {
		return err
	}
	return n.getTTLClockFile().WriteSample(sample)
}

// sampleTTLClock passes the node's proofs to its estimator, and saves each sample that this selects, until ctx ends.
func (n *Node) sampleTTLClock(ctx context.Context) {
	saved, isFailing := n.ttlClock.GetSample(), false
	for isRunning := true; isRunning; {
		isRunning = clock.SleepUntilTick(ctx, ttlClockInterval)
		provenAt := n.getSafeTime() // The head must not be older than the proof.
		head := n.store.GetHead()
		n.ttlClock.ObserveProof(provenAt, head)
		n.ttlClock.ObserveHead(n.clock.GetElapsed(), head)
		sample := n.ttlClock.GetSample()
		if sample == saved {
			continue
		}
		err := n.saveTTLSample(*sample)
		if err == nil {
			saved = sample
		} else if !isFailing {
			n.logger.Warn("a restart of all voters may suspend keys with a TTL", "error", err)
		}
		isFailing = err != nil
	}
}
