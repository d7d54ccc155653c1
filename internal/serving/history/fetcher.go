package history

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// hedgeDelay is how long the nearest voter has for a page before the others are asked too.
	hedgeDelay = 2 * time.Second
	// pageTimeout bounds the wait for all voters.
	pageTimeout = 6 * time.Second
)

// Fetcher reads each page from any voter that has it. A voter lacks the changes
// from before it joined, and those of a gap that it has not copied yet.
type Fetcher struct {
	// Local is the node's own archive, or nil. Set it before the first read.
	Local *Server

	saved           *store.Reader
	pool            *transport.Pool
	region, address string
	// chunkTimeoutShift is the number of times that chunkTimeout is doubled.
	chunkTimeoutShift atomic.Int32
}

// NewFetcher returns the fetcher of the node at address. network must connect only to voters.
func NewFetcher(saved *store.Reader, network transport.Network, address string) *Fetcher {
	return &Fetcher{saved: saved, pool: transport.NewPool(network), region: network.Region, address: address}
}

// Close closes the idle connections.
func (f *Fetcher) Close() error {
	f.pool.Close()
	return nil
}

type answer struct {
	page *peerpb.ArchivePage
	err  error
}

// ReadPage is archive.Archive.ReadPage for the call in ctx. It fails with archive.ErrNotArchived
// if every voter lacks the page, or if it precedes the retention of every voter that answers.
func (f *Fetcher) ReadPage(ctx context.Context, query archive.Query) (archive.Page, error) {
	head := f.saved.GetHead()
	if page, isSkipped := query.SkipRestoreGap(head); isSkipped {
		return page, nil
	}
	// A voter that lags behind this node still has the purged changes.
	purgeCursor := head.GetPurgeCursor()
	if query.Start.Cursor <= purgeCursor && query.IsDescending && !query.Since.IsZero() { // Only the whole query can show that Since ends it after the purge.
		page, err := f.fetchPage(ctx, head, query)
		if !slices.ContainsFunc(page.Changes, func(change archive.Change) bool { return change.Cursor <= purgeCursor }) {
			return page, err
		}
	}
	if query.GetNextCursor() <= purgeCursor {
		return archive.Page{}, archive.ErrExpired
	}
	if query.Start.Cursor <= purgeCursor {
		query.Start = archive.NewPositionAfter(purgeCursor)
	}
	return f.fetchPage(ctx, head, query)
}

func (f *Fetcher) fetchPage(ctx context.Context, head *store.Head, query archive.Query) (archive.Page, error) {
	request := encodeQuery(query)
	request.ClusterId, request.Client = head.ClusterID[:], string(admission.GetCall(ctx).GetClient())
	var calls sync.WaitGroup
	defer calls.Wait()
	callContext, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()

	unasked := f.listVoters(head.Membership)
	answers, voterCount := make(chan answer, len(unasked)), len(unasked)
	askVoters := func(count int) {
		for _, voter := range unasked[:count] {
			calls.Go(func() { answers <- f.askVoter(callContext, voter, request) })
		}
		unasked = unasked[count:]
	}
	askVoters(min(voterCount, 1))
	var isBeyondRetention, isInGap bool
	var failures []string
	for hedge := time.After(hedgeDelay); voterCount > 0; askVoters(len(unasked)) {
		select {
		case <-hedge:
		case received := <-answers:
			voterCount--
			switch code := status.Code(received.err); {
			case received.err == nil:
				return decodePage(received.page), nil
			case code == codes.OutOfRange && query.IsDescending: // Every voter removes changes of that age, so a history need not wait for distant voters.
				return archive.Page{}, archive.ErrExpired
			case code == codes.OutOfRange, code == codes.NotFound:
				isBeyondRetention = true
			case code == codes.DataLoss:
				isInGap = true
			default:
				failures = append(failures, rpc.DescribeError(received.err))
			}
		}
	}
	switch {
	case ctx.Err() != nil:
		return archive.Page{}, ctx.Err()
	case isInGap && len(failures) > 0:
		return archive.Page{}, fmt.Errorf("only a voter that has not answered can have cursor %d: %s", query.GetNextCursor(), strings.Join(failures, "; "))
	case isInGap, isBeyondRetention:
		return archive.Page{}, archive.ErrNotArchived
	default:
		return archive.Page{}, fmt.Errorf("no voter has answered from its archive: %s", strings.Join(failures, "; "))
	}
}

// listVoters starts with this node, then its region, and spares the writer where it can.
func (f *Fetcher) listVoters(membership *batch.Membership) []*peerpb.Peer {
	getRank := func(voter *peerpb.Peer) (rank int) {
		if voter.Address == f.address {
			return -1
		}
		if voter.Region != f.region {
			rank += 2
		}
		if voter.Name == membership.GetWriter().Name {
			rank++
		}
		return rank
	}
	return slices.SortedStableFunc(slices.Values(peerpb.ListVoters(membership)), func(a, b *peerpb.Peer) int { return cmp.Compare(getRank(a), getRank(b)) })
}

func (f *Fetcher) askVoter(ctx context.Context, voter *peerpb.Peer, request *peerpb.ArchiveQuery) (received answer) {
	if f.Local != nil && voter.Address == f.address {
		received.page, received.err = f.Local.ReadArchive(ctx, request)
		return received
	}
	received.err = f.pool.UseTarget(newBulkTarget(voter), func(connection *grpc.ClientConn) (err error) {
		received.page, err = peerpb.NewHistoryClient(connection).ReadArchive(ctx, request)
		return err
	})
	return received
}

func newBulkTarget(voter *peerpb.Peer) transport.Target {
	return transport.Target{Address: voter.Address, Region: voter.Region, Class: transport.ClassBulk}
}
