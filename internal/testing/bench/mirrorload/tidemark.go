package mirrorload

import (
	"context"
	"crypto/tls"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

func subscribeMirror(ctx context.Context, subscriber Subscriber, tlsConfig *tls.Config, followers *errgroup.Group) ([]*recorder, error) {
	startCtx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	mirror, err := client.OpenMirror(startCtx, client.MirrorOptions{Endpoints: []string{subscriber.Address}, TLS: tlsConfig, Prefixes: subscriber.Prefixes})
	if err != nil {
		return nil, err
	}
	track := new(recorder)
	for index := range subscriber.Prefixes {
		track.PrefixIndexes = append(track.PrefixIndexes, index)
	}
	followers.Go(func() error {
		defer mirror.Close()
		return followMirror(ctx, mirror, track)
	})
	return []*recorder{track}, nil
}

// followMirror reads each changed key from the mirror, so that the digest covers what a get returns.
func followMirror(ctx context.Context, mirror *client.Mirror, track *recorder) error {
	terms := map[string]uint64{}
	for update, err := range mirror.Watch(ctx) {
		if err != nil {
			break
		}
		track.recordStaleMark(update.Stale)
		if update.Refusal != nil {
			track.RefusalCount++
			continue
		}
		for _, event := range update.Events {
			record, err := update.Get(event.Key)
			if err != nil {
				return err
			}
			term := workload.HashRecord(record.Key, record.Value, record.Version)
			track.digest += term - terms[event.Key]
			terms[event.Key] = term
		}
		track.recordState(update.Cursor)
	}
	return nil
}
