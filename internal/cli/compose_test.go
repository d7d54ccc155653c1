package cli

import (
	"context"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The test needs no container engine: no restart policy applies to a process that has not exited.
func TestComposeFileDoesNotRestartARetiredVoter(t *testing.T) {
	content, err := os.ReadFile("../../deploy/compose.yaml")
	require.NoError(t, err)
	groups := regexp.MustCompile(`command: \[voter, (.*)\]`).FindStringSubmatch(string(content))
	require.NotNil(t, groups)
	command := newVoterCommand()
	require.NoError(t, command.ParseFlags(strings.Split(groups[1], ", ")))
	idlesIfRetired, err := command.Flags().GetBool("idle-if-retired")
	require.NoError(t, err)
	require.True(t, idlesIfRetired)
}

func TestOnlyARetiredVoterIdles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		waitIfRetired(ctx, nil)
		waitIfRetired(ctx, exitError{status: exitFailure})
		require.NoError(t, ctx.Err())
		waitIfRetired(ctx, exitError{status: exitRetired})
		require.Error(t, ctx.Err())
	})
}
