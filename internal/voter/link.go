package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/datagram"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const (
	// maxQueuedSize bounds the bytes that wait for a peer: a window, and its retransmission.
	maxQueuedSize = 2 * consensus.DefaultWindowSize

	reconnectDelay = 50 * time.Millisecond
	// rejectionDelay follows a stream that the peer refused, which a quick retry cannot cure.
	rejectionDelay = 5 * time.Second
	// linkIdleTimeout closes the link to a voter that the core no longer addresses.
	linkIdleTimeout = 10 * time.Second

	clusterMetadataKey = "tidemark-cluster-bin"
	senderMetadataKey  = "tidemark-voter-bin"
)

var errWrongVoter = status.Error(codes.Unavailable, "another voter answers at the address")

// linkSet holds a link to each address that the core sends to. The Voter's lock guards it.
type linkSet struct {
	ctx     context.Context
	options Options
	links   map[transport.Target]*link
	senders sync.WaitGroup
	// reportRetiredDisk takes a member's notice that a disk is retired. It is called without the Voter's lock.
	reportRetiredDisk func(batch.DiskID)
}

// link sends to one peer. Its queues never block: the protocol tolerates loss.
type link struct {
	cancel context.CancelFunc
	// recipientTimes holds when the core last addressed each voter through the link, for linkIdleTimeout.
	recipientTimes map[string]time.Duration

	// reports holds only the latest report, which supersedes all earlier ones.
	reports chan *consensus.Report
	// reportConn is nil unless the stream of reports is open, and its peer takes datagrams.
	reportConn     atomic.Pointer[datagram.Conn]
	reportSchedule reportSchedule
	repeater       *reportRepeater
	appends        chan queuedAppend
	queuedSize     atomic.Int64
	// deltaSender belongs to sendAppends.
	deltaSender DeltaSender
	// recipientNames has the keys of recipientTimes, for readers without the Voter's lock.
	recipientNames sync.Map
	// permissions is nil without TLS.
	permissions *auth.Permissions
	monitor     Monitor
}

type queuedAppend struct {
	*consensus.Append
	recipientName string
}

func newLinkSet(ctx context.Context, reportRetiredDisk func(batch.DiskID), options Options) *linkSet {
	ctx = metadata.AppendToOutgoingContext(ctx, clusterMetadataKey, options.Config.Cluster, senderMetadataKey, options.Config.Name)
	return &linkSet{ctx: ctx, options: options, links: map[transport.Target]*link{}, reportRetiredDisk: reportRetiredDisk}
}

func (s *linkSet) sendEnvelope(envelope consensus.Envelope) {
	target := transport.Target{Address: envelope.Address, Region: envelope.Region}
	l := s.links[target]
	if l == nil {
		l = s.openLink(target)
	}
	now := s.options.Clock.GetElapsed()
	if _, isKnown := l.recipientTimes[envelope.To]; !isKnown {
		l.recipientNames.Store(envelope.To, nil)
	}
	l.recipientTimes[envelope.To] = now
	switch message := envelope.Message.(type) {
	case *consensus.Report:
		l.sendReport(envelope, now)
	case *consensus.Append:
		if l.queuedSize.Load() < maxQueuedSize && trySend(l.appends, queuedAppend{message, envelope.To}) {
			l.queuedSize.Add(int64(message.Batch.GetSize()))
		}
	}
}

func (s *linkSet) openLink(target transport.Target) *link {
	ctx, cancel := context.WithCancel(s.ctx)
	l := &link{
		cancel:  cancel,
		reports: make(chan *consensus.Report, 1),
		appends: make(chan queuedAppend, consensus.MaxInFlightCount),

		recipientTimes: map[string]time.Duration{},
		permissions:    s.options.Permissions,
		monitor:        s.options.Monitor,
	}
	l.repeater = newReportRepeater(ctx, l.reports)
	s.links[target] = l
	s.senders.Go(func() { s.runConnection(ctx, target, transport.ClassControl, l.sendReports) })
	s.senders.Go(func() { s.runConnection(ctx, target, transport.ClassJournal, l.sendAppends) })
	return l
}

func (s *linkSet) closeIdleLinks() {
	now := s.options.Clock.GetElapsed()
	for target, l := range s.links {
		for name, sendTime := range l.recipientTimes {
			if now > sendTime+linkIdleTimeout {
				delete(l.recipientTimes, name)
				l.recipientNames.Delete(name)
			}
		}
		if len(l.recipientTimes) == 0 {
			l.cancel()
			delete(s.links, target)
		}
	}
}

// waitForSenders returns when all connections are closed, which follows the end of ctx.
func (s *linkSet) waitForSenders() { s.senders.Wait() }

// runConnection calls runStream on a connection of its own, again and again, until ctx ends.
func (s *linkSet) runConnection(
	ctx context.Context, target transport.Target, class transport.Class, runStream func(context.Context, peerpb.ConsensusClient) error,
) {
	target.Class, target.SendsMessages = class, class == transport.ClassControl
	var connection *grpc.ClientConn
	closeConnection := func() {
		if connection != nil {
			connection.Close()
		}
	}
	defer closeConnection()
	var dialTime time.Time
	for delay := time.Duration(0); clock.Sleep(ctx, delay); {
		// The previous stream may have ended because a healthy connection leads to another node.
		if time.Since(dialTime) >= transport.RedialDelay {
			closeConnection()
			var err error
			if connection, err = s.options.Network.ConnectTarget(target, grpc.WithDefaultCallOptions(grpc.WaitForReady(true))); err != nil {
				s.options.Logger.Error("cannot connect to a voter", "address", target.Address, "error", err)
				return
			}
			dialTime = time.Now()
		}
		streamCtx, cancel := context.WithCancel(ctx)
		current := connection
		cancelClose := context.AfterFunc(ctx, func() { current.Close() }) // Nothing else interrupts a send that bypasses gRPC.
		err := runStream(streamCtx, peerpb.NewConsensusClient(connection))
		cancelClose()
		cancel()
		if retired, isRetired := errors.AsType[retiredDiskError](err); isRetired {
			s.reportRetiredDisk(retired.disk)
		}
		level := slog.LevelDebug
		delay = reconnectDelay
		if status.Code(err) != codes.Unavailable && ctx.Err() == nil {
			level, delay = slog.LevelWarn, rejectionDelay
		}
		s.options.Logger.Log(ctx, level, "stream to a voter ended", "address", target.Address, "error", err)
	}
}

// watchStream returns a context that ends, with the reason as its cause, when
// stream does or has reached the wrong voter. A sender thus reconnects before it has something to send.
func (l *link) watchStream(ctx context.Context, stream grpc.ClientStream) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() { cancel(stream.RecvMsg(new(peerpb.StreamEnd))) }()
	go func() {
		// The check is repeated, because the address can pass to another voter while the stream lasts.
		for !transport.DetectWrongServer(stream, l.hasRecipient) {
			if !clock.Sleep(ctx, transport.RedialDelay) {
				return
			}
		}
		cancel(errWrongVoter)
	}()
	return ctx
}

// retiredDiskError is a member's errRevokedAndRetired for a stream whose first report named disk.
type retiredDiskError struct{ disk batch.DiskID }

func (e retiredDiskError) Error() string {
	return fmt.Sprintf("this voter's certificate is revoked, and its disk %v is retired", e.disk)
}

func (l *link) hasRecipient(name string) bool {
	_, found := l.recipientNames.Load(name)
	return found
}

func (l *link) sendReports(ctx context.Context, client peerpb.ConsensusClient) error {
	stream, err := client.SendReports(ctx)
	if err != nil {
		return err
	}
	ctx, server := l.watchStream(ctx, stream), auth.GetServer(stream.Context())
	conns := make(chan *datagram.Conn, 1)
	go func() { conns <- transport.WaitForMessageConn(stream) }()
	defer l.reportConn.Store(nil)
	var firstDisk batch.DiskID
	var sentDiagnosis *peerpb.Diagnosis
	for {
		select {
		case conn := <-conns:
			l.reportConn.Store(conn)
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), errRevokedAndRetired) && l.permissions.CheckCertificate(server) == nil {
				return retiredDiskError{firstDisk}
			}
			return context.Cause(ctx)
		case report := <-l.reports:
			firstDisk = cmp.Or(firstDisk, report.Disk)
			encoded := encodeReport(report)
			if diagnosis := l.monitor.GetOwnDiagnosis(); diagnosis != sentDiagnosis {
				encoded.Diagnosis, sentDiagnosis = diagnosis, diagnosis
			}
			if stream.Send(encoded) != nil {
				<-ctx.Done()
			}
		}
	}
}

func (l *link) sendAppends(ctx context.Context, client peerpb.ConsensusClient) error {
	stream, err := client.SendBatches(ctx)
	if err != nil {
		return err
	}
	ctx, server := l.watchStream(ctx, stream), auth.GetServer(stream.Context())
	send := bypass.WaitForRequestSender(stream)
	for {
		select {
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), errBaseMissing) {
				l.deltaSender.RecordMissingBase()
			}
			return context.Cause(ctx)
		case message := <-l.appends:
			// Any voter certificate passes the handshake, but a batch is only for the voter that has reported this address.
			if checkVoterName(l.permissions, server, message.recipientName) == nil && l.permissions.CheckConsensusPeer(server) == nil {
				err = sendInParts(send, message.Epoch, message.IsSaved, l.deltaSender.PackBatch(message.Append))
			}
			l.queuedSize.Add(-int64(message.Batch.GetSize()))
			if err != nil {
				<-ctx.Done()
			}
		}
	}
}
