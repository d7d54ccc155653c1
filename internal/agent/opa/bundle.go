package opa

import (
	"archive/tar"
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/gzip"

	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

const (
	// reservedRoot holds the shipped rule, and the cursor and the validity time of the bundle.
	reservedRoot = "tidemark"
	// systemRoot is where OPA keeps the manifests.
	systemRoot = "system"
	// archiveOverhead estimates the bytes of a bundle besides its data.
	archiveOverhead = 64 << 10
)

//go:embed validity.rego
var validityModule []byte

var (
	byteOrderMark  = []byte("\ufeff")
	packagePattern = regexp.MustCompile(`(?m)^\s*package\s+(\w+(?:\.\w+)*)`)
)

// bundle is the encoding of a response.
type bundle struct {
	archive []byte
	// roots are those of the manifest. A delta must repeat the roots of its base.
	roots   []string
	isDelta bool
}

type bundleFile struct {
	name    string
	content []byte
}

type patchOperation struct {
	Operation string          `json:"op"`
	Path      string          `json:"path"`
	Value     json.RawMessage `json:"value,omitempty"`
}

func isModuleKey(key string) bool { return strings.HasSuffix(key, ".rego") }
func isDataKey(key string) bool   { return !isModuleKey(key) }

// encodeBundle returns a delta if target may be one and a delta can express the change. Its error names a key that OPA cannot hold.
func encodeBundle(target *offer, prefixes []string) (bundle, error) {
	records, checked := &target.snapshot.Records, new(recordset.Set)
	if target.base != nil {
		checked = &target.base.snapshot.Records
	}
	if err := delivery.CheckChanges(records, checked, checkRecord); err != nil {
		return bundle{}, err
	}
	if target.mayBeDelta {
		if operations := listPatchOperations(target); operations != nil {
			patch := bundleFile{"patch.json", encodeJSON(map[string]any{"data": operations})}
			return bundle{encodeArchive(target, target.base.roots, patch), target.base.roots, true}, nil
		}
	}
	return encodeSnapshot(target, prefixes), nil
}

func getText(record *recordset.Record) []byte { return bytes.TrimPrefix(record.Value, byteOrderMark) }

func checkRecord(records *recordset.Set, record *recordset.Record) error {
	key, value := record.Key, getText(record)
	root, _, _ := strings.Cut(key, "/")
	switch {
	case !utf8.ValidString(key) || strings.ContainsRune(key, 0):
		return fmt.Errorf("key %.200q is not UTF-8 text", key)
	case root == reservedRoot || root == systemRoot && isDataKey(key):
		return fmt.Errorf("key %.200q is under the reserved name %q", key, root)
	case !utf8.Valid(value):
		return fmt.Errorf("the value of key %.200q is not UTF-8 text", key)
	case isDataKey(key) && !json.Valid(value):
		return fmt.Errorf("the value of key %.200q is not JSON: %w", key, json.Unmarshal(value, new(any)))
	}
	return delivery.CheckTreeKey(records, key, isDataKey)
}

func encodeSnapshot(target *offer, prefixes []string) bundle {
	records := &target.snapshot.Records
	roots := rootSet{reservedRoot: true}
	for _, prefix := range prefixes {
		if end := strings.LastIndexByte(prefix, '/'); end > 0 {
			roots.addRoot(prefix[:end])
		}
	}
	files := []bundleFile{{reservedRoot + "/validity.rego", validityModule}}
	tree := treeEncoder{text: make([]byte, 0, records.Size)}
	tree.text = append(tree.text, '{')
	tree.addLeaf(reservedRoot+"/bundle", encodeMetadata(target))
	records.ScanPrefix("", func(record *recordset.Record) bool {
		value := getText(record)
		if isDataKey(record.Key) {
			tree.addLeaf(record.Key, value)
			if roots.findRoot(record.Key) == "" {
				root, _, _ := strings.Cut(record.Key, "/")
				roots.addRoot(root)
			}
			return true
		}
		files = append(files, bundleFile{record.Key, value})
		if match := packagePattern.FindSubmatch(value); match != nil { // Otherwise OPA reports the syntax error.
			roots.addRoot(strings.ReplaceAll(string(match[1]), ".", "/"))
		}
		return true
	})
	tree.closeObjects(0)
	files = append(files, bundleFile{"data.json", append(tree.text, '}')})
	rootList := roots.listRoots()
	return bundle{archive: encodeArchive(target, rootList, files...), roots: rootList}
}

// treeEncoder writes nested JSON objects. The keys under one parent must be added consecutively, as in key order.
type treeEncoder struct {
	text      []byte
	openNames []string
}

func (e *treeEncoder) addLeaf(key string, value []byte) {
	names := strings.Split(key, "/")
	depth := 0
	for depth < len(e.openNames) && depth < len(names)-1 && e.openNames[depth] == names[depth] {
		depth++
	}
	e.closeObjects(depth)
	if e.text[len(e.text)-1] != '{' {
		e.text = append(e.text, ',')
	}
	for _, name := range names[depth : len(names)-1] {
		e.text = append(append(e.text, encodeJSON(name)...), ":{"...)
	}
	e.text = append(append(e.text, encodeJSON(names[len(names)-1])...), ':')
	e.text, e.openNames = append(e.text, value...), names[:len(names)-1]
}

func (e *treeEncoder) closeObjects(depth int) {
	for range e.openNames[depth:] {
		e.text = append(e.text, '}')
	}
}

// rootSet holds the subtrees of OPA's data that the bundle owns, which leaves the others to other bundles.
type rootSet map[string]bool

// addRoot shortens root until it needs no escapes, which OPA decodes in some uses of a root and not in others.
func (s rootSet) addRoot(root string) {
	for root != "." && root != "/" && encodePatchPath(root) != "/"+root {
		root = path.Dir(root)
	}
	if root == "." || root == "/" {
		root = ""
	}
	s[root] = true
}

// findRoot returns the shortest root that is key or one of its parents, or "". If "" is a root, that is the first segment of key.
func (s rootSet) findRoot(key string) string {
	for end := range len(key) + 1 {
		if (end == len(key) || key[end] == '/') && (s[""] || s[key[:end]]) {
			return key[:end]
		}
	}
	return ""
}

// listRoots omits each root that lies within another.
func (s rootSet) listRoots() []string {
	if s[""] {
		return []string{""}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(root string) bool { return s.findRoot(root) != root })
}

// listPatchOperations returns nil if the change needs a snapshot. It returns no empty patch, with which OPA would erase the data.
func listPatchOperations(target *offer) []patchOperation {
	records, roots := &target.snapshot.Records, rootSet{}
	for _, root := range target.base.roots {
		roots[root] = true
	}
	var removals []patchOperation
	upserts := []patchOperation{{"upsert", "/" + reservedRoot + "/bundle", encodeMetadata(target)}}
	isRemoved := map[string]bool{}
	for key, record := range records.ListChanges(&target.base.snapshot.Records) {
		root := roots.findRoot(key)
		if isModuleKey(key) || root == "" {
			return nil
		}
		if record != nil {
			upserts = append(upserts, patchOperation{"upsert", encodePatchPath(key), getText(record)})
		} else if subtree := findEmptySubtree(records, key, root); !isRemoved[subtree] { // OPA fails a delta that removes a path twice.
			isRemoved[subtree] = true
			removals = append(removals, patchOperation{Operation: "remove", Path: encodePatchPath(subtree)})
		}
	}
	return append(removals, upserts...)
}

// findEmptySubtree returns what to remove for a deleted key. A parent that stayed as {} would satisfy a rule that tests for it.
func findEmptySubtree(records *recordset.Set, key, root string) string {
	for end := len(root); end < len(key); end++ {
		if key[end] == '/' && delivery.FindLeaf(records, key[:end], isDataKey) == "" {
			return key[:end]
		}
	}
	return key
}

// encodePatchPath escapes both "~" and "%", since OPA decodes a path as a URL and then as a JSON Pointer.
func encodePatchPath(key string) string {
	var encoded strings.Builder
	for segment := range strings.SplitSeq(key, "/") {
		encoded.WriteString("/" + url.PathEscape(strings.ReplaceAll(segment, "~", "~0")))
	}
	return encoded.String()
}

func encodeMetadata(target *offer) []byte {
	position := target.snapshot.Position
	return encodeJSON(map[string]any{"cluster_id": position.ClusterID, "cursor": position.Cursor, "valid_until_ms": target.validUntil.UnixMilli()})
}

// encodeJSON takes only values that have an encoding.
func encodeJSON(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}

func encodeArchive(target *offer, roots []string, files ...bundleFile) []byte {
	var archive bytes.Buffer
	archive.Grow(len(files[len(files)-1].content) + archiveOverhead)
	compressor, err := gzip.NewWriterLevel(&archive, gzip.NoCompression) // The bundle crosses no network.
	writer := tar.NewWriter(compressor)
	manifest := bundleFile{".manifest", encodeJSON(map[string]any{"revision": target.revision.String(), "roots": roots})}
	for _, file := range append(files, manifest) {
		err = errors.Join(err, writer.WriteHeader(&tar.Header{Name: "/" + file.name, Mode: 0o600, Size: int64(len(file.content))}))
		_, writeErr := writer.Write(file.content)
		err = errors.Join(err, writeErr)
	}
	if err = errors.Join(err, writer.Close(), compressor.Close()); err != nil {
		panic(err) // checkRecord has refused the names that tar cannot hold.
	}
	return archive.Bytes()
}
