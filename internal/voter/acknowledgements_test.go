package voter

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

type recordingMonitor struct {
	nopMonitor
	records []string
}

func (m *recordingMonitor) RecordDelivery(_ string, duration time.Duration) {
	m.records = append(m.records, fmt.Sprint("delivery ", duration))
}

func (m *recordingMonitor) RecordAcknowledgement(_ string, duration time.Duration) {
	m.records = append(m.records, fmt.Sprint("ack ", duration))
}

func TestAcknowledgementTimerSeparatesThePathFromTheDisk(t *testing.T) {
	journal := batchtest.NewJournal()
	first, sent := journal.BuildBatch(), journal.BuildBatch()
	index := sent.GetIndex()
	type timedReport struct {
		arrivalMs    int
		matched, ack uint64
	}
	for name, test := range map[string]struct {
		reports  []timedReport
		expected []string
	}{
		"slow disk":    {[]timedReport{{40, 0, 0}, {80, index, 0}, {130, index, 0}, {500, index, index}, {550, index, index}}, []string{"delivery 80ms", "ack 500ms"}},
		"stalled path": {[]timedReport{{1000, 0, 0}, {2000, 0, 0}, {3000, index, index}}, []string{"delivery 2s", "delivery 3s", "ack 3s"}},
		"outage":       {[]timedReport{{9000, index, index}}, nil},
	} {
		timer, monitor := acknowledgementTimer{}, &recordingMonitor{}
		sendBatch := func(b batch.Batch) {
			timer.observeEnvelope(&consensus.Envelope{To: "b", Message: &consensus.Append{Epoch: 1, Batch: b}}, 0)
		}
		report := consensus.Report{Name: "b", Epoch: 1, Health: consensus.Health{Admitted: true}}
		sendBatch(first)
		timer.observeReport(&report, 0, monitor)
		sendBatch(first) // A retransmission is not timed.
		sendBatch(sent)
		for _, timed := range test.reports {
			report.Matched, report.Ack = timed.matched, timed.ack
			timer.observeReport(&report, time.Duration(timed.arrivalMs)*time.Millisecond, monitor)
		}
		require.Equal(t, test.expected, monitor.records, name)
	}
}
