package bulk

import (
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/dosmark/tidemark/client"
)

// Result counts what is known to be saved.
type Result struct {
	RecordCount int
	// Cursor is the cursor of the last saved transaction.
	Cursor uint64
}

// SaveAndCount is SaveChunks that counts the saved operations. progress is not called concurrently.
// The error matches client.ErrUnknown if that of any chunk does.
func SaveAndCount(
	operations iter.Seq2[client.Operation, error], maxCount int, timeout time.Duration,
	save func([]client.Operation) (cursor uint64, err error), progress func(recordCount int),
) (Result, error) {
	var mutex sync.Mutex
	var result Result
	var unknownOutcome error
	err := SaveChunks(operations, maxCount, timeout, func(chunk []client.Operation) error {
		cursor, err := save(chunk)
		mutex.Lock()
		defer mutex.Unlock()
		if errors.Is(err, client.ErrUnknown) {
			unknownOutcome = err
		}
		if err != nil {
			return err
		}
		result = Result{RecordCount: result.RecordCount + len(chunk), Cursor: max(result.Cursor, cursor)}
		progress(result.RecordCount)
		return nil
	})
	// A refusal promises that no record beyond result will appear.
	if unknownOutcome != nil && !errors.Is(err, client.ErrUnknown) {
		err = fmt.Errorf("%w; another transaction failed: %s", unknownOutcome, err.Error())
	}
	return result, err
}
