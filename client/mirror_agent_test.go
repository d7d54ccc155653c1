package client_test

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
)

func TestAgentConfirmsRejectsAndDeregisters(t *testing.T) {
	f := newMirrorFixture(t)
	name, options := "agent-"+rand.Text(), f.getOptions()
	options.Agent = &client.AgentOptions{Name: name}
	agent := f.openMirror(options)
	waitForPosition := func(cursor uint64) client.MirrorPosition {
		view, err := agent.WaitForCursor(f.ctx, cursor)
		require.NoError(t, err)
		return view.GetPosition()
	}
	putKey := func(ctx context.Context, key string) (client.Confirmation, error) {
		return f.client.TransactAndWaitFleet(ctx, client.Transaction{Operations: []client.Operation{client.NewPut(key, []byte("deny"))}})
	}
	activated := waitForPosition(0)
	agent.ReportActivation(client.Activation{Position: activated})

	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
	defer cancel()
	confirmation, err := putKey(ctx, f.prefix+"rule")
	require.ErrorIs(t, err, client.ErrUnconfirmed)
	require.Contains(t, confirmation.Unconfirmed, name)
	cursor, latest := confirmation.Cursor, waitForPosition(confirmation.Cursor)

	confirmation, err = putKey(f.ctx, "other/"+f.prefix)
	require.NoError(t, err)
	require.Zero(t, confirmation.AgentCount)

	agent.ReportActivation(client.Activation{Position: activated, RejectedPosition: latest, Problem: "syntax error"})
	confirmation, err = f.client.WaitFleetForPrefixes(f.ctx, cursor, []string{f.prefix})
	require.ErrorContains(t, err, "syntax error")
	require.Equal(t, "rejecting", confirmation.Agents[0].State)

	agent.ReportActivation(client.Activation{Position: latest, ConsumerCount: 2})
	require.Eventually(t, func() bool { return agent.GetRegisteredConsumerCount() == 2 }, time.Minute, time.Millisecond)
	confirmation, err = f.client.WaitFleetForPrefixes(f.ctx, cursor, []string{f.prefix})
	require.NoError(t, err)
	require.Equal(t, 1, confirmation.ConfirmedAgentCount)

	require.NoError(t, agent.Close())
	agent = f.openMirror(options)
	require.Equal(t, 2, agent.GetRegisteredConsumerCount())
	require.NoError(t, agent.Deregister(f.ctx))
	confirmation, err = f.client.WaitFleetForPrefixes(f.ctx, cursor, []string{f.prefix})
	require.NoError(t, err)
	require.Zero(t, confirmation.AgentCount)
}
