package service

import (
	"container/list"
	"context"
	"sync"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store/archive"
)

const (
	maxReplayGroupSize = 32
	// replayGroupDivisor shrinks the groups of a watch that a shared page has helped little. That separates it from a watch with many changes.
	replayGroupDivisor = 4
	// maxSharedChangeCount keeps a shared page short for the voter, which reads one page at a time, and each scattered value by itself.
	maxSharedChangeCount = 512
	// maxSharedPageSize bounds the bytes that the members of a group get together, since their keys may overlap.
	maxSharedPageSize = archive.PageMemorySize / 2
)

// replayQueue holds the watches that wait for memory to read an archive. A node has that memory for only a few pages in
// each round trip, so the watch that gets it also reads for a group of others. The zero value is empty.
type replayQueue struct {
	mutex sync.Mutex
	// waiting holds *pageRequest values, oldest first.
	waiting list.List
}

// replay is one watch's sequence of reads. It has one at a time.
type replay struct {
	service *Service
	keys    kv.Range
	// limit is the archive.Query.Limit of a page that is not shared.
	limit int
	// groupSize is the most watches that may share the next page.
	groupSize int
}

// pageRequest is one attempt of a replay to get the page at start.
type pageRequest struct {
	*replay
	start archive.Position
	// element is nil once the request has left the queue. The queue's mutex guards it.
	element *list.Element
	endWait context.CancelFunc
	// shared gets the part of another watch's page once that watch has taken the request, or nil.
	shared chan *archive.Page
}

func (w *Watch) newReplay() *replay {
	return &replay{service: w.service, keys: w.keys, groupSize: maxReplayGroupSize}
}

// readPage returns the changes from start on. The caller releases the grant once it has encoded them.
func (r *replay) readPage(ctx context.Context, start archive.Position) (archive.Page, admission.Grant, error) {
	// The client has received changes that a restore has lost. Its own query would fail, but a shared page may skip the whole gap.
	if gap := archive.GetRestoreGap(r.service.options.Store.GetHead()); gap.AfterCursor+1 < start.Cursor && start.Cursor <= gap.LastCursor {
		return archive.Page{}, admission.Grant{}, archive.ErrNotArchived
	}
	for {
		request := &pageRequest{replay: r, start: start, shared: make(chan *archive.Page, 1)}
		grant, isTaken, err := r.service.replays.waitForMemory(ctx, request)
		var page *archive.Page
		if isTaken {
			select {
			case page = <-request.shared:
			case <-ctx.Done():
				err = ctx.Err()
			}
		} else if err == nil {
			page, err = request.readForGroup(ctx)
		}
		if err != nil {
			grant.Release()
			return archive.Page{}, admission.Grant{}, err
		}
		if page == nil || !isPastMidpoint(page.Next.Cursor, start.Cursor, r.service.options.Store.GetHead().Cursor+1) {
			r.groupSize /= replayGroupDivisor
		}
		if page != nil {
			return *page, grant, nil
		}
		grant.Release()
	}
}

func isPastMidpoint(cursor, startCursor, endCursor uint64) bool {
	return cursor > startCursor+(endCursor-startCursor)/2
}

// waitForMemory queues request until it has the memory for a page, or until another watch has taken it into its group.
func (q *replayQueue) waitForMemory(ctx context.Context, request *pageRequest) (_ admission.Grant, isTaken bool, _ error) {
	ctx, request.endWait = context.WithCancel(ctx)
	defer request.endWait()
	q.mutex.Lock()
	request.element = q.waiting.PushBack(request)
	q.mutex.Unlock()
	grant, err := admission.GetCall(ctx).BeginArchiveRead(ctx, archive.PageMemorySize)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if request.element == nil {
		grant.Release()
		return admission.Grant{}, true, nil
	}
	q.waiting.Remove(request.element)
	return grant, false, err
}

// takeMembers removes the requests that share the page of leader. They start no earlier than the
// page, and no later than halfway to endCursor, so they need most of their keys' changes in it.
func (q *replayQueue) takeMembers(leader *pageRequest, endCursor uint64) (members []*pageRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	firstCursor := leader.start.Cursor
	for element := q.waiting.Front(); element != nil && len(members)+1 < leader.groupSize && leader.start.Index == 0; {
		request := element.Value.(*pageRequest)
		element = element.Next()
		if start := request.start; start.Index == 0 && firstCursor <= start.Cursor && !isPastMidpoint(start.Cursor, firstCursor, endCursor) && request.groupSize == leader.groupSize {
			q.waiting.Remove(request.element)
			request.element, members = nil, append(members, request)
			request.endWait()
		}
	}
	return members
}

// readForGroup returns the page of r, or nil if r must ask again, and answers the members that it takes. The query ends at the
// store's head after the wait for memory, because the store may have trimmed any earlier end by the time that the page arrives.
func (r *pageRequest) readForGroup(ctx context.Context) (*archive.Page, error) {
	query := archive.Query{Keys: r.keys, Start: r.start, End: archive.NewPositionAfter(r.service.options.Store.GetHead().Cursor), Limit: r.limit}
	members := r.service.replays.takeMembers(r, query.End.Cursor)
	if len(members) == 0 {
		page, err := r.service.options.ReadArchive(ctx, query)
		return &page, err
	}
	ranges := []kv.Range{r.keys}
	for _, member := range members {
		ranges = append(ranges, member.keys)
	}
	query.SetRanges(ranges)
	query.Limit = maxSharedChangeCount
	page, err := r.service.options.ReadArchive(ctx, query)
	if err != nil {
		page = archive.Page{} // Only the failure of its own query ends a watch.
	}
	remainingSize := maxSharedPageSize
	own := r.selectChanges(page, &remainingSize)
	for _, member := range members {
		member.shared <- member.selectChanges(page, &remainingSize)
	}
	return own, ctx.Err()
}

// selectChanges returns the part of a shared page that r has asked for, or nil if that is no progress or no size remains.
// It has whole transactions, because only a request that starts with one can join a group.
func (r *pageRequest) selectChanges(page archive.Page, remainingSize *int) *archive.Page {
	if page.Next.Cursor <= r.start.Cursor || *remainingSize <= 0 {
		return nil
	}
	selected := &archive.Page{Next: archive.Position{Cursor: page.Next.Cursor}}
	for _, change := range page.Changes {
		if r.start.Cursor <= change.Cursor && change.Cursor < page.Next.Cursor && r.keys.ContainsKey(change.Key) {
			selected.Changes = append(selected.Changes, change)
			*remainingSize -= len(change.Key) + len(change.Value) + eventOverhead
		}
	}
	return selected
}
