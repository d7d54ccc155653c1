// Package adapter puts Tidemark voters where the test suites of Kubernetes and etcd
// expect etcd servers. ../run compiles it into those suites, so it imports only the standard library.
package adapter

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// startMessage tells ../run that the current test involves a server.
const startMessage = "adapter: a server was started"

const resumePathPrefix = "/dev/shm/tidemark-voter-"

// program is the path of tidemark. If it is empty, the suites run against etcd.
var program = os.Getenv("TIDEMARK_PROGRAM")

// Test is the part of testing.TB that both suites pass around.
type Test interface {
	Logf(format string, arguments ...any)
	Cleanup(func())
	TempDir() string
}

// Member stands for one etcd member: one voter, or all three in a cluster of one member.
type Member struct {
	voters []*voter
	// stopProxy is nil while the member is stopped.
	stopProxy func()
}

type voter struct {
	address, configPath string
	process             *exec.Cmd
	// resumePath is empty until a process that had opened its resume file was stopped.
	resumePath string
}

// SelectInterval returns the progress interval of an etcd that has both settings.
func SelectInterval(configured, global time.Duration) time.Duration {
	return cmp.Or(configured, global)
}

// ReplaceEndpoints returns the endpoint of a new cluster in place of those of an etcd.
func ReplaceEndpoints(t Test, progressInterval time.Duration, etcdEndpoints []string) []string {
	if member := StartMembers(t, 1, progressInterval)[0]; member != nil {
		return []string{"http://" + member.voters[0].address}
	}
	return etcdEndpoints
}

// StartMembers returns the members of a new cluster once they serve. They are nil in a run against etcd.
// progressInterval is the test's setting for etcd, or 0.
func StartMembers(t Test, memberCount int, progressInterval time.Duration) []*Member {
	t.Logf(startMessage)
	members := make([]*Member, memberCount)
	if program == "" {
		return members
	}
	for i := range members {
		members[i] = new(Member)
		t.Cleanup(members[i].removeVoters)
	}
	settings := fmt.Sprintf("etcd_progress_interval = '%v'\n", progressInterval)
	voters := formatVoters(t.TempDir(), settings, max(3, memberCount|1))
	for i, v := range voters {
		members[i%memberCount].voters = append(members[i%memberCount].voters, v)
		v.startProcess()
	}
	for _, member := range members {
		runCommand("list", "--linearizable", "--timeout", "60s", "--endpoint", member.voters[0].address)
	}
	return members
}

func formatVoters(directory, settings string, count int) (voters []*voter) {
	// On a loopback address of its own, no other socket takes the port of a stopped voter.
	host, slots := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250)), ""
	for i := range count {
		listener, err := net.Listen("tcp", host+":0")
		requireNoError(err)
		defer listener.Close()
		voters = append(voters, &voter{address: listener.Addr().String(), configPath: filepath.Join(directory, fmt.Sprint(i, ".toml"))})
		slots += fmt.Sprintf("{name = 'voter-%d', region = 'region-%[1]d', address = '%s'},", i, listener.Addr())
	}
	for i, v := range voters {
		config := fmt.Sprintf("cluster = 'test'\nname = 'voter-%d'\ndata_dir = 'data-%[1]d'\nlisten = '%s'\nvoters = [%s]\n", i, v.address, slots)
		requireNoError(os.WriteFile(v.configPath, []byte(settings+config), 0o600))
		runCommand("init", "--rollback-tolerance=0", "--config", v.configPath)
	}
	return voters
}

func (v *voter) startProcess() {
	if v.process == nil {
		v.process = exec.Command(program, "voter", "--config", v.configPath)
		v.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		requireNoError(v.process.Start())
	}
}

// Serve restarts the member if it is stopped, and forwards the connections of listener to it. A nil member calls serveEtcd.
func (m *Member) Serve(listener net.Listener, serveEtcd func(net.Listener) error) {
	if m == nil {
		go func() { _ = serveEtcd(listener) }()
		return
	}
	for _, v := range m.voters {
		v.startProcess()
	}
	var proxies sync.WaitGroup
	proxies.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", m.voters[0].address)
			if err != nil {
				client.Close()
				continue
			}
			proxies.Go(func() { copyAndClose(server, client) })
			proxies.Go(func() { copyAndClose(client, server) })
		}
	})
	m.stopProxy = func() {
		listener.Close()
		proxies.Wait()
	}
}

func copyAndClose(destination, source net.Conn) {
	// The wrappers prevent splice, whose pipes are closed by a goroutine that etcd's tests report as a leak.
	_, _ = io.Copy(struct{ io.Writer }{destination}, struct{ io.Reader }{source})
	destination.Close()
	source.Close()
}

// Stop kills the member's voters, since etcd's test members stop without a handover.
func (m *Member) Stop() {
	if m == nil {
		return
	}
	for _, v := range m.voters {
		if v.process != nil {
			v.recordResumePath()
			_ = v.process.Process.Kill()
		}
	}
	for _, v := range m.voters {
		if v.process != nil {
			_ = v.process.Wait()
			v.process = nil
		}
	}
	if m.stopProxy != nil {
		m.stopProxy()
		m.stopProxy = nil
	}
}

// recordResumePath reads the process's open files, because the standard library lacks the hash in the file's name.
func (v *voter) recordResumePath() {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", v.process.Process.Pid))
	requireNoError(err)
	for _, descriptor := range descriptors {
		path, _ := os.Readlink(descriptor) // The process may have closed it.
		if strings.HasPrefix(path, resumePathPrefix) {
			v.resumePath = path
		}
	}
}

// removeVoters stops the member for good, and removes the resume files, which lie outside the test's directory.
func (m *Member) removeVoters() {
	m.Stop()
	for _, v := range m.voters {
		requireNoError(os.RemoveAll(v.resumePath))
	}
}

func runCommand(arguments ...string) {
	if output, err := exec.Command(program, arguments...).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("tidemark %v: %v: %s", arguments, err, output))
	}
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
