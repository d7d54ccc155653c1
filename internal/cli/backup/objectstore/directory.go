package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// TemporaryPrefix begins the name of a file that is being written, or that a crash has left.
const TemporaryPrefix = ".tidemark-tmp-"

// directory is a path. Each object is a file in it.
type directory string

// getPath does not clean the path, as filepath.Join does: ".." after a symbolic link is the parent of the link's target.
func (d directory) getPath(name string) string { return string(d) + "/" + name }

func (d directory) PutObject(_ context.Context, name string, data []byte) error {
	file, err := os.CreateTemp(string(d), TemporaryPrefix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), d.getPath(name)); err != nil {
		return err
	}
	return vfs.OS{}.SyncDirectory(string(d))
}

func (d directory) GetObject(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.ReadFile(d.getPath(name))
}

func (d directory) ListObjects(context.Context) (objects []Object, _ error) {
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		objects = append(objects, Object{Name: entry.Name(), Size: info.Size(), ModificationTime: info.ModTime()})
	}
	return objects, nil
}

func (d directory) DeleteObject(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
