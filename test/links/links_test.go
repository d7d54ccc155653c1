// Package links tests that every relative link in the Markdown files resolves.
// scripts/release also runs it in each release archive.
package links

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// readProse returns a Markdown file without its code blocks.
func readProse(t *testing.T, files fs.FS, name string) string {
	text, err := fs.ReadFile(files, name)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(text), "")
}

// listAnchors returns the anchors that GitHub derives from the headings in text.
func listAnchors(text string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(text, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// findBrokenLinks describes each relative link whose file or anchor does not exist, and counts all relative links.
func findBrokenLinks(t *testing.T, files fs.FS) (brokenLinks []string, linkCount int) {
	require.NoError(t, fs.WalkDir(files, ".", func(page string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", ".tools", ".tidemark", "dist", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(readProse(t, files, page), ""), -1) {
			linkCount++
			target, anchor := page, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(page), match[1])
			}
			if _, err := fs.Stat(files, target); err != nil || anchor != "" && !slices.Contains(listAnchors(readProse(t, files, target)), anchor) {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s", page, match[0][1:]))
			}
		}
		return nil
	}))
	return brokenLinks, linkCount
}

func TestMarkdownFilesHaveNoBrokenLink(t *testing.T) {
	brokenLinks, linkCount := findBrokenLinks(t, os.DirFS("../.."))
	require.Positive(t, linkCount)
	require.Zero(t, len(brokenLinks), "broken links:\n%s", strings.Join(brokenLinks, "\n"))
}

func TestMissingFilesAndAnchorsAreReported(t *testing.T) {
	brokenLinks, linkCount := findBrokenLinks(t, fstest.MapFS{
		"README.md":    {Data: []byte("[a](docs/page.md#a-voters-key) [b](docs/page.md#comment) [c](absent.md) [d](https://example.com) `[e](code)`")},
		"docs/page.md": {Data: []byte("## A voter's `key`\n```sh\n# comment\n```\n[f](#a-voters-key) [g](#key) [h](../README.md) [i](../../outside.md)")},
	})
	require.Equal(t, 7, linkCount)
	require.Equal(t, []string{
		"README.md: (docs/page.md#comment)", "README.md: (absent.md)", "docs/page.md: (#key)", "docs/page.md: (../../outside.md)",
	}, brokenLinks)
}
