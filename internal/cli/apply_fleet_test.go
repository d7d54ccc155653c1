package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestApplyConfirmsTheRevocationOfAnEarlierRun(t *testing.T) {
	shell := startTestShell(t)
	shell.runCommand("put policy/a/rule allow", "", exitSuccess)
	options := client.Options{Endpoints: strings.Split(shell.endpoint, ","), TLS: testtls.Current.NewClientConfig(auth.RoleAdministrator, "gateway")}
	agent, err := client.OpenMirror(testnode.NewContext(t), client.MirrorOptions{
		Endpoints: options.Endpoints, TLS: options.TLS, Prefixes: []string{"policy/a/"}, Agent: &client.AgentOptions{Name: "gateway"},
	})
	require.NoError(t, err)
	defer agent.Close()
	view, err := agent.GetView()
	require.NoError(t, err)
	agent.ReportActivation(client.Activation{Position: view.GetPosition(), ConsumerCount: 1})
	require.Eventually(t, func() bool { return agent.GetRegisteredConsumerCount() == 1 }, time.Minute, time.Millisecond)
	shell.runCommand("delete policy/a/rule", "", exitSuccess)

	output := shell.runCommand("apply --prefix policy/ --wait-fleet --timeout 3s "+writeTree(t, map[string]string{"b/rule": "allow"}), "", exitUnconfirmed)
	require.Contains(t, output, "gateway")
}
