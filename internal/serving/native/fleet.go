package native

import (
	"context"
	"fmt"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// WaitFleet implements api.TidemarkServer.
func (s *Server) WaitFleet(ctx context.Context, request *api.WaitFleetRequest) (*api.FleetConfirmation, error) {
	keys, err := convertFleetKeys(request)
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	result, err := s.service.WaitFleet(ctx, service.FleetRequest{
		FleetOptions: convertFleetOptions(request.Options), ClusterID: request.ClusterId, Cursor: request.Cursor, IsCursorOnly: request.CursorOnly, Keys: keys,
		IgnoresAgents: request.IgnoreAgents,
	})
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	return convertConfirmation(request.Cursor, result), nil
}

// maxFleetKeyCount admits the keys of the largest transaction.
const maxFleetKeyCount = 10_000

func convertFleetKeys(request *api.WaitFleetRequest) (ranges []kv.Range, _ error) {
	count := len(request.Keys) + len(request.Prefixes)
	if count > maxFleetKeyCount {
		return nil, fmt.Errorf("%w: it has %d keys and prefixes; the limit is %d", service.ErrInvalid, count, maxFleetKeyCount)
	}
	for _, key := range request.Keys {
		ranges = append(ranges, kv.Range{Key: key})
	}
	for _, prefix := range request.Prefixes {
		ranges = append(ranges, kv.NewPrefixRange(prefix))
	}
	for _, keys := range ranges {
		if err := keys.Validate(); err != nil {
			return nil, fmt.Errorf("%w: %w", service.ErrInvalid, err)
		}
	}
	return ranges, nil
}

func convertFleetOptions(options *api.FleetOptions) service.FleetOptions {
	return service.FleetOptions{Regions: options.GetRegions(), Timeout: convertMilliseconds(options.GetTimeoutMs()), AcceptsExpired: options.GetAcceptExpired()}
}

func convertConfirmation(cursor uint64, result roster.Result) *api.FleetConfirmation {
	confirmation := &api.FleetConfirmation{
		Cursor: cursor, Confirmed: result.Err == nil, ConfirmedCount: uint32(result.ConfirmedCount), Fenced: result.Fenced, Unconfirmed: result.Unconfirmed,
		ExpiredCount: uint64(result.ExpiredCount), Expired: result.Expired,
		AgentCount: uint32(result.AgentCount), ConfirmedAgentCount: uint32(result.ConfirmedAgentCount),
	}
	for _, agent := range result.Agents {
		confirmation.Agents = append(confirmation.Agents, &api.AgentConfirmation{Name: agent.Name, Region: agent.Region, State: agent.State.String(), Reason: agent.Reason})
	}
	for _, region := range result.Regions {
		confirmation.Regions = append(confirmation.Regions, &api.RegionConfirmation{
			Region: region.Region, FencedCount: uint64(region.FencedCount),
			ExpiredCount: uint64(region.ExpiredCount), UnconfirmedCount: uint64(region.UnconfirmedCount),
		})
	}
	if result.Err != nil {
		confirmation.Reason = result.Err.Error()
	}
	return confirmation
}
