package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/changeset"
	"github.com/dosmark/tidemark/internal/cli/filetree"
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
		plan.PlanAgain = func() (changeset.Plan, error) {
			result, err := c.Get(shell.t.Context(), prefix, client.WithLinearizability())
			again.Base.Cursor, again.Base.KeyCount = result.Cursor, 1 // interfere has added one key.
			return again, err
		}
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
	checkEditBesideIgnoredKeys(t, shell)
	checkCreationOfIgnoredKeys(t, shell)
	checkRefusalOfALaterPart(t, shell)
	checkFailureOfTheSecondComparison(t, shell)
}

// K1142.
func checkRefusalOfALaterPart(t *testing.T, shell testShell) {
	for _, format := range []string{"text", "json"} {
		prefix := "partial-" + format + "/"
		output, err := runOutdatedPlan(shell, prefix, kv.MaxPushOperationCount+1, "--in-parts -o "+format, func() {
			shell.runCommand(fmt.Sprintf("put %s%05d edit", prefix, kv.MaxPushOperationCount), "", exitSuccess)
		})
		var failure exitError
		require.ErrorAs(t, err, &failure)
		require.Equal(t, exitFailure, failure.status)
		require.Equal(t, format == "json", strings.Contains(output, `"outcome":"partial"`))
	}
}

// K1235.
func checkFailureOfTheSecondComparison(t *testing.T, shell testShell) {
	shell.runCommand("put unread/other edit", "", exitSuccess)
	for _, format := range []string{"text", "json"} {
		command, output := &cobra.Command{}, new(strings.Builder)
		command.SetContext(t.Context())
		command.SetOut(output)
		flags := addPlanFlags(command)
		require.NoError(t, command.ParseFlags(shell.buildArguments("apply -o " + format)[1:]))
		plan := changeset.Plan{
			Base: client.PrefixState{Prefix: "unread/", Cursor: 1}, GuardsPrefix: true,
			Changes:   []changeset.Change{{Operation: client.NewPermanentPut("unread/a", nil)}},
			PlanAgain: func() (changeset.Plan, error) { return changeset.Plan{}, os.ErrDeadlineExceeded },
		}
		require.ErrorIs(t, flags.runWithClient(func(c *client.Client) error { return flags.runPlan(command, c, plan, nil) }), os.ErrDeadlineExceeded)
		require.Empty(t, output.String())
	}
}

// K1065. An ignored key is created after every comparison.
func checkCreationOfIgnoredKeys(t *testing.T, shell testShell) {
	filePath := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(filePath, []byte("new"), 0o600))
	tree, command, createdCount := filetree.Tree{Paths: map[string]string{"a": filePath}}, &cobra.Command{}, 0
	command.SetContext(t.Context())
	command.SetErr(io.Discard)
	flags := addPlanFlags(command)
	require.NoError(t, command.ParseFlags(shell.buildArguments("apply")[1:]))
	applyTree := func(c *client.Client) error {
		planTree := func() (changeset.Plan, error) {
			plan, err := changeset.PlanTree(t.Context(), tree, flags.newLinearizableRead().listPages(t.Context(), c, "created/"), changeset.TreeOptions{Prefix: "created/"})
			createdCount++
			shell.runCommand(fmt.Sprintf("put created/.%d new", createdCount), "", exitSuccess)
			return plan.Plan, err
		}
		plan, err := planTree()
		require.NoError(t, err)
		plan.PlanAgain = planTree
		_, err = flags.savePlan(command, c, plan, maxReplanCount)
		return err
	}
	require.ErrorContains(t, flags.runWithClient(applyTree), "pass --in-parts")
	flags.allowsParts = true
	require.NoError(t, flags.runWithClient(applyTree))
	require.Contains(t, shell.runCommand("get --linearizable created/a", "", exitSuccess), "new\n")
}

// K1016. Ignored keys change after every comparison, and another write follows the last one.
func checkEditBesideIgnoredKeys(t *testing.T, shell testShell) {
	filePath := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(filePath, []byte("new"), 0o600))
	tree := filetree.Tree{Paths: map[string]string{"a": filePath, "b": filePath}}
	for index, edit := range []string{"", "put %sb edit", "put %sc edit", "put %sz edit", "delete %sb"} {
		prefix, command := fmt.Sprint("ignored", index, "/"), &cobra.Command{}
		command.SetContext(t.Context())
		command.SetErr(io.Discard)
		flags := addPlanFlags(command)
		require.NoError(t, command.ParseFlags(shell.buildArguments("apply")[1:]))
		putKeys := func(names ...string) {
			for _, name := range names {
				shell.runCommand("put "+prefix+name+" new", "", exitSuccess)
			}
		}
		putKeys(".heartbeat", "b", "d.bak")
		err := flags.runWithClient(func(c *client.Client) error {
			planTree := func() (changeset.Plan, error) {
				plan, err := changeset.PlanTree(t.Context(), tree, flags.newLinearizableRead().listPages(t.Context(), c, prefix), changeset.TreeOptions{Prefix: prefix, Prunes: true})
				putKeys(".heartbeat", "d.bak")
				return plan.Plan, err
			}
			plan, err := planTree()
			require.NoError(t, err)
			putKeys(".created")
			plan.PlanAgain = func() (changeset.Plan, error) {
				again, err := planTree()
				if edit != "" && plan.HasSameChanges(again) {
					shell.runCommand(fmt.Sprintf(edit, prefix), "", exitSuccess)
				}
				return again, err
			}
			_, err = flags.savePlan(command, c, plan, maxReplanCount)
			return err
		})
		if edit == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "look at tidemark diff", edit)
		}
	}
}

func checkConflictingEdit(t *testing.T, shell testShell) {
	for _, changeCount := range []int{10, kv.MaxOperationCount + 1, kv.MaxPushOperationCount + 1} {
		prefix := fmt.Sprint(changeCount, "/")
		_, err := runOutdatedPlan(shell, prefix, changeCount, "--in-parts", func() { shell.runCommand("put "+prefix+"00007 edit", "", exitSuccess) })
		require.ErrorContains(t, err, `another write has changed "`+prefix+`00007"`)
		expectedStatus := exitRefused
		if !strings.Contains(shell.runCommand("list --linearizable "+prefix, "", exitSuccess), "\n1 record at") {
			expectedStatus = exitFailure
		}
		require.Equal(t, expectedStatus, err.(exitError).status) //nolint:errorlint // The command returns it unwrapped.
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
