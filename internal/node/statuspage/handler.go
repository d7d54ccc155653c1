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
	// Sections holds the silent members, if there are any, and then each region.
	Sections []*section
}

type section struct {
	Title       string
	IsSilent    bool
	StateCounts map[string]int
	Rows        []Row
}

// maxOpenRowCount is the size of the largest fleet whose regions are expanded at first.
const maxOpenRowCount = 60

// IsLarge reports whether the page starts with its regions collapsed. It then does not
// reload by itself, which would collapse them again, and probe thousands of nodes each time.
func (p page) IsLarge() bool { return len(p.Nodes) > maxOpenRowCount }

// IsLarge reports whether the section starts collapsed, even if it holds the silent members.
func (s section) IsLarge() bool { return len(s.Rows) > maxOpenRowCount }

// SummarizeExpired returns the expired members by region.
func (p page) SummarizeExpired() []RegionSummary { return SummarizeRegions(p.Expired) }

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
	for _, row := range report.Expired {
		result.StateCounts[stateExpired] += int(max(1, row.MergedCount))
	}
	var current *section
	for _, row := range report.Nodes {
		title, isSilent := row.Region, row.SilentSeconds > 0
		if isSilent {
			title = "Silent members"
		}
		if current == nil || current.Title != title {
			current = &section{Title: title, IsSilent: isSilent, StateCounts: map[string]int{}}
			result.Sections = append(result.Sections, current)
		}
		result.StateCounts[row.State]++
		current.StateCounts[row.State]++
		current.Rows = append(current.Rows, row)
	}
	return result
}
