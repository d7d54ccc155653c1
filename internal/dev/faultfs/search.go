package faultfs

import (
	"bytes"
	"slices"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// FindText returns the paths of the files that contain text or cannot be read.
func (m *Memory) FindText(text string) []string {
	return slices.DeleteFunc(m.ListFiles(), func(path string) bool {
		data, err := vfs.ReadFile(m, path)
		return err == nil && !bytes.Contains(data, []byte(text))
	})
}
