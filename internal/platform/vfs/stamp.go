package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// ReadStamp returns the inode number of path, with its birth time if the file system has one, or "" after an error.
// A copy has another stamp. A reboot, a rename and a clone of the whole block device keep it.
func ReadStamp(path string) string {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return ""
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return fmt.Sprint(status.Ino)
	}
	return fmt.Sprint(status.Ino, status.Btime.Sec, status.Btime.Nsec)
}
