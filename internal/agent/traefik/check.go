// Package traefik finds the parts of a file tree that Traefik's file provider skips without failing the load.
package traefik

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"go.yaml.in/yaml/v3"
)

const (
	maxPEMFileSize   = 1 << 20
	defaultStoreName = "default"
	// base64PEMPrefix starts the base64 encoding of "-----BEGIN".
	base64PEMPrefix = "LS0tLS1CRUdJT"
)

var (
	loadedExtensions = []string{".yml", ".yaml", ".toml"}
	rootNames        = []string{"http", "tcp", "udp", "tls"}
	// referenceFieldNames are the fields of an object or a chain that hold names.
	referenceFieldNames = []string{"service", "middlewares", "entrypoints", "parentrefs"}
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
	directory = filepath.Clean(directory) + "/" // The slash makes the walk follow a link.
	err := filepath.WalkDir(directory, func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filePath)
		if err != nil {
			return err
		}
		filePath = strings.TrimPrefix(filePath, directory)
		document, err := decodeFile(strings.ToLower(filepath.Ext(filePath)), content)
		if err == nil {
			err = cmp.Or(checkRoots(document, directory), checkNames(document))
		}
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
		err = cmp.Or(checkFields(ids[index], definitions[ids[index]]), checkReferences(ids[index], definitions), checkServers(ids[index], definitions[ids[index]]))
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

func checkRoots(document any, directory string) error {
	for name, value := range getFields(document) {
		switch root := strings.ToLower(name); {
		case root == "tls":
			if err := checkTLS(value, directory); err != nil {
				return fmt.Errorf("has an invalid certificate: %.120w", err)
			}
		case !slices.Contains(rootNames, root) && !strings.HasPrefix(root, "x-"):
			return fmt.Errorf("has the top-level name %.40q, which Traefik ignores; expected http, tcp, udp, tls or x-NAME", name)
		}
	}
	return nil
}

// checkNames returns an error if Traefik would take two sections or objects of document for one.
func checkNames(document any) error {
	roots := getFields(document)
	for root, kinds := range roots {
		if !slices.Contains(rootNames, strings.ToLower(root)) {
			continue
		}
		for kind, named := range getFields(kinds) {
			if err := cmp.Or(checkLetterCase(roots, root), checkLetterCase(getFields(kinds), kind)); err != nil {
				return err
			}
			mixed, _ := named.(map[any]any)
			for name := range mixed {
				if _, isText := name.(string); !isText {
					return fmt.Errorf("has the name %v in %s.%.40s, which Traefik replaces by its type; put it in quotes", name, root, kind)
				}
			}
		}
	}
	return nil
}

// checkLetterCase returns an error if fields has name in another letter case too.
func checkLetterCase(fields map[string]any, name string) error {
	for other := range fields {
		if other != name && strings.EqualFold(other, name) {
			return fmt.Errorf("has both %.40q and %.40q, and Traefik skips one", min(name, other), max(name, other))
		}
	}
	return nil
}

// getField ignores the case of name, like Traefik.
func getField(value any, name string) any {
	for fieldName, field := range getFields(value) {
		if strings.EqualFold(fieldName, name) {
			return field
		}
	}
	return nil
}

// listElements returns the elements of a list, or else value itself unless it is nil.
func listElements(value any) []any {
	elements, isList := value.([]any)
	if !isList && value != nil {
		return []any{value}
	}
	return elements
}

// checkTLS checks the certificates of the top-level name tls.
func checkTLS(section any, directory string) error {
	list := getField(section, "certificates")
	certificates, isList := list.([]any)
	if !isList && list != nil && list != "" && (getFields(list) == nil || len(getFields(list)) > 0) {
		return errors.New("certificates is not a list")
	}
	for name, store := range getFields(getField(section, "stores")) {
		defaults := listElements(getField(store, "defaultCertificate"))
		if len(defaults) > 0 && name != defaultStoreName {
			return fmt.Errorf("defaultCertificate is in the store %.40q, and Traefik serves only the store default", name)
		}
		certificates = slices.Concat(certificates, defaults)
	}
	for _, certificate := range certificates {
		if err := checkCertificate(certificate, directory); err != nil {
			return err
		}
	}
	return nil
}

// checkCertificate parses whichever of certFile and keyFile it can read. Outside directory, Traefik may be able to read more.
func checkCertificate(certificate any, directory string) error {
	if stores := listStoreNames(getField(certificate, "stores")); len(stores) > 0 && !slices.Contains(stores, defaultStoreName) {
		return fmt.Errorf("stores is %v, and Traefik serves only the store default", stores)
	}
	var contents [2][]byte
	for index, name := range []string{"certFile", "keyFile"} {
		text, isText := getField(certificate, name).(string)
		if !isText {
			return errors.New("expected both certFile and keyFile")
		}
		var err error
		if contents[index], err = loadPEM(text, directory); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	switch certificatePEM, keyPEM := contents[0], contents[1]; {
	case certificatePEM != nil && keyPEM != nil:
		_, err := tls.X509KeyPair(certificatePEM, keyPEM)
		return err
	case certificatePEM != nil:
		_, err := x509.ParseCertificate(findPEMBlock(certificatePEM, "CERTIFICATE"))
		return err
	case keyPEM != nil && !isPrivateKey(findPEMBlock(keyPEM, "PRIVATE KEY")):
		return errors.New("keyFile has no private key, or an encrypted one")
	}
	return nil
}

// listStoreNames splits a string at its commas, but no element of a list, like Traefik.
func listStoreNames(stores any) (names []string) {
	if text, isText := stores.(string); isText {
		for name := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ',' }) {
			names = append(names, strings.TrimSpace(name))
		}
		return names
	}
	for _, name := range listElements(stores) {
		names = append(names, fmt.Sprint(name))
	}
	return names
}

// isPrivateKey reports whether data has one of the encodings that tls.X509KeyPair accepts.
func isPrivateKey(data []byte) bool {
	_, pkcs1Err := x509.ParsePKCS1PrivateKey(data)
	_, pkcs8Err := x509.ParsePKCS8PrivateKey(data)
	_, ecErr := x509.ParseECPrivateKey(data)
	return pkcs1Err == nil || pkcs8Err == nil || ecErr == nil
}

// findPEMBlock returns the bytes of the first block whose type ends in typeSuffix, or nil.
func findPEMBlock(content []byte, typeSuffix string) []byte {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if strings.HasSuffix(block.Type, typeSuffix) {
			return block.Bytes
		}
	}
	return nil
}

// isDER reports whether data is one ASN.1 sequence, as every certificate and key is.
func isDER(data []byte) bool {
	rest, err := asn1.Unmarshal(data, new([]asn1.RawValue))
	return err == nil && len(rest) == 0
}

// loadPEM returns the content that text has or names, or nil for a path outside directory that only Traefik may be able to read.
func loadPEM(text, directory string) ([]byte, error) {
	decoded, decodeErr := base64.StdEncoding.DecodeString(text)
	switch {
	case strings.Contains(text, "-----BEGIN"):
		return []byte(text), nil
	case text == "" || strings.Contains(text, "\n") || strings.HasPrefix(text, base64PEMPrefix) || decodeErr == nil && isDER(decoded):
		return nil, errors.New("expected PEM text or a path")
	case !filepath.IsAbs(text): // It depends on Traefik's working directory.
		return nil, nil
	}
	content, err := readPEMFile(text)
	if (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)) && !strings.HasPrefix(filepath.Clean(text), directory) {
		return nil, nil
	}
	return content, err
}

func readPEMFile(filePath string) ([]byte, error) {
	info, err := os.Stat(filePath)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() == 0 || info.Size() > maxPEMFileSize {
		return nil, fmt.Errorf("%q is not a regular file of 1 to %d bytes", filePath, maxPEMFileSize)
	}
	return os.ReadFile(filePath)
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

// checkFields returns an error if Traefik would ignore a field of object, such as a list of names that is written as a mapping.
func checkFields(id objectID, object definition) error {
	for _, fields := range []map[string]any{getFields(object.value), getFields(getField(object.value, "chain"))} {
		for name, value := range fields {
			if err := checkLetterCase(fields, name); err != nil {
				return fmt.Errorf("%.60s in %.60q %w", id, object.filePath, err)
			}
			hasMapping := slices.ContainsFunc(listElements(value), func(element any) bool { return len(getFields(element)) > 0 })
			if hasMapping && slices.Contains(referenceFieldNames, strings.ToLower(name)) {
				return fmt.Errorf("%.60s in %.60q has a mapping in %s, which Traefik ignores", id, object.filePath, name)
			}
		}
	}
	return nil
}

// checkReferences returns an error if id is a router that names a missing service or middleware of the file provider.
func checkReferences(id objectID, definitions map[objectID]definition) error {
	if id.kind != "routers" {
		return nil
	}
	fields := getFields(definitions[id].value)
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		kind := map[string]string{"service": "services", "middlewares": "middlewares"}[strings.ToLower(field)]
		for _, reference := range listElements(fields[field]) {
			name, isText := reference.(string)
			target := objectID{id.root, kind, strings.TrimSuffix(name, "@file")}
			if _, exists := definitions[target]; kind != "" && isText && !exists && !strings.ContainsAny(target.name, "@,") {
				return fmt.Errorf("%.60s in %.60q names the missing %.60s", id, definitions[id].filePath, target)
			}
		}
	}
	return nil
}

// checkServers returns an error if id is a TCP or UDP service with an address that Traefik skips.
func checkServers(id objectID, service definition) error {
	if id.kind != "services" || id.root != "tcp" && id.root != "udp" {
		return nil
	}
	for _, server := range listElements(getField(getField(service.value, "loadBalancer"), "servers")) {
		if len(getFields(server)) > 0 {
			address, _ := getField(server, "address").(string)
			if _, _, err := net.SplitHostPort(address); err != nil {
				return fmt.Errorf("%.60s in %.60q has an invalid server: %.100w", id, service.filePath, err)
			}
		}
	}
	return nil
}
