package sequencer

import (
	"errors"
	"strconv"

	"github.com/dosmark/tidemark/internal/model/batch"
)

const maxIntegerSize = len("-9223372036854775808")

var (
	errNotInteger = errors.New("value is not a decimal 64-bit integer")
	errOverflow   = errors.New("sum exceeds 64 bits")
)

// incrementValue adds delta to the value of change, and records the sum as a result of the transaction.
func (e *executor) incrementValue(change *batch.Change, delta int64) (err error) {
	var current int64
	if change.Exists() {
		if len(change.Value) > maxIntegerSize {
			return errNotInteger
		}
		if current, err = strconv.ParseInt(string(change.Value), 10, 64); err != nil {
			return errNotInteger
		}
	}
	sum := current + delta
	if (sum > current) != (delta > 0) {
		return errOverflow
	}
	change.Value, change.CompressedValue, change.Delta = strconv.AppendInt(nil, sum, 10), nil, batch.Delta{}
	e.numbers = e.numbers.AppendNumber(sum)
	return nil
}
