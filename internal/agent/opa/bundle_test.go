package opa

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/agent/delivery/deliverytest"
)

func readBundleFile(t *testing.T, encoded bundle, name string) []byte {
	decompressor, err := gzip.NewReader(bytes.NewReader(encoded.archive))
	require.NoError(t, err)
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		require.NoError(t, err)
		if header.Name == "/"+name {
			content, err := io.ReadAll(archive)
			require.NoError(t, err)
			return content
		}
	}
}

// encodeChange returns the bundle for an OPA that has the keys before.
func encodeChange(t *testing.T, prefix string, before, change map[string]string) (bundle, error) {
	base := &offer{snapshot: deliverytest.ApplyWrite(nil, before)}
	encoded, err := encodeBundle(base, []string{prefix})
	require.NoError(t, err)
	base.roots = encoded.roots
	return encodeBundle(&offer{snapshot: deliverytest.ApplyWrite(base.snapshot, change), base: base, mayBeDelta: true}, []string{prefix})
}

func TestSnapshotOwnsOnlyItsPrefixesAndPackages(t *testing.T) {
	snapshot := deliverytest.ApplyWrite(nil, map[string]string{
		"access/pay/a/b": "1", "access/pay/a-b": "2", "access/pay/a/c": "3", "flag": "4", "odd/100%/a": "5",
		"access/pay/one.rego": "\ufeff# package other\r\npackage authz.web\r\n", "access/pay/two.rego": "package access.pay.rules",
	})
	encoded, err := encodeBundle(&offer{snapshot: snapshot}, []string{"access/pay/", "fl", "odd/100%/"})
	require.NoError(t, err)
	require.Equal(t, []string{"access/pay", "authz/web", "flag", "odd", "tidemark"}, encoded.roots)
	var data map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(readBundleFile(t, encoded, "data.json"), &data))
	require.JSONEq(t, `{"pay":{"a":{"b":1,"c":3},"a-b":2}}`, string(data["access"]))
}

func TestDeltaIsNeverEmptyAndRemovesEachEmptyParentOnce(t *testing.T) {
	before := map[string]string{"p/a/b/c": "1", "p/a/d": "2", "p/a/m.rego": "package m", "p/e~/%": "3", "p/e~/f": "4"}
	for expected, change := range map[string]map[string]string{
		"":                   nil,
		"remove /p/a/b ":     {"p/a/b/c": deliverytest.Deleted, "p/absent": deliverytest.Deleted},
		"remove /p/a ":       {"p/a/b/c": deliverytest.Deleted, "p/a/d": deliverytest.Deleted},
		"remove /p/e~0/%25 ": {"p/e~/%": deliverytest.Deleted},
	} {
		encoded, err := encodeChange(t, "p/", before, change)
		require.NoError(t, err)
		var patch struct{ Data []patchOperation }
		require.NoError(t, json.Unmarshal(readBundleFile(t, encoded, "patch.json"), &patch))
		var operations string
		for _, operation := range patch.Data {
			operations += operation.Operation + " " + operation.Path + " "
		}
		require.Equal(t, expected+"upsert /tidemark/bundle ", operations)
	}
}

func TestModuleOrNewRootNeedsASnapshot(t *testing.T) {
	for _, change := range []map[string]string{{"p/m.rego": deliverytest.Deleted}, {"p/m.rego": "package n"}, {"pq/a": "1"}} {
		encoded, err := encodeChange(t, "p", map[string]string{"p/a": "1", "p/m.rego": "package m"}, change)
		require.NoError(t, err)
		require.False(t, encoded.isDelta, change)
	}
}

func TestKeyThatFormsNoTreeIsNamed(t *testing.T) {
	for _, invalid := range []struct{ key, value, expected string }{
		{"a", "1", `key "a" has a value, and is also a parent of key "a/b"`},
		{"a/b/c", "1", `key "a/b" has a value, and is also a parent of key "a/b/c"`},
		{"a/c", "allow", `the value of key "a/c" is not JSON: invalid character`},
		{"a/c", "", `the value of key "a/c" is not JSON`},
		{"a/c", `1,"d":2`, `the value of key "a/c" is not JSON`},
		{"a/c", "\"\xff\"", `the value of key "a/c" is not UTF-8`},
		{"a/\xff", "1", `key "a/\xff" is not UTF-8`},
		{"a/\x00.rego", "package a", `key "a/\x00.rego" is not UTF-8 text`},
		{"a//c", "1", `key "a//c" has the segment ""`},
		{"a/../m.rego", "package a", `key "a/../m.rego" has the segment ".."`},
		{"tidemark/bundle", "{}", `reserved name "tidemark"`},
		{"system/bundles", "{}", `reserved name "system"`},
	} {
		_, err := encodeChange(t, "", map[string]string{"a/b": "1"}, map[string]string{invalid.key: invalid.value})
		require.ErrorContains(t, err, invalid.expected)
	}
}
