package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlankVoterCatchesUpOnlyFromTheWritersCluster(t *testing.T) {
	c, other := newQuietCluster(t, 5), newStoppedCluster(t, 5)
	other.idCount = 1 << 32
	other.startAll()
	c.wipeDisks("D")
	c.startVoters("D")
	blank := c.getMachine("D")
	require.Empty(t, blank.ListCatchUpSources())
	blank.Receive(new(other.getMachine("E").self.report))
	blank.Receive(new(c.getMachine("A").self.report))
	require.Equal(t, []string{"A:1"}, blank.ListCatchUpSources())
}

func TestCatchUpPrefersAnAdmittedVoterToANeighborThatMayLackRequestIDs(t *testing.T) {
	c := newQuietCluster(t, 5)
	c.blockLinks("DA DB DE")
	c.advanceTime(2 * ElectionTimeout)
	machine := c.getMachine("D")
	require.Equal(t, "C:1", machine.ListCatchUpSources()[0])
	machine.peers.findPeer("C").report.Admitted = false
	require.Equal(t, []string{"A:1", "B:1", "E:1", "C:1"}, machine.ListCatchUpSources())
}

func TestCatchUpAvoidsAnAdmittedNeighborThatLacksRequestIDs(t *testing.T) {
	c := newQuietCluster(t, 5)
	c.blockLinks("AC") // C begins its own catch-up only once it hears the writer.
	c.advanceTime(2 * ElectionTimeout)
	c.getMachine("C").apply.lacksRequests = true
	c.advanceTime(ElectionTimeout)
	require.Equal(t, []string{"A:1", "B:1", "E:1", "C:1"}, c.getMachine("D").ListCatchUpSources())
}
