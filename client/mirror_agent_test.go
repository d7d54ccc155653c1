package client_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
)

func TestAgentConfirmsRejectsAndDeregisters(t *testing.T) {
	for _, allowsStale := range []bool{false, true} {
		t.Run(fmt.Sprint("AllowStale=", allowsStale), func(t *testing.T) { testAgentLifecycle(t, allowsStale) })
	}
}

func testAgentLifecycle(t *testing.T, allowsStale bool) {
	f := newMirrorFixture(t)
	name, options := "agent-"+rand.Text(), f.getOptions()
	options.Agent, options.AllowStale = &client.AgentOptions{Name: name}, allowsStale
	agent := f.openMirror(options)
	waitForConsumerCount := func(expected int) {
		require.Eventually(t, func() bool { return agent.GetRegisteredConsumerCount() == expected }, time.Minute, time.Millisecond)
	}
	waitForPosition := func(cursor uint64) client.MirrorPosition {
		view, err := agent.WaitForCursor(f.ctx, cursor)
		require.NoError(t, err)
		return view.GetPosition()
	}
	putKey := func(ctx context.Context, key string) (client.Confirmation, error) {
		return f.client.TransactAndWaitFleet(ctx, client.Transaction{Operations: []client.Operation{client.NewPut(key, []byte("deny"))}})
	}
	activated := waitForPosition(0)
	agent.ReportActivation(client.Activation{Position: activated, ConsumerCount: 1})
	waitForConsumerCount(1)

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
	waitForConsumerCount(2)
	confirmation, err = f.client.WaitFleetForPrefixes(f.ctx, cursor, []string{f.prefix})
	require.NoError(t, err)
	require.Equal(t, 1, confirmation.ConfirmedAgentCount)

	require.NoError(t, agent.Close())
	agent = f.openMirror(options)
	waitForConsumerCount(2)
	require.NoError(t, agent.Deregister(f.ctx))
	confirmation, err = f.client.WaitFleetForPrefixes(f.ctx, cursor, []string{f.prefix})
	require.NoError(t, err)
	require.Zero(t, confirmation.AgentCount)
}
