package etcd

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// The keys of gRPC metadata, which carries what etcd's messages have no field for.
const (
	waitFleetKey        = "wait-fleet"
	waitFleetRegionsKey = "wait-fleet-regions"
	acceptExpiredKey    = "wait-fleet-accept-expired"
	confirmedCountKey   = "fleet-confirmed-count"
	expiredCountKey     = "fleet-expired-count"
	staleKey            = "stale"
)

// parseFleetOptions returns nil if the call asks for no confirmation.
func parseFleetOptions(ctx context.Context) (*service.FleetOptions, error) {
	var regions []string
	for _, list := range metadata.ValueFromIncomingContext(ctx, waitFleetRegionsKey) {
		for region := range strings.SplitSeq(list, ",") {
			regions = append(regions, strings.TrimSpace(region))
		}
	}
	isRequested, requestErr := parseFlag(ctx, waitFleetKey)
	acceptsExpired, acceptErr := parseFlag(ctx, acceptExpiredKey)
	if err := cmp.Or(requestErr, acceptErr); err != nil || !isRequested && len(regions) == 0 {
		return nil, err
	}
	options := &service.FleetOptions{Regions: regions, AcceptsExpired: acceptsExpired}
	if err := options.CheckRegionCount(); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "metadata %s: %v", waitFleetRegionsKey, err)
	}
	return options, nil
}

// parseFlag reports whether some value of the metadata with key is true.
func parseFlag(ctx context.Context, key string) (isSet bool, err error) {
	for _, text := range metadata.ValueFromIncomingContext(ctx, key) {
		value, err := strconv.ParseBool(text)
		if err != nil {
			return false, status.Errorf(codes.InvalidArgument, "metadata %s is %q, expected true or false", key, text)
		}
		isSet = isSet || value
	}
	return isSet, nil
}

// confirmWrite fails the call unless the fleet confirms, since most etcd clients hide a response's metadata.
func (a *adapter) confirmWrite(ctx context.Context, cursor uint64, request *service.WriteRequest) error {
	if request.WaitFleet == nil {
		return nil
	}
	return reportConfirmation(ctx, cursor, a.service.ConfirmWrite(ctx, cursor, request.Transaction, *request.WaitFleet))
}

// confirmStateChange is confirmWrite for a write that can take effect without a new cursor, which every node may have reported already.
func (a *adapter) confirmStateChange(ctx context.Context, cursor uint64, options *service.FleetOptions) error {
	if options == nil {
		return nil
	}
	result, err := a.service.WaitFleet(ctx, service.FleetRequest{FleetOptions: *options, Cursor: cursor})
	result.Err = cmp.Or(err, result.Err)
	return reportConfirmation(ctx, cursor, result)
}

func reportConfirmation(ctx context.Context, cursor uint64, result roster.Result) error {
	if result.Err != nil {
		return newAmbiguousError("the write was saved at revision %d, but %v", cursor, result.Err)
	}
	return grpc.SetHeader(ctx, metadata.Pairs(confirmedCountKey, strconv.Itoa(result.ConfirmedCount), expiredCountKey, strconv.Itoa(result.ExpiredCount)))
}

// markStale adds nothing to the response of a live node.
func markStale(ctx context.Context, header service.Header) {
	if header.IsStale() {
		_ = grpc.SetHeader(ctx, metadata.Pairs(staleKey, "true")) // It fails only on a stream that has sent its header.
	}
}
