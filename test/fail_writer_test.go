package test

import (
	"math"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

const maxWriterFaultCount = 5

var epochStartPattern = regexp.MustCompile(`msg="writer changed" .* epoch=(\d+) is_planned=(true|false)`)

// failWriter calls injectFault for the writer, and returns that voter and its epoch once a failover has ended it.
//
// A writer that is short of CPU or disk time hands over by itself, and the voters name it until the next epoch has a saved batch.
// A fault that follows such a handover hits a follower, and causes no outage. failWriter then calls undoFault, and starts again.
func (s *scenario) failWriter(injectFault, undoFault func(writer string)) (writer string, epoch uint64) {
	s.t.Helper()
	for range maxWriterFaultCount {
		writer = s.findWriter()
		status := s.getStatus(writer)
		if status.Writer != writer {
			continue
		}
		if injectFault(writer); !s.isNextEpochPlanned(status.Epoch) {
			return writer, status.Epoch
		}
		s.t.Logf("%s had handed over before the fault", writer)
		undoFault(writer)
		s.waitForWrites()
	}
	require.FailNow(s.t, "no fault caused a failover", "a planned handover preceded each of %d attempts", maxWriterFaultCount)
	return "", 0
}

// failWriterWithAction is failWriter for an action on the writer and otherTargets. undoAction applies to the writer.
func (s *scenario) failWriterWithAction(action, undoAction devcluster.Action, otherTargets ...string) (writer string, epoch uint64) {
	s.t.Helper()
	return s.failWriter(func(writer string) { s.injectAction(action, append([]string{writer}, otherTargets...)...) }, func(writer string) {
		if undoAction == devcluster.ActionHeal {
			s.healFaults()
		} else {
			s.waitUntilServing(s.injectAction(undoAction, writer)...)
		}
	})
}

// failWriterSync is failWriter for a failed sync.
func (s *scenario) failWriterSync() {
	s.t.Helper()
	s.failWriter(func(writer string) { s.failSync(writer) }, func(string) { s.waitUntilServing(s.listVoters()...) })
}

// isNextEpochPlanned waits until a voter has logged the start of an epoch after previousEpoch.
func (s *scenario) isNextEpochPlanned(previousEpoch uint64) (isPlanned bool) {
	s.t.Helper()
	nextEpoch := uint64(math.MaxUint64)
	for ctx := s.newContext(); nextEpoch == math.MaxUint64; time.Sleep(20 * time.Millisecond) {
		require.NoError(s.t, ctx.Err(), "no epoch follows epoch %d", previousEpoch)
		for _, name := range s.listVoters() {
			content, err := os.ReadFile(s.getNode(name).LogFile)
			require.NoError(s.t, err)
			for _, match := range epochStartPattern.FindAllStringSubmatch(string(content), -1) {
				epoch, err := strconv.ParseUint(match[1], 10, 64)
				require.NoError(s.t, err)
				if previousEpoch < epoch && epoch < nextEpoch {
					nextEpoch, isPlanned = epoch, match[2] == "true"
				}
			}
		}
	}
	return isPlanned
}
