package bulk

import (
	"context"
	"errors"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

func newChunkSizedPuts(count int) iter.Seq2[client.Operation, error] {
	put := client.NewPut("key", make([]byte, chunkSize))
	return func(yield func(client.Operation, error) bool) {
		for range count {
			if !yield(put, nil) {
				return
			}
		}
	}
}

func TestChunksFillTheLinkWithoutExceedingTheTimeout(t *testing.T) {
	const chunkCount, commitLatency, timeout = 400, 200 * time.Millisecond, 10 * time.Second
	for _, transferTime := range []time.Duration{5 * time.Millisecond, 250 * time.Millisecond, 2 * time.Second, 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			link, startTime := make(chan struct{}, 1), time.Now()
			err := SaveChunks(newChunkSizedPuts(chunkCount), 1000, timeout, func([]client.Operation) error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				link <- struct{}{}
				time.Sleep(transferTime)
				<-link
				time.Sleep(commitLatency)
				return ctx.Err()
			})
			require.NoError(t, err, "transfer time %v", transferTime)
			require.Less(t, time.Since(startTime), chunkCount*transferTime*11/10+10*commitLatency)
		})
	}
}

func TestErrorEndsTheWaitForTheWindow(t *testing.T) {
	failure, callCount := errors.New("injected"), 0
	require.ErrorIs(t, SaveChunks(newChunkSizedPuts(3), 1000, time.Second, func([]client.Operation) error {
		callCount++
		return failure
	}), failure)
	require.Equal(t, 1, callCount)
}

func TestLargeRecordsAfterSmallOnesStayWithinTheTimeout(t *testing.T) {
	const smallCount, largeCount, timeout = 400_000, 20, 10 * time.Second
	small, large := client.NewPut("key", []byte("1")), client.NewPut("key", make([]byte, 1<<20))
	puts := func(yield func(client.Operation, error) bool) {
		for index := range smallCount + largeCount {
			put := small
			if index >= smallCount {
				put = large
			}
			if !yield(put, nil) {
				return
			}
		}
	}
	for _, bytesPerSecond := range []time.Duration{150_000, 250_000, 500_000, 1_000_000} {
		synctest.Test(t, func(t *testing.T) {
			link := make(chan struct{}, 1)
			err := SaveChunks(puts, 1000, timeout, func(chunk []client.Operation) error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				request := &api.TransactRequest{}
				for _, put := range chunk {
					request.Operations = append(request.Operations, &api.Operation{Type: put.Type, Key: []byte(put.Key), Value: put.Value})
				}
				link <- struct{}{}
				time.Sleep(time.Duration(request.SizeVT()) * time.Second / bytesPerSecond)
				<-link
				return ctx.Err()
			})
			require.NoError(t, err, "%d bytes per second", bytesPerSecond)
		})
	}
}
