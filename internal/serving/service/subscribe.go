package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/agenthost"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// prefixOverhead estimates the memory of one prefix of a mirror, without its bytes.
	prefixOverhead = 192
	// certificateMoveTime is how long before its certificate expires a mirror is asked for a new stream. The expiry closes
	// the connection, after which the mirror could not surrender its lease.
	certificateMoveTime = 5 * time.Second
	// snapshotFetchTimeout ends a stream before its mirror takes the node for dead.
	snapshotFetchTimeout = 2 * time.Second
)

// MirrorStream is a Subscribe call. One goroutine receives while another sends.
type MirrorStream interface {
	// ReceiveRequest must return when the call ends.
	ReceiveRequest() (*api.SubscribeRequest, error)
	SendResponse(*mirroring.Response) error
}

// RunSubscription serves one mirror, and returns the error that ends its stream, or nil.
func (s *Service) RunSubscription(ctx context.Context, stream MirrorStream) error {
	ready := syncutil.NewWakeup()
	addresses := &addressAnnouncer{service: s}
	subscription, err := s.openSubscription(ctx, stream, addresses, ready.Notify)
	if err != nil {
		return ignoreEOF(err)
	}
	defer subscription.Close()
	agent := s.agents.NewSession(subscription, peerpb.FormatOwner(s.options.Permissions.GetAccess(ctx).GetClient()))
	defer agent.Close()
	go func() {
		for {
			request, err := stream.ReceiveRequest()
			if err == nil {
				subscription.Receive(request)
				err = agent.Receive(request.Agent)
			}
			if err != nil {
				subscription.End(err)
				return
			}
		}
	}()
	moveDelay := time.Until(auth.GetExpiryTime(ctx).Add(-certificateMoveTime))
	if moveDelay > 0 {
		defer time.AfterFunc(moveDelay, func() { subscription.RequestMove("the certificate of this connection expires soon") }).Stop()
	}
	for err == nil {
		<-ready
		err = s.sendResponses(ctx, subscription, agent, addresses, stream)
	}
	return ignoreEOF(err)
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// openSubscription takes the first request, and sends the first response.
func (s *Service) openSubscription(ctx context.Context, stream MirrorStream, addresses *addressAnnouncer, notify func()) (*mirroring.Subscription, error) {
	request, err := stream.ReceiveRequest()
	if err != nil {
		return nil, err
	}
	prefixes, err := mirroring.NormalizePrefixes(request.Start.GetPrefixes())
	if err = cmp.Or(err, s.CheckServing()); err != nil {
		return nil, err
	}
	first := new(mirroring.Response)
	first.Message.StaleReason, first.Message.ClusterId = s.GetServingState().StaleReason, s.GetHeader().ClusterID
	first.Message.NodeAddresses = addresses.takeChanged(0)
	if err := stream.SendResponse(first); err != nil {
		return nil, err
	}
	size := 0
	for _, prefix := range prefixes {
		size += 2*len(prefix) + prefixOverhead
	}
	grant, err := s.options.Admission.Watches.TryAcquire(admission.GetCall(ctx).GetClient(), int64(1+size/keySizePerWatch))
	if err != nil {
		return nil, err
	}
	checker := &grantChecker{access: s.options.Permissions.GetAccess(ctx), prefixes: prefixes}
	subscription, err := s.mirrors.Open(request, mirroring.Caller{
		Client: admission.GetCall(ctx).GetClient(), CheckGrants: checker.checkGrants, Notify: notify, Release: grant.Release,
	})
	if err != nil {
		grant.Release()
	}
	return subscription, err
}

// grantChecker checks a mirror's prefixes again only when the rights of its own caller have changed.
type grantChecker struct {
	access   auth.Access
	prefixes [][]byte
	allowed  *access.Rights
}

func (c *grantChecker) checkGrants() error {
	rights, prefixes := c.access.GetRights(), c.prefixes
	if c.allowed != nil && *rights == *c.allowed {
		prefixes = prefixes[:1] // Rights leaves out the membership of a voter.
	}
	for _, prefix := range prefixes {
		if err := c.access.CheckRead(kv.NewPrefixRange(prefix)); err != nil {
			return err
		}
	}
	c.allowed = rights
	return nil
}

// sendResponses returns nil when the subscription has nothing more to send. Snapshots take turns with other bulk work, so changes go first.
func (s *Service) sendResponses(ctx context.Context, subscription *mirroring.Subscription, agent *agenthost.Session, addresses *addressAnnouncer, stream MirrorStream) error {
	work := admission.StartBulkWork(ctx)
	defer work.Finish()
	for {
		response, err := subscription.TakeResponse()
		if missing, isMissing := errors.AsType[*mirroring.MissingValuesError](err); isMissing {
			err, response = s.fetchSnapshotValues(ctx, missing), &mirroring.Response{IsEmpty: true}
		}
		if err != nil || response == nil {
			return err
		}
		if response.Message.MoveReason != "" {
			response.Message.NodeAddresses = addresses.selectOthers()
		} else if response.Message.Renewal != nil {
			response.Message.NodeAddresses = addresses.takeChanged(addressRefreshInterval)
		}
		if !response.IsEmpty {
			response.Message.AgentStatus = agent.TakeStatus()
			if err := stream.SendResponse(response); err != nil {
				return err
			}
		}
		if response.IsLast {
			return nil
		}
		work.AddCost(response.BulkCost)
	}
}

func (s *Service) fetchSnapshotValues(ctx context.Context, missing *mirroring.MissingValuesError) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotFetchTimeout)
	defer cancel()
	err := cmp.Or(s.options.FetchValues(ctx, missing.References), ctx.Err())
	if err != nil {
		return fmt.Errorf("%w: %w, and cannot fetch them: %s", ErrUnavailable, missing, err.Error())
	}
	return nil
}
