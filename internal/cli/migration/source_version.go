package migration

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// checkProgressSupport reports whether source answers a watch's progress request, and only after the events up to that revision.
func checkProgressSupport(ctx context.Context, source *clientv3.Client, timeout time.Duration) (isSupported bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := pb.NewMaintenanceClient(source.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
	switch status.Code(err) {
	case codes.OK:
		return hasReliableProgress(response.Version), nil
	case codes.PermissionDenied: // etcd 3.4.30 and 3.5.12 did not restrict this call yet.
		return true, nil
	case codes.Unimplemented:
		return false, nil
	default:
		return false, convertStreamError(fmt.Errorf("read its version: %w", err))
	}
}

// hasReliableProgress is false before etcd 3.4.25 and 3.5.8, whose answer can precede events, and
// before 3.4.31 and 3.5.13, which can omit it. It is also false for a pre-release or an unknown version.
func hasReliableProgress(version string) bool {
	var major, minor, patch int
	if _, err := fmt.Sscanf(version+"\n", "%d.%d.%d\n", &major, &minor, &patch); err != nil {
		return false
	}
	return major == 3 && minor == 4 && patch >= 31 || slices.Compare([]int{major, minor, patch}, []int{3, 5, 13}) >= 0
}
