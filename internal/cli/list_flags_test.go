package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListFlagsIgnoreSpacesAroundCommas(t *testing.T) {
	for commandName, flagName := range map[string]string{"replica": "join", "put": "fleet-regions", "certs": "host"} {
		command, _, err := newRootCommand().Find([]string{commandName})
		require.NoError(t, err)
		require.NoError(t, command.ParseFlags([]string{"--" + flagName, "a:1, b:2 ,c:3"}))
		require.Equal(t, "[a:1,b:2,c:3]", command.Flag(flagName).Value.String(), flagName)
	}
}
