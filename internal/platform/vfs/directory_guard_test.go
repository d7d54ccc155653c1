package vfs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// newGuardedStore returns a guard that has created the subdirectory "store" of root.
func newGuardedStore(t *testing.T) (guard *vfs.DirectoryGuard, root, storeDirectory string) {
	root = filepath.Join(t.TempDir(), "data")
	guard, storeDirectory = vfs.NewDirectoryGuard(vfs.OS{}, root+"/"), filepath.Join(root, "store")
	t.Cleanup(func() { require.NoError(t, guard.Close()) })
	require.NoError(t, guard.CreateDirectory(storeDirectory))
	return guard, root, storeDirectory
}

func TestGuardRefusesEveryOperationInAReplacedDirectory(t *testing.T) {
	for name, removeOriginal := range map[string]func(root, storeDirectory string) error{
		"root is moved":           func(root, _ string) error { return os.Rename(root, root+".old") },
		"root is removed":         func(root, _ string) error { return os.RemoveAll(root) },
		"subdirectory is moved":   func(_, path string) error { return os.Rename(path, path+".old") },
		"subdirectory is removed": func(_, path string) error { return os.RemoveAll(path) },
	} {
		t.Run(name, func(t *testing.T) {
			guard, root, storeDirectory := newGuardedStore(t)
			path := filepath.Join(storeDirectory, "file")
			require.NoError(t, removeOriginal(root, storeDirectory))
			require.NoError(t, os.MkdirAll(storeDirectory, 0o700))
			require.NoError(t, os.WriteFile(path, []byte("other"), 0o600))

			_, openErr := guard.OpenFile(path, vfs.ModeCreate)
			_, listErr := guard.ListDirectory(storeDirectory)
			for index, err := range []error{
				openErr, listErr, guard.Remove(path), guard.Rename(path, path+".new"), guard.Rename(storeDirectory, storeDirectory+".new"),
				guard.CreateDirectory(storeDirectory), guard.SyncDirectory(storeDirectory),
			} {
				require.ErrorIs(t, err, vfs.ErrDirectoryReplaced, "operation %d", index)
			}
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, "other", string(content))
		})
	}
}

func TestGuardAcceptsADirectoryThatReturnsOrThatItCreatesAgain(t *testing.T) {
	guard, root, storeDirectory := newGuardedStore(t)
	path := filepath.Join(storeDirectory, "file")
	require.NoError(t, os.Rename(root, root+".old"))
	require.ErrorIs(t, vfs.ReplaceFile(guard, path, nil), os.ErrNotExist)
	require.NoError(t, os.Rename(root+".old", root))
	require.NoError(t, vfs.ReplaceFile(guard, path, nil))

	require.NoError(t, os.RemoveAll(root))
	require.NoError(t, guard.CreateDirectory(storeDirectory))
	require.NoError(t, vfs.ReplaceFile(guard, path, nil))
}

// A voter acknowledges a batch once Sync of its open log segment succeeds.
func TestGuardRefusesToSyncAnOpenFileInAReplacedDirectory(t *testing.T) {
	for _, relativePath := range []string{".", "store"} {
		t.Run(relativePath, func(t *testing.T) {
			guard, root, storeDirectory := newGuardedStore(t)
			file, err := guard.OpenFile(filepath.Join(storeDirectory, "segment"), vfs.ModeCreate)
			require.NoError(t, err)
			defer file.Close()
			require.NoError(t, file.Sync())

			movedPath := filepath.Join(root, relativePath)
			require.NoError(t, os.Rename(movedPath, movedPath+".old"))
			require.ErrorIs(t, file.Sync(), os.ErrNotExist)
			require.NoError(t, os.MkdirAll(storeDirectory, 0o700))
			require.ErrorIs(t, file.Sync(), vfs.ErrDirectoryReplaced)

			require.NoError(t, os.RemoveAll(movedPath))
			require.NoError(t, guard.CreateDirectory(storeDirectory))
			require.ErrorIs(t, file.Sync(), vfs.ErrDirectoryReplaced, "the file is not in the directory that the guard created")
		})
	}
}

func TestGuardRefusesToSyncAnOpenFileThatWasMoved(t *testing.T) {
	guard, root, storeDirectory := newGuardedStore(t)
	path := filepath.Join(storeDirectory, "segment")
	file, err := guard.OpenFile(path, vfs.ModeCreate)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())

	require.NoError(t, os.Rename(path, filepath.Join(root, "moved")))
	require.ErrorIs(t, file.Sync(), os.ErrNotExist)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.ErrorIs(t, file.Sync(), os.ErrNotExist, "the path leads to another file")
}
