package agenthost

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/replica/roster"
)

// K916.
func TestAgentWithARenamedCertificateReplacesItsRow(t *testing.T) {
	newProvenRegistration := func(secret string, sequence uint64) *api.AgentRegistration {
		registration := newRegistration("opa", identity.DeriveProcessID([]byte("own")), sequence)
		registration.ProcessSecret = []byte(secret)
		return registration
	}
	for _, situation := range []struct{ movesToOtherHost, expires bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		c := newTestCluster(t)
		host := c.addHost()
		former := host.openStream(testOwner, newProvenRegistration("own", 1), "a/")
		c.settle()
		former.sendReport(&api.AgentReport{ConsumerCount: new(uint32(2))})
		c.settle()
		if former.Close(); situation.expires {
			c.clock.Advance(roster.DefaultMemberTimeout)
			c.settle()
		}
		if situation.movesToOtherHost {
			host = c.addHost()
		}
		renamed := host.openStream("client renamed", newProvenRegistration("own", 3), "a/")
		c.settle()
		renamed.requireState(api.AgentState_AGENT_STATE_REGISTERED)
		require.EqualValues(t, 2, renamed.status.ConsumerCount)
		renamed.activateHead()
		c.requireResult("a/1", "complete")

		host.openStream(testOwner, newProvenRegistration("own", 2), "a/")
		c.settle()
		require.Equal(t, 1, c.getRowCount(), "a delayed registration under the former name changes nothing")
		host.openStream("client other", newProvenRegistration("guessed", 4), "a/")
		c.settle()
		require.Equal(t, 2, c.getRowCount(), "the process ID alone takes no row")
	}
}

// K1123.
func TestWaitingConfirmationFollowsARenamedAgent(t *testing.T) {
	for _, owner := range []string{"a client", "z client"} { // The new key sorts before or after the former one.
		c := newTestCluster(t)
		host := c.addHost()
		registration := newRegistration("opa", identity.DeriveProcessID([]byte("own")), 1)
		registration.ProcessSecret = []byte("own")
		former := host.openStream(testOwner, registration, "a/")
		c.settle()
		c.putKey("a/1")
		confirmation := c.newConfirmation("a/1")
		former.Close()
		registration.Sequence++
		renamed := host.openStream(owner, registration, "a/")
		c.settle()
		require.Equal(t, 1, c.getRowCount())
		require.Equal(t, "waiting, opa lagging", c.describeResult(confirmation))
		renamed.activateHead()
		c.settle()
		require.Equal(t, "complete", c.describeResult(confirmation))
	}
}
