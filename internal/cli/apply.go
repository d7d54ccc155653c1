package cli

import (
	"bytes"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/changeset"
	"github.com/dosmark/tidemark/internal/cli/filetree"
)

const treeHelp = `The file DIRECTORY/a/b is the key PREFIXa/b, and its bytes are the value. Hidden files and editors' backup files
are ignored, and keys with such names are never deleted. A symbolic link must stay within DIRECTORY, and cannot stand for it.
DIRECTORY cannot be the working directory, nor contain it.`

// treeFlags are the flags of the commands that compare a directory with a prefix.
type treeFlags struct {
	changeset.TreeOptions
}

func addTreeFlags(command *cobra.Command) *treeFlags {
	f := &treeFlags{}
	command.Flags().StringVar(&f.Prefix, "prefix", "", "the `prefix` of the keys, which ends with a slash")
	command.Flags().BoolVar(&f.Prunes, "prune", false, "also delete the keys that have no file")
	command.Flags().StringArrayVar(&f.Filter.Included, "include", nil, "do not ignore the names that match this `pattern`, such as .manifest; repeatable")
	command.Args = cobra.ExactArgs(1)
	command.ValidArgsFunction = cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
	return f
}

// runWithPlan compares directory with the prefix, and calls run with the result.
func (f *treeFlags) runWithPlan(command *cobra.Command, connection *clientFlags, directory string, run func(*client.Client, changeset.TreePlan) error) error {
	switch {
	case f.Prefix == "":
		return newUsageError("--prefix is missing or empty, expected one such as policy/")
	case !strings.HasSuffix(f.Prefix, "/"):
		return newUsageError("--prefix is %q, which also covers keys such as %q; expected a trailing slash, as in %q", f.Prefix, f.Prefix+"-old/a", f.Prefix+"/")
	}
	if err := f.Filter.Validate(); err != nil {
		return newUsageError("--include: %w", err)
	}
	tree, err := filetree.List(command.Context(), directory, f.Filter)
	if err != nil {
		return fmt.Errorf("%w; nothing was changed", err)
	}
	return connection.runWithClient(func(c *client.Client) error {
		planTree := func() (changeset.TreePlan, error) {
			return changeset.PlanTree(command.Context(), tree, connection.newLinearizableRead().listPages(command.Context(), c, f.Prefix), f.TreeOptions)
		}
		plan, err := planTree()
		if err != nil {
			return fmt.Errorf("%w; nothing was changed", err)
		}
		plan.PlanAgain = func() (changeset.Plan, error) {
			again, err := planTree()
			return again.Plan, err
		}
		f.printNotes(command, tree, plan)
		return run(c, plan)
	})
}

func (f *treeFlags) printNotes(command *cobra.Command, tree filetree.Tree, plan changeset.TreePlan) {
	printNote := func(format string, names []string) {
		if len(names) > 0 {
			command.PrintErrf(format+"\n", changeset.DescribeNames(names))
		}
	}
	printNote("ignoring %s; --include selects such files", tree.IgnoredPaths)
	if f.Prunes {
		printNote("keeping %s, because --prune spares ignored names", plan.ExtraKeys)
	} else {
		printNote("no file for %s; --prune deletes such keys", plan.ExtraKeys)
	}
	printNote("a file makes %s permanent, which removes its TTL or lease", plan.TemporaryKeys)
	var markedKeys []string
	for _, change := range plan.Changes {
		if hasWindowsTextMarks(change.Value) {
			markedKeys = append(markedKeys, change.Key)
		}
	}
	printNote("a byte order mark or CRLF stays in the value of %s", markedKeys)
}

func hasWindowsTextMarks(value []byte) bool {
	for _, byteOrderMark := range []string{"\xef\xbb\xbf", "\xff\xfe", "\xfe\xff"} {
		if bytes.HasPrefix(value, []byte(byteOrderMark)) {
			return true
		}
	}
	return bytes.Contains(value, []byte("\r\n")) && utf8.Valid(value)
}

func newApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply DIRECTORY --prefix PREFIX",
		Short: "Write a tree of files to a prefix; with --prune, make it equal",
		Long: `Put each file of DIRECTORY that differs from its key, unless the key changes while the command runs.
Up to 10,000 changes with 5.5 MiB are saved in one write. More need --in-parts. If the command is interrupted, run it again.

` + treeHelp,
		Example: "  tidemark apply policies --prefix policy/ --prune --wait-fleet",
	}
	flags, tree := addPlanFlags(command), addTreeFlags(command)
	allowsMassDelete := command.Flags().Bool("allow-mass-delete", false, "let --prune delete over half of the keys under the prefix")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return tree.runWithPlan(command, flags.clientFlags, arguments[0], func(c *client.Client, plan changeset.TreePlan) error {
			var refusal error
			if deleteCount := plan.CountDeletes(); 2*deleteCount > plan.ManagedKeyCount && !*allowsMassDelete {
				refusal = newRefusal("--prune would delete %d of the %d keys under %q; if %q is complete, pass --allow-mass-delete",
					deleteCount, plan.ManagedKeyCount, tree.Prefix, arguments[0])
			}
			return flags.runPlan(command, c, plan.Plan, refusal)
		})
	}
	return command
}
