package voter

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// stageTimer derives the stages that span several cycles from the core's output. The Voter's lock guards it.
type stageTimer struct {
	// firstWriteTime is when the open batch got its first write, or zero.
	firstWriteTime time.Time
	// One batch at a time is timed until it is saved. sampleIndex is 0 while none is.
	sampleIndex uint64
	sampleTime  time.Time
}

func (t *stageTimer) observeOutput(output *Output, recorder stage.Recorder) {
	for _, submission := range output.Completed {
		if submission.Err == nil && t.firstWriteTime.IsZero() {
			t.firstWriteTime = time.Now()
		}
	}
	if saved := output.ApplyTask; t.sampleIndex != 0 && len(saved) > 0 && saved[len(saved)-1].GetIndex() >= t.sampleIndex {
		recorder.RecordSince(stage.Quorum, t.sampleTime)
		t.sampleIndex = 0
	}
	task := output.DiskTask
	if task == nil || len(task.Batches) == 0 {
		return
	}
	if !task.IsShipped && !t.firstWriteTime.IsZero() {
		recorder.RecordSince(stage.Seal, t.firstWriteTime)
	}
	t.firstWriteTime = time.Time{}
}

// observeSync takes a disk task that has ended.
func (t *stageTimer) observeSync(task *consensus.DiskTask) {
	if task.IsShipped && len(task.Batches) > 0 { // The voter follows another writer.
		t.sampleIndex = 0
	} else if t.sampleIndex == 0 && len(task.Batches) > 0 {
		t.sampleIndex, t.sampleTime = task.Batches[0].GetIndex(), time.Now()
	}
}
