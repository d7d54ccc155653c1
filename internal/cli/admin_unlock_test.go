package cli

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
)

func TestClientTakesHalfOfTheLocksAndAnAdministratorRemovesThem(t *testing.T) {
	shell := startVoterShell(t)
	shell.runCommand("admin permissions grant --client locker --write access/billing/", "", exitSuccess)
	connection, err := transport.Network{Dialer: new(net.Dialer), TLS: testtls.Current.NewClientConfig(auth.RoleClient, "locker")}.Connect(shell.endpoint)
	require.NoError(t, err)
	defer connection.Close()
	lockPrefixes := func(count int) api.Outcome {
		request := new(api.TransactRequest)
		for index := range count {
			prefix := fmt.Appendf(nil, "access/billing/%s/%d/", strings.Repeat("x", 300), index)
			request.Operations = append(request.Operations, &api.Operation{Type: api.OperationType_OPERATION_TYPE_LOCK_PREFIX, Key: prefix})
		}
		response, err := api.NewTidemarkClient(connection).Transact(testnode.NewContext(t), request)
		require.NoError(t, err)
		return response.Outcome
	}
	require.Equal(t, api.Outcome_OUTCOME_SAVED, lockPrefixes(32))
	require.Equal(t, api.Outcome_OUTCOME_REFUSED, lockPrefixes(33))
	require.Contains(t, shell.runCommand("admin permissions audit", "", exitSuccess), `client "locker": lock prefix "access/billing/x`)

	shell.runCommand("admin permissions grant --client locker --write own/", "", exitSuccess)
	ownLock := &api.Operation{Type: api.OperationType_OPERATION_TYPE_LOCK_PREFIX, Key: []byte("own/")}
	response, err := api.NewTidemarkClient(connection).Transact(testnode.NewContext(t), &api.TransactRequest{Operations: []*api.Operation{ownLock}})
	require.NoError(t, err)
	require.Equal(t, api.Outcome_OUTCOME_SAVED, response.Outcome, "another client may hold the locks under the first prefix")

	putLine := "put access/billing/" + strings.Repeat("x", 300) + "/31/rule deny"
	require.Contains(t, shell.runCommand(putLine, "", exitRefused), "admin unlock")
	shell.runCommand("admin unlock access/billing/", "", exitSuccess)
	shell.runCommand(putLine, "", exitSuccess)
}
