package gcpacer

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

const childVariable = "GCPACER_TEST_CHILD"

// isAdvised reports whether the kernel has MADV_HUGEPAGE for the address of data.
func isAdvised(t *testing.T, data []byte) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	address := uintptr(unsafe.Pointer(&data[0]))
	for _, match := range regexp.MustCompile(`(?ms)^([0-9a-f]+-[0-9a-f]+) .*?^VmFlags:([^\n]*)`).FindAllSubmatch(mappings, -1) {
		var start, end uintptr
		_, err := fmt.Sscanf(string(match[1]), "%x-%x", &start, &end)
		require.NoError(t, err)
		if start <= address && address < end {
			return regexp.MustCompile(`\bhg\b`).Match(match[2])
		}
	}
	return false
}

// The test runs in a process of its own, because the free ranges that other tests leave would be used first.
func TestHeapGrowsIntoAdvisedRangeOnlyAfterStart(t *testing.T) {
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), childVariable+"=1", "GOGC=100")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip(err)
	}
	const growthBytes = 128 << 20
	PrepareGrowth(growthBytes)
	require.False(t, isAdvised(t, make([]byte, growthBytes/8)[growthBytes/16:]))

	Start(0)
	PrepareGrowth(growthBytes)
	require.True(t, isAdvised(t, make([]byte, 3*growthBytes/4)[growthBytes/2:]))
}
