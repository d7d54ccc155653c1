package chart

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const (
	chartPath       = "../../deploy/helm/tidemark"
	progressTimeout = time.Minute
	// podMonitorSchemaPath is written by .ci/install-kubernetes.
	podMonitorSchemaPath = "../../.tools/kubernetes/podmonitors.yaml"
)

// apiServer is a real kube-apiserver, without controllers and nodes.
type apiServer struct {
	t                  *testing.T
	address, directory string
}

func waitUntil(t *testing.T, description string, checkCondition func() error) {
	t.Helper()
	deadline := time.Now().Add(progressTimeout)
	for err := checkCondition(); err != nil; err = checkCondition() {
		require.True(t, time.Now().Before(deadline), "timeout before: %s: %v", description, err)
		time.Sleep(100 * time.Millisecond)
	}
}

func writeFile(t *testing.T, path string, content []byte) string {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func startAPIServer(t *testing.T) *apiServer {
	s := &apiServer{t: t, address: testnode.ReserveAddress(t), directory: t.TempDir()}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	keyPath := writeFile(t, filepath.Join(s.directory, "key.pem"), pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}))
	token := rand.Text()
	tokensPath := writeFile(t, filepath.Join(s.directory, "tokens.csv"), []byte(token+",admin,admin,system:masters\n"))
	host, port, err := net.SplitHostPort(s.address)
	require.NoError(t, err)
	testnode.StartProgram(t, "kube-apiserver", "--etcd-servers=http://"+testnode.StartEtcd(t), "--cert-dir="+s.directory,
		"--bind-address="+host, "--advertise-address="+host, "--secure-port="+port, "--permit-address-sharing", "--endpoint-reconciler-type=none",
		"--service-cluster-ip-range=10.96.0.0/16", "--authorization-mode=RBAC", "--token-auth-file="+tokensPath,
		"--service-account-issuer=https://"+s.address, "--service-account-key-file="+keyPath, "--service-account-signing-key-file="+keyPath)
	writeFile(t, filepath.Join(s.directory, ".kube/config"), fmt.Appendf(nil, `{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": "https://%s", "certificate-authority": %q}}],
		"users": [{"name": "test", "user": {"token": %q}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}`, s.address, s.getCAPath(), token))
	waitUntil(t, "the API server is ready", func() error {
		_, err := s.tryProgram("", "kubectl", "get", "--raw=/readyz")
		return err
	})
	s.runKubectl("", "create", "--filename", podMonitorSchemaPath)
	s.runKubectl("", "wait", "--for=condition=Established", "--filename", podMonitorSchemaPath)
	return s
}

func (s *apiServer) getCAPath() string { return filepath.Join(s.directory, "apiserver.crt") }

// tryProgram runs helm or kubectl, whose configuration names only this server.
func (s *apiServer) tryProgram(input, name string, arguments ...string) (string, error) {
	command := exec.CommandContext(s.t.Context(), testnode.FindProgram(s.t, name), arguments...)
	var errorOutput bytes.Buffer
	command.Env, command.Stdin, command.Stderr = []string{"HOME=" + s.directory}, strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %q: %w: %s", name, arguments, err, &errorOutput)
	}
	return string(output), err
}

func (s *apiServer) runKubectl(input string, arguments ...string) string {
	s.t.Helper()
	output, err := s.tryProgram(input, "kubectl", arguments...)
	require.NoError(s.t, err)
	return output
}

func (s *apiServer) runHelm(arguments ...string) string {
	s.t.Helper()
	output, err := s.tryProgram("", "helm", arguments...)
	require.NoError(s.t, err)
	return output
}

func (s *apiServer) getObject(result any, namespace, kind, name string) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.runKubectl("", "get", "--namespace", namespace, kind, name, "--output=json")), result))
}

func (s *apiServer) createObjects(namespace string, objects ...map[string]any) string {
	s.t.Helper()
	list, err := json.Marshal(map[string]any{"apiVersion": "v1", "kind": "List", "items": objects})
	require.NoError(s.t, err)
	return s.runKubectl(string(list), "create", "--namespace", namespace, "--filename=-", "--output=json")
}

// newObject returns an object of the core API group with one further field.
func newObject(kind, name, field string, value any) map[string]any {
	return map[string]any{"apiVersion": "v1", "kind": kind, "metadata": map[string]any{"name": name}, field: value}
}

// createNamespace enforces the strictest Pod Security Standard, and adds the objects that controllers would.
func (s *apiServer) createNamespace(name string) {
	authority, err := os.ReadFile(s.getCAPath())
	require.NoError(s.t, err)
	labels := map[string]string{"pod-security.kubernetes.io/enforce": "restricted"}
	s.createObjects(name, newObject("Namespace", name, "metadata", map[string]any{"name": name, "labels": labels}),
		newObject("ServiceAccount", "default", "secrets", nil),
		newObject("ConfigMap", "kube-root-ca.crt", "data", map[string]string{"ca.crt": string(authority)}))
}
