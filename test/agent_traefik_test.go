package test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// K838.
func TestDefinitionThatTraefikSkipsFailsTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	traefik := c.startTraefik()
	c.allowUsers("admin", "revoked")
	const key = traefikPrefix + "block.yml"
	c.requireRejected("put "+key+` 'http: {routers: {admin: {rule: "Path(\"/block\")", service: noop@internal}}}'`, "traefik-agent", "http.routers.admin differs")
	c.requireRejected("put "+key+" 'http: {routers: {block@edge: {rule: Invalid, service: noop@internal}}}'", "Traefik rejects the router", "error while parsing rule")
	c.requireRejected(revokeInTraefik("revoked"), "block@edge")
	require.Equal(t, "deny", traefik.getDecision("revoked"))
	c.runScript(exitSuccess, "tidemark delete "+key+" --wait-fleet")

	// These errors appear only in Traefik's log.
	c.requireRejected("put "+key+" 'tcp: {routers: {db: {rule: HostSNI(`*`), entryPoints: [web], service: db}}, "+
		"services: {db: {loadBalancer: {servers: [{address: 127.0.0.1}]}}}}'", "tcp.services.db", "missing port")
	output := c.runScript(exitSuccess, "tidemark put "+key+" 'http: {routers: {shop: {rule: Host(`shop.invalid`), service: noop@internal, tls: {certResolver: missing}}}}' --wait-fleet || true")
	var err error
	if strings.Contains(output, "1 of 1 agents") {
		err = errors.New("a router with an unknown certResolver is confirmed")
	}
	knownbug.ExpectFailure(t, "K838", err, "is confirmed")
}

// K1124.
func TestTraefikSettingsDoNotSkipTheCheckOfRouters(t *testing.T) {
	for name, testCase := range map[string]struct{ setting, problem string }{
		"rule syntax": {"core: {defaultRuleSyntax: v2}\napi:\n", "Traefik rejects the router"},
		"base path":   {"api:\n  basePath: /traefik\n", "set TRAEFIK_API_BASE_PATH"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSecuredCluster(t)
			c.startTraefik("api:\n", testCase.setting)
			c.runScript(exitSuccess, "tidemark put "+traefikPrefix+"block.yml 'http: {routers: {block: {rule: Invalid, service: noop@internal}}}'")
			testnode.WaitUntil(t, "the agent reports: "+testCase.problem, func() bool {
				return strings.Contains(c.runScript(exitSuccess, "tidemark fleet"), testCase.problem)
			})
		})
	}
}
