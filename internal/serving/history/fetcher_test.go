package history

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// silentCode makes a fakeVoter never answer.
const silentCode = codes.DeadlineExceeded

// afterLastChange is a Since for which a fakeVoter finishes a descending query without a change.
var afterLastChange = time.Unix(1000, 0)

// fakeVoter fails with code, or returns the oldest change of the query, with its number as the next cursor.
type fakeVoter struct {
	peerpb.UnimplementedHistoryServer
	number uint64
	code   codes.Code
}

func (v *fakeVoter) ReadArchive(ctx context.Context, query *peerpb.ArchiveQuery) (*peerpb.ArchivePage, error) {
	if v.code == silentCode {
		<-ctx.Done()
	}
	changes := []*peerpb.ArchivedChange{{Cursor: query.Start.Cursor}}
	page := &peerpb.ArchivePage{Changes: changes, Next: &peerpb.ChangePosition{Cursor: v.number}}
	if decodeQuery(query).Since.Equal(afterLastChange) {
		return &peerpb.ArchivePage{Next: query.Start}, nil
	}
	return page, status.Error(v.code, "injected")
}

// openStore returns a store whose voters answer with voterCodes. The first is the writer, and shares region "near" with the last.
func openStore(t *testing.T, voterCodes [3]codes.Code) *store.Store {
	var membership batch.Membership
	for i, region := range []string{"near", "far", "near"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := transport.NewServer(nil)
		peerpb.RegisterHistoryServer(server, &fakeVoter{number: uint64(i), code: voterCodes[i]})
		go func() { _ = server.Serve(listener) }() // It ends with Stop.
		t.Cleanup(server.Stop)
		membership.Voters = append(membership.Voters, batch.Voter{Name: fmt.Sprint("voter-", i), Region: region, Address: listener.Addr().String()})
	}
	saved, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "store", Clock: new(clock.Manual)})
	require.NoError(t, err)
	require.NoError(t, saved.Apply(batch.BuildControl(batchtest.ClusterID, batch.Genesis, 1, &membership)))
	return saved
}

func TestFetcherFindsTheVoterThatHasThePage(t *testing.T) {
	for name, test := range map[string]struct {
		codes          [3]codes.Code
		isDescending   bool
		expectedNumber uint64
		expectedError  string
	}{
		"the nearest has it":             {codes: [3]codes.Code{silentCode, silentCode, codes.OK}, expectedNumber: 2},
		"the nearest has a gap":          {codes: [3]codes.Code{codes.NotFound, codes.OK, codes.NotFound}, expectedNumber: 1},
		"the nearest is silent":          {codes: [3]codes.Code{silentCode, codes.OK, silentCode}, expectedNumber: 1},
		"the nearest keeps less":         {codes: [3]codes.Code{codes.Unavailable, codes.OK, codes.OutOfRange}, expectedNumber: 1},
		"a history reaches the end":      {codes: [3]codes.Code{silentCode, silentCode, codes.OutOfRange}, isDescending: true, expectedError: archive.ErrExpired.Error()},
		"the retention has passed it":    {codes: [3]codes.Code{codes.Unavailable, codes.NotFound, codes.Unavailable}, expectedError: archive.ErrNotArchived.Error()},
		"every voter has a gap":          {codes: [3]codes.Code{codes.DataLoss, codes.DataLoss, codes.DataLoss}, expectedError: archive.ErrNotArchived.Error()},
		"an unreachable one may have it": {codes: [3]codes.Code{codes.Unavailable, codes.NotFound, codes.DataLoss}, expectedError: "only a voter that has not answered"},
		"none answers":                   {codes: [3]codes.Code{codes.Unavailable, codes.FailedPrecondition, codes.Unavailable}, expectedError: "no voter has answered"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fetcher := NewFetcher(openStore(t, test.codes).Reader, transport.Network{Dialer: &net.Dialer{}, Region: "near"}, "")
			defer fetcher.Close()
			page, err := fetcher.ReadPage(t.Context(), archive.Query{Start: archive.NewPositionAfter(1), End: archive.NewPositionAfter(2), IsDescending: test.isDescending})
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.expectedNumber, page.Next.Cursor)
		})
	}
}

func TestFetcherHidesPurgedChangesThatALaggingVoterHas(t *testing.T) {
	const purgeCursor = 5
	saved := openStore(t, [3]codes.Code{})
	head := saved.GetHead()
	builder := batch.NewBuilder(head.ClusterID, head.Position, head.Epoch)
	builder.ChangeState(store.NewPurgeRow(purgeCursor))
	require.NoError(t, saved.Apply(builder.Seal(nil)))
	fetcher := NewFetcher(saved.Reader, transport.Network{Dialer: &net.Dialer{}}, "")
	defer fetcher.Close()

	query := archive.Query{Start: archive.NewPositionAfter(purgeCursor - 1), End: archive.NewPositionAfter(purgeCursor + 1)}
	_, err := fetcher.ReadPage(t.Context(), query)
	require.ErrorIs(t, err, archive.ErrExpired)

	query.IsDescending = true
	for _, query.Since = range []time.Time{{}, time.Unix(1, 0)} {
		page, err := fetcher.ReadPage(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, []archive.Change{{Cursor: purgeCursor + 1}}, page.Changes)
	}

	query.Since = afterLastChange
	page, err := fetcher.ReadPage(t.Context(), query)
	require.NoError(t, err)
	query.Advance(page)
	require.True(t, query.IsFinished(), "a further page would report the purge as a truncation")
}

func TestVotersAreAskedFromTheNearest(t *testing.T) {
	saved := openStore(t, [3]codes.Code{})
	membership := saved.GetHead().Membership
	for address, expected := range map[string]string{"replica": "voter-2 voter-0 voter-1 ", membership.Voters[0].Address: "voter-0 voter-2 voter-1 "} {
		names := ""
		for _, voter := range NewFetcher(saved.Reader, transport.Network{Region: "near"}, address).listVoters(membership) {
			names += voter.Name + " "
		}
		require.Equal(t, expected, names)
	}
}

func TestServerRefusesAnotherCluster(t *testing.T) {
	_, err := NewServer(openStore(t, [3]codes.Code{}).Reader, nil).ReadArchive(t.Context(), &peerpb.ArchiveQuery{ClusterId: make([]byte, 16)})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
}
