package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// ErrDirectoryReplaced reports that a path leads to another directory than at its first use, as after a late mount.
var ErrDirectoryReplaced = errors.New("another directory was mounted or moved to this path while the node was running; restart the node")

// DirectoryGuard is an FS that refuses an operation if a directory on its path, from the root
// downward, is not the one that was there at its first use. Of an open file's methods, only Sync is checked.
type DirectoryGuard struct {
	inner FS
	root  string
	// directories maps a clean path to its *openDirectory.
	directories sync.Map
}

// openDirectory holds a descriptor, so that no other directory can reuse the inode number.
type openDirectory struct {
	file *os.File
	info os.FileInfo
}

// NewDirectoryGuard guards root and its subdirectories. They need not exist yet.
func NewDirectoryGuard(inner FS, root string) *DirectoryGuard {
	return &DirectoryGuard{inner: inner, root: filepath.Clean(root)}
}

// Close releases the descriptors. Later operations are still compared with the recorded inode numbers.
func (g *DirectoryGuard) Close() (err error) {
	for _, directory := range g.directories.Range {
		err = errors.Join(err, directory.(*openDirectory).file.Close())
	}
	return err
}

// visitDirectories calls visit for each directory from the root down to path, until one call fails.
func (g *DirectoryGuard) visitDirectories(path string, visit func(path string) error) error {
	path = filepath.Clean(path)
	if relativePath, _ := filepath.Rel(g.root, path); !filepath.IsLocal(relativePath) {
		return nil
	}
	if path != g.root {
		if err := g.visitDirectories(filepath.Dir(path), visit); err != nil {
			return err
		}
	}
	return visit(path)
}

// checkIdentity records the directory at path on the first call. A missing one is left to the operation to report.
func (g *DirectoryGuard) checkIdentity(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if recorded, found := g.directories.Load(path); found {
		if !os.SameFile(recorded.(*openDirectory).info, info) {
			return fmt.Errorf("%s: %w", path, ErrDirectoryReplaced)
		}
		return nil
	}
	if !info.IsDir() {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if _, found := g.directories.LoadOrStore(path, &openDirectory{file, info}); found {
		return file.Close()
	}
	return nil
}

// checkPaths checks every directory on each of paths.
func (g *DirectoryGuard) checkPaths(paths ...string) error {
	for _, path := range paths {
		if err := g.visitDirectories(path, g.checkIdentity); err != nil {
			return err
		}
	}
	return nil
}

// OpenFile implements FS.
func (g *DirectoryGuard) OpenFile(path string, mode Mode) (File, error) {
	if err := g.checkPaths(filepath.Dir(path)); err != nil {
		return nil, err
	}
	directories := make(map[string]os.FileInfo)
	_ = g.visitDirectories(filepath.Dir(path), func(path string) error {
		if recorded, found := g.directories.Load(path); found {
			directories[path] = recorded.(*openDirectory).info
		}
		return nil
	})
	file, err := g.inner.OpenFile(path, mode)
	if err != nil {
		return nil, err
	}
	info, _ := os.Stat(path) // It is nil if inner keeps its files in memory.
	return &guardedFile{File: file, path: path, info: info, directories: directories}, nil
}

// guardedFile is a file of a DirectoryGuard.
type guardedFile struct {
	File
	path string
	// info identifies the file at path when it was opened. It may be nil.
	info os.FileInfo
	// directories has the identity of each directory on the file's path when it was opened.
	directories map[string]os.FileInfo
}

// Sync fails if the file's path no longer leads to it or to its directory, because the next process could not read the data.
// The check follows the sync, so that it also detects a mount during a slow sync.
func (f *guardedFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	for path, expected := range f.directories {
		switch info, err := os.Stat(path); {
		case err != nil:
			return err
		case !os.SameFile(expected, info):
			return fmt.Errorf("%s: %w", path, ErrDirectoryReplaced)
		}
	}
	if f.info == nil {
		return nil
	}
	info, err := os.Stat(f.path)
	if err == nil && !os.SameFile(f.info, info) {
		return fmt.Errorf("another file has replaced the open file %s: %w", f.path, syscall.ENOENT)
	}
	return err
}

// Rename implements FS.
func (g *DirectoryGuard) Rename(oldPath, newPath string) error {
	if err := g.checkPaths(oldPath, filepath.Dir(newPath)); err != nil {
		return err
	}
	return g.inner.Rename(oldPath, newPath)
}

// Remove implements FS.
func (g *DirectoryGuard) Remove(path string) error {
	if err := g.checkPaths(filepath.Dir(path)); err != nil {
		return err
	}
	return g.inner.Remove(path)
}

// CreateDirectory implements FS. A directory that it creates holds no other node's files, and so replaces a recorded one.
func (g *DirectoryGuard) CreateDirectory(path string) error {
	err := g.visitDirectories(path, func(path string) error {
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			if recorded, found := g.directories.LoadAndDelete(path); found {
				return recorded.(*openDirectory).file.Close()
			}
		}
		return g.checkIdentity(path)
	})
	if err != nil {
		return err
	}
	return errors.Join(g.inner.CreateDirectory(path), g.checkPaths(path))
}

// ListDirectory implements FS.
func (g *DirectoryGuard) ListDirectory(path string) ([]string, error) {
	if err := g.checkPaths(path); err != nil {
		return nil, err
	}
	return g.inner.ListDirectory(path)
}

// SyncDirectory implements FS.
func (g *DirectoryGuard) SyncDirectory(path string) error {
	if err := g.checkPaths(path); err != nil {
		return err
	}
	return g.inner.SyncDirectory(path)
}
