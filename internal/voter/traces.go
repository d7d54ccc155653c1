package voter

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// maxTraceCount bounds the messages that a writer traces at once (I10). It omits the spans of further ones.
const maxTraceCount = 4096

// messageTrace follows the sampled writes of one forwarded message through stage.OnWriter.
type messageTrace struct {
	traceParents []string
	// times holds the message's arrival, and the end of each stage that it has passed.
	times []time.Time
	// index is the last batch of the first sync after the writes were ordered.
	index uint64
}

// newMessageTrace returns nil unless request has sampled writes and the voter exports spans.
func (v *Voter) newMessageTrace(request *peerpb.ForwardRequest, arrivalTime time.Time) *messageTrace {
	if len(request.TraceParents) == 0 || len(request.TraceParents) > peerpb.MaxTraceParentCount || v.options.Spans == nil {
		return nil
	}
	return &messageTrace{traceParents: request.TraceParents, times: []time.Time{arrivalTime}}
}

// endStage reports whether the message was in that stage.
func (t *messageTrace) endStage(name stage.Stage) bool {
	isCurrent := stage.OnWriter[len(t.times)-1] == name
	if isCurrent {
		t.times = append(t.times, time.Now())
	}
	return isCurrent
}

func (t *messageTrace) recordSpans(recordSpan stage.SpanRecorder) {
	for _, traceParent := range t.traceParents {
		for i, name := range stage.OnWriter {
			recordSpan(traceParent, name, t.times[i], t.times[i+1])
		}
	}
}

// messageTraces holds the messages that are ordered and not saved. The Voter's lock guards it.
type messageTraces []*messageTrace

func (m *messageTraces) observeOutput(output *Output, isWriter bool, recordSpan stage.SpanRecorder) {
	if !isWriter {
		*m = nil
		return
	}
	for _, submission := range output.Completed {
		if submission.trace != nil && submission.Err == nil && len(*m) < maxTraceCount {
			submission.trace.endStage(stage.Order)
			*m = append(*m, submission.trace)
		}
	}
	if task := output.DiskTask; task != nil && len(task.Batches) > 0 {
		for _, trace := range *m {
			if trace.endStage(stage.Seal) {
				trace.index = task.Batches[len(task.Batches)-1].GetIndex()
			}
		}
	}
	if saved := output.ApplyTask; len(saved) > 0 {
		*m = slices.DeleteFunc(*m, func(trace *messageTrace) bool {
			isSaved := trace.index <= saved[len(saved)-1].GetIndex() && trace.endStage(stage.Quorum)
			if isSaved {
				go trace.recordSpans(recordSpan)
			}
			return isSaved
		})
	}
}

// observeSync is called at the end of each disk task.
func (m *messageTraces) observeSync() {
	for _, trace := range *m {
		trace.endStage(stage.Sync)
	}
}
