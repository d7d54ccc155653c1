package roster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// staleStartMark is the path of an empty file on a tmpfs, or "" for none. Until
// a reboot it voids a confirmedIndexFile that a read-only disk could not remove.
type staleStartMark string

func newStaleStartMark(directory string, location Location) staleStartMark {
	if directory == "" {
		return ""
	}
	return staleStartMark(filepath.Join(directory, fmt.Sprintf("tidemark-no-stale-start-%x", location)))
}

func (m staleStartMark) isSet() bool {
	_, err := os.Lstat(string(m))
	return err == nil
}

func (m staleStartMark) createFile() error {
	if m == "" {
		return nil
	}
	file, err := os.OpenFile(string(m), os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	return file.Close()
}

// removeFile ignores errors, because a remaining mark only makes a start wait for the cluster.
func (m staleStartMark) removeFile() {
	if m != "" {
		_ = os.Remove(string(m))
	}
}
