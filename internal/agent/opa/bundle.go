package opa

import (
	"archive/tar"
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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
	// manifestRootPattern matches the roots whose erasure would remove what OPA stores about other bundles.
	manifestRootPattern = regexp.MustCompile(`^system($|/(bundles?|modules)($|/))`)
)

type bundleFile struct {
	name    string
	content []byte
}

func isModuleKey(key string) bool { return strings.HasSuffix(key, ".rego") }
func isDataKey(key string) bool   { return !isModuleKey(key) }

// encodeBundle returns the archive of a snapshot bundle. Its error names a key that OPA cannot hold.
//
// It sends no delta bundles: OPA recompiles its policies in place while it activates one, so concurrent decisions are undefined or wrong.
func encodeBundle(target *offer, prefixes []string) ([]byte, error) {
	records, checked := &target.snapshot.Records, new(recordset.Set)
	if target.base != nil {
		checked = &target.base.snapshot.Records
	}
	if err := delivery.CheckChanges(records, checked, checkRecord); err != nil {
		return nil, err
	}
	files, roots := listBundleFiles(target, prefixes)
	for _, root := range roots { // OPA skips the write of null to a path that it has just erased.
		if record := records.GetRecord(root); record != nil && string(bytes.TrimSpace(getText(record))) == "null" {
			return nil, fmt.Errorf("the value of key %.200q is null, which OPA cannot hold at a root of a bundle", root)
		}
	}
	return encodeArchive(target, roots, files), nil
}

// getPackagePath returns "" if module has no package clause. OPA then reports the syntax error.
func getPackagePath(module []byte) string {
	match := packagePattern.FindSubmatch(module)
	if match == nil {
		return ""
	}
	return strings.ReplaceAll(string(match[1]), ".", "/")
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
	case isDataKey(key) && root != "" && !isValidRoot(root):
		return fmt.Errorf("the first segment of key %.200q starts with a dot or contains a percent sign, which no root of a bundle can", key)
	case isModuleKey(key) && manifestRootPattern.MatchString(getPackagePath(value)):
		return fmt.Errorf("the package of module %.200q covers OPA's manifests in data.system: use another package, and OPA's setting default_decision", key)
	case !utf8.Valid(value):
		return fmt.Errorf("the value of key %.200q is not UTF-8 text", key)
	case isDataKey(key) && !json.Valid(value):
		return fmt.Errorf("the value of key %.200q is not JSON: %w", key, json.Unmarshal(value, new(any)))
	}
	return delivery.CheckTreeKey(records, key, isDataKey)
}

func listBundleFiles(target *offer, prefixes []string) (_ []bundleFile, rootList []string) {
	records := &target.snapshot.Records
	roots := rootSet{reservedRoot: true}
	for _, prefix := range prefixes {
		if end := strings.LastIndexByte(prefix, '/'); end > 0 && !strings.HasPrefix(prefix, systemRoot+"/") {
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
		files = append(files, bundleFile{strings.ReplaceAll(record.Key, "%", "%25"), value}) // OPA decodes the name.
		roots.addRoot(getPackagePath(value))
		return true
	})
	tree.closeObjects(0)
	return append(files, bundleFile{"data.json", append(tree.text, '}')}), roots.listRoots()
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

// addRoot shortens root until it is valid. It never adds "", because OPA does not erase that root when a bundle drops it.
func (s rootSet) addRoot(root string) {
	for root != "" && !isValidRoot(root) {
		root = root[:max(strings.LastIndexByte(root, '/'), 0)]
	}
	if root != "" {
		s[root] = true
	}
}

// isValidRoot follows OPA, which decodes a "%" in some uses of a root and not in others, and trims leading dots from the paths of the data.
func isValidRoot(root string) bool {
	return fs.ValidPath(root) && root[0] != '.' && !strings.Contains(root, "%")
}

// findRoot returns the shortest root that is key or one of its parents, or "".
func (s rootSet) findRoot(key string) string {
	for end := range len(key) + 1 {
		if (end == len(key) || key[end] == '/') && s[key[:end]] {
			return key[:end]
		}
	}
	return ""
}

// listRoots omits each root that lies within another.
func (s rootSet) listRoots() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(root string) bool { return s.findRoot(root) != root })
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

func encodeArchive(target *offer, roots []string, files []bundleFile) []byte {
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
