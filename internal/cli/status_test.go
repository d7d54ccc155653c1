package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

func TestStatusSeparatesWarnings(t *testing.T) {
	fields := listStatusFields(&api.NodeStatus{Warnings: []string{"first warning", "second warning"}})
	for asJSON, expected := range map[bool]string{false: " first warning | second warning\n", true: `"warnings":["first warning","second warning"]`} {
		var output strings.Builder
		require.NoError(t, printFields(&output, asJSON, fields))
		require.Contains(t, output.String(), expected)
	}
}
