package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestTwoClientsUseTheSameRequestIDs(t *testing.T) {
	authority := testtls.NewAuthority(t.TempDir(), "[[grants]]\nclient = '*'\nread = ['']\nwrite = ['']\n")
	node := testnode.Start(t, testnode.Options{Authority: authority})
	connectClient := func(name string) Endpoint {
		return NewNodeEndpoint(name, node.Connect(t, authority.NewClientConfig(auth.RoleClient, name)))
	}
	workload := Workload{WriterCount: 4, OtherClient: new(connectClient("search")), ReadInterval: retryDelay, ValueSize: 64, IsExclusive: true}
	run, err := Start(t.Context(), workload, []Endpoint{connectClient("billing")})
	require.NoError(t, err)
	testnode.WaitUntil(t, "200 writes are saved", func() bool { return run.GetSavedCount() >= 200 })

	report := Check(run.Finish(testnode.Timeout))
	require.Zero(t, report.GetViolationCount(), "%v", report)
}
