package voter

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/bypass"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// ErrNotRunning reports a call before or after Run.
var ErrNotRunning = status.Error(codes.Unavailable, "the voter is not running")

// errRevokedAndRetired ends the report stream of a replaced voter that receives no report, because its certificate is revoked.
var errRevokedAndRetired = status.Error(codes.PermissionDenied, "the sender's certificate is revoked, and its disk is retired")

type consensusServer struct {
	peerpb.UnimplementedConsensusServer
	voter *Voter
}

func (s consensusServer) SendReports(stream peerpb.Consensus_SendReportsServer) error {
	v, ctx := s.voter, stream.Context()
	senderName, err := v.identifySender(ctx)
	if err != nil {
		return err
	}
	transport.AcceptMessages(stream, &reportSource{voter: v, senderName: senderName, decode: v.newReportDecoder(ctx)})
	return v.serveConsensusStream(ctx, func() error {
		transport.SendServerID(stream, v.options.Config.Name)
		for decode := v.newReportDecoder(ctx); ; {
			report, err := stream.Recv()
			if err == nil {
				err = v.receiveMessage(decode(report))
			}
			if err != nil {
				return err
			}
			if report.Diagnosis != nil && v.options.Permissions.CheckConsensusPeer(auth.GetClient(ctx)) == nil {
				v.options.Monitor.ObserveDiagnosis(senderName, report.Diagnosis)
			}
		}
	})
}

// SendBatches decodes the batches in parallel, and runs their cycles in order.
func (s consensusServer) SendBatches(stream peerpb.Consensus_SendBatchesServer) error {
	v, sender := s.voter, auth.GetClient(stream.Context())
	return v.serveConsensusStream(stream.Context(), func() error {
		pipeline, ctx := batch.NewUnpackPipeline(stream.Context())
		defer pipeline.Close()
		joiner := partJoiner{
			observePart: func(index uint64) { v.runCycle(func(core *Core) { core.ObservePart(index) }) },
			receiveBatch: func(message *peerpb.VoterAppend) error {
				if v.options.Permissions.CheckConsensusPeer(sender) == nil { // Otherwise the message is skipped, as for errDropped.
					return v.submitAppend(pipeline, message)
				}
				return nil
			},
		}
		return bypass.ReceiveRequests(ctx, stream, transport.NewServerIDHeader(v.options.Config.Name), joiner.receivePart)
	})
}

// serveConsensusStream counts the stream of ctx among those of its sender while receiveMessages runs.
func (v *Voter) serveConsensusStream(ctx context.Context, receiveMessages func() error) error {
	sender, err := v.identifySender(ctx)
	if err != nil {
		return err
	}
	if !v.runCycle(func(*Core) { v.inboundCounts[sender]++ }) {
		return ErrNotRunning
	}
	defer v.runCycle(func(core *Core) {
		v.inboundCounts[sender]--
		if v.inboundCounts[sender] == 0 {
			delete(v.inboundCounts, sender)
			core.Disconnect(sender)
		}
	})
	return receiveMessages()
}

// receiveMessage takes the results of a decoder, which runs outside the voter's lock. An error ends the stream.
func (v *Voter) receiveMessage(message consensus.Message, decodeErr error) error {
	switch {
	case errors.Is(decodeErr, errDropped):
		return nil
	case errors.Is(decodeErr, errRevokedAndRetired):
		return decodeErr
	case decodeErr != nil:
		return v.convertDecodeError(decodeErr)
	case !v.runCycle(func(core *Core) { v.passMessage(core, message) }):
		return ErrNotRunning
	default:
		return nil
	}
}

// identifySender returns the name of the voter that has opened the stream of ctx, or an error if it belongs to another cluster.
func (v *Voter) identifySender(ctx context.Context) (name string, err error) {
	if cluster, expected := getMetadata(ctx, clusterMetadataKey), v.options.Config.Cluster; cluster != expected {
		return "", status.Errorf(codes.FailedPrecondition, "voter %s belongs to cluster %q, not %q", v.options.Config.Name, expected, cluster)
	}
	return cmp.Or(auth.GetClient(ctx).Name, getMetadata(ctx, senderMetadataKey)), nil
}

func getMetadata(ctx context.Context, key string) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, key), ",")
}

// The writer decodes up to forwardWindowLength messages of a stream at once, so that a base on the disk does not stall it.
// The limits are low because each replica can have a stream.
const maxForwardPipelineSize, forwardWindowLength = 2 << 20, 4

type forwardingServer struct {
	peerpb.UnimplementedForwardingServer
	voter *Voter
}

// forwardStream is the way back to one forwarder.
type forwardStream struct {
	// session is that of the stream's latest request.
	session atomic.Uint64
	// refusal needs room for one, because a storage failure ends the epoch.
	refusal  chan *peerpb.ForwardRefusal
	receipts chan *peerpb.ForwardReceipt
}

func (s forwardingServer) Forward(stream peerpb.Forwarding_ForwardServer) error {
	v, self := s.voter, &forwardStream{refusal: make(chan *peerpb.ForwardRefusal, 1), receipts: make(chan *peerpb.ForwardReceipt, maxQueuedReceiptCount)}
	if !v.runCycle(func(*Core) { v.forwardStreams[self] = struct{}{} }) {
		return ErrNotRunning
	}
	defer v.runCycle(func(*Core) { delete(v.forwardStreams, self) })

	pipeline, ctx := syncutil.NewPipeline(stream.Context(), maxForwardPipelineSize, forwardWindowLength)
	go func() { pipeline.End(v.receiveForwardRequests(stream, self, pipeline)) }()
	for {
		select {
		case refusal := <-self.refusal:
			if err := stream.Send(refusal); err != nil {
				return err
			}
		case receipt := <-self.receipts:
			if err := stream.Send(&peerpb.ForwardRefusal{Receipt: receipt}); err != nil {
				return err
			}
		case <-ctx.Done():
			err := context.Cause(ctx)
			if errors.Is(err, io.EOF) {
				err = nil
			}
			// The cycle that ended this voter's epoch has queued its refusals already.
			if refusal, found := tryReceive(self.refusal); found {
				return errors.Join(stream.Send(refusal), err)
			}
			return err
		}
	}
}

// receiveForwardRequests returns the error of stream or of pipeline. It is io.EOF once the forwarder's last request is ordered.
func (v *Voter) receiveForwardRequests(stream peerpb.Forwarding_ForwardServer, self *forwardStream, pipeline *syncutil.Pipeline) error {
	sender, isBulk := v.newSender(stream.Context()), peerpb.IsBulkStream(stream.Context())
	for {
		request, err := stream.Recv()
		if err != nil {
			return cmp.Or(pipeline.Wait(), err)
		}
		if len(request.ClusterId) == 0 {
			return v.refuseFirstRelease(stream.Context())
		}
		if err := pipeline.Submit(v.newForwardTask(request, sender, self, isBulk, rpc.DetachRequest(stream.Context()))); err != nil {
			return err
		}
	}
}

// newForwardTask returns the task that decodes and orders request, and then calls release.
func (v *Voter) newForwardTask(request *peerpb.ForwardRequest, sender *sequencer.Sender, self *forwardStream, isBulk bool, release func()) syncutil.Task {
	var prepared sequencer.Request
	var decodeErr error
	arrivalTime := time.Now()
	valuesSize, hasDeltas := sequencer.MeasureEncodedValues(request)
	task := syncutil.Task{
		Size:    request.SizeVT() + valuesSize,
		Prepare: func() { prepared, decodeErr = v.prepareRequest(sender, request) },
		Commit: func() error {
			defer release()
			self.session.Store(request.Session)
			if decodeErr != nil {
				return v.convertDecodeError(decodeErr)
			}
			err := v.orderRequest(prepared, isBulk, self.receipts, v.newMessageTrace(request, arrivalTime))
			if err == nil && request.ProgressRegion == "" {
				v.options.Stages.RecordSince(stage.Order, arrivalTime)
			}
			return err
		},
	}
	if hasDeltas {
		task.Load = func() { v.options.Store.PrefetchBases(sequencer.ListBases(request)) }
	}
	return task
}

// refuseFirstRelease logs and delays the refusal, because that release hides it and retries at once.
func (v *Voter) refuseFirstRelease(ctx context.Context) error {
	caller, _ := peer.FromContext(ctx)
	err := peerpb.NewReleaseError("the node at " + caller.Addr.String())
	v.options.Logger.Warn("refusing forwarded writes", "error", err)
	clock.Sleep(ctx, time.Minute)
	return status.Error(codes.FailedPrecondition, err.Error())
}

// prepareRequest does the work that needs no order, and so no lock.
func (v *Voter) prepareRequest(sender *sequencer.Sender, forwarded *peerpb.ForwardRequest) (sequencer.Request, error) {
	request, err := sequencer.DecodeRequest(forwarded, v.readBase)
	if err != nil {
		return sequencer.Request{}, err
	}
	if v.options.Config.DisableCompression {
		request.DropEncodings()
	} else {
		request.RebaseDeltas(v.options.Store.Reader, v.canRead)
	}
	request.Sender = sender
	request.LookUpSaved(v.options.Store.Reader)
	return request, nil
}

// orderRequest waits until the core has ordered request. The stream's pipeline
// fills meanwhile, and then gRPC's flow control passes the backpressure to the forwarder.
func (v *Voter) orderRequest(request sequencer.Request, isBulk bool, receipts chan<- *peerpb.ForwardReceipt, trace *messageTrace) error {
	submission := &Submission{Request: request, Size: request.SizeVT(), IsBulk: isBulk, receipts: receipts, completed: make(chan struct{}), trace: trace}
	if !v.runCycle(func(core *Core) { core.Forward(submission) }) {
		return ErrNotRunning
	}
	select {
	case <-v.stopped:
		return ErrNotRunning
	case <-submission.completed:
	}
	switch {
	case errors.Is(submission.Err, consensus.ErrNotWriter):
		return status.Errorf(codes.FailedPrecondition, "voter %s is not the writer of epoch %d", v.options.Config.Name, request.Epoch)
	case submission.Err != nil:
		return status.Error(codes.InvalidArgument, submission.Err.Error())
	default:
		return nil
	}
}

// sendRefusals is best effort: a forwarder that misses one learns the same from the next epoch-start batch.
func (v *Voter) sendRefusals(refusals []*peerpb.ForwardRefusal) {
	for _, refusal := range refusals {
		for stream := range v.forwardStreams {
			if peerpb.GetSessionKey(stream.session.Load()) == peerpb.GetSessionKey(refusal.Session) {
				trySend(stream.refusal, refusal)
			}
		}
	}
}
