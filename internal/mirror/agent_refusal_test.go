package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

// K942. Reads do not show the refusal once the agent delivers.
func TestAgentThatDeliversKeepsTheReasonOfARefusedRegistration(t *testing.T) {
	m, first := startTestAgent(t)
	first.sendStatus(10, &api.AgentStatus{State: api.AgentState_AGENT_STATE_REFUSED, Reason: "the table is full"})
	_, refusalReason := m.machine.GetRegistration()
	require.Equal(t, "the table is full", refusalReason)
}
