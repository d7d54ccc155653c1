package localapi

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

const (
	// A page ends as on a node.
	maxPageRecordCount, pageSize = 4096, 2 << 20
	// The next page of a list is available for listTimeout, at up to maxListViewCount cursors.
	listTimeout, maxListViewCount = time.Minute, 64
)

// listViews keeps the views of the lists that have a next page.
type listViews struct {
	mutex sync.Mutex
	views []*listView
}

type listView struct {
	client.View
	// takenTime is no later than the moment at which the view has evaluated its TTLs.
	takenTime time.Time
	removal   *time.Timer
}

func (l *listViews) findView(clusterID string, cursor uint64) *listView {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, view := range slices.Backward(l.views) {
		if view.ClusterID == clusterID && view.Cursor == cursor {
			view.removal.Reset(listTimeout)
			return view
		}
	}
	return nil
}

func (l *listViews) addView(added *listView) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.views) == maxListViewCount {
		l.views[0].removal.Stop()
		l.views = slices.Delete(l.views, 0, 1)
	}
	l.views = append(l.views, added)
	added.removal = time.AfterFunc(listTimeout, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.views = slices.DeleteFunc(l.views, func(view *listView) bool { return view == added })
	})
}

// List implements api.TidemarkServer.
func (s *Server) List(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	startTime := time.Now()
	newest, err := s.waitForView(ctx, request.Options)
	if err != nil {
		return nil, err
	}
	view, elapsed := newest, time.Duration(0)
	if cursor := request.Options.GetAtCursor(); cursor != 0 && cursor != newest.Cursor {
		kept := s.lists.findView(newest.ClusterID, cursor)
		if kept == nil {
			return nil, newTrimmedError(cursor, newest)
		}
		// The staleness bounds apply as of now.
		if err := newest.VisitPrefix(string(request.Prefix), func(client.Record) bool { return false }); err != nil {
			return nil, convertError(err)
		}
		view, elapsed = kept.View, time.Since(kept.takenTime)
		view.Stale, view.StaleReason = newest.Stale, newest.StaleReason
	}
	response, err := listPage(view, elapsed, request)
	if err != nil {
		return nil, convertError(err)
	}
	if response.NextKey != nil && s.lists.findView(view.ClusterID, view.Cursor) == nil {
		s.lists.addView(&listView{View: view, takenTime: startTime})
	}
	return response, reserveResponse(ctx, response.SizeVT())
}

// listPage omits the keys whose TTL has passed within elapsed, the age of view.
func listPage(view client.View, elapsed time.Duration, request *api.ListRequest) (*api.ListResponse, error) {
	response, size := &api.ListResponse{Header: convertHeader(view.Header)}, 0
	limit := min(cmp.Or(int(request.Limit), maxPageRecordCount), maxPageRecordCount)
	err := view.VisitRange(string(request.Prefix), string(request.StartKey), func(record client.Record) bool {
		if record.TTL > 0 && record.TTL <= elapsed {
			return true
		}
		if len(response.Records) == limit || size >= pageSize {
			response.NextKey = []byte(record.Key)
			return false
		}
		if record.TTL -= elapsed; request.KeysOnly {
			record.Value = nil
		}
		response.Records, size = append(response.Records, convertRecord(record)), size+len(record.Key)+len(record.Value)
		return true
	})
	if request.NextKeyOnly {
		response.Records = nil
	}
	return response, err
}
