package syncutil

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestFreeListReusesTheNewestValueAndDropsIdleOnes(t *testing.T) {
	list := NewFreeList(func() *[64]byte { return new([64]byte) })
	older, newer := list.Get(), list.Get()
	require.NotSame(t, older, newer)
	list.Put(older)
	list.Put(newer)
	require.Same(t, newer, list.Get())

	idle := weak.Make(older)
	require.Eventually(t, func() bool {
		runtime.GC()
		return idle.Value() == nil
	}, time.Minute, time.Millisecond)
}
