package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/kv"
)

func TestRevertOfOneKeyNeedsNoConditionOnAPrefixOfLongKeys(t *testing.T) {
	shell := startTestShell(t)
	var records strings.Builder
	const keySize = 4000
	for index := range kv.MaxEffectSize/keySize + 1 {
		fmt.Fprintf(&records, `{"key":"p/%0*d","value":""}`+"\n", keySize, index)
	}
	shell.runCommand("import -", records.String(), exitSuccess)
	var cursor uint64
	_, err := fmt.Sscanf(shell.runCommand("put p/rule allow", "", exitSuccess), "saved at cursor %d", &cursor)
	require.NoError(t, err)
	shell.runCommand("put p/rule deny", "", exitSuccess)
	require.Contains(t, shell.runCommand(fmt.Sprint("revert p/ --to-cursor ", cursor), "", exitSuccess), "1 put and 0 deleted in one write")
}
