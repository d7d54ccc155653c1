package test

import (
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

var runsApplications = flag.Bool("applications", false, "run kube-apiserver, Patroni and etcd3gw, which must be installed")

const applicationTimeout = 3 * time.Minute

// Each function in applications starts unmodified software, and returns what checks it after the failover.
func TestEtcdApplicationsSurviveAKilledWriter(t *testing.T) {
	// longestTTL is that of the leases which must be renewed through the new writer.
	applications, longestTTL := []func(*testing.T, string) func(){startLock, startElection}, 5*time.Second
	if *runsApplications {
		applications, longestTTL = append(applications, startKubernetes, startPatroni, startEtcd3gw), 20*time.Second
	}
	s := startCluster(t, devcluster.Options{})
	var checks []func()
	for _, start := range applications {
		checks = append(checks, start(t, s.getNode(farthestRegion+"-replica-1").Address))
	}
	s.injectAction(devcluster.ActionKill, devcluster.TargetWriter)
	time.Sleep(longestTTL + 3*time.Second)
	for _, check := range checks {
		check()
	}
}

// application is a program that runs in the background.
type application struct {
	t       *testing.T
	command *exec.Cmd
	logPath string
}

func startApplication(t *testing.T, name string, arguments ...string) *application {
	log, err := os.CreateTemp(t.ArtifactDir(), filepath.Base(name)+"-*.log")
	require.NoError(t, err)
	defer log.Close()
	a := &application{t: t, command: exec.CommandContext(t.Context(), testnode.FindProgram(t, name), arguments...), logPath: log.Name()}
	a.command.Dir, a.command.Stdout, a.command.Stderr, a.command.WaitDelay = "/", log, log, 10*time.Second
	a.command.Cancel = func() error { return a.command.Process.Signal(syscall.SIGTERM) } // Patroni then stops PostgreSQL.
	require.NoError(t, a.command.Start())
	t.Cleanup(func() {
		if _ = a.command.Wait(); t.Failed() {
			output := a.readOutput()
			t.Logf("the output of %s ends with:\n%s", name, output[max(0, len(output)-2048):])
		}
	})
	return a
}

func (a *application) readOutput() string {
	output, _ := os.ReadFile(a.logPath) // An error fails the check of the text.
	return string(output)
}

func (a *application) waitForOutput(text string) {
	a.t.Helper()
	require.Eventually(a.t, func() bool { return strings.Contains(a.readOutput(), text) }, applicationTimeout, 100*time.Millisecond, "%v never printed %q", a.command, text)
}

func startLock(t *testing.T, address string) func() {
	return startCompetitors(t, address, "mutex/", "lock", "mutex", "--ttl=5")
}

func startElection(t *testing.T, address string) func() {
	return startCompetitors(t, address, "election/", "elect", "election", "candidate")
}

// startCompetitors runs one etcdctl command twice. The second must win only after the first has ended.
func startCompetitors(t *testing.T, address, keyPrefix string, arguments ...string) func() {
	arguments = append(arguments, "--endpoints="+address, "--dial-timeout=30s")
	first := startApplication(t, "etcdctl", arguments...)
	first.waitForOutput(keyPrefix)
	second := startApplication(t, "etcdctl", arguments...)
	testnode.WaitUntil(t, "both have a key", func() bool {
		return strings.Count(runProgram(t, "", executable, "list", keyPrefix, "--endpoint", address), keyPrefix) == 2
	})
	return func() {
		require.NotContains(t, second.readOutput(), keyPrefix)
		signal := syscall.SIGKILL
		if arguments[0] == "elect" { // Its TTL is a minute, so it resigns instead.
			signal = syscall.SIGTERM
		}
		require.NoError(t, first.command.Process.Signal(signal))
		second.waitForOutput(keyPrefix)
	}
}

func startKubernetes(t *testing.T, address string) func() {
	directory, serverAddress := t.TempDir(), testnode.ReserveAddress(t)
	host, port, _ := net.SplitHostPort(serverAddress)
	keyPath, tokensPath := filepath.Join(directory, "key.pem"), filepath.Join(directory, "tokens.csv")
	runProgram(t, "", "openssl", "genrsa", "-out", keyPath)
	require.NoError(t, os.WriteFile(tokensPath, []byte("test-token,test,1,system:masters\n"), 0o600))
	startApplication(t, "kube-apiserver", "--etcd-servers=http://"+address, "--bind-address="+host, "--advertise-address="+host, "--secure-port="+port,
		"--endpoint-reconciler-type=none", "--permit-address-sharing", "--cert-dir="+directory, "--token-auth-file="+tokensPath, "--service-cluster-ip-range=10.0.0.0/24",
		"--service-account-issuer=test", "--service-account-key-file="+keyPath, "--service-account-signing-key-file="+keyPath, "--event-ttl=15s")
	buildArguments := func(arguments string) []string {
		return append(strings.Fields(arguments), "--server=https://"+serverAddress,
			"--kubeconfig=/dev/null", "--token=test-token", "--insecure-skip-tls-verify", "--cache-dir="+directory)
	}
	runKubectl := func(input, arguments string) string {
		return runProgram(t, input, "kubectl", buildArguments(arguments)...)
	}
	require.Eventually(t, func() bool {
		return exec.CommandContext(t.Context(), "kubectl", buildArguments("get --raw /readyz")...).Run() == nil
	}, applicationTimeout, time.Second)
	runKubectl("", "create namespace test")
	runKubectl("", "-n test create configmap before")
	runKubectl(`{"apiVersion": "v1", "kind": "Event", "metadata": {"name": "expiring"}, "involvedObject": {"namespace": "test"}}`, "-n test create -f -")
	require.Equal(t, "event/expiring\n", runKubectl("", "-n test get events -o name"))
	watch := startApplication(t, "kubectl", buildArguments("-n test get configmaps --watch -o name")...)
	watch.waitForOutput("configmap/before")
	return func() {
		runKubectl("", "-n test create configmap after")
		watch.waitForOutput("configmap/after")
		runKubectl("", "-n test delete configmap before")
		require.Equal(t, "configmap/after\n", runKubectl("", "-n test get configmaps,events -o name"))
	}
}

const patroniConfig = `scope: test
name: %[1]s
restapi: {listen: "%[3]s"}
etcd3: {host: "%[2]s"}
bootstrap:
  dcs: {ttl: 20, loop_wait: 2, retry_timeout: 8}
postgresql:
  listen: "%[4]s"
  data_dir: %[5]s/%[1]s
  pgpass: %[5]s/%[1]s.pgpass
  parameters: {unix_socket_directories: "", fsync: "off"}
  authentication: {superuser: {username: postgres}, replication: {username: replicator}}
`

func startPatroni(t *testing.T, address string) func() {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	require.NoError(t, os.Chmod(directory, 0o777))
	startMember := func(name string) *application {
		command := []string{"patroni", filepath.Join(directory, name+".yaml")}
		require.NoError(t, os.WriteFile(command[1], fmt.Appendf(nil, patroniConfig, name, address, testnode.ReserveAddress(t), testnode.ReserveAddress(t), directory), 0o644))
		if os.Getuid() == 0 { // PostgreSQL refuses to run as root.
			command = append([]string{"setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"}, command...)
		}
		return startApplication(t, command[0], command[1:]...)
	}
	first := startMember("first")
	first.waitForOutput("the leader with the lock")
	second := startMember("second")
	second.waitForOutput("following a leader (first)")
	return func() {
		require.NotContains(t, first.readOutput(), "demot")
		require.NotContains(t, second.readOutput(), "promoted self")
		require.NoError(t, first.command.Process.Signal(syscall.SIGTERM))
		second.waitForOutput("the leader with the lock")
	}
}

const etcd3gwScript = `import sys, time, etcd3gw
host, port = sys.argv[1].split(":")
client = etcd3gw.Etcd3Client(host, int(port), api_path="/v3/")
lock = client.lock("gateway", ttl=10)
assert lock.acquire()
print("locked", flush=True)
while not client.get("release"):
    assert lock.refresh() == 10
    time.sleep(1)
assert lock.is_acquired() and not client.lock("gateway").acquire()
assert lock.release() and client.lock("gateway").acquire()
print("released", flush=True)
`

func startEtcd3gw(t *testing.T, address string) func() {
	script := startApplication(t, "/usr/bin/python3", "-c", etcd3gwScript, address)
	script.waitForOutput("locked\n")
	return func() {
		runCommand(t, exitSuccess, "put", "release", "1", "--endpoint", address)
		script.waitForOutput("released\n")
	}
}
