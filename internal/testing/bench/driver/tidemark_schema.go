package driver

import (
	"context"
	"net"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
)

func (l *localTidemark) setPolicySchema(ctx context.Context) error {
	network := transport.Network{Dialer: new(net.Dialer), TLS: l.credentials.TLS}
	return admin.Call(ctx, network, []string{l.nodes[0].Address}, func(voters peerpb.AdminClient) error {
		_, err := voters.SetSchema(ctx, &peerpb.SetSchemaRequest{Prefix: []byte(workload.KeyPrefix), Document: []byte(workload.PolicySchema)})
		return err
	})
}
