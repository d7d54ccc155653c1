package node_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// closeBarrier blocks the Close of connections until ctx ends.
type closeBarrier struct {
	ctx              context.Context
	blockedAddresses sync.Map
}

// barrierDialer attaches its current barrier, if any, to each new connection.
type barrierDialer struct{ barrier atomic.Pointer[closeBarrier] }

func (d *barrierDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if barrier := d.barrier.Load(); err == nil && barrier != nil {
		return barrierConnection{connection, barrier}, nil
	}
	return connection, err
}

type barrierConnection struct {
	net.Conn
	barrier *closeBarrier
}

func (c barrierConnection) Close() error {
	c.barrier.blockedAddresses.Store(c.RemoteAddr().String(), true)
	<-c.barrier.ctx.Done()
	return c.Conn.Close()
}

// checkRevocationDuringReplacement returns an error if one voter is revoked although another has just been replaced.
// The revocation closes its probe connections before it saves, so the barrier suspends it between its check and its write.
func checkRevocationDuringReplacement(t *testing.T) error {
	c := startRestartableCluster(t, 3)
	var dialer barrierDialer
	c.environment.Dialer = &dialer
	require.NoError(t, c.stops[0]())
	c.startVoter(0)
	waitUntilServing(t, c.nodes[0])
	for index := range c.slots {
		c.waitForSlot(index, consensus.StateAdmitted, nil)
	}
	c.putValue("billing/a", "0") // The connection to the writer must not get the barrier.

	ctx, resumeRevocation := context.WithCancel(t.Context())
	defer resumeRevocation()
	barrier, certificate, result := &closeBarrier{ctx: ctx}, c.readCertificate(c.voters[2].TLS), make(chan error, 1)
	dialer.barrier.Store(barrier)
	go func() { result <- c.revokeCertificate(certificate) }()
	testnode.WaitUntil(t, "the revocation has probed every voter", func() bool {
		return len(result) > 0 || !slices.ContainsFunc(c.slots, func(slot config.Slot) bool {
			_, isBlocked := barrier.blockedAddresses.Load(slot.Address)
			return !isBlocked
		})
	})
	dialer.barrier.Store(nil)
	if len(result) > 0 {
		require.Error(t, <-result, "the barrier has not suspended the revocation")
		return nil
	}
	c.replaceSlot(1)
	c.putValue("billing/a", "1") // The first voter reaches the writer, which the replacement may have moved.
	resumeRevocation()
	if err := <-result; err != nil {
		t.Logf("the revocation failed: %v", err)
		return nil
	}
	return errors.New("both commands succeeded, which leaves 1 of 3 voters in the quorum")
}

func TestRevocationIsRefusedIfAConcurrentReplacementNeedsTheVoter(t *testing.T) {
	t.Parallel()
	// A probe timeout or an election also fails the revocation, so the check must hold in every trial.
	const trialCount = 5
	var err error
	for trial := 0; trial < trialCount && err == nil; trial++ {
		t.Run(fmt.Sprint(trial), func(t *testing.T) { err = checkRevocationDuringReplacement(t) })
	}
	require.NoError(t, err)
}
