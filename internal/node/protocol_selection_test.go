package node_test

import (
	"crypto/tls"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestProxyThatOffersBothProtocolsGetsHTTP2OnTheGRPCAddress(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	tlsConfig := c.issueCredentials(auth.RoleClient, "proxy").NewClientConfig(auth.RoleReplica)
	tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	connection, err := tls.Dial("tcp", c.replica.Listen, tlsConfig)
	require.NoError(t, err)
	defer connection.Close()
	protocol := connection.ConnectionState().NegotiatedProtocol
	if protocol != "h2" {
		err = fmt.Errorf("the node selected %s", protocol)
	}
	knownbug.ExpectFailure(t, "K369", err, "selected http/1.1")
}
