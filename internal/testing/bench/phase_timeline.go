package bench

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// timelineRow is one second of one node's clients in the scenario edits-phase. Its times are in ms, and those of writes are over the floor.
type timelineRow struct {
	Time                                                 int64
	Node                                                 string
	Saved, Refused, Unknown, Skipped, Reads, FailedReads int
	P50, P99, Max, ReadP50, ReadMax, MaxLateness         float64
	Error, ReadError                                     string `json:",omitempty"`
	replyLatencies, readLatencies                        []float64
}

type timeline struct {
	mutex sync.Mutex
	rows  map[string]*timelineRow
}

func (t *timeline) updateRow(node string, update func(*timelineRow)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.rows[node] == nil {
		t.rows[node] = &timelineRow{Node: node}
	}
	update(t.rows[node])
}

func selectPercentiles(latencies []float64) (p50, p99, maximum float64) {
	if len(latencies) == 0 {
		return 0, 0, 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1]
}

func (t *timeline) writeRows(ctx context.Context, file *os.File) {
	for waitForDuration(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second))) == nil {
		t.mutex.Lock()
		rows := t.rows
		t.rows = map[string]*timelineRow{}
		t.mutex.Unlock()
		for _, row := range rows {
			row.Time = time.Now().Unix()
			row.P50, row.P99, row.Max = selectPercentiles(row.replyLatencies)
			row.ReadP50, _, row.ReadMax = selectPercentiles(row.readLatencies)
			_ = json.NewEncoder(file).Encode(row)
		}
	}
}

// writeVisibilityRows adds a stopped observer's write-to-visible times over the floor, by the time of the scheduled send.
func writeVisibilityRows(file *os.File, observer *Observer) {
	origin := time.Now().Add(observer.measuredFrom - workload.GetTime())
	for index, excess := range observer.windowExcess {
		_ = json.NewEncoder(file).Encode(map[string]any{
			"Time": origin.Add(time.Duration(index+1) * excessWindow).Unix(), "Node": observer.gateway.Name, "Visible": excess.GetCount(),
			"P50": excess.GetPercentile(50), "P99": excess.GetPercentile(99), "Max": excess.GetPercentile(100),
		})
	}
}
