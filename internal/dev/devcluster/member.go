package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"

	"github.com/dosmark/tidemark/internal/dev/loopback"
	"github.com/dosmark/tidemark/internal/voter"
)

// seedCount is how many replicas of its region a new replica is told to join.
const seedCount = 2

// member is a node with its process and ports. Cluster.mutex guards it.
type member struct {
	NodeSpec
	// A node has either ports on this machine or a host.
	ports []*loopback.Reservation
	host  Host
	// process is nil while the node is down.
	process *Process
	paused  bool
	// hasHadDiskFault is true once a fault was injected that can make the node's shutdown report an error.
	hasHadDiskFault bool
}

func (m *member) reservePorts(allocator *portAllocator) error {
	for _, address := range []*string{&m.Address, &m.HTTPAddress} {
		reservation, err := allocator.reserveAddress(*address)
		if err != nil {
			return err
		}
		*address, m.ports = reservation.Address, append(m.ports, reservation)
	}
	return nil
}

func (m *member) releaseAddresses() error {
	for _, port := range m.ports {
		port.Release()
	}
	if m.host == nil {
		return nil
	}
	return m.host.Close()
}

func (m *member) isResponsive() bool {
	return m.process != nil && !m.paused
}

// removeResumeFile does what a reboot would.
func (m *member) removeResumeFile() error {
	return os.RemoveAll(voter.GetResumePath(voter.DefaultResumeDirectory, m.Name, m.DataDirectory))
}

func (m *member) markDown() {
	m.process, m.PID, m.paused = nil, 0, false
}

// startNodes starts the targets that are down, and returns their names.
func (c *Cluster) startNodes(targets []string) (started []string, err error) {
	err = c.updateMembers(targets, func(m *member) error {
		if m.process != nil {
			return nil
		}
		started = append(started, m.Name)
		return c.startMember(m)
	})
	return started, err
}

// updateMembers calls change for each member that targets selects.
func (c *Cluster) updateMembers(targets []string, change func(*member) error) error {
	return c.updateState(func() error {
		members, err := c.findMembers(targets)
		if err != nil {
			return err
		}
		for _, member := range members {
			if err := change(member); err != nil {
				return fmt.Errorf("node %s: %w", member.Name, err)
			}
		}
		return nil
	})
}

func (c *Cluster) startMember(m *member) error {
	command := exec.Command(c.options.Executable, c.buildArguments(m)...)
	process, err := StartProcess(command, m.LogFile, m.host)
	if err != nil {
		return err
	}
	m.process, m.PID = process, command.Process.Pid
	go c.monitorProcess(m, process)
	return nil
}

func (c *Cluster) buildArguments(m *member) []string {
	faultFlags := []string{"--fault-control", c.getPath(planFileName)}
	if c.options.OmitsFaultLayer {
		faultFlags = nil
	}
	if m.Role == RoleVoter {
		return slices.Concat([]string{"voter", "--config", c.GetConfigPath(m.Name)}, faultFlags)
	}
	neighbors := slices.DeleteFunc(c.listReplicas(m.Region), func(other *member) bool { return other == m })
	var seeds []string
	for _, seed := range slices.Concat(neighbors[:min(len(neighbors), seedCount)], c.listVoters()) {
		seeds = append(seeds, seed.Address)
	}
	return slices.Concat([]string{
		"replica", "--name", m.Name, "--region", m.Region, "--data-dir", m.DataDirectory,
		"--listen", m.Address, "--http-listen", m.HTTPAddress, "--join", strings.Join(seeds, ","),
	}, faultFlags, c.security.listReplicaFlags(), c.options.ReplicaFlags)
}

// monitorProcess records an exit that the cluster did not cause. The node stays down.
func (c *Cluster) monitorProcess(m *member, process *Process) {
	<-process.exited
	// The only errors are that the cluster has stopped or that its directory is gone.
	_ = c.updateState(func() error {
		if m.process == process {
			m.markDown()
			c.exitedNodes = append(c.exitedNodes, m.Name)
			c.options.Logger.Warn("node exited", "name", m.Name, "status", process.command.ProcessState, "log", m.LogFile)
		}
		return nil
	})
}

// endProcesses ends the members' processes concurrently, waits for all, and records each failed shutdown for Stop.
func (c *Cluster) endProcesses(members []*member, end func(*Process)) {
	var exits sync.WaitGroup
	for _, member := range members {
		if process := member.process; process != nil {
			exits.Go(func() { end(process) })
		}
	}
	exits.Wait()
	for _, member := range members {
		if member.process == nil {
			continue
		}
		if err := member.process.checkTermination(member.hasHadDiskFault, c.plan.Nodes[member.Name].DiskSlow); err != nil {
			c.shutdownErrors = append(c.shutdownErrors, fmt.Errorf("node %s: %w; see %s", member.Name, err, member.LogFile))
		}
		member.markDown()
	}
}
