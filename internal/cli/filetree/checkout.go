package filetree

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// listAncestors yields directory, which must be absolute, and each one that contains it.
func listAncestors(directory string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for yield(directory) && directory != filepath.Dir(directory) {
			directory = filepath.Dir(directory)
		}
	}
}

func isInCheckout(directory string) bool {
	for ancestor := range listAncestors(directory) {
		if _, err := os.Lstat(filepath.Join(ancestor, gitDirectory)); err == nil {
			return true
		}
	}
	return false
}

const separator = string(filepath.Separator)

// checkRoot refuses a path with a symbolic link that a commit may have created. It accepts the machine's own, such as /var/run.
// root is directory without any link.
func checkRoot(directory, root string) error {
	workingDirectory, err := resolvePath(".")
	if err != nil {
		return err
	}
	err = checkLinks(directory, func(parent string) bool {
		isInWorkingDirectory := strings.HasPrefix(parent+separator, workingDirectory+separator) && parent != separator
		return isInCheckout(parent) || isInWorkingDirectory || !filepath.IsAbs(directory)
	})
	if err == nil && !filepath.IsAbs(directory) {
		var enteredPath string // It keeps the links through which the shell has entered the directory.
		if enteredPath, err = os.Getwd(); err == nil {
			err = checkLinks(enteredPath, isInCheckout)
		}
	}
	if err == nil && slices.Contains(strings.Split(root, separator), gitDirectory) {
		err = fmt.Errorf("%q is in %s, which can hold the pipeline's credentials", root, gitDirectory)
	}
	// A process that was started in a linked directory has no trace of the link, so only a name below it selects the files.
	if err == nil && slices.Contains(slices.Collect(listAncestors(workingDirectory)), root) {
		err = fmt.Errorf("%q contains the working directory, which may have been entered through a commit's symbolic link; start the command in the parent directory, and pass the directory's name", directory)
	}
	return err
}

// checkLinks refuses each symbolic link on path whose resolved parent directory is untrusted.
func checkLinks(path string, isUntrusted func(parent string) bool) error {
	elements := strings.Split(path, separator)
	for index := range elements {
		linkPath := strings.Join(elements[:index+1], separator)
		if info, err := os.Lstat(linkPath); err != nil || info.Mode()&fs.ModeSymlink == 0 {
			continue // The caller has opened the whole path, so only its empty first element fails.
		}
		parentPath, _ := filepath.Split(linkPath)
		parent, err := resolvePath(parentPath + ".")
		if err != nil {
			return err
		}
		if isUntrusted(parent) {
			return fmt.Errorf("%q is a symbolic link, which a commit could aim at the pipeline's credentials; pass the directory's real path", linkPath)
		}
	}
	return nil
}

// checkSubmodule refuses an empty directory that stands for a git submodule, whose files would look deleted.
func checkSubmodule(emptyDirectory string) error {
	for ancestor := range listAncestors(emptyDirectory) {
		modules, err := ReadValue(filepath.Join(ancestor, ".gitmodules"))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		relativePath := strings.TrimPrefix(emptyDirectory[len(ancestor):], separator)
		pathSetting, err := regexp.Compile(`(?m)^\s*(?i:path)\s*=\s*"?` + regexp.QuoteMeta(relativePath) + `/?"?\s*$`)
		if err != nil {
			return err
		}
		if pathSetting.Match(modules) {
			return fmt.Errorf("the submodule %q is not checked out; run git submodule update --init --recursive", relativePath)
		}
	}
	return nil
}
