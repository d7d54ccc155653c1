package driver

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/bench"
)

// roleJoiner marks, in a manifest, a replica that something else starts during the run.
const roleJoiner = "joiner"

// Manifest describes a running cluster that this program does not control.
type Manifest struct {
	// Path is that of a cluster.json file.
	Path        string
	Credentials bench.Credentials
	// RegionCertificateDirectory, if set, holds an administrator's certificate for each region, named after it.
	RegionCertificateDirectory string
}

func (m Manifest) readNodes() ([]devcluster.NodeSpec, error) {
	content, err := os.ReadFile(m.Path)
	if err != nil {
		return nil, err
	}
	var manifest devcluster.Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", m.Path, err)
	}
	if !slices.ContainsFunc(manifest.Nodes, func(node devcluster.NodeSpec) bool { return node.Role != roleJoiner }) {
		return nil, fmt.Errorf("%s lists no running nodes", m.Path)
	}
	for index := range manifest.Nodes {
		manifest.Nodes[index].TLS = m.Credentials.TLS
	}
	return manifest.Nodes, nil
}
