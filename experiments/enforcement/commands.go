package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/client"
)

const (
	commandPrefix   = "pipeline/"
	commandKeyCount = 6
)

// Command is one run of apply, import, export, revert --to-cursor or revert --cursor on commandPrefix.
type Command struct {
	Kind                 string
	Start, End           time.Duration
	ExitStatus           int
	Cursor, TargetCursor uint64
	// Records is the input of apply or import, or the output of export. NewValue is in no earlier input.
	Records  map[string]string
	NewValue string
}

// prepareInput changes a few of records, writes them to path as the input of command, and returns its arguments.
func prepareInput(random *rand.Rand, command *Command, records map[string]string, path string) []string {
	drawKey := func() string { return fmt.Sprint(commandPrefix, "k", random.IntN(commandKeyCount)) }
	delete(records, drawKey())
	for range 2 {
		command.NewValue = fmt.Sprint("command-", nextValue.Add(1))
		records[drawKey()] = command.NewValue
	}
	command.Records = maps.Clone(records)
	mustSucceed(errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o755)))
	var lines []byte
	for key, value := range records {
		mustSucceed(os.WriteFile(filepath.Join(path, filepath.Base(key)), []byte(value), 0o644))
		lines = fmt.Appendf(lines, "{\"key\": %q, \"value\": %q}\n", key, value)
	}
	if command.Kind == "apply" {
		return []string{"apply", path, "--prefix", commandPrefix, "--prune", "--allow-mass-delete", "-o", "json"}
	}
	mustSucceed(os.WriteFile(path+".jsonl", lines, 0o644))
	return []string{"import", path + ".jsonl", "--atomic", "-o", "json"}
}

// runCommands runs random commands through random nodes until ctx ends. path is the directory for their input.
func runCommands(ctx context.Context, random *rand.Rand, path string) {
	records, savedCursors := map[string]string{}, []uint64{}
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 50, 1500)) {
		command := &Command{Kind: drawItem(random, []string{"apply", "apply", "import", "export", "--to-cursor", "--cursor"})}
		arguments := []string{"export", commandPrefix}
		switch {
		case command.Kind == "apply" || command.Kind == "import":
			arguments = prepareInput(random, command, records, path)
		case command.Kind == "export":
		case len(savedCursors) == 0:
			continue
		default:
			command.TargetCursor = drawItem(random, savedCursors[max(0, len(savedCursors)-2):])
			arguments = []string{"revert", commandPrefix, command.Kind, fmt.Sprint(command.TargetCursor), "-o", "json"}
		}
		endpoints := joinAddresses([]*Node{drawItem(random, getActiveNodes()), drawItem(random, getActiveNodes())})
		child := exec.Command(settings.binary, slices.Concat(arguments, []string{"--endpoint", endpoints, "--timeout", "4s"}, getTLSFlags("client-app"))...)
		command.Start = getTime()
		output, _ := child.Output()
		if command.End, command.ExitStatus = getTime(), child.ProcessState.ExitCode(); command.Kind == "export" {
			command.Records = map[string]string{}
		}
		for line := range strings.Lines(string(output)) {
			var result struct {
				Key, Value string
				Cursor     uint64
			}
			if err := json.Unmarshal([]byte(line), &result); err != nil {
				reportFailure("%v printed %q: %v", arguments, line, err)
			} else if command.Kind == "export" {
				command.Records[result.Key] = result.Value
			} else if command.Cursor = result.Cursor; command.ExitStatus == 0 && result.Cursor > 0 {
				savedCursors = append(savedCursors, result.Cursor)
			}
		}
		if command.ExitStatus != 0 { // No later input may have NewValue, since the checker attributes it to this command.
			maps.DeleteFunc(records, func(_, value string) bool { return value == command.NewValue })
		}
		incrementCount(fmt.Sprintf("commands: %s with exit status %d", command.Kind, command.ExitStatus))
		appendLocked(&record.Access.Commands, command)
	}
}

func getCommandState(keyEvents map[string][]client.Event, cursor uint64) map[string]string {
	state := map[string]string{}
	for index := range commandKeyCount {
		if event := findEvent(keyEvents[fmt.Sprint(commandPrefix, "k", index)], cursor); event.Cursor > 0 {
			state[event.Key] = string(event.Value)
		}
	}
	return state
}

// getExpectedState returns the state after a saved command, and whether the state before it allowed that command.
func getExpectedState(command *Command, keyEvents map[string][]client.Event) (expected map[string]string, isAllowed bool) {
	expected, isAllowed = getCommandState(keyEvents, command.Cursor-1), true
	switch command.Kind {
	case "apply":
		expected = command.Records
	case "import":
		maps.Copy(expected, command.Records)
	case "--to-cursor":
		expected = getCommandState(keyEvents, command.TargetCursor)
	case "--cursor":
		before, after := getCommandState(keyEvents, command.TargetCursor-1), getCommandState(keyEvents, command.TargetCursor)
		for index := range commandKeyCount {
			if key := fmt.Sprint(commandPrefix, "k", index); before[key] != after[key] {
				isAllowed, expected[key] = isAllowed && (expected[key] == after[key] || expected[key] == before[key]), before[key]
			}
		}
		maps.DeleteFunc(expected, func(_, value string) bool { return value == "" })
	}
	return expected, isAllowed
}

func (c *Checker) checkCommands(access *AccessRecord, keyEvents, valueEvents map[string][]client.Event) {
	var saved timeline
	for _, command := range access.Commands {
		if command.ExitStatus == 0 {
			saved = append(saved, timedCursor{command.End, command.Cursor})
		}
	}
	saved.sortAndAccumulate()
	for _, command := range access.Commands {
		c.requireRule("X4: a command exits with status 0, 1, 3 or 4", slices.Contains([]int{0, 1, 3, 4}, command.ExitStatus), "%+v", *command)
		switch {
		case command.ExitStatus != 0:
			if command.ExitStatus != 4 && command.NewValue != "" {
				c.requireRule("X4, H7: a refused or failed command changes nothing", len(valueEvents[command.NewValue]) == 0, "%+v", *command)
			}
		case command.Kind == "export":
			firstCursor := saved.getCursorBefore(command.Start)
			c.requireRule("X5: an export has the state of one cursor, with every earlier command", maps.Equal(command.Records, getCommandState(keyEvents, firstCursor)) || slices.ContainsFunc(access.Journal, func(event client.Event) bool {
				return event.Cursor > firstCursor && strings.HasPrefix(event.Key, commandPrefix) && maps.Equal(command.Records, getCommandState(keyEvents, event.Cursor))
			}), "%+v", *command)
		case command.Cursor > 0:
			expected, isAllowed := getExpectedState(command, keyEvents)
			observed := getCommandState(keyEvents, command.Cursor)
			c.requireRule("H3, H4, H6, H7: a saved command has its whole effect at its cursor: "+command.Kind, isAllowed && maps.Equal(expected, observed), "%+v: expected %v, observed %v", *command, expected, observed)
		}
	}
}

func listCommandFalsifications() []falsification {
	alterCommands := func(kind string, alter func(*Command)) func(*Record) {
		return func(r *Record) {
			for _, command := range r.Access.Commands {
				if command.Kind == kind && command.ExitStatus == 0 {
					alter(command)
				}
			}
		}
	}
	addRecord := func(command *Command) { command.Records = map[string]string{commandPrefix + "k0": "forged"} }
	return []falsification{
		{"a refused apply is saved", "X4, H7", alterCommands("apply", func(command *Command) { command.ExitStatus = 3 })},
		{"an apply leaves another state", "H3", alterCommands("apply", addRecord)},
		{"an import leaves another state", "H3", alterCommands("import", addRecord)},
		{"a revert leaves another state", "H3", alterCommands("--to-cursor", func(command *Command) { command.TargetCursor = 1 })},
		{"an export is old", "X5", alterCommands("export", func(command *Command) { command.Start = time.Hour })},
	}
}
