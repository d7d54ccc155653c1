package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// crashWorkload makes random calls, and keeps the contents that recovery may return.
type crashWorkload struct {
	t      *testing.T
	random *rand.Rand
	disk   *faultfs.Memory
	log    *Log
	epoch  uint64
	// synced is the log in memory. allowed[0] was acknowledged; the rest may be on the device.
	synced  Recovered
	allowed []Recovered
}

func copyContent(content Recovered) Recovered {
	content.Batches = append([]batch.Batch(nil), content.Batches...)
	return content
}

func (w *crashWorkload) recordWrite(err error) error {
	if err == nil {
		w.allowed = nil
	}
	w.allowed = append(w.allowed, copyContent(w.synced))
	return err
}

func (w *crashWorkload) runRandomCall() error {
	count := w.random.IntN(len(w.synced.Batches) + 1)
	switch w.random.IntN(12) {
	case 0:
		w.epoch++
		w.synced.Batches = w.synced.Batches[:count]
		return w.recordWrite(w.log.Truncate(w.synced.Base.Index + uint64(count)))
	case 1:
		w.synced.State = fmt.Append(nil, w.random.Uint64())
		return w.recordWrite(w.log.SaveState(w.synced.State))
	case 2:
		w.synced.Base, w.synced.Batches = batch.Position{Index: w.random.Uint64N(20), Cursor: w.random.Uint64N(1 << 30)}, nil
		return w.recordWrite(w.log.Reset(w.synced.Base))
	case 3, 4:
		if count > 0 {
			w.synced.Base, w.synced.Batches = w.synced.Batches[count-1].GetPosition(), w.synced.Batches[count:]
			w.log.Trim(w.synced.Base.Index)
		}
		return nil
	case 5:
		return w.reopenLog()
	}
	valueSize := w.random.IntN(4000)
	if w.random.IntN(10) == 0 {
		valueSize += largeValueSize
	}
	batches := buildBatches(w.log.GetSynced(), w.epoch, w.random.IntN(4), make([]byte, valueSize))
	if w.random.IntN(2) == 0 {
		// If the write is torn, its header may still confirm the batches before it.
		w.allowed = append(w.allowed, copyContent(w.synced))
		w.synced.Batches = slices.Concat(w.synced.Batches, batches)
		return w.recordWrite(w.log.AppendShipped(batches))
	}
	err := w.recordWrite(w.log.Append(batches))
	w.synced.Batches = slices.Concat(w.synced.Batches, batches)
	return err
}

func (w *crashWorkload) reopenLog() error {
	l, recovered, err := Open(getOptions(w.disk))
	if err != nil {
		return err
	}
	recovered.Disk = 0
	require.Contains(w.t, w.allowed, recovered)
	w.log, w.synced = l, recovered
	w.epoch++
	return w.recordWrite(nil)
}

func (w *crashWorkload) runCalls(count int) error {
	err := w.reopenLog()
	for i := 0; i < count && err == nil; i++ {
		err = w.runRandomCall()
	}
	return err
}

func failCall(disk *faultfs.Memory, callIndex int) {
	disk.SetHook(func(faultfs.Operation, string) error {
		if callIndex--; callIndex == -1 {
			return syscall.EIO
		}
		return nil
	})
}

// The first failure is at each call in turn. More follow at random, within recovery too.
func TestCrashAtEveryCallKeepsExactlyTheConfirmedContent(t *testing.T) {
	for seed := range uint64(20) {
		for callIndex := 0; ; callIndex++ {
			disk, _ := createLog(t, seed<<16+uint64(callIndex))
			w := &crashWorkload{t: t, random: rand.New(rand.NewPCG(seed, 0)), disk: disk}
			w.allowed = []Recovered{{State: initialState, Base: batch.Genesis}}
			failCall(disk, callIndex)
			if w.runCalls(50) == nil {
				break
			}
			for range 5 {
				if w.random.IntN(2) == 0 {
					require.NoError(t, disk.CutPower(faultfs.OutcomeRandom))
				}
				failCall(disk, w.random.IntN(12))
				require.ErrorIs(t, w.runCalls(1000), syscall.EIO)
			}
			require.NoError(t, disk.CutPower(faultfs.OutcomeRandom))
			require.NoError(t, w.reopenLog())
		}
	}
}

func TestInterruptedFormatIsCompleteOrRepeatable(t *testing.T) {
	for seed := range uint64(200) {
		disk := faultfs.NewMemory(seed)
		failCall(disk, int(seed%10))
		require.ErrorIs(t, Format(getOptions(disk), initialState), syscall.EIO)
		require.NoError(t, disk.CutPower(faultfs.OutcomeRandom))

		if err := Format(getOptions(disk), initialState); !errors.Is(err, ErrFormatted) {
			require.NoError(t, err)
		}
		_, recovered := openLog(t, disk)
		require.Equal(t, Recovered{State: initialState, Base: batch.Genesis}, recovered)
	}
}
