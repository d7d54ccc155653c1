package service_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

// watchTrimmedChange runs a watch of a client "reader" from before a change that the node has trimmed.
func watchTrimmedChange(t *testing.T, authority *testtls.Authority, readArchive func(*testnode.Instance, archive.Query) (archive.Page, error), send func(service.Update) error) error {
	var node *testnode.Instance
	node = testnode.Start(t, testnode.Options{
		Authority: authority, Store: store.Options{Retention: store.Retention{MaxAge: time.Nanosecond}},
		Service: service.Options{ReadArchive: func(_ context.Context, query archive.Query) (archive.Page, error) { return readArchive(node, query) }},
	})
	cursor := node.Put(t, "key", "value")
	testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor == cursor })
	ctx := auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleClient, Name: "reader"})
	return node.Service.RunWatch(ctx, service.WatchOptions{Keys: kv.Range{Key: []byte("key")}, FirstCursor: cursor}, send)
}

func TestReplayShowsNothingAfterItsReadGrantIsWithdrawn(t *testing.T) {
	authority := testtls.NewAuthority(t.TempDir(), `grants = [{client = "reader", read = ["key"]}]`)
	err := watchTrimmedChange(t, authority, func(node *testnode.Instance, query archive.Query) (archive.Page, error) {
		page := archive.Page{Changes: []archive.Change{{Key: []byte("key"), Cursor: query.Start.Cursor}}, Next: query.End}
		return page, errors.Join(os.WriteFile(authority.GetPermissionsFile(), []byte("grants = []"), 0o600), node.Permissions.ReloadFile())
	}, func(update service.Update) error {
		require.Empty(t, update.Events)
		return nil
	})
	require.ErrorIs(t, err, auth.ErrPermissionDenied)
}

func TestReplaySendsHeartbeatsAndFailsAsTrimmedIfNoVoterAnswers(t *testing.T) {
	t.Parallel()
	heartbeats := make(chan struct{}, 1)
	err := watchTrimmedChange(t, testtls.NewAuthority(t.TempDir(), `grants = [{client = "reader", read = ["key"]}]`), func(*testnode.Instance, archive.Query) (archive.Page, error) {
		<-heartbeats
		return archive.Page{}, errors.New("no voter has answered")
	}, func(update service.Update) error {
		require.Equal(t, uint64(1), update.Cursor)
		select {
		case heartbeats <- struct{}{}:
		default:
		}
		return nil
	})
	require.ErrorIs(t, err, store.ErrTrimmed)
	require.ErrorContains(t, err, "no voter has answered")
}

func TestWatchThatIsTrimmedWithinATransactionCanResume(t *testing.T) {
	t.Parallel()
	const keyCount = 10
	node := testnode.Start(t, testnode.Options{HasArchive: true})
	var puts []*txn.Operation
	for index := range byte(keyCount) {
		puts = append(puts, txn.NewPut([]byte{'k', index}, make([]byte, 100<<10)))
	}
	options := service.WatchOptions{Keys: allKeys, FirstCursor: node.Write(t, puts...), IsEmbedded: true}
	err := node.Service.RunWatch(testnode.NewContext(t), options, func(update service.Update) error {
		require.True(t, update.IsPartial)
		node.Put(t, "later", "")
		node.Compact(t, node.Put(t, "later", ""))
		testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor >= options.FirstCursor })
		return nil
	})
	require.ErrorIs(t, err, service.ErrUnavailable, "clients resume only after that")
	require.NotErrorIs(t, err, store.ErrTrimmed)

	eventCount, errComplete := 0, errors.New("the transaction is complete")
	err = node.Service.RunWatch(testnode.NewContext(t), options, func(update service.Update) error {
		eventCount += len(update.Events)
		if update.Cursor >= options.FirstCursor {
			return errComplete
		}
		return nil
	})
	require.ErrorIs(t, err, errComplete)
	require.GreaterOrEqual(t, eventCount, keyCount)
}

func TestReplayIsStaleWhileItWaitsForAVoter(t *testing.T) {
	t.Parallel()
	const maxLiveHeartbeatCount = 3
	voterOutage, endOutage := context.WithCancel(t.Context())
	defer endOutage()
	liveHeartbeatCount, errComplete := 0, errors.New("the replay is complete")
	err := watchTrimmedChange(t, testtls.NewAuthority(t.TempDir(), `grants = [{client = "reader", read = ["key"]}]`), func(_ *testnode.Instance, query archive.Query) (archive.Page, error) {
		<-voterOutage.Done()
		return archive.Page{Changes: []archive.Change{{Key: []byte("key"), Cursor: query.Start.Cursor}}, Next: query.End}, nil
	}, func(update service.Update) error {
		switch {
		case len(update.Events) > 0:
			require.False(t, update.IsStale())
			return errComplete
		case update.IsStale():
			require.Equal(t, kv.StalledReplayReason, update.StaleReason)
			endOutage()
		default:
			liveHeartbeatCount++
			require.LessOrEqual(t, liveHeartbeatCount, maxLiveHeartbeatCount)
		}
		return nil
	})
	require.ErrorIs(t, err, errComplete)
}

func TestWatchTakesRetainedChangesFromTheStoreAfterAReplay(t *testing.T) {
	t.Parallel()
	var trimmedCursor uint64
	node := testnode.Start(t, testnode.Options{Service: service.Options{ReadArchive: func(_ context.Context, query archive.Query) (archive.Page, error) {
		if query.Start.Cursor > trimmedCursor {
			return archive.Page{}, errors.New("no voter has answered")
		}
		return archive.Page{Next: archive.NewPositionAfter(trimmedCursor)}, nil
	}}})
	firstCursor := node.Put(t, "other", "")
	trimmedCursor = node.Put(t, "other", "")
	node.Compact(t, trimmedCursor)
	testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor+1 >= trimmedCursor })
	retainedCursor, errComplete := node.Put(t, "key", ""), errors.New("the watch has its event")
	err := node.Service.RunWatch(testnode.NewContext(t), service.WatchOptions{Keys: kv.Range{Key: []byte("key")}, FirstCursor: firstCursor}, func(update service.Update) error {
		if len(update.Events) == 0 {
			return nil
		}
		require.Equal(t, retainedCursor, update.Events[0].Cursor)
		return errComplete
	})
	require.ErrorIs(t, err, errComplete)
}

func TestReplayOvertakesATrimCursorThatAdvances(t *testing.T) {
	t.Parallel()
	const putCount, cursorsPerTrim = 20, 2
	var node *testnode.Instance
	var lastCursors []uint64
	trimStore := func(cursor uint64) {
		node.Compact(t, cursor)
		testnode.WaitUntil(t, "the store has trimmed", func() bool { return node.Store.GetHead().TrimCursor+1 >= cursor })
	}
	node = testnode.Start(t, testnode.Options{Service: service.Options{ReadArchive: func(_ context.Context, query archive.Query) (archive.Page, error) {
		if lastCursors = append(lastCursors, query.End.Cursor-1); len(lastCursors) == 1 {
			trimStore(node.Store.GetHead().CompactCursor + 2*cursorsPerTrim)
		}
		return archive.Page{Next: query.End}, nil
	}}})
	var headCursor uint64
	for range putCount {
		headCursor = node.Put(t, "other", "")
	}
	firstCursor := headCursor - putCount + 1
	trimStore(firstCursor + cursorsPerTrim)
	errComplete := errors.New("the watch is current")
	err := node.Service.RunWatch(testnode.NewContext(t), service.WatchOptions{Keys: kv.Range{Key: []byte("key")}, FirstCursor: firstCursor}, func(update service.Update) error {
		if update.Cursor == headCursor {
			return errComplete
		}
		return nil
	})
	require.ErrorIs(t, err, errComplete)
	require.Equal(t, []uint64{headCursor}, lastCursors)
}
