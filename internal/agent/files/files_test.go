package files

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/agent/delivery/deliverytest"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// readTree returns each file's content, and "directory" for each directory.
func readTree(t require.TestingT, directory string) map[string]string {
	entries, tree := map[string]string{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if entries[name] = "directory"; err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(tree, name)
		entries[name] = string(content)
		return err
	}))
	return entries
}

func describeTree(snapshot *delivery.Snapshot) map[string]string {
	entries := map[string]string{".": "directory"}
	snapshot.Records.ScanPrefix("", func(record *recordset.Record) bool {
		for name := record.Key; name != "."; name = path.Dir(name) {
			entries[name] = "directory"
		}
		entries[record.Key] = string(record.Value)
		return true
	})
	return entries
}

func openTestDirectory(t *testing.T, directoryPath string) *directory {
	opened, err := openDirectory(directoryPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.close() }) // The test may have closed it.
	return opened
}

func TestEachSwitchShowsExactlyItsRecordsAndLeavesThePreviousTree(t *testing.T) {
	directoryPath := t.TempDir()
	d, snapshot := openTestDirectory(t, directoryPath), deliverytest.ApplyWrite(nil, nil)
	require.NoError(t, d.switchTree(snapshot))
	keys := rapid.SampledFrom([]string{"a", "a/b", "a/b/c", "a/b/d", "a/e", "a-b", "f/g/h"})
	values := rapid.SampledFrom([]string{"", "1", "2", deliverytest.Deleted, deliverytest.Deleted})
	for seed := range 150 {
		previousPath, previous := filepath.Join(directoryPath, d.currentPath), describeTree(snapshot)
		next := deliverytest.ApplyWrite(snapshot, rapid.MapOfN(keys, values, 1, 4).Example(seed))
		if err := d.switchTree(next); err == nil {
			snapshot = next
		} else {
			require.ErrorContains(t, err, "is also a parent")
		}
		require.Equal(t, describeTree(snapshot), readTree(t, filepath.Join(directoryPath, currentName)))
		require.Equal(t, previous, readTree(t, previousPath))
	}
	trees, err := os.ReadDir(filepath.Join(directoryPath, treesName))
	require.NoError(t, err)
	require.Len(t, trees, treeCount)
}

func TestSwitchWritesOnlyTheChangedFiles(t *testing.T) {
	d, snapshot := openTestDirectory(t, t.TempDir()), deliverytest.ApplyWrite(nil, map[string]string{"rules/changed": "allow", "rules/unchanged": "allow"})
	require.NoError(t, d.switchTree(snapshot))
	first, err := d.root.Stat("current/rules/unchanged")
	require.NoError(t, err)
	for range 2 * treeCount {
		snapshot = deliverytest.ApplyWrite(snapshot, map[string]string{"rules/changed": "deny"})
		require.NoError(t, d.switchTree(snapshot))
		info, err := d.root.Stat("current/rules/unchanged")
		require.NoError(t, err)
		require.True(t, os.SameFile(first, info))
	}
	require.False(t, d.getSwitchTime().Before(d.retired[0].retireTime.Add(retentionPeriod)))
}

func TestNoKeyNamesAPathOutsideTheTree(t *testing.T) {
	parent := t.TempDir()
	d, snapshot := openTestDirectory(t, filepath.Join(parent, "output")), deliverytest.ApplyWrite(nil, map[string]string{"a/b": "1"})
	require.NoError(t, d.switchTree(snapshot))
	before := readTree(t, filepath.Join(d.root.Name(), treesName))
	for _, key := range []string{"../x", "../../../x", "a/../../x", parent + "/x", "a/./b", "a//c", "a/c/", ".", "..", "a\x00b", "a/" + strings.Repeat("x", maxNameSize+1)} {
		require.ErrorIs(t, d.switchTree(deliverytest.ApplyWrite(snapshot, map[string]string{key: "2", "a/b": "2"})), errInvalidKey, key)
	}
	require.True(t, maps.Equal(before, readTree(t, filepath.Join(d.root.Name(), treesName))))
	require.NoFileExists(t, filepath.Join(parent, "x"))
}

func TestDirectoryOfAnotherProgramOrAgentIsRefused(t *testing.T) {
	directoryPath := t.TempDir()
	d := openTestDirectory(t, directoryPath)
	_, err := openDirectory(directoryPath)
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.NoError(t, d.close())
	require.NoError(t, os.Mkdir(filepath.Join(directoryPath, currentName), 0o700))
	_, err = openDirectory(directoryPath)
	require.ErrorContains(t, err, `"current" exists, and is not a link`)
}

// startOutput returns a function that stops the output.
func startOutput(t *testing.T, options Options) (*Output, func()) {
	options.Changed = syncutil.NewWakeup()
	output, err := Open(options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var run sync.WaitGroup
	run.Go(func() { output.Run(ctx) })
	stop := sync.OnceFunc(func() {
		cancel()
		run.Wait()
		require.NoError(t, output.Close())
	})
	t.Cleanup(stop)
	return output, stop
}

// waitForOutcome returns once snapshot is activated or rejected.
func waitForOutcome(t *testing.T, output *Output, snapshot *delivery.Snapshot) client.Activation {
	output.SetSnapshot(snapshot)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		if activation := output.GetActivation(); activation.Position == snapshot.Position || activation.RejectedPosition == snapshot.Position {
			return activation
		}
		require.True(t, output.options.Changed.Wait(ctx))
	}
}

func TestOnlyASuccessfulReloadCommandActivates(t *testing.T) {
	output, _ := startOutput(t, Options{Directory: t.TempDir(), ReloadTimeout: time.Minute, ReloadCommand: `. "$TIDEMARK_OUTPUT_DIR/current/script"`})
	first := deliverytest.ApplyWrite(nil, map[string]string{"script": `test "$TIDEMARK_CURSOR" = 1`})
	require.Equal(t, client.Activation{Position: first.Position}, waitForOutcome(t, output, first))

	second := deliverytest.ApplyWrite(first, map[string]string{"script": `test -e "$TIDEMARK_OUTPUT_DIR/fixed" || { echo no server >&2; exit 3; }`})
	expected := client.Activation{Position: first.Position, RejectedPosition: second.Position, Problem: `the reload command has failed: exit status 3: "no server"`}
	require.Equal(t, expected, waitForOutcome(t, output, second))
	require.NoError(t, os.WriteFile(filepath.Join(output.options.Directory, "fixed"), nil, 0o600))
	require.Eventually(t, func() bool { return output.GetActivation() == client.Activation{Position: second.Position} }, time.Minute, 10*time.Millisecond)
}

func TestReloadCommandThatHangsIsKilled(t *testing.T) {
	err := runReloadCommand(t.Context(), Options{ReloadCommand: "sleep 1000; true", ReloadTimeout: 50 * time.Millisecond}, 1)
	require.ErrorContains(t, err, "no exit within 50ms")
}

// The first hazard of I19.
func TestRestartedAgentWritesNoEarlierFiles(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	older := deliverytest.ApplyWrite(nil, map[string]string{"a": "allow", "b": "allow"})
	newer := deliverytest.ApplyWrite(older, map[string]string{"a": "deny"})
	output, stop := startOutput(t, options)
	waitForOutcome(t, output, newer)
	stop()

	output, _ = startOutput(t, options)
	require.Contains(t, waitForOutcome(t, output, older).Problem, "the files have cursor 2")
	require.Equal(t, describeTree(newer), readTree(t, filepath.Join(options.Directory, currentName)))
	newest := deliverytest.ApplyWrite(newer, map[string]string{"b": deliverytest.Deleted})
	require.Equal(t, newest.Position, waitForOutcome(t, output, newest).Position)
	require.Equal(t, describeTree(newest), readTree(t, filepath.Join(options.Directory, currentName)))
}
