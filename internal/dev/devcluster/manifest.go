package devcluster

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

// DefaultDirectory holds the cluster's files unless the user names another directory.
const DefaultDirectory = ".tidemark"

const manifestFileName = "cluster.json"

// The values of NodeSpec.Role.
const (
	RoleVoter   = "voter"
	RoleReplica = "replica"
)

// NodeSpec describes one process of the cluster.
type NodeSpec struct {
	Name        string `json:"name"`
	Region      string `json:"region"`
	Role        string `json:"role"`
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
	// PID is 0 while the node is down.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	LogFile       string `json:"log_file"`
	// TLS is an administrator's configuration, or nil for plaintext.
	TLS *tls.Config `json:"-"`
}

// Manifest is the content of cluster.json, which exists from the moment that all
// nodes serve until the cluster stops.
type Manifest struct {
	Nodes []NodeSpec `json:"nodes"`
	// ControlURL is where the cluster accepts faults and new replicas. Its path is a secret.
	ControlURL string `json:"control_url"`
}

// LoadManifest returns the manifest of the cluster that runs in directory.
func LoadManifest(directory string) (Manifest, error) {
	errNotRunning := fmt.Errorf("no local cluster is running in %s; start one with \"tidemark dev\"", directory)
	var manifest Manifest
	err := readJSON(filepath.Join(directory, manifestFileName), &manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return Manifest{}, errNotRunning
	} else if err != nil {
		return Manifest{}, err
	}
	// A cluster that was killed leaves its manifest behind.
	controlURL, err := url.Parse(manifest.ControlURL)
	if err != nil {
		return Manifest{}, err
	}
	connection, err := net.DialTimeout("tcp", controlURL.Host, time.Second)
	if err != nil {
		return Manifest{}, errNotRunning
	}
	return manifest, connection.Close()
}

// FindManifest returns the manifest of the running local cluster: the one in
// DefaultDirectory or, if that directory is absent, the last one that called MakeDefault.
func FindManifest() (Manifest, error) {
	manifest, err := LoadManifest(DefaultDirectory)
	if _, statError := os.Stat(DefaultDirectory); !errors.Is(statError, fs.ErrNotExist) {
		return manifest, err
	}
	var directory string
	if path, pathError := getPointerPath(); pathError != nil || readJSON(path, &directory) != nil {
		return Manifest{}, err
	}
	return LoadManifest(directory)
}

// MakeDefault lets FindManifest find this cluster from any working directory.
func (c *Cluster) MakeDefault() error {
	path, err := getPointerPath()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return writeJSON(path, c.options.Directory)
}

func getPointerPath() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	return filepath.Join(cacheDirectory, "tidemark", "dev-directory.json"), err
}

// GetAddresses returns the gRPC address of each node.
func GetAddresses(nodes []NodeSpec) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.Address
	}
	return addresses
}

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeJSON replaces the file atomically for concurrent readers.
func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	temporaryPath := fmt.Sprintf("%s.%d.tmp", path, os.Getpid())
	if err := os.WriteFile(temporaryPath, append(content, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
