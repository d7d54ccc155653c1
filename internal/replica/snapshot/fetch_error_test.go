package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

type denyingSource struct{ singleSource }

func (denyingSource) ReadValues(peerpb.Replication_ReadValuesServer) error {
	return status.Error(codes.PermissionDenied, "the voter has no slot")
}

func TestFetchErrorDoesNotCarryTheStatusOfAPeer(t *testing.T) {
	runWithJoiner(t, 1, 1<<10, func(t *testing.T, f *transferFixture) {
		f.startServer(denyingSource{f.source})
		f.pool = transport.NewPool(transport.Network{Dialer: f})
		defer f.pool.Close()
		err := f.fetchAllValues()
		require.ErrorContains(t, err, "the voter has no slot")
		_, isStatus := status.FromError(err)
		require.False(t, isStatus, "the reader would get code %v", status.Code(err))
	})
}
