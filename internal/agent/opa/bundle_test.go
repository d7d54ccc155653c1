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

func readBundleFile(t *testing.T, encoded []byte, name string) []byte {
	decompressor, err := gzip.NewReader(bytes.NewReader(encoded))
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
func encodeChange(prefix string, before, change map[string]string) ([]byte, error) {
	base := &offer{snapshot: deliverytest.ApplyWrite(nil, before)}
	return encodeBundle(&offer{snapshot: deliverytest.ApplyWrite(base.snapshot, change), base: base}, []string{prefix})
}

func readRoots(t *testing.T, encoded []byte) []string {
	var manifest struct{ Roots []string }
	require.NoError(t, json.Unmarshal(readBundleFile(t, encoded, ".manifest"), &manifest))
	return manifest.Roots
}

func TestSnapshotOwnsOnlyItsPrefixesAndPackages(t *testing.T) {
	snapshot := deliverytest.ApplyWrite(nil, map[string]string{
		"access/pay/a/b": "1", "access/pay/a-b": "2", "access/pay/a/c": "3", "flag": "4", "odd/100%/a": "5",
		"access/pay/one.rego": "\ufeff# package other\r\npackage authz.web\r\n", "access/pay/two.rego": "package access.pay.rules",
	})
	encoded, err := encodeBundle(&offer{snapshot: snapshot}, []string{"access/pay/", "fl", "odd/100%/"})
	require.NoError(t, err)
	require.Equal(t, []string{"access/pay", "authz/web", "flag", "odd", "tidemark"}, readRoots(t, encoded))
	var data map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(readBundleFile(t, encoded, "data.json"), &data))
	require.JSONEq(t, `{"pay":{"a":{"b":1,"c":3},"a-b":2}}`, string(data["access"]))
}

// K827 and K839.
func TestNoRootIsEmptyOrCoversTheManifests(t *testing.T) {
	snapshot := deliverytest.ApplyWrite(nil, map[string]string{"team-zürich/a": "1", "team ~;,/a": "null", "system/log.rego": "package system.log"})
	encoded, err := encodeBundle(&offer{snapshot: snapshot}, []string{"team", "//", "100%/", "system/", "system/bundles/", "a//b/", "é/é/"})
	require.NoError(t, err)
	require.Equal(t, []string{"a", "system/log", "team ~;,", "team-zürich", "tidemark", "é/é"}, readRoots(t, encoded))
}

// K944.
func TestPercentSignInTheNameOfAModuleIsEscaped(t *testing.T) {
	encoded, err := encodeChange("a/", nil, map[string]string{"a/100%.rego": "package a"})
	require.NoError(t, err)
	require.Equal(t, "package a", string(readBundleFile(t, encoded, "a/100%25.rego")))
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
		{"100%/a", "1", `first segment of key "100%/a"`},
		{".a/b", "1", `first segment of key ".a/b"`},
		{"a/m.rego", "package system\nmain := true", `package of module "a/m.rego"`},
		{"a/m.rego", `package system["bundles"]`, `package of module "a/m.rego"`},
		{"a/m.rego", "package system.bundles.other", `package of module "a/m.rego"`},
		{"flag", " null\n", `the value of key "flag" is null`},
	} {
		_, err := encodeChange("", map[string]string{"a/b": "1"}, map[string]string{invalid.key: invalid.value})
		require.ErrorContains(t, err, invalid.expected)
	}
}
