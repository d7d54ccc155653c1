package etcd_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

func TestWriteThatTheFleetCannotConfirmNamesTheCause(t *testing.T) {
	_, client, ctx := startClient(t)
	_, err := client.Put(metadata.AppendToOutgoingContext(ctx, "wait-fleet-regions", "absent"), "key", "value")
	require.ErrorContains(t, err, "the fleet cannot confirm it")
	require.Equal(t, codes.Aborted, status.Code(err))
}

func TestWriteWithTooManyRegionsNamesTheLimit(t *testing.T) {
	_, client, ctx := startClient(t)
	ctx = metadata.AppendToOutgoingContext(ctx, "wait-fleet-regions", strings.Repeat("region,", 64)+"region")
	_, putError := client.Put(ctx, "key", "value")
	_, revokeError := client.Revoke(ctx, 1)
	for _, err := range []error{putError, revokeError} {
		require.ErrorContains(t, err, "it names 65 regions; the limit is 64")
		require.Equal(t, codes.InvalidArgument, status.Code(err))
	}
}
