package archive

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
)

var copySeedCount = flag.Uint64("copy-seeds", 12, "number of seeds of TestRandomCopiesLoseNoChangeThatAVoterHad")

// copySimulation is voters that copy from each other through faulty requests, and an operator who erases disks as soon as the checks pass.
type copySimulation struct {
	t      *testing.T
	random *rand.Rand
	// writer makes the batches. Its own archive is no source.
	writer *fixture
	voters []*fixture
	// lost is the changes that no voter has ever archived.
	lost spanSet
	// faultPercent applies to each request. copying has the voters that are within CopyFiles.
	faultPercent     int
	copying          []*fixture
	erasedDiskCount  int
	pendingStepCount int
	// commonFault, if not 0, hits every listing of a voter that has the history, as a partition does.
	commonFault int
}

// faultySource has the result of ListFiles ready, because FetchListings would draw from the generator in any order.
type faultySource struct {
	*Archive
	simulation *copySimulation
	listing    Listing
	listErr    error
}

func (s faultySource) ListFiles(context.Context, []Span) (Listing, error) {
	return s.listing, s.listErr
}

func (s faultySource) ReadFile(ctx context.Context, footer []byte, offset uint64) ([]byte, error) {
	s.simulation.checkVoters()
	data, err := s.Archive.ReadFile(ctx, footer, offset)
	switch s.simulation.drawFault(5) {
	case 1:
		return nil, context.DeadlineExceeded
	case 2:
		return nil, nil
	case 3:
		return data[:len(data)/2], err
	case 4:
		return nil, ErrNotArchived
	case 5:
		s.simulation.runStep() // The answer is delayed.
	}
	return data, err
}

// drawFault returns 0 for none.
func (s *copySimulation) drawFault(kindCount int) int {
	if s.random.IntN(100) >= s.faultPercent {
		return 0
	}
	return 1 + s.random.IntN(kindCount)
}

func (s *copySimulation) newSource(peer *fixture, spans []Span) Source {
	source := faultySource{Archive: peer.archive, simulation: s}
	source.listing, source.listErr = peer.archive.ListFiles(s.t.Context(), spans)
	fault := s.drawFault(4)
	if s.commonFault != 0 && !hasPendingCopy(peer) {
		fault = s.commonFault
	}
	switch fault {
	case 1:
		source.listErr = context.DeadlineExceeded
	case 2:
		source.listing = Listing{}
	case 3:
		source.listing.Files = []ListedFile{{}}
	case 4:
		s.runStep() // The answer is delayed.
	}
	return source
}

func (s *copySimulation) copyFiles(voter *fixture) {
	s.copying = append(s.copying, voter)
	defer func() { s.copying = s.copying[:len(s.copying)-1] }()
	var sources []Source
	for _, peer := range slices.Clone(s.voters) {
		if peer != voter {
			sources = append(sources, s.newSource(peer, voter.archive.published.Load().listMissingSpans(voter.store.GetHead())))
		}
	}
	if err := voter.copyFiles(sources...); s.faultPercent == 0 {
		require.NoError(s.t, err)
	}
}

func (s *copySimulation) writeChange() {
	s.writer.appendTransaction("publisher", batchtest.Write{Key: s.writer.drawKey(), Value: fmt.Append(nil, s.random.Uint32())})
	s.writer.sealBatch()
	for _, voter := range s.voters {
		voter.batches, voter.changes = s.writer.batches, s.writer.changes
		require.NoError(s.t, voter.store.Apply(voter.batches[len(voter.batches)-1]))
	}
}

// loseChanges writes changes that every store trims before its archive has them.
func (s *copySimulation) loseChanges() {
	afterCursor := s.writer.journal.GetCursor()
	for _, voter := range s.voters {
		require.NoError(s.t, errors.Join(voter.runArchive(), voter.archive.flushFile()))
	}
	s.writeChange()
	for _, voter := range s.voters {
		voter.trimUnarchivedChanges()
	}
	s.lost = s.lost.addSpan(Span{afterCursor, s.writer.journal.GetCursor()})
}

func hasPendingCopy(voter *fixture) bool { return voter.archive.GetStats().HasPendingCopy }

// checkVoters requires that each voter without a pending copy has every change, in a file or in its store.
func (s *copySimulation) checkVoters() {
	for index, voter := range s.voters {
		if hasPendingCopy(voter) {
			s.pendingStepCount++
			continue
		}
		trimmed := Span{batch.Genesis.Cursor, voter.store.GetHead().TrimCursor}
		require.Empty(s.t, subtractWholeFiles(trimmed, voter.archive.files).subtractSet(s.lost), "voter %d", index)
	}
}

// eraseDisks replaces one disk, or adds new voters, or removes the voters that those replace.
func (s *copySimulation) eraseDisks() {
	const voterCount = 4
	switch {
	case len(s.copying) > 0:
	case len(s.voters) > voterCount:
		if !slices.ContainsFunc(s.voters[voterCount:], hasPendingCopy) {
			s.voters, s.erasedDiskCount = s.voters[voterCount:], s.erasedDiskCount+voterCount
		}
	case s.random.IntN(4) == 0:
		for range voterCount {
			s.voters = append(s.voters, s.writer.newEmptyPeer())
		}
	case !slices.ContainsFunc(s.voters, hasPendingCopy):
		s.voters[s.erasedDiskCount%voterCount] = s.writer.newEmptyPeer()
		s.erasedDiskCount++
	}
}

func (s *copySimulation) runStep() {
	voter := s.voters[s.random.IntN(len(s.voters))]
	isCopying := slices.Contains(s.copying, voter)
	switch action := s.random.IntN(20); {
	case action < 2:
		s.writeChange()
	case action < 6:
		require.NoError(s.t, voter.runArchive())
	case isCopying:
	case action < 7:
		voter.clock.Advance(2 * time.Minute)
		voter.runMaintenance()
	case action < 8:
		_, err := voter.store.Sync()
		require.NoError(s.t, errors.Join(err, voter.fs.CutPower(faultfs.OutcomeVanish)))
		voter.openNode() // Its archive loads its files in a later step.
	case action < 11:
		s.eraseDisks()
	default:
		s.copyFiles(voter)
	}
	s.checkVoters()
}

func TestRandomCopiesLoseNoChangeThatAVoterHad(t *testing.T) {
	var erasedDiskCount, pendingStepCount int
	for seed := range *copySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &copySimulation{t: t, random: rand.New(rand.NewPCG(seed, 1)), writer: newFixture(t, seed, Options{})}
			for range 4 {
				s.voters = append(s.voters, s.writer.newEmptyPeer())
			}
			for range 3 {
				if s.random.IntN(2) == 0 {
					s.loseChanges()
				}
				s.writeChange()
			}
			for range 8 {
				s.faultPercent = []int{5, 30, 70}[s.random.IntN(3)]
				s.commonFault = max(s.random.IntN(8)-4, 0)
				for range 50 {
					s.runStep()
				}
			}
			erasedDiskCount, pendingStepCount = erasedDiskCount+s.erasedDiskCount, pendingStepCount+s.pendingStepCount

			s.faultPercent, s.commonFault = 0, 0
			for range 3 {
				for _, voter := range s.voters {
					require.NoError(t, voter.runArchive())
				}
				for _, voter := range s.voters {
					s.copyFiles(voter)
				}
			}
			for _, voter := range s.voters {
				require.NoError(t, voter.archive.GetStats().CheckCopies())
				for _, span := range (spanSet{{batch.Genesis.Cursor, s.writer.journal.GetCursor()}}).subtractSet(s.lost) {
					query := Query{Keys: allKeys, Start: NewPositionAfter(span.AfterCursor), End: NewPositionAfter(span.LastCursor)}
					changes, err := voter.readAll(query)
					require.NoError(t, err)
					require.Equal(t, s.writer.listExpected(query), changes)
				}
			}
		})
	}
	t.Logf("erased disks: %d; observations of a pending copy: %d", erasedDiskCount, pendingStepCount)
	require.NotZero(t, erasedDiskCount)
}
