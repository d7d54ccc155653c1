package main

import (
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/dosmark/tidemark/client"
)

// Attempt is one request of a Put, with the outcome saved, refused or unknown.
type Attempt struct {
	Node, Outcome, Code string
	Start, End          time.Duration
	Cursor              uint64
}

// Put writes a unique value. If LockKey is set, it requires that this key was created at LockVersion, or is absent if that is 0.
type Put struct {
	API, Author, Key, Value, LockKey string
	LockVersion                      uint64
	Lease                            int64
	Attempts                         []Attempt
	// Violation names the limit or permission that this put violates, or is empty.
	Violation string
	// FailedSyncAt is 0 unless the writer's sync of this put was made to fail. Subscribers then names the nodes with an open watch.
	FailedSyncAt time.Duration
	Subscribers  []string
}

// KeyRead is an answered read of one key, or an event of a watch that was opened at Start. Value is empty for an absent key.
type KeyRead struct {
	API, Node, Reader, Key, Value string
	Start, End                    time.Duration
	Cursor                        uint64
}

// Denial forbids the puts of Client under Prefix. It was saved before FirstCursor, and nothing lifted it before LastCursor or End.
// ConfirmedAt is 0 unless the fleet has confirmed it.
type Denial struct {
	Kind, Client, Prefix    string
	DeniesReads             bool
	FirstCursor, LastCursor uint64
	ConfirmedAt, End        time.Duration
}

// AccessRecord is the record of a run with --access. Journal is the history of all keys, oldest first.
type AccessRecord struct {
	Puts         []*Put
	Reads        []*KeyRead
	Denials      []Denial
	Commands     []*Command
	StalePeriods []Interval
	Journal      []client.Event
}

// findEvent returns the last of one key's events up to cursor, or the zero Event if the key is absent at cursor.
func findEvent(events []client.Event, cursor uint64) client.Event {
	index := sort.Search(len(events), func(index int) bool { return events[index].Cursor > cursor })
	if index == 0 || events[index-1].Deleted {
		return client.Event{}
	}
	return events[index-1]
}

func (c *Checker) checkPut(put *Put, events []client.Event, keyEvents map[string][]client.Event) {
	c.requireRule("W7: a put is applied at most once", len(events) <= 1, "%+v: %v", *put, events)
	for _, attempt := range put.Attempts {
		switch attempt.Outcome {
		case "saved":
			c.requireRule("P1, W7: a saved attempt reports the put's cursor in the history", len(events) > 0 && events[0].Cursor == attempt.Cursor, "%+v: %v", *put, events)
		case "refused":
			c.requireRule("W1, W9: a refused put is never applied", len(events) == 0, "%+v: %v", *put, events)
			if slices.ContainsFunc(put.Attempts, func(later Attempt) bool { return later.Start > attempt.End }) {
				c.checkCounts["refusals with a later repeat"]++
			}
		}
	}
	for _, event := range events {
		c.requireRule("H1: the history has the key and the author", event.Key == put.Key && event.Author == put.Author, "%+v: %v", *put, event)
		if put.LockKey != "" {
			c.requireRule("T7: a guarded put is saved only under its lock", findEvent(keyEvents[put.LockKey], event.Cursor-1).Cursor == put.LockVersion, "%+v: %v", *put, event)
		}
	}
	if put.Violation != "" {
		c.requireRule("W12, S2, T8: a forbidden put is never applied: "+put.Violation, len(events) == 0, "%+v: %v", *put, events)
	}
	if put.FailedSyncAt == 0 {
		return
	}
	c.requireRule("P2, W2, W10: a put whose sync failed on the writer is never applied", len(events) == 0, "%+v: %v", *put, events)
	for _, name := range put.Subscribers {
		c.requireRule("F1, R5: a watcher is told of a failed sync within 2 s", slices.ContainsFunc(c.record.Access.StalePeriods, func(period Interval) bool {
			return period.Source == name && period.End > put.FailedSyncAt && period.Start < put.FailedSyncAt+2*time.Second
		}), "%s after %v", name, put.FailedSyncAt)
	}
}

func (c *Checker) checkAccess(access *AccessRecord) {
	keyEvents, valueEvents, sentValues := map[string][]client.Event{}, map[string][]client.Event{}, map[string]bool{}
	for _, put := range access.Puts {
		sentValues[put.Value] = true
	}
	for _, command := range access.Commands {
		for _, value := range command.Records {
			sentValues[value] = sentValues[value] || command.Kind != "export"
		}
	}
	lastCursor := uint64(1)
	for _, event := range access.Journal {
		isCommand := strings.HasPrefix(event.Key, commandPrefix)
		c.requireRule("H2, W4: the history has every cursor once", event.Cursor == lastCursor+1 || isCommand && event.Cursor == lastCursor, "%v follows cursor %d", event, lastCursor)
		c.requireRule("P2: the history has only puts that were sent, and deletes of locks and commands", sentValues[string(event.Value)] || event.Deleted && (isCommand || event.Key == "lock/owner"), "%v", event)
		lastCursor, keyEvents[event.Key] = event.Cursor, append(keyEvents[event.Key], event)
		valueEvents[string(event.Value)] = append(valueEvents[string(event.Value)], event)
	}
	for _, put := range access.Puts {
		c.checkPut(put, valueEvents[put.Value], keyEvents)
	}
	c.checkCommands(access, keyEvents, valueEvents)
	for _, read := range access.Reads {
		expected := findEvent(keyEvents[read.Key], read.Cursor)
		c.requireRule("P2, P4: a read shows the history's value at its cursor", read.Cursor <= lastCursor && read.Value == string(expected.Value), "%+v: expected %q", *read, expected.Value)
	}
	for _, denial := range access.Denials {
		index := slices.IndexFunc(access.Journal, func(event client.Event) bool {
			return event.Author == denial.Client && strings.HasPrefix(event.Key, denial.Prefix) && denial.FirstCursor < event.Cursor && event.Cursor < denial.LastCursor
		})
		c.requireRule("S3, S4, S12, H10: no put is ordered during a denial: "+denial.Kind, index < 0, "%+v: cursor %d", denial, index+2)
		for _, read := range access.Reads {
			if !denial.DeniesReads || read.Reader != denial.Client || read.End > denial.End {
				continue
			}
			c.requireRule("S2, S6: no node answers at a cursor after a denial: "+denial.Kind, read.Cursor < denial.FirstCursor, "%+v: %+v", denial, *read)
			if denial.ConfirmedAt > 0 {
				c.requireRule("S4, C4: no node answers after a confirmed denial: "+denial.Kind, read.Start < denial.ConfirmedAt, "%+v: %+v", denial, *read)
			}
		}
	}
}

func listAccessFalsifications() []falsification {
	findSavedPut := func(r *Record, prefix string) *Put {
		return r.Access.Puts[slices.IndexFunc(r.Access.Puts, func(put *Put) bool {
			return put.Author != "ops" && strings.HasPrefix(put.Key, prefix) && put.Attempts[0].Outcome == "saved"
		})]
	}
	alterDenials := func(kind string, alter func(*Denial)) func(*Record) {
		return func(r *Record) {
			for index := range r.Access.Denials {
				if r.Access.Denials[index].Kind == kind {
					alter(&r.Access.Denials[index])
				}
			}
		}
	}
	list := []falsification{
		{"a refused put is applied", "W1, W9", func(r *Record) { findSavedPut(r, "tenant/").Attempts[0].Outcome = "refused" }},
		{"a saved put has another cursor", "P1, W7", func(r *Record) { findSavedPut(r, "tenant/").Attempts[0].Cursor++ }},
		{"a put is applied twice", "W7", func(r *Record) { r.Access.Journal[1].Value = r.Access.Journal[0].Value }},
		{"a put has another author", "H1", func(r *Record) { findSavedPut(r, "tenant/").Author = "app" }},
		{"the history has a gap", "H2", func(r *Record) { r.Access.Journal = slices.Delete(r.Access.Journal, 5, 6) }},
		{"the history has a value that nobody sent", "P2: the history", func(r *Record) { r.Access.Journal[0].Value = []byte("forged") }},
		{"a put outlasts its lock", "T7", func(r *Record) { findSavedPut(r, "lock/data").LockVersion-- }},
		{"a put survives its failed sync", "P2, W2", func(r *Record) { findSavedPut(r, "sync/").FailedSyncAt = 1 }},
		{"a read shows a failed put", "P2, P4", func(r *Record) { r.Access.Reads[0].Value = r.Access.Puts[0].Value }},
		{"a forbidden put is applied", "W12", func(r *Record) { findSavedPut(r, "tenant/").Violation = "key size" }},
		{"no watcher is told", "F1", func(r *Record) { r.Access.StalePeriods = nil }},
	}
	for _, kind := range []string{"grant of a client", "grant of a replica", "schema", "revocation"} {
		list = append(list, falsification{"a put escapes a denial: " + kind, "S3", alterDenials(kind, func(denial *Denial) { denial.FirstCursor = 1 })})
	}
	for _, kind := range []string{"grant of a client", "revocation"} {
		list = append(list, falsification{"a read at a later cursor escapes a denial: " + kind, "S2", alterDenials(kind, func(denial *Denial) { denial.FirstCursor = 1 })},
			falsification{"a read escapes a confirmed denial: " + kind, "S4", alterDenials(kind, func(denial *Denial) { denial.ConfirmedAt = 1 })})
	}
	return append(list, listCommandFalsifications()...)
}
