package embed_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/embed"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
)

var discardingLogger = slog.New(slog.DiscardHandler)

func TestMain(m *testing.M) { testtls.RunWithoutAndWithTLS(m.Run) }

// startVoters runs three voters in this process, and returns the address of one with a client of it.
func startVoters(t testing.TB) (string, *client.Client) {
	cluster, err := testcluster.StartCluster(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Stop()) })
	writer, err := client.New(client.Options{Endpoints: cluster.Endpoints[:1], TLS: testtls.GetClientConfig()})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, writer.Close()) })
	return cluster.Endpoints[0], writer
}

func startReplica(t testing.TB, seed string) *embed.Replica {
	options := embed.Options{DataDirectory: t.TempDir(), Region: "south", Join: []string{seed}, Logger: discardingLogger}
	files := testtls.Current.GetFiles(auth.RoleReplica, "embedded")
	options.TLSCAFile, options.TLSCertificateFile, options.TLSKeyFile = files.CAFile, files.CertificateFile, files.KeyFile
	replica, err := embed.Start(testnode.NewContext(t), options)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, replica.Close()) })
	return replica
}

func formatKey(index int) string { return fmt.Sprintf("policy/%07d", index) }

// putKeys writes value to the first keyCount keys in one transaction.
func putKeys(t testing.TB, writer *client.Client, keyCount int, value []byte) uint64 {
	var transaction client.Transaction
	for index := range keyCount {
		transaction.Operations = append(transaction.Operations, client.NewPut(formatKey(index), value))
	}
	cursor, err := writer.Transact(testnode.NewContext(t), transaction)
	require.NoError(t, err)
	return cursor
}

func TestEmbeddedReplica(t *testing.T) {
	ctx := testnode.NewContext(t)
	seed, writer := startVoters(t)
	// One transaction of these exceeds both a page and a watch update.
	const keyCount = 1000
	oldValue, newValue := bytes.Repeat([]byte("o"), 3000), bytes.Repeat([]byte("n"), 3000)
	oldCursor := putKeys(t, writer, keyCount, oldValue)
	replica := startReplica(t, seed)

	result, err := replica.Get(ctx, formatKey(7), nil)
	require.NoError(t, err)
	require.Equal(t, client.Record{Key: formatKey(7), Value: oldValue, Version: oldCursor}, result.Record)
	result, err = replica.Get(ctx, "absent", nil)
	require.NoError(t, err)
	require.Zero(t, result.Version)
	testnode.WaitUntil(t, "the replica is complete", replica.IsComplete)

	var newCursor uint64
	var listed []client.Record
	for page, err := range replica.List(ctx, "policy/", embed.ReadOptions{}) {
		require.NoError(t, err)
		require.Equal(t, oldCursor, page.Cursor)
		if listed = append(listed, page.Records...); newCursor == 0 {
			require.Less(t, len(listed), keyCount)
			newCursor = putKeys(t, writer, keyCount, newValue)
			_, err := replica.Read(ctx, embed.ReadOptions{MinCursor: newCursor}, func(view embed.View) error {
				record, err := view.Get(formatKey(keyCount-1), nil)
				require.Equal(t, newValue, record.Value)
				return err
			})
			require.NoError(t, err)
		}
	}
	require.Len(t, listed, keyCount)
	require.Equal(t, oldValue, listed[keyCount-1].Value, "later pages must show the cursor of the first")

	var visited []string
	_, err = replica.Read(ctx, embed.ReadOptions{}, func(view embed.View) error {
		return view.VisitRecords([]string{"absent", formatKey(1), formatKey(0)}, func(record client.Record) bool {
			visited = append(visited, record.Key+"="+string(record.Value))
			return len(visited) < 2
		})
	})
	require.NoError(t, err)
	require.Equal(t, []string{"absent=", formatKey(1) + "=" + string(newValue)}, visited)

	next, stop := iter.Pull2(replica.Watch(ctx, "policy/", oldCursor))
	defer stop()
	var update client.Update
	for len(update.Events) == 0 {
		update, err, _ = next()
		require.NoError(t, err)
	}
	require.Len(t, update.Events, keyCount, "an update must hold the whole transaction")
	require.Equal(t, client.Event{Key: formatKey(0), Value: newValue, Cursor: newCursor}, update.Events[0])

	require.NoError(t, replica.Close())
	_, err = replica.Get(ctx, formatKey(7), nil)
	require.Error(t, err)
}

func TestEmbeddedReplicaForwardsWritesAndSharesTheClientsOptionsAndErrors(t *testing.T) {
	ctx := testnode.NewContext(t)
	seed, _ := startVoters(t)
	replica := startReplica(t, seed)
	writer, err := client.New(client.Options{Endpoints: []string{replica.GetAddress()}, TLS: testtls.GetClientConfig()})
	require.NoError(t, err)
	defer writer.Close()
	options := embed.ReadOptions{ExactCursor: putKeys(t, writer, 1, []byte("old"))}
	putKeys(t, writer, 1, nil)
	result, err := writer.Get(ctx, formatKey(0), client.WithOptions(options))
	require.NoError(t, err)
	require.Equal(t, "old", string(result.Value))

	_, err = testnode.ConnectEtcdClient(t, replica.GetAddress()).Compact(ctx, int64(putKeys(t, writer, 1, nil)))
	require.NoError(t, err)
	_, err = replica.Read(ctx, options, func(embed.View) error { return nil })
	require.ErrorIs(t, err, client.ErrTrimmed)
	_, err = writer.Get(ctx, formatKey(0), client.WithOptions(options))
	require.ErrorIs(t, err, embed.ErrTrimmed)
}

func TestWatchFromBeforeTheJoinResumesFromAVoterUntilAPurge(t *testing.T) {
	ctx := testnode.NewContext(t)
	seed, writer := startVoters(t)
	firstCursor := putKeys(t, writer, 1, []byte("first"))
	secondCursor := putKeys(t, writer, 1, []byte("second"))
	replica := startReplica(t, seed)
	_, err := replica.Read(ctx, embed.ReadOptions{ExactCursor: firstCursor}, func(embed.View) error { return nil })
	require.ErrorIs(t, err, client.ErrTrimmed)
	readFirstEvent := func() (client.Event, error) {
		for update, err := range replica.WatchWithAuthors(ctx, "", firstCursor) {
			if err != nil || len(update.Events) > 0 {
				return append(update.Events, client.Event{})[0], err
			}
		}
		return client.Event{}, nil
	}

	event, err := readFirstEvent()
	require.NoError(t, err)
	require.Equal(t, []any{"second", secondCursor, testtls.Current != nil}, []any{string(event.Value), event.Cursor, event.Author == "test"})
	require.WithinDuration(t, time.Now(), event.Time, time.Hour)

	connection, err := transport.Network{Dialer: &net.Dialer{}, TLS: testtls.Current.NewClientConfig(auth.RoleAdministrator, "root")}.Connect(seed)
	require.NoError(t, err)
	defer connection.Close()
	testnode.WaitUntil(t, "the purge is saved", func() bool {
		_, err := peerpb.NewAdminClient(new(admin.Attempts).TrackCalls(connection)).PurgeHistory(ctx, &peerpb.PurgeHistoryRequest{})
		return err == nil
	})
	testnode.WaitUntil(t, "the watch fails as trimmed", func() bool {
		_, err := readFirstEvent()
		return errors.Is(err, client.ErrTrimmed)
	})
}

func TestStartNamesWhyItFails(t *testing.T) {
	options := embed.Options{DataDirectory: t.TempDir(), Join: []string{testnode.ReserveAddress(t)}, Logger: discardingLogger}
	_, err := embed.Start(t.Context(), options)
	require.ErrorContains(t, err, "region")

	options.Region = "south"
	for range 2 { // The first failure must release the data directory.
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, err = embed.Start(ctx, options)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
}

// formatRestartableVoters returns the voters' endpoints, and a function that runs the voters during action.
func formatRestartableVoters(t *testing.T) (endpoints []string, runWithVoters func(action func())) {
	newCluster := func() *testcluster.Cluster {
		cluster, err := testcluster.NewCluster(t.TempDir())
		require.NoError(t, err)
		return cluster
	}
	reserved := newCluster() // It holds the ports and the data across a restart.
	t.Cleanup(func() { assert.NoError(t, reserved.Stop()) })
	for _, settings := range reserved.Voters {
		require.NoError(t, voternode.FormatVoter(settings))
	}
	return reserved.Endpoints, func(action func()) {
		running := newCluster()
		running.Voters = reserved.Voters
		require.NoError(t, running.Start())
		defer func() { assert.NoError(t, running.Stop()) }()
		action()
	}
}

func TestListThatBeginsOnAStaleReplicaStaysStale(t *testing.T) {
	ctx := testnode.NewContext(t)
	endpoints, runWithVoters := formatRestartableVoters(t)
	var replica *embed.Replica
	waitUntilStaleEquals := func(expected bool) {
		testnode.WaitUntil(t, fmt.Sprint("Stale is ", expected), func() bool {
			result, err := replica.Get(ctx, "absent", nil)
			return err == nil && result.Stale == expected
		})
	}
	runWithVoters(func() {
		writer, err := client.New(client.Options{Endpoints: endpoints, TLS: testtls.GetClientConfig()})
		require.NoError(t, err)
		defer writer.Close()
		putKeys(t, writer, 1000, make([]byte, 3000))
		replica = startReplica(t, endpoints[0])
		testnode.WaitUntil(t, "the replica is complete", replica.IsComplete)
	})
	waitUntilStaleEquals(true)
	readPage, stop := iter.Pull2(replica.List(ctx, "policy/", embed.ReadOptions{}))
	defer stop()
	firstPage, err, _ := readPage()
	require.NoError(t, err)
	require.True(t, firstPage.Stale)
	runWithVoters(func() {
		waitUntilStaleEquals(false)
		secondPage, err, _ := readPage()
		require.NoError(t, err)
		require.Equal(t, firstPage.Header, secondPage.Header)
		require.NoError(t, replica.Close()) // Without voters it would wait to leave the roster.
	})
}

func TestWatchAfterTheLargestCursorDoesNotStartAtTheCurrentCursor(t *testing.T) {
	seed, _ := startVoters(t)
	pullUpdate, stop := iter.Pull2(startReplica(t, seed).Watch(testnode.NewContext(t), "", math.MaxUint64))
	defer stop()
	update, err, _ := pullUpdate()
	require.NoError(t, err)
	require.GreaterOrEqual(t, update.Cursor, uint64(math.MaxUint64-1))
}

func TestWatchResumesAfterTheReplicaWasFenced(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*testnode.Timeout) // The watches outlast two starts of the voters.
	defer cancel()
	endpoints, runWithVoters := formatRestartableVoters(t)
	var replica *embed.Replica
	type pullFunc = func() (client.Update, error, bool)
	startWatch := func() pullFunc {
		pullUpdate, stop := iter.Pull2(replica.Watch(ctx, "policy/", 0))
		t.Cleanup(stop)
		return pullUpdate
	}
	pullUntil := func(pullUpdate pullFunc, isAwaited func(client.Update) bool) client.Update {
		for {
			update, err, _ := pullUpdate()
			if require.NoError(t, err); isAwaited(update) {
				return update
			}
		}
	}
	var watches []pullFunc
	runWithVoters(func() {
		replica = startReplica(t, endpoints[0])
		watches = append(watches, startWatch())
		pullUntil(watches[0], func(update client.Update) bool { return !update.Stale })
		connection, err := transport.Network{Dialer: &net.Dialer{}, TLS: testtls.Current.NewClientConfig(auth.RoleAdministrator, "root")}.Connect(endpoints[0])
		require.NoError(t, err)
		defer connection.Close()
		testnode.WaitUntil(t, "every node has the bound", func() bool {
			response, err := peerpb.NewFleetAdminClient(new(admin.Attempts).TrackCalls(connection)).SetMaxStaleness(ctx, &peerpb.SetMaxStalenessRequest{MaxStalenessNanos: int64(2 * time.Second)})
			return err == nil && len(response.PendingNames) == 0
		})
	})
	testnode.WaitUntil(t, "the replica is fenced", func() bool {
		_, err := replica.Get(ctx, "absent", nil)
		return errors.Is(err, servingstate.ErrStalenessBound)
	})
	watches = append(watches, startWatch())
	for _, pullUpdate := range watches {
		require.EqualValues(t, 1, pullUntil(pullUpdate, func(update client.Update) bool { return update.Stale }).Cursor)
	}
	runWithVoters(func() {
		writer, err := client.New(client.Options{Endpoints: endpoints, TLS: testtls.GetClientConfig()})
		require.NoError(t, err)
		defer writer.Close()
		cursor := putKeys(t, writer, 1, []byte("deny"))
		for _, pullUpdate := range watches {
			update := pullUntil(pullUpdate, func(update client.Update) bool { return len(update.Events) > 0 })
			require.Equal(t, []client.Event{{Key: formatKey(0), Value: []byte("deny"), Cursor: cursor}}, update.Events)
		}
		require.NoError(t, replica.Close())
	})
	_, err, _ := watches[0]()
	require.ErrorContains(t, err, "it is stopping")
}
