package statuspage

import (
	"context"
	_ "embed" // For go:embed.
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/replica"
)

// reportLifetime limits a node to one walk of the fleet in that time, however many pages are open.
const reportLifetime = time.Second

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// page is the data of pageTemplate.
type page struct {
	Report
	Observer string
	// StateCounts maps each state to the number of nodes in it.
	StateCounts map[string]int
	Regions     [][]Node
}

type handler struct {
	observer  string
	walkFleet func(context.Context) []replica.FleetNode

	mutex    sync.Mutex
	cached   page
	cachedAt time.Time
}

// NewHandler returns the status page of the node named observer.
func NewHandler(observer string, walkFleet func(context.Context) []replica.FleetNode) http.Handler {
	return &handler{observer: observer, walkFleet: walkFleet}
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	writer.Header().Set("Cache-Control", "no-store")
	// The walk is shared, so it must outlive this request. Each probe has a timeout.
	_ = pageTemplate.Execute(writer, h.getPage(context.WithoutCancel(request.Context()))) // Fails only if the browser has left.
}

func (h *handler) getPage(ctx context.Context) page {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.cachedAt) >= reportLifetime {
		h.cached = buildPage(h.observer, BuildReport(h.walkFleet(ctx)))
		h.cachedAt = time.Now()
	}
	return h.cached
}

func buildPage(observer string, report Report) page {
	result := page{Report: report, Observer: observer, StateCounts: map[string]int{}}
	for i, node := range report.Nodes {
		result.StateCounts[node.State]++
		if i == 0 || node.Region != report.Nodes[i-1].Region {
			result.Regions = append(result.Regions, nil)
		}
		last := &result.Regions[len(result.Regions)-1]
		*last = append(*last, node)
	}
	return result
}
