package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/changeset"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// A plan of runOutdatedPlan under these prefixes depends on all their keys. Only under contestedPrefix does a second comparison differ.
const guardedPrefix, contestedPrefix = "guarded/", "contested/"

// runOutdatedPlan plans to put "new" in changeCount absent keys, calls interfere, and then saves the plan.
func runOutdatedPlan(shell testShell, prefix string, changeCount int, flagLine string, interfere func()) (output string, err error) {
	command, text := &cobra.Command{}, new(strings.Builder)
	command.SetContext(shell.t.Context())
	command.SetOut(text)
	command.SetErr(text)
	flags := addPlanFlags(command)
	require.NoError(shell.t, command.ParseFlags(shell.buildArguments("apply " + flagLine)[1:]))
	err = flags.runWithClient(func(c *client.Client) error {
		result, err := c.Get(shell.t.Context(), prefix, client.WithLinearizability())
		require.NoError(shell.t, err)
		plan := changeset.Plan{Base: client.PrefixState{Prefix: prefix, Cursor: result.Cursor}, GuardsPrefix: prefix == guardedPrefix || prefix == contestedPrefix}
		for i := range changeCount {
			plan.Changes = append(plan.Changes, changeset.Change{Operation: client.NewPermanentPut(fmt.Sprintf("%s%05d", prefix, i), []byte("new"))})
		}
		again := plan
		if prefix == contestedPrefix {
			again.Changes = nil
		}
		plan.PlanAgain = func() (changeset.Plan, error) { return again, nil }
		interfere()
		return flags.runPlan(command, c, plan, nil)
	})
	return text.String(), err
}

func TestPlanOverwritesNoConcurrentEdit(t *testing.T) {
	shell := startTestShell(t)
	checkConflictingEdit(t, shell)
	checkEditOfAnotherKey(t, shell)
	checkDelayedPartOfEarlierRun(t, shell)
}

func checkConflictingEdit(t *testing.T, shell testShell) {
	for _, changeCount := range []int{10, kv.MaxOperationCount + 1, kv.MaxPushOperationCount + 1} {
		prefix := fmt.Sprint(changeCount, "/")
		_, err := runOutdatedPlan(shell, prefix, changeCount, "--in-parts", func() { shell.runCommand("put "+prefix+"00007 edit", "", exitSuccess) })
		require.ErrorContains(t, err, `another write has changed "`+prefix+`00007"`)
		require.Equal(t, exitRefused, err.(exitError).status) //nolint:errorlint // The command returns it unwrapped.
		require.Contains(t, shell.runCommand("get --linearizable "+prefix+"00007", "", exitSuccess), "edit\n")
		if changeCount <= kv.MaxPushOperationCount {
			require.Contains(t, shell.runCommand("list --linearizable "+prefix, "", exitSuccess), "\n1 record at")
		}
	}
}

func checkEditOfAnotherKey(t *testing.T, shell testShell) {
	putOther := func(prefix string) func() {
		return func() { shell.runCommand("put "+prefix+"other edit", "", exitSuccess) }
	}
	output, err := runOutdatedPlan(shell, "a/", kv.MaxOperationCount, "", putOther("a/"))
	require.NoError(t, err)
	require.Contains(t, output, "in one write")
	output, err = runOutdatedPlan(shell, guardedPrefix, kv.MaxOperationCount, "", putOther(guardedPrefix))
	require.NoError(t, err)
	require.Contains(t, output, "in one write")
	_, err = runOutdatedPlan(shell, contestedPrefix, 10, "--in-parts", putOther(contestedPrefix))
	require.ErrorContains(t, err, "look at tidemark diff")
	_, err = runOutdatedPlan(shell, "b/", kv.MaxOperationCount+1, "", putOther("b/"))
	require.ErrorContains(t, err, "with --in-parts if other keys under it keep changing; nothing was changed")
	output, err = runOutdatedPlan(shell, "c/", kv.MaxOperationCount+1, "--in-parts", putOther("c/"))
	require.NoError(t, err)
	require.Contains(t, output, "1001 put and 0 deleted in parts")
	require.Contains(t, shell.runCommand("list --linearizable c/", "", exitSuccess), "\n1002 records at")
}

func checkDelayedPartOfEarlierRun(t *testing.T, shell testShell) {
	const changeCount = kv.MaxPushOperationCount + 1
	var delayedRecord string
	_, err := runOutdatedPlan(shell, "policy/", changeCount, "--in-parts", func() {
		shell.runCommand("import -", formatRecords(100, 500, "new"), exitSuccess)
		delayedRecord, _, _ = strings.Cut(shell.runCommand("get policy/00100 --linearizable", "", exitSuccess), "read at")
	})
	require.NoError(t, err)
	require.Contains(t, shell.runCommand("list --linearizable policy/", "", exitSuccess), "\n10001 records at")
	require.Contains(t, shell.runCommand("get policy/00100 --linearizable", "", exitSuccess), delayedRecord)
}
