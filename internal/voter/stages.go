package voter

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/stage"
)

// stageTimer derives the stages that span several cycles from a writer's output. It times only batches
// with writes, because heartbeats pass a narrow link much faster than those. The Voter's lock guards it.
type stageTimer struct {
	// firstWriteTime is when the open batch got its first write, or zero.
	firstWriteTime time.Time
	// syncingIndex is the last batch of the outstanding disk task, or 0 if that has no writes.
	syncingIndex uint64
	// unsaved holds the tasks that have ended, oldest first.
	unsaved []syncedTask
}

type syncedTask struct {
	lastIndex uint64
	endTime   time.Time
}

func (t *stageTimer) observeOutput(output *Output, isWriter bool, recorder stage.Recorder) {
	if !isWriter {
		*t = stageTimer{}
		return
	}
	for _, submission := range output.Completed {
		if submission.Err == nil && submission.ProgressRegion == "" && t.firstWriteTime.IsZero() {
			t.firstWriteTime = time.Now()
		}
	}
	for saved := output.ApplyTask; len(saved) > 0 && len(t.unsaved) > 0 && t.unsaved[0].lastIndex <= saved[len(saved)-1].GetIndex(); {
		recorder.RecordSince(stage.Quorum, t.unsaved[0].endTime)
		t.unsaved = t.unsaved[1:]
	}
	if task := output.DiskTask; task != nil && len(task.Batches) > 0 && !t.firstWriteTime.IsZero() {
		recorder.RecordSince(stage.Seal, t.firstWriteTime)
		t.firstWriteTime, t.syncingIndex = time.Time{}, task.Batches[len(task.Batches)-1].GetIndex()
	}
}

// observeSync is called at the end of each disk task.
func (t *stageTimer) observeSync() {
	if t.syncingIndex != 0 {
		t.unsaved, t.syncingIndex = append(t.unsaved, syncedTask{t.syncingIndex, time.Now()}), 0
	}
}
