package forward

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport"
)

const (
	// idleTimeout closes unused connections, so that the voters' cost does not grow with the fleet.
	idleTimeout = time.Minute
	// standbyDelay is how long a forwarder is in use before it connects to the writer's
	// possible successors. That excludes a replica that only passes its start barrier.
	standbyDelay = time.Second
	// bulkStreamCount streams share the bulk connection, because the writer decodes each stream on one processor.
	bulkStreamCount = 4
)

// connectionSet holds the connections to the voters, and the streams to the writer of one epoch. Only Run uses it.
type connectionSet struct {
	forwarder   *Forwarder
	connections map[transport.Target]*grpc.ClientConn
	// isUsed is false until a request can be sent, and while the forwarder is idle.
	isUsed                    bool
	firstUseTime, lastUseTime time.Duration

	// membership is that at the start of the streams, which belong to epoch and end with ctx. It is nil without streams.
	membership                        *batch.Membership
	epoch                             uint64
	hasBulkStreams, hasProgressStream bool
	ctx                               context.Context
	cancel                            context.CancelFunc
	streams                           sync.WaitGroup
}

func newConnectionSet(forwarder *Forwarder) *connectionSet {
	return &connectionSet{forwarder: forwarder, connections: map[transport.Target]*grpc.ClientConn{}}
}

// connectToWriter opens the streams to the current writer that the pending requests need.
func (c *connectionSet) connectToWriter(ctx context.Context) {
	f := c.forwarder
	head := f.options.Store.GetHead()
	f.mutex.Lock()
	sessionEpoch, needsBulkStreams := f.session.GetApplied().Epoch, f.session.sendQueues[bulkClass].GetLength() > 0
	f.mutex.Unlock()
	if head.Membership == nil {
		return
	}
	if head.Epoch != sessionEpoch {
		return // The store has changed, and Run is about to call again.
	}
	c.lastUseTime = f.options.Clock.GetElapsed()
	if !c.isUsed {
		c.isUsed, c.firstUseTime = true, c.lastUseTime
	}
	if c.membership == nil || c.epoch != head.Epoch {
		c.stopStreams()
		c.membership, c.epoch = head.Membership, head.Epoch
		c.ctx, c.cancel = context.WithCancel(ctx)
		c.startStreams(liveClass, transport.ClassJournal, 1)
		c.startStreams(controlClass, transport.ClassJournal, 1)
	}
	if needsBulkStreams && !c.hasBulkStreams {
		c.hasBulkStreams = true
		c.startStreams(bulkClass, transport.ClassBulk, bulkStreamCount)
	}
}

func (c *connectionSet) startStreams(class writeClass, transportClass transport.Class, streamCount int) {
	if connection := c.connectToVoter(c.membership.GetWriter(), transportClass); connection != nil {
		for range streamCount {
			c.streams.Go(func() {
				c.forwarder.maintainStream(c.ctx, connection, class, c.epoch)
				c.cancel() // maintainConnections then closes the connection.
			})
		}
	}
}

// connectToVoter returns a connection that is open or being opened. It logs an invalid address, and returns nil.
func (c *connectionSet) connectToVoter(voter batch.Voter, class transport.Class) *grpc.ClientConn {
	target := transport.Target{Address: voter.Address, Region: voter.Region, Class: class}
	if c.connections[target] == nil {
		connection, err := c.forwarder.options.Network.ConnectTarget(target)
		if err != nil {
			c.forwarder.options.Logger.Error("cannot connect to a voter", "address", voter.Address, "error", err)
			return nil
		}
		c.connections[target] = connection
	}
	c.connections[target].Connect()
	return c.connections[target]
}

// maintainConnections keeps a busy forwarder connected to every voter, which saves three round trips in a failover.
// It replaces the connections to a writer whose streams keep failing, so that its host name is resolved again.
func (c *connectionSet) maintainConnections() {
	if !c.isUsed {
		return
	}
	if c.forwarder.options.Clock.GetElapsed()-c.lastUseTime >= idleTimeout {
		c.closeAll()
		return
	}
	if c.membership != nil && c.ctx.Err() != nil {
		writerAddress := c.membership.GetWriter().Address
		c.stopStreams()
		c.closeConnections(func(target transport.Target) bool { return target.Address == writerAddress })
	}
	voters := c.forwarder.options.Store.GetHead().Membership.Voters
	c.closeConnections(func(target transport.Target) bool {
		return !slices.ContainsFunc(voters, func(voter batch.Voter) bool { return voter.Address == target.Address })
	})
	if c.lastUseTime-c.firstUseTime >= standbyDelay {
		for _, voter := range voters {
			c.connectToVoter(voter, transport.ClassJournal)
		}
	}
}

func (c *connectionSet) closeConnections(isObsolete func(transport.Target) bool) {
	maps.DeleteFunc(c.connections, func(target transport.Target, connection *grpc.ClientConn) bool {
		return isObsolete(target) && connection.Close() == nil
	})
}

func (c *connectionSet) stopStreams() {
	if c.membership != nil {
		c.cancel()
		c.streams.Wait()
		c.membership, c.hasBulkStreams, c.hasProgressStream = nil, false, false
	}
}

func (c *connectionSet) closeAll() {
	c.stopStreams()
	c.closeConnections(func(transport.Target) bool { return true })
	c.isUsed = false
}
