package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// K838.
func TestDefinitionThatTraefikSkipsFailsTheConfirmation(t *testing.T) {
	c := startSecuredCluster(t)
	traefik := c.startTraefik("traefik-agent", traefikPrefix)
	c.allowUsers("admin", "revoked")
	const key = traefikPrefix + "block.yml"
	c.requireRejected("put "+key+` 'http: {routers: {admin: {rule: "Path(\"/block\")", service: noop@internal}}}'`, "traefik-agent", "http.routers.admin differs")
	c.requireRejected("put "+key+" 'http: {routers: {block@edge: {rule: Invalid, service: noop@internal}}}'", "Traefik rejects the router", "error while parsing rule")
	c.requireRejected(revokeInTraefik("revoked"), "block@edge")
	require.Equal(t, "deny", traefik.getDecision("revoked"))
	c.runScript(exitSuccess, "tidemark delete "+key+" --wait-fleet")
}
