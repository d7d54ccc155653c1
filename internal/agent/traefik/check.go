// Package traefik finds the parts of a file tree that Traefik's file provider skips without failing the load.
package traefik

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"go.yaml.in/yaml/v3"
)

var (
	loadedExtensions = []string{".yml", ".yaml", ".toml"}
	rootNames        = []string{"http", "tcp", "udp", "tls"}
)

// objectID names a router, a service, a middleware or the like. root and kind are in lower case, because Traefik ignores their case.
type objectID struct{ root, kind, name string }

func (id objectID) String() string { return id.root + "." + id.kind + "." + id.name }

type definition struct {
	filePath string
	value    any
}

// CheckFiles returns an error if Traefik would not enforce all that the files in directory define.
func CheckFiles(directory string) error {
	var ids []objectID
	definitions := map[objectID]definition{}
	err := filepath.WalkDir(directory, func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filePath)
		if err != nil {
			return err
		}
		document, err := decodeFile(strings.ToLower(filepath.Ext(filePath)), content)
		if err != nil {
			return fmt.Errorf("%.100q %w", filePath, err)
		}
		for id, value := range listObjects(document) {
			if first, exists := definitions[id]; exists && !reflect.DeepEqual(first.value, value) {
				return fmt.Errorf("%.60s differs in %.60q and %.60q, and Traefik skips one", id, first.filePath, filePath)
			}
			ids, definitions[id] = append(ids, id), definition{filePath, value}
		}
		return nil
	})
	for index := 0; index < len(ids) && err == nil; index++ {
		err = checkReferences(ids[index], definitions)
	}
	return err
}

// decodeFile returns nil for a file that is no configuration, such as a certificate.
func decodeFile(extension string, content []byte) (document any, _ error) {
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	if !slices.Contains(loadedExtensions, extension) {
		var tomlDocument any
		_, _ = yaml.Unmarshal(content, &document), toml.Unmarshal(content, &tomlDocument) // A syntax error defines no object.
		if len(listObjects(document))+len(listObjects(tomlDocument)) > 0 {
			return nil, errors.New("is a configuration, but Traefik reads only .yml, .yaml and .toml")
		}
		return nil, nil
	}
	if bytes.Contains(content, []byte("{{")) {
		return nil, errors.New("is a Go template, whose result cannot be checked")
	}
	var err error
	if extension == ".toml" {
		err = toml.Unmarshal(content, &document)
	} else {
		document, err = decodeYAML(content)
	}
	if err != nil {
		return nil, fmt.Errorf("is invalid: %.150w", err)
	}
	return document, nil
}

func decodeYAML(content []byte) (first any, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for err = decoder.Decode(&first); err == nil; {
		var later any
		if err = decoder.Decode(&later); later != nil {
			return nil, errors.New("only its first YAML document would be loaded")
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return first, err
}

// getFields returns nil unless value is a mapping.
func getFields(value any) map[string]any {
	fields, _ := value.(map[string]any)
	if mixed, isMixed := value.(map[any]any); isMixed { // Some name is a number.
		fields = map[string]any{}
		for name, field := range mixed {
			fields[fmt.Sprint(name)] = field
		}
	}
	return fields
}

func listObjects(document any) map[objectID]any {
	objects := map[objectID]any{}
	for root, kinds := range getFields(document) {
		if root = strings.ToLower(root); !slices.Contains(rootNames, root) {
			continue
		}
		for kind, named := range getFields(kinds) {
			for name, value := range getFields(named) {
				objects[objectID{root, strings.ToLower(kind), name}] = value
			}
		}
	}
	return objects
}

// checkReferences returns an error if id is a router that names a missing service or middleware of the file provider.
func checkReferences(id objectID, definitions map[objectID]definition) error {
	if id.kind != "routers" {
		return nil
	}
	fields := getFields(definitions[id].value)
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		kind := map[string]string{"service": "services", "middlewares": "middlewares"}[strings.ToLower(field)]
		references, isList := fields[field].([]any)
		if !isList {
			references = []any{fields[field]}
		}
		for _, reference := range references {
			name, isText := reference.(string)
			target := objectID{id.root, kind, strings.TrimSuffix(name, "@file")}
			if _, exists := definitions[target]; kind != "" && isText && !exists && !strings.ContainsAny(target.name, "@,") {
				return fmt.Errorf("%.60s in %.60q names the missing %.60s", id, definitions[id].filePath, target)
			}
		}
	}
	return nil
}
