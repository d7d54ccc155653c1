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
	options := client.MirrorOptions{Endpoints: []string{subscriber.Address}, TLS: tlsConfig, Prefixes: subscriber.Prefixes}
	if subscriber.IsAgent {
		options.Agent = &client.AgentOptions{Name: subscriber.Name}
	}
	mirror, err := client.OpenMirror(startCtx, options)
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
	if subscriber.IsAgent {
		go activateStates(ctx, mirror)
	}
	return []*recorder{track}, nil
}

// activateStates returns when ctx ends or mirror is closed.
func activateStates(ctx context.Context, mirror *client.Mirror) {
	var previous client.View
	for {
		view, err := mirror.WaitForChange(ctx, previous)
		if err != nil {
			return
		}
		if previous.Cursor == 0 || len(view.ListChanges(previous)) > 0 {
			mirror.ReportActivation(client.Activation{Position: view.GetPosition()})
		}
		previous = view
	}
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
