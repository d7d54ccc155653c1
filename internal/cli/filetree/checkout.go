package filetree

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// findCheckout returns the innermost git checkout that contains directory, which must be absolute.
func findCheckout(directory string) (checkout string, isFound bool) {
	for ; ; directory = filepath.Dir(directory) {
		if _, err := os.Lstat(filepath.Join(directory, gitDirectory)); err == nil {
			return directory, true
		}
		if directory == filepath.Dir(directory) {
			return "", false
		}
	}
}

// checkRootLinks refuses a path with a symbolic link that a commit may have created. It accepts the machine's own, such as /var/run.
func checkRootLinks(directory string) error {
	workingDirectory, err := resolvePath(".")
	if err != nil {
		return err
	}
	const separator = string(filepath.Separator)
	elements := strings.Split(directory, separator)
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
		_, isInCheckout := findCheckout(parent)
		if isInCheckout || !filepath.IsAbs(directory) || strings.HasPrefix(parent+separator, workingDirectory+separator) && parent != separator {
			return fmt.Errorf("%q is a symbolic link, which a commit could aim at the pipeline's credentials; pass the directory's real path", linkPath)
		}
	}
	return nil
}

// checkSubmodule refuses an empty directory that stands for a git submodule, whose files would look deleted.
func checkSubmodule(emptyDirectory string) error {
	checkout, isFound := findCheckout(emptyDirectory)
	if !isFound {
		return nil
	}
	modules, err := ReadValue(filepath.Join(checkout, ".gitmodules"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	relativePath, err := filepath.Rel(checkout, emptyDirectory)
	if err != nil {
		return err
	}
	pathSetting, err := regexp.Compile(`(?m)^\s*(?i:path)\s*=\s*"?` + regexp.QuoteMeta(filepath.ToSlash(relativePath)) + `/?"?\s*$`)
	if err == nil && pathSetting.Match(modules) {
		err = fmt.Errorf("the submodule %q is not checked out; run git submodule update --init --recursive", relativePath)
	}
	return err
}
