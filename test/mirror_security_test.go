package test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/client/credentials"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func (c *securedCluster) getMirrorOptions(clientName string, prefixes ...string) client.MirrorOptions {
	return client.MirrorOptions{Endpoints: []string{c.replica.settings.Listen}, TLS: c.authority.NewClientConfig(auth.RoleClient, clientName), Prefixes: prefixes}
}

// The third hazard of I18.
func TestMirrorThatLosesOneGrantFailsEveryRead(t *testing.T) {
	c := startSecuredCluster(t)
	options := c.getMirrorOptions("gateway", "allow/", "deny/")
	c.runScript(exitSuccess, "tidemark admin permissions grant --client gateway --read allow/")
	_, err := client.OpenMirror(testnode.NewContext(t), options)
	require.ErrorIs(t, err, client.ErrPermissionDenied)

	c.runScript(exitSuccess, "tidemark put allow/a 1; tidemark put deny/a 1; tidemark admin permissions grant --client gateway --read deny/")
	mirror := openMirror(t, options)
	c.runScript(exitSuccess, "tidemark admin permissions withdraw --client gateway --read deny/")
	for _, key := range []string{"allow/a", "deny/a", "deny/absent"} {
		_, err = mirror.Get(key)
		require.ErrorIs(t, err, client.ErrPermissionDenied)
	}

	c.runScript(exitSuccess, "tidemark admin permissions grant --client gateway --read deny/")
	testnode.WaitUntil(t, "the mirror answers again", func() bool {
		result, err := mirror.Get("deny/a")
		require.True(t, result.Version != 0 || errors.Is(err, client.ErrPermissionDenied), err)
		return err == nil
	})
}

func TestMirrorOutlivesItsCertificate(t *testing.T) {
	const lifetime = 6 * time.Second
	c := startSecuredCluster(t)
	files := c.authority.IssueFiles(auth.RoleClient, "policy-editor", lifetime)
	tlsConfig, err := credentials.LoadFiles(files.CAFile, files.CertificateFile, files.KeyFile)
	require.NoError(t, err)
	mirror := openMirror(t, client.MirrorOptions{Endpoints: []string{c.replica.settings.Listen}, TLS: tlsConfig, Prefixes: []string{"policy/"}})
	defer forbidRefusals(t, mirror)()
	c.authority.IssueFiles(auth.RoleClient, "policy-editor", time.Hour)

	time.Sleep(lifetime + mirrorLeaseDuration)
	c.runScript(exitSuccess, "tidemark put policy/key renewed --wait-fleet")
	result, err := mirror.Get("policy/key")
	require.NoError(t, err)
	require.Equal(t, "renewed", string(result.Value))
}
