package archive

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/coverage"
)

var retirementSeedCount = flag.Uint64("retirement-seeds", 16, "number of seeds of TestRandomRetirementsLoseNoChangeWithinTheLimits")

// simulatedVoter is an archive with the faults that affect it.
type simulatedVoter struct {
	*fixture
	isStopped bool
	// Voters with different values of partition exchange no request.
	partition int
	// reports has the summaries that the voter has sent. A writer may hold any of them once the voter has stopped.
	reports []*coverage.Summary
}

// retirementSimulation compares each decision of coverage.Summary.IsCoveredBy with the changes that the archives can read.
type retirementSimulation struct {
	t      *testing.T
	random *rand.Rand
	// writer makes the batches. Its own archive is no source.
	writer *fixture
	voters []*simulatedVoter
	// batchUptimes has the cluster's uptime for each of writer.changes.
	batchUptimes                []time.Duration
	acceptedCount, refusedCount int
}

const (
	simulatedValueSize = 4 << 10
	simulatedMaxAge    = 20 * time.Minute
)

func (s *retirementSimulation) newVoter() *simulatedVoter {
	options := []Options{{}, {}, {MaxBytes: 100 << 10}, {MaxBytes: 200 << 10}, {MaxAge: simulatedMaxAge}, {MaxBytes: -1}}[s.random.IntN(6)]
	voter := &simulatedVoter{fixture: s.writer.newEmptyPeerWithOptions(options)}
	voter.reports = []*coverage.Summary{&coverage.Unknown}
	return voter
}

func (s *retirementSimulation) applyBatches(voter *simulatedVoter) {
	voter.batches, voter.changes = s.writer.batches, s.writer.changes
	for _, b := range voter.batches[voter.store.GetHead().Index:] {
		require.NoError(s.t, voter.store.Apply(b))
	}
}

func (s *retirementSimulation) writeChange() {
	value := make([]byte, simulatedValueSize)
	for index := range value {
		value[index] = byte(s.random.Uint32())
	}
	s.writer.advanceTime(time.Minute)
	s.writer.appendTransaction("publisher", batchtest.Write{Key: fmt.Sprint(len(s.writer.changes)), Value: value})
	s.writer.sealBatch()
	s.batchUptimes = append(s.batchUptimes, s.writer.store.GetHead().Uptime)
	for _, voter := range s.voters {
		if !voter.isStopped {
			s.applyBatches(voter)
		}
	}
}

func (s *retirementSimulation) copyFiles(voter *simulatedVoter) {
	var sources []Source
	for _, peer := range s.voters {
		switch {
		case peer == voter:
		case peer.isStopped || peer.partition != voter.partition:
			sources = append(sources, unreachableSource{})
		default:
			sources = append(sources, peer.archive)
		}
	}
	_ = voter.copyFiles(sources...) // A source may have lost the file.
}

// damageFile flips one of three bits in a file, which a verification then finds.
func (s *retirementSimulation) damageFile(voter *simulatedVoter) {
	files := slices.DeleteFunc(slices.Clone(voter.archive.files), func(file *summary) bool { return !file.isWhole() })
	if len(files) > 0 {
		file := files[s.random.IntN(len(files))]
		require.NoError(s.t, voter.fs.FlipBit(archiveDirectory+"/"+file.name.String(), 8*(file.getBodySize()*(1+s.random.Uint64N(3))/4)))
		require.NotZero(s.t, voter.archive.VerifyFiles(s.t.Context()))
	}
}

func (s *retirementSimulation) runStep() {
	index := s.random.IntN(len(s.voters))
	voter := s.voters[index]
	switch action := s.random.IntN(40); {
	case action < 6:
		s.writeChange()
	case voter.isStopped:
		if action < 12 {
			voter.isStopped = false
			s.applyBatches(voter)
		}
	case action < 16:
		require.NoError(s.t, voter.runArchive())
	case action < 20:
		voter.clock.Advance(2 * time.Minute)
		voter.runMaintenance()
	case action < 21 && voter.store.GetHead().Index > 0:
		voter.store.PinUnarchived(0)
		voter.clock.Advance(2 * time.Minute)
		voter.runStore()
	case action < 23:
		s.damageFile(voter)
	case action < 24:
		_, err := voter.store.Sync()
		require.NoError(s.t, errors.Join(err, voter.fs.CutPower(faultfs.OutcomeVanish)))
		voter.openNode()
		voter.reports = append(voter.reports, voter.getCoverage())
		require.NoError(s.t, voter.runArchive())
		voter.archive.VerifyFiles(s.t.Context()) // The rule cannot know of damage that no read has found.
	case action < 26:
		voter.isStopped = true
	case action < 27:
		s.voters[index] = s.newVoter()
	case action < 29:
		voter.partition = s.random.IntN(3) / 2
	default:
		s.copyFiles(voter)
	}
	voter.reports = append(voter.reports, voter.getCoverage())
}

// canReadChange reports whether the voter has the change at cursor intact in a file, or will archive it from its store.
func (v *simulatedVoter) canReadChange(cursor uint64) bool {
	current := v.archive.published.Load()
	isInFile := slices.ContainsFunc(current.files, func(file *summary) bool { return file.isWhole() && file.containsCursor(cursor) })
	if !isInFile && slices.ContainsFunc(current.files, func(file *summary) bool { return file.containsCursor(cursor) }) {
		_, err := v.readAll(Query{Keys: allKeys, Start: NewPositionAfter(cursor - 1), End: NewPositionAfter(cursor)})
		isInFile = err == nil
	}
	isUnfinished := current.unfinished != nil && current.unfinished.containsCursor(cursor)
	return isInFile || isUnfinished || v.options.MaxBytes >= 0 && cursor > max(current.cursor, v.store.GetHead().TrimCursor) && cursor <= v.store.GetHead().Cursor
}

// isOutsideLimits reports whether the voter could drop the change at index of writer.changes. A change takes at most a file of its own.
func (s *retirementSimulation) isOutsideLimits(voter *simulatedVoter, index int) bool {
	const maxChangeSize = simulatedValueSize + 9<<10
	limits := voter.archive.options
	newerSize := int64(len(s.writer.changes)-1-index) * maxChangeSize
	return newerSize >= limits.MaxBytes/2 || s.writer.store.GetHead().Uptime-s.batchUptimes[index] > limits.MaxAge
}

// checkRetirement draws the other leaving voters. If the rule lets holder leave, a remaining voter must have each change that holder would keep.
func (s *retirementSimulation) checkRetirement(holder *simulatedVoter) {
	var remainingVoters []*simulatedVoter
	var remaining, witnesses []*coverage.Summary
	for _, voter := range s.voters {
		if voter.isStopped {
			continue
		}
		witnesses = append(witnesses, voter.getCoverage())
		if voter != holder && s.random.IntN(3) > 0 {
			remainingVoters, remaining = append(remainingVoters, voter), append(remaining, voter.getCoverage())
		}
	}
	report := holder.getCoverage()
	if holder.isStopped {
		report = holder.reports[s.random.IntN(len(holder.reports))]
	}
	if !report.IsCoveredBy(remaining, witnesses, holder.isStopped) {
		s.refusedCount++
		return
	}
	s.acceptedCount++
	for index, change := range s.writer.changes {
		isKept := slices.ContainsFunc(remainingVoters, func(voter *simulatedVoter) bool { return voter.canReadChange(change.Cursor) })
		if !isKept && holder.canReadChange(change.Cursor) && !s.isOutsideLimits(holder, index) {
			require.Failf(s.t, "the retirement loses a change", "cursor %d, stopped %t, report %+v", change.Cursor, holder.isStopped, *report)
		}
	}
}

// checkHealedCluster requires that each voter, running or stopped, may leave once a new one without limits has copied all files.
func (s *retirementSimulation) checkHealedCluster() {
	joiner := &simulatedVoter{fixture: s.writer.newEmptyPeer()}
	s.voters = append(s.voters, joiner)
	for range 4 {
		s.writeChange() // A voter merges damaged files once a minute.
		for _, voter := range s.voters {
			voter.isStopped, voter.partition = false, 0
			s.applyBatches(voter)
			require.NoError(s.t, voter.runArchive())
		}
		for _, voter := range s.voters {
			s.copyFiles(voter)
		}
	}
	for index, voter := range s.voters {
		require.True(s.t, joiner.coversArchive(voter.fixture), "running voter %d", index)
		require.True(s.t, joiner.coversLastReport(voter.getCoverage()), "stopped voter %d", index)
	}
}

func TestRandomRetirementsLoseNoChangeWithinTheLimits(t *testing.T) {
	var acceptedCount, refusedCount int
	for seed := range *retirementSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &retirementSimulation{t: t, random: rand.New(rand.NewPCG(seed, 2)), writer: newFixture(t, seed, Options{})}
			for range 4 {
				s.voters = append(s.voters, s.newVoter())
			}
			for range 300 {
				s.runStep()
				for _, voter := range s.voters {
					s.checkRetirement(voter)
				}
			}
			s.checkHealedCluster()
			acceptedCount, refusedCount = acceptedCount+s.acceptedCount, refusedCount+s.refusedCount
		})
	}
	t.Logf("accepted retirements: %d; refused: %d", acceptedCount, refusedCount)
	require.Positive(t, min(acceptedCount, refusedCount))
}
