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

// watchSupport describes the watches of an etcd release.
type watchSupport struct {
	// hasProgress means that etcd answers a progress request, and only after the events up to that revision.
	hasProgress bool
	// hasCompactedDeletes means that a watch receives the deletes of the revision at which etcd was compacted.
	hasCompactedDeletes bool
}

func checkWatchSupport(ctx context.Context, source *clientv3.Client, timeout time.Duration) (watchSupport, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := pb.NewMaintenanceClient(source.ActiveConnection()).Status(ctx, &pb.StatusRequest{})
	switch status.Code(err) {
	case codes.OK:
		return watchSupport{hasProgress: hasReliableProgress(response.Version), hasCompactedDeletes: keepsCompactedDeletes(response.Version)}, nil
	case codes.PermissionDenied: // etcd 3.4.30 and 3.5.12 did not restrict this call yet.
		return watchSupport{hasProgress: true}, nil
	case codes.Unimplemented:
		return watchSupport{}, nil
	default:
		return watchSupport{}, convertStreamError(fmt.Errorf("read its version: %w", err))
	}
}

// hasReliableProgress is false before etcd 3.4.25 and 3.5.8, whose answer can precede events, and
// before 3.4.31 and 3.5.13, which can omit it. It is also false for a pre-release or an unknown version.
func hasReliableProgress(version string) bool {
	major, minor, patch := parseVersion(version)
	return major == 3 && minor == 4 && patch >= 31 || slices.Compare([]int{major, minor, patch}, []int{3, 5, 13}) >= 0
}

func keepsCompactedDeletes(version string) bool {
	major, minor, patch := parseVersion(version)
	return slices.Compare([]int{major, minor, patch}, []int{3, 5, 16}) >= 0
}

// parseVersion returns zeros for a pre-release or an unknown version.
func parseVersion(version string) (major, minor, patch int) {
	if _, err := fmt.Sscanf(version+"\n", "%d.%d.%d\n", &major, &minor, &patch); err != nil {
		return 0, 0, 0
	}
	return major, minor, patch
}
