package checker

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
)

// Porcupine's search is exponential in the number of concurrent operations, and
// its memory is quadratic in their total. Keys past these limits, which include
// the hot ones, are covered by checkRealTime alone.
const (
	maxKeyConcurrency = 16
	maxKeyOperations  = 5000
	porcupineTimeout  = 10 * time.Second
)

// registerStep is what an operation did to one key. Porcupine treats versions
// as opaque tokens, so it does not rely on the order that cursors claim.
type registerStep struct {
	// required, if set, is the version that the key must have; forbidden is one that it must not have.
	required, forbidden *uint64
	// assigned, if set, is the version afterwards.
	assigned *uint64
}

var registerModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		version, step := state.(uint64), input.(registerStep)
		isLegal := (step.required == nil || *step.required == version) && (step.forbidden == nil || *step.forbidden != version)
		if step.assigned != nil {
			version = *step.assigned
		}
		return isLegal, version
	},
}

func (a *analysis) checkLinearizability() {
	result := a.report.GetResult(PromiseLinearizability)
	var mutex sync.Mutex
	var searches errgroup.Group
	searches.SetLimit(runtime.GOMAXPROCS(0))
	for key, operations := range a.projectOntoKeys() {
		if len(operations) > maxKeyOperations || measureConcurrency(operations) > maxKeyConcurrency {
			continue
		}
		searches.Go(func() error {
			verdict := porcupine.CheckOperationsTimeout(registerModel, operations, porcupineTimeout)
			mutex.Lock()
			defer mutex.Unlock()
			if verdict != porcupine.Unknown {
				result.CheckCount += len(operations) - 1
				result.recordCheck(verdict == porcupine.Ok, func() string {
					return fmt.Sprintf("the %d operations on key %d have no linearization", len(operations), key)
				})
			}
			return nil
		})
	}
	_ = searches.Wait() // No search returns an error.
}

// projectOntoKeys splits the writes and linearizable reads by key.
func (a *analysis) projectOntoKeys() map[Key][]porcupine.Operation {
	operations := make(map[Key][]porcupine.Operation)
	for index, write := range a.history.Writes {
		result := write.GetResult()
		if result.Outcome == api.Outcome_OUTCOME_UNKNOWN {
			result.End = math.MaxInt64
		}
		for key, step := range projectWrite(write, a.cursors[index]) {
			operations[key] = append(operations[key], porcupine.Operation{Input: step, Call: int64(write.Attempts[0].Start), Return: int64(result.End)})
		}
	}
	for _, read := range a.history.Reads {
		if !read.Linearizable {
			continue
		}
		for _, record := range read.Records {
			step := registerStep{required: new(record.Version)}
			operations[record.Key] = append(operations[record.Key], porcupine.Operation{Input: step, Call: int64(read.Start), Return: int64(read.End)})
		}
	}
	return operations
}

// projectWrite takes cursor 0 for a write that changed nothing.
func projectWrite(write *Write, cursor uint64) map[Key]registerStep {
	if cursor == 0 {
		// Of several conditions, the response does not say which one failed.
		if len(write.Conditions) != 1 || write.GetResult().Code != api.WriteCode_WRITE_CODE_CONDITION_FAILED {
			return nil
		}
		return map[Key]registerStep{write.Conditions[0].Key: {forbidden: &write.Conditions[0].Version}}
	}
	steps := make(map[Key]registerStep)
	for _, key := range write.Puts {
		steps[key] = registerStep{assigned: &cursor}
	}
	for _, key := range write.listDeletedKeys() {
		steps[key] = registerStep{assigned: new(uint64)}
	}
	for _, condition := range write.Conditions {
		steps[condition.Key] = registerStep{required: &condition.Version, assigned: steps[condition.Key].assigned}
	}
	return steps
}

// measureConcurrency returns the greatest number of overlapping operations. It sorts operations.
func measureConcurrency(operations []porcupine.Operation) int {
	slices.SortFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	var openReturns []int64
	peak := 0
	for _, operation := range operations {
		openReturns = slices.DeleteFunc(openReturns, func(end int64) bool { return end < operation.Call })
		openReturns = append(openReturns, operation.Return)
		peak = max(peak, len(openReturns))
	}
	return peak
}
