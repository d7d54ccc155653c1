package voter_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

func TestHandoverThroughAnyVoterRefusesNoWrite(t *testing.T) {
	// With the default size, all logs grow from 1 to 4 MiB near the last handover. faultfs.Memory has no
	// sparse files, and under the race detector that allocation can outlast consensus.ElectionTimeout.
	const logSegmentSize = 64 << 10
	c := startClusterWithSegmentSize(t, consensus.DefaultLimits, logSegmentSize)
	stopLoad := c.nodes[0].startLoad()
	for _, successor := range []string{"b", "c", "a", "a", "c"} {
		change, err := callAdmin(c.nodes[1], peerpb.AdminClient.HandOver, &peerpb.HandOverRequest{Successor: successor})
		require.NoError(t, err)
		require.Equal(t, successor, change.Writer)
		c.waitForAdmission(c.nodes...)
	}
	_, err := callAdmin(c.nodes[0], peerpb.AdminClient.HandOver, &peerpb.HandOverRequest{Successor: "x"})
	require.ErrorContains(t, err, `"x" is not a voter`)
	keys := stopLoad()
	require.Empty(t, keys[forward.Refused])
	c.requireOutcomes(keys)
}

func TestReplaceVoterMovesTheWritersSlot(t *testing.T) {
	c := startCluster(t, smallLimits)
	old, followers := c.splitRoles()
	keys := old.saveKeys("before", 100)
	replacement := c.addNode("d")
	slot := replacement.getSlot()
	replacement.config.Voters = append(replacement.config.Voters, followers[0].getSlot(), followers[1].getSlot(), slot)
	request := &peerpb.ReplaceVoterRequest{
		OldName:     old.config.Name,
		Replacement: &peerpb.VoterSlot{Name: slot.Name, Region: followers[0].getSlot().Region, Address: slot.Address},
	}
	_, err := callAdmin(followers[0], peerpb.AdminClient.ReplaceVoter, request)
	require.ErrorContains(t, err, "would not survive its loss")

	request.Replacement.Region = slot.Region
	old.expectsRetirement.Store(true)
	_, err = callAdmin(followers[0], peerpb.AdminClient.ReplaceVoter, request)
	require.NoError(t, err)
	replacement.startNode()
	c.waitForAdmission(followers[0], followers[1], replacement)
	testnode.WaitUntil(c.t, "the old voter has halted", old.isRetired.Load)

	// The other voters' configuration files still name the old voter.
	old.crashNode()
	c.nodes = []*testNode{followers[0], followers[1], replacement}
	c.restartAllAfterPowerLoss()
	c.waitForKeys(slices.Concat(keys, replacement.saveKeys("after", 10)), c.nodes...)
}

func TestReplacementWaitsForTheQuorumWhileItsCallLasts(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	writer, followers := c.splitRoles()
	old, stalled, slot := followers[0], followers[1], c.addNode("d").getSlot()
	old.expectsRetirement.Store(true)
	request := &peerpb.ReplaceVoterRequest{OldName: old.config.Name, Replacement: &peerpb.VoterSlot{Name: slot.Name, Region: slot.Region, Address: slot.Address}}
	lacksQuorum := func(err error) bool { return err != nil && strings.Contains(err.Error(), "no quorum without") }

	// A call that arrives after the writer has noticed the stall is refused, and repeated with a new stall.
	for isRefused := true; isRefused; {
		diskBlock, unblockDisk := context.WithCancel(t.Context())
		stalled.fs.SetHook(func(_ faultfs.Operation, path string) error {
			if strings.HasPrefix(path, "/data/wal/") {
				<-diskBlock.Done()
			}
			return nil
		})
		results := make(chan error, 1)
		go func() {
			_, err := callAdmin(writer, peerpb.AdminClient.ReplaceVoter, request)
			results <- err
		}()
		testnode.WaitUntil(t, "the writer has no quorum without the old voter", func() bool {
			return stalled.voter.GetStatus().Stalled && lacksQuorum(writer.voter.ReplaceVoter(old.config.Name, slot, nil, false))
		})
		unblockDisk()
		testnode.WaitUntil(t, "the call has ended", func() bool { return len(results) > 0 })
		err := <-results
		if isRefused = lacksQuorum(err); !isRefused {
			require.NoError(t, err)
		}
	}
	require.True(t, writer.store.GetHead().Membership.HasVoter(slot.Name))
}

func TestForceQuorumResumesWritesWithBareMajority(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	keys := c.nodes[0].saveKeys("before", 100)
	_, err := callAdmin(c.nodes[0], peerpb.AdminClient.ForceQuorum, &peerpb.ForceQuorumRequest{})
	require.ErrorContains(t, err, "the cluster has a quorum")

	c.nodes[2].crashNode()
	c.nodes[1].crashNode()
	c.nodes[1].startNode()
	testnode.WaitUntil(c.t, "the status names the missing voter", func() bool {
		response, err := callAdmin(c.nodes[0], peerpb.AdminClient.ListVoters, &peerpb.ListVotersRequest{})
		return err == nil && response.Problem == "no writer: missing voters c" && c.nodes[0].liveness.GetState().Reason == response.Problem
	})
	change, err := callAdmin(c.nodes[0], peerpb.AdminClient.ForceQuorum, &peerpb.ForceQuorumRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"c"}, change.AbsentVoters)
	keys = append(keys, c.nodes[0].saveKeys("after", 10)...)

	// A voter without data redirects the command to one that has its data.
	c.nodes[1].crashNode()
	c.nodes[1].fs = faultfs.NewMemory(0)
	c.nodes[1].startNode()
	testnode.WaitUntil(c.t, "force-quorum succeeds through the voter without data", func() bool {
		_, err := callAdmin(c.nodes[1], peerpb.AdminClient.ForceQuorum, &peerpb.ForceQuorumRequest{})
		return err == nil
	})

	c.nodes[2].startNode()
	c.waitForAdmission(c.nodes...)
	c.waitForKeys(keys, c.nodes...)
}

func TestReplaceVoterWithAFormerNameCanBeRepeated(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	writer, followers := c.splitRoles()
	former, temporary := followers[0].getSlot(), c.addNode("d").getSlot()
	followers[0].crashNode()
	departure := &peerpb.ReplaceVoterRequest{OldName: former.Name, Replacement: &peerpb.VoterSlot{Name: temporary.Name, Region: temporary.Region, Address: temporary.Address}}
	reuse := &peerpb.ReplaceVoterRequest{OldName: temporary.Name, Replacement: &peerpb.VoterSlot{Name: former.Name, Region: former.Region, Address: c.addNode("e").getSlot().Address}}
	for _, request := range []*peerpb.ReplaceVoterRequest{departure, reuse} {
		testnode.WaitUntil(t, "the other voters have a quorum, and replace "+request.OldName, func() bool {
			_, err := callAdmin(writer, peerpb.AdminClient.ReplaceVoter, request)
			return err == nil
		})
	}
	_, err := callAdmin(writer, peerpb.AdminClient.ReplaceVoter, reuse)
	require.NoError(t, err)
	testnode.WaitUntil(t, "the missing voter is listed at its recorded address", func() bool {
		response, err := callAdmin(writer, peerpb.AdminClient.ListVoters, &peerpb.ListVotersRequest{})
		return err == nil && slices.ContainsFunc(response.Voters, func(slot *peerpb.VoterSlot) bool { return slot.Address == reuse.Replacement.Address })
	})
}

// The server reads a store that only the test advances, so each case sets what the waiting call observes.
func TestReplaceVoterSucceedsOnlyForItsOwnArguments(t *testing.T) {
	for name, test := range map[string]struct {
		// editSlot changes the saved replacement. If it is nil, none is saved, and the writer changes.
		editSlot     func(*batch.Voter)
		expectedCode codes.Code
		// staleName, unless empty, holds the slot in the store when the call begins, which is behind the writer's log.
		staleName string
	}{
		"same arguments":  {func(*batch.Voter) {}, codes.OK, ""},
		"another region":  {func(slot *batch.Voter) { slot.Region = "other" }, codes.Aborted, ""},
		"another address": {func(slot *batch.Voter) { slot.Address = "127.0.0.1:1" }, codes.Aborted, ""},
		"another slot":    {func(slot *batch.Voter) { slot.PreviousName = "other" }, codes.Aborted, ""},
		"writer change":   {nil, codes.Unavailable, ""},

		"store lacks the old name":               {func(*batch.Voter) {}, codes.OK, "earlier"},
		"store has an earlier equal replacement": {func(slot *batch.Voter) { slot.Region = "other" }, codes.Aborted, "d"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, consensus.DefaultLimits)
			writer, followers := c.splitRoles()
			old, slot := followers[0], c.addNode("d").getSlot()
			old.expectsRetirement.Store(true)
			observed, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "/store", Clock: &clock.Manual{}, Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			voters := slices.Clone(writer.store.GetHead().Membership.Voters)
			index := slices.IndexFunc(voters, func(member batch.Voter) bool { return member.Name == old.config.Name })
			journal := batchtest.NewJournal()
			if test.staleName != "" {
				staleVoters := slices.Clone(voters)
				staleVoters[index] = batch.Voter{Name: test.staleName, Region: slot.Region, Address: slot.Address, PreviousName: old.config.Name}
				require.NoError(t, observed.Apply(journal.Seal(&batch.Membership{Voters: staleVoters})))
				testnode.WaitUntil(t, "the store is behind the log", func() bool { return writer.voter.GetStatus().Last.Index > observed.GetHead().Index })
			}
			request := &peerpb.ReplaceVoterRequest{OldName: old.config.Name, Replacement: &peerpb.VoterSlot{Name: slot.Name, Region: slot.Region, Address: slot.Address}}
			results := make(chan error, 1)
			go func() {
				_, err := (&admin.Server{Logger: slog.New(slog.DiscardHandler), Store: observed.Reader, Voter: writer.voter}).ReplaceVoter(t.Context(), request)
				results <- err
			}()
			testnode.WaitUntil(t, "the writer has accepted the request", func() bool {
				return len(results) > 0 || !writer.store.GetHead().Membership.HasVoter(old.config.Name)
			})
			if test.editSlot == nil {
				_, err := callAdmin(writer, peerpb.AdminClient.HandOver, &peerpb.HandOverRequest{Successor: followers[1].config.Name})
				require.NoError(t, err)
			} else {
				voters[index] = batch.Voter{Name: slot.Name, Region: slot.Region, Address: slot.Address, PreviousName: old.config.Name}
				test.editSlot(&voters[index])
			}
			require.NoError(t, observed.Apply(journal.Seal(&batch.Membership{Voters: voters})))
			testnode.WaitUntil(t, "the call has ended", func() bool {
				for lastIndex := writer.voter.GetStatus().Last.Index; observed.GetHead().Index < lastIndex; {
					require.NoError(t, observed.Apply(journal.Seal(nil)))
				}
				return len(results) > 0
			})
			result := status.Convert(<-results)
			require.Equal(t, test.expectedCode, result.Code(), result.Message())
			require.Empty(t, result.Details(), "a redirect would deny that the call took effect")
		})
	}
}
