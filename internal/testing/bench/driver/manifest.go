package driver

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/dosmark/tidemark/internal/testing/devcluster"
)

// roleJoiner marks, in a manifest, a replica that something else starts during the run.
const roleJoiner = "joiner"

// readManifest returns the nodes of a cluster that this program does not control.
func readManifest(path string) ([]devcluster.Node, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var manifest devcluster.Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if !slices.ContainsFunc(manifest.Nodes, func(node devcluster.Node) bool { return node.Role != roleJoiner }) {
		return nil, fmt.Errorf("%s lists no running nodes", path)
	}
	return manifest.Nodes, nil
}
