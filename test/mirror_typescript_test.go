package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// The example needs "npm ci" in its directory.
func TestTypeScriptMirror(t *testing.T) {
	const directory = "../examples/typescript-mirror/"
	compiler := testnode.FindProgram(t, directory+"node_modules/.bin/tsc")
	c := startSecuredCluster(t)
	runProgram(t, "", compiler, "--project", directory)
	c.runScript(exitSuccess, "tidemark put policy/a first --wait-fleet")

	files := c.authority.GetFiles(auth.RoleClient, "policy-editor")
	command := exec.CommandContext(t.Context(), "node", directory+"build/main.js", c.replica.settings.Listen, "policy/")
	command.Env = append(os.Environ(), "TIDEMARK_TLS_CA="+files.CAFile, "TIDEMARK_TLS_CERT="+files.CertificateFile, "TIDEMARK_TLS_KEY="+files.KeyFile)
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	answers := json.NewDecoder(output)
	readKey := func(key string) (answer struct{ Value, Version, Error string }) {
		_, err := fmt.Fprintln(input, key)
		require.NoError(t, err)
		require.NoError(t, answers.Decode(&answer))
		return answer
	}
	waitForValue := func(expected string) {
		testnode.WaitUntil(t, "the mirror shows "+expected, func() bool { return readKey("policy/a").Value == expected })
	}

	waitForValue("first")
	require.Contains(t, readKey("other").Error, "outside the mirror's prefixes")
	for index := range 5 {
		c.runScript(exitSuccess, fmt.Sprint("tidemark put policy/a --wait-fleet ", index))
		require.Equal(t, fmt.Sprint(index), readKey("policy/a").Value)
	}
	c.runScript(exitSuccess, "tidemark put policy/short 1 --ttl 1s --wait-fleet; tidemark put policy/long 1 --ttl 1h; tidemark delete policy/a --wait-fleet")
	require.Equal(t, "0", readKey("policy/a").Version)
	time.Sleep(time.Second)
	require.Equal(t, "0", readKey("policy/short").Version)
	require.Equal(t, "1", readKey("policy/long").Value)

	c.runScript(exitSuccess, "tidemark admin permissions withdraw --client policy-editor")
	require.Regexp(t, "(?i)permission.denied", readKey("policy/a").Error)
	c.runScript(exitSuccess, "tidemark put policy/a again; tidemark admin permissions grant --client policy-editor --read policy/")
	waitForValue("again")

	c.replica.stopNode()
	time.Sleep(mirrorLeaseDuration)
	require.Contains(t, readKey("policy/a").Error, "lease has ended")
}
