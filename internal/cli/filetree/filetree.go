// Package filetree reads a directory as keys and values.
package filetree

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/dosmark/tidemark/internal/model/kv"
)

const gitDirectory = ".git"

// ignoredPatterns match hidden files, and those that editors, patch tools and file managers leave behind.
var ignoredPatterns = []string{".*", "*~", "#*#", "*.bak", "*.orig", "*.rej", "*.sw[op]", "thumbs.db", "desktop.ini"}

// Filter selects the names of the files and directories that belong to a tree.
type Filter struct {
	// Included has the patterns, as for path.Match, of names that belong to it although they are ignored by default.
	Included []string
}

// Validate returns an error if a pattern is malformed.
func (f Filter) Validate() error {
	for _, pattern := range f.Included {
		_, err := path.Match(pattern, "")
		if err != nil || strings.Contains(pattern, "/") {
			return fmt.Errorf("pattern is %q, expected a name without a slash, which may have the wildcards *, ? and [...]", pattern)
		}
	}
	return nil
}

// IsIgnored reports whether any element of a slash-separated path is ignored.
func (f Filter) IsIgnored(relativePath string) bool {
	for name := range strings.SplitSeq(relativePath, "/") {
		if name == gitDirectory || matchesAny(ignoredPatterns, strings.ToLower(name)) && !matchesAny(f.Included, name) {
			return true
		}
	}
	return false
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name) // The patterns are valid.
		return isMatch
	})
}

// Tree lists the files of a directory.
type Tree struct {
	// Paths maps each key, without a prefix and in Unicode's form NFC, to the path of its file.
	Paths map[string]string
	// IgnoredPaths are relative to the directory, and omit .git.
	IgnoredPaths []string
}

// List follows the symbolic links that stay within directory. Any other link, and a special file, is an error.
func List(ctx context.Context, directory string, filter Filter) (Tree, error) {
	info, err := os.Stat(directory)
	if err != nil {
		return Tree{}, err
	}
	if !info.IsDir() {
		return Tree{}, fmt.Errorf("%q is not a directory", directory)
	}
	root, err := resolvePath(directory)
	if err != nil {
		return Tree{}, err
	}
	if err := checkRoot(directory, root); err != nil {
		return Tree{}, err
	}
	l := lister{ctx: ctx, root: root, filter: filter, tree: Tree{Paths: map[string]string{}}}
	err = l.addDirectory("", []string{root})
	return l.tree, err
}

func resolvePath(name string) (string, error) {
	resolved, err := filepath.EvalSymlinks(name)
	if err != nil || filepath.IsAbs(resolved) {
		return resolved, err
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return "", err
	}
	// filepath.Abs would remove ".." before the links in workingDirectory are resolved.
	return filepath.EvalSymlinks(workingDirectory + string(filepath.Separator) + resolved)
}

type lister struct {
	ctx    context.Context
	root   string
	filter Filter
	tree   Tree
	// linkedEntryCount counts the entries that were reached through a link to a directory.
	linkedEntryCount int
}

// maxLinkedEntryCount bounds a few nested links to directories, which can stand for exponentially many keys.
const maxLinkedEntryCount = 1_000_000

// addDirectory adds the last of ancestors, which have no symbolic links. keyPrefix is empty or ends with a slash.
func (l *lister) addDirectory(keyPrefix string, ancestors []string) error {
	directory := ancestors[len(ancestors)-1]
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() != gitDirectory && !l.filter.IsIgnored(entry.Name()) }) {
		if err := checkSubmodule(directory); err != nil {
			return err
		}
	}
	if directory != filepath.Join(l.root, keyPrefix) {
		l.linkedEntryCount += len(entries)
	}
	if l.linkedEntryCount > maxLinkedEntryCount {
		return fmt.Errorf("symbolic links to directories, such as in %q, lead to over %d entries", keyPrefix, maxLinkedEntryCount)
	}
	for _, entry := range entries {
		relativePath := keyPrefix + entry.Name()
		switch {
		case entry.Name() == gitDirectory:
		case l.filter.IsIgnored(entry.Name()):
			l.tree.IgnoredPaths = append(l.tree.IgnoredPaths, relativePath)
		default:
			if err := l.addEntry(relativePath, filepath.Join(directory, entry.Name()), entry.Type(), ancestors); err != nil {
				return err
			}
		}
	}
	return context.Cause(l.ctx)
}

func (l *lister) addEntry(relativePath, filePath string, mode fs.FileMode, ancestors []string) (err error) {
	if mode&fs.ModeSymlink != 0 {
		filePath, mode, err = l.followLink(filePath)
		if err != nil {
			return fmt.Errorf("symbolic link %q: %w", relativePath, err)
		}
	}
	switch {
	case mode.IsDir() && slices.Contains(ancestors, filePath):
		return fmt.Errorf("%q leads to a directory that contains it, through a symbolic link", relativePath)
	case mode.IsDir():
		return l.addDirectory(relativePath+"/", append(ancestors, filePath))
	case !mode.IsRegular():
		return fmt.Errorf("%q is not a regular file, a directory or a symbolic link", relativePath)
	}
	key := norm.NFC.String(relativePath) // Programs on macOS can decompose accents.
	if _, isRepeated := l.tree.Paths[key]; isRepeated {
		return fmt.Errorf("two files have the name %q, in different Unicode forms", key)
	}
	l.tree.Paths[key] = filePath
	return nil
}

// followLink keeps a link in a checkout from publishing the credentials of the machine that applies it.
func (l *lister) followLink(linkPath string) (target string, mode fs.FileMode, err error) {
	target, err = filepath.EvalSymlinks(linkPath)
	if errors.Is(err, fs.ErrNotExist) {
		return "", 0, errors.New("its target does not exist")
	}
	if err != nil {
		return "", 0, err
	}
	relativeTarget, err := filepath.Rel(l.root, target)
	if err != nil || !filepath.IsLocal(relativeTarget) || slices.Contains(strings.Split(filepath.ToSlash(relativeTarget), "/"), gitDirectory) {
		return "", 0, fmt.Errorf("its target %q is outside the directory or in %s; replace the link with a copy", target, gitDirectory)
	}
	info, err := os.Stat(target)
	if err != nil {
		return "", 0, err
	}
	return target, info.Mode(), nil
}

// ReadValue returns the bytes of a file, unless they exceed the limit of a value.
func ReadValue(filePath string) ([]byte, error) {
	info, err := os.Stat(filePath)
	if err != nil {
		return nil, err
	}
	if info.Size() > kv.MaxValueSize {
		return nil, fmt.Errorf("%q has %d bytes; the limit of a value is %d", filePath, info.Size(), kv.MaxValueSize)
	}
	return os.ReadFile(filePath)
}
