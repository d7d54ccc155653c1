package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// K1170: a replica is live while any voter is, and samples the voters' reports, so it misses a stale period that ends with the pre-vote.
func TestVotersStayStaleUntilASlowElectionSavesABatch(t *testing.T) {
	for name, missesPreVote := range map[string]bool{"EveryVoterGivesUp": false, "OneVoterOnlyReceivesTheNewEpoch": true} {
		t.Run(name, func(t *testing.T) {
			c := newWideAreaCluster(t)
			c.advanceTime(2 * successorTrialDuration)
			oldEpoch, followers := c.getMachine("A").state.Epoch, c.getVoters("BCDE")
			if missesPreVote {
				c.dropUnless(func(p packet) bool {
					report, isReport := p.message.(*Report)
					return !isReport || !report.SeeksWriter || !p.isTo("E")
				})
			}
			c.setPaused("A", true)
			c.waitForRole("B", RoleCandidate)
			for _, v := range followers {
				v.isDiskStalled = true
			}
			c.waitUntil("E enters the next epoch", func() bool { return c.getMachine("E").state.Epoch > oldEpoch })
			for end := c.now + maxLag; c.now < end; c.runStep() {
				for _, v := range followers {
					require.NotEmpty(t, v.machine.GetStaleReason(), "%s is live in the election", v.Name)
				}
			}
			for _, v := range followers {
				v.isDiskStalled = false
			}
			c.waitForWriter("BCDE")
			c.advanceTime(time.Second)
			for _, v := range followers {
				require.Empty(t, v.machine.GetStaleReason(), v.Name)
			}
		})
	}
}

func TestLateAnnouncementOfAHandoverMakesNoVoterStale(t *testing.T) {
	for name, missesAnnouncement := range map[string]bool{"EveryVoterIsTold": false, "OneVoterMissesTheAnnouncement": true} {
		t.Run(name, func(t *testing.T) {
			c := newWideAreaCluster(t)
			c.advanceTime(2 * successorTrialDuration)
			if missesAnnouncement {
				c.dropUnless(func(p packet) bool {
					report, isReport := p.message.(*Report)
					return !isReport || report.Handover.Successor == "" || !p.isTo("E")
				})
			}
			_, _, err := c.getMachine("A").HandOver("C")
			require.NoError(t, err)
			for end := c.now + 2*time.Second; c.now < end; c.runStep() {
				for _, v := range c.voters {
					require.Empty(t, v.machine.GetStaleReason(), v.Name)
				}
			}
			require.Equal(t, "C", c.findWriter("ABCDE").Name)
		})
	}
}
