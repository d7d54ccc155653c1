package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/faults"
	"github.com/dosmark/tidemark/internal/dev/netfault"
)

// Action is a kind of fault, or the end of one.
type Action string

// The actions. ActionSummaries describes each.
const (
	ActionKill           Action = "kill"
	ActionStop           Action = "stop"
	ActionStart          Action = "start"
	ActionPause          Action = "pause"
	ActionResume         Action = "resume"
	ActionPowerLoss      Action = "power-loss"
	ActionWipe           Action = "wipe"
	ActionFailSync       Action = "fail-sync"
	ActionFillDisk       Action = "fill-disk"
	ActionSlowDisk       Action = "slow-disk"
	ActionSkewClock      Action = "skew-clock"
	ActionIsolate        Action = "isolate"
	ActionBlockOutbound  Action = "block-outbound"
	ActionBlockInbound   Action = "block-inbound"
	ActionDropPackets    Action = "drop-packets"
	ActionLimitBandwidth Action = "limit-bandwidth"
	ActionHeal           Action = "heal"
)

// ActionSummaries describes each action for help texts.
var ActionSummaries = []struct {
	Action  Action
	Summary string
}{
	{ActionKill, "send SIGKILL; the targets stay down until start"},
	{ActionStop, "send SIGTERM, and wait for the graceful exit"},
	{ActionStart, "start the targets that are down"},
	{ActionPause, "send SIGSTOP"},
	{ActionResume, "send SIGCONT"},
	{ActionPowerLoss, "kill, and drop unsynced data"},
	{ActionWipe, "kill, and delete the data directory"},
	{ActionFailSync, "fail the next sync that carries a client's write, after a complete write"},
	{ActionFillDisk, "fail every write to disk with ENOSPC"},
	{ActionSlowDisk, "delay every write and sync by --by"},
	{ActionSkewClock, "step the clock to the true time plus --by"},
	{ActionIsolate, "let the targets reach only each other; clients still reach them"},
	{ActionBlockOutbound, "hold back what the targets send to other nodes"},
	{ActionBlockInbound, "hold back what other nodes send to the targets"},
	{ActionDropPackets, "lose --percent of the packets between the targets and other regions"},
	{ActionLimitBandwidth, "limit each link between a target and a node of another region to --mbit"},
	{ActionHeal, "end every network, disk and clock fault; takes no target"},
}

// TargetWriter selects the current writer.
const TargetWriter = "writer"

// Fault is an action and the nodes that it applies to.
type Fault struct {
	Action Action `json:"action"`
	// Targets holds node names, regions and TargetWriter.
	Targets []string `json:"targets"`
	// Skew is the clock offset of ActionSkewClock.
	Skew time.Duration `json:"skew_ns"`
	// DiskDelay, if not 0, replaces faults.DefaultDiskDelay in ActionSlowDisk.
	DiskDelay time.Duration `json:"disk_delay_ns"`
	// LossPercent belongs to ActionDropPackets, and BandwidthMbit to ActionLimitBandwidth.
	LossPercent   float64 `json:"loss_percent"`
	BandwidthMbit float64 `json:"bandwidth_mbit"`
}

// Validate checks everything but the existence of the targets.
func (f Fault) Validate() error {
	var actions []Action
	for _, entry := range ActionSummaries {
		actions = append(actions, entry.Action)
	}
	switch {
	case !slices.Contains(actions, f.Action):
		return fmt.Errorf("unknown action %q, expected one of %v", f.Action, actions)
	case f.Action == ActionHeal && len(f.Targets) > 0:
		return errors.New("heal takes no target")
	case f.Action != ActionHeal && len(f.Targets) == 0:
		return fmt.Errorf("%s needs a target: a node name, a region or %q", f.Action, TargetWriter)
	case f.Action != ActionSkewClock && f.Skew != 0:
		return fmt.Errorf("%s takes no clock offset", f.Action)
	case f.Action != ActionSlowDisk && f.DiskDelay != 0:
		return fmt.Errorf("%s takes no disk delay", f.Action)
	case f.DiskDelay < 0:
		return fmt.Errorf("disk delay is %v, expected more than 0", f.DiskDelay)
	case (f.Action == ActionDropPackets) != (f.LossPercent != 0):
		return fmt.Errorf("%s, and no other action, needs --percent above 0", ActionDropPackets)
	case f.LossPercent == 100:
		return fmt.Errorf("a loss of 100%% is the action %s", ActionIsolate)
	case (f.Action == ActionLimitBandwidth) != (f.BandwidthMbit != 0):
		return fmt.Errorf("%s, and no other action, needs --mbit above 0", ActionLimitBandwidth)
	}
	return netfault.Conditions{LossPercent: f.LossPercent, BandwidthMbit: f.BandwidthMbit}.Validate()
}

// Inject returns once the fault is in place, with the nodes that it applied to.
// An invalid fault or an unknown target changes nothing.
func (c *Cluster) Inject(ctx context.Context, fault Fault) ([]NodeSpec, error) {
	nodes, _, err := c.InjectTimed(ctx, fault)
	return nodes, err
}

// InjectTimed is Inject, and also returns the instant just before the fault's first
// signal or command. Finding the writer and writing the plan come before start.
func (c *Cluster) InjectTimed(ctx context.Context, fault Fault) (nodes []NodeSpec, start time.Time, err error) {
	if err := fault.Validate(); err != nil {
		return nil, start, err
	}
	fault.Targets = slices.Clone(fault.Targets)
	for index, target := range fault.Targets {
		if target == TargetWriter {
			writer, err := c.FindWriter(ctx)
			if err != nil {
				return nil, start, err
			}
			fault.Targets[index] = writer.Name
		}
	}
	if err := c.updateMembers(fault.Targets, func(m *member) error { nodes = append(nodes, m.NodeSpec); return nil }); err != nil {
		return nil, start, err
	}
	if err := c.prepareFault(fault, GetNames(nodes)); err != nil {
		return nil, start, err
	}
	start = time.Now()
	return nodes, start, c.applyFault(ctx, fault, GetNames(nodes))
}

// prepareFault does the steps that can wait for the disk and do not yet affect a running node.
func (c *Cluster) prepareFault(fault Fault, names []string) error {
	switch fault.Action {
	case ActionKill, ActionStop, ActionStart, ActionPause, ActionResume, ActionPowerLoss, ActionWipe:
		return nil
	case ActionFailSync:
		return c.updateMembers(names, func(m *member) error {
			if !m.isResponsive() {
				return errors.New("fail-sync needs a node that is neither down nor paused")
			}
			return nil
		})
	}
	return c.updateState(func() error { c.addToPlan(fault, names); return c.savePlan() })
}

func (c *Cluster) applyFault(ctx context.Context, fault Fault, names []string) error {
	if fault.Action == ActionFailSync || fault.Action == ActionFillDisk || fault.Action == ActionSlowDisk {
		if err := c.updateMembers(names, func(m *member) error { m.hasHadDiskFault = true; return nil }); err != nil {
			return err
		}
	}
	switch fault.Action {
	case ActionKill:
		return c.endNodes(names, (*Process).KillAndWait)
	case ActionStop:
		return c.endNodes(names, (*Process).terminateAndWait)
	case ActionStart:
		started, err := c.startNodes(names)
		if err != nil {
			return err
		}
		return c.WaitForStatus(ctx, started, func(*api.NodeStatus) bool { return true })
	case ActionPause:
		return c.setPaused(names, true, syscall.SIGSTOP)
	case ActionResume:
		// The plan may have changed during the pause.
		return errors.Join(c.setPaused(names, false, syscall.SIGCONT), c.sendCommand(ctx, names, faults.CommandReload))
	case ActionPowerLoss:
		// Only the node itself knows its unsynced data, so a paused one must run for a moment.
		return errors.Join(c.setPaused(names, false, syscall.SIGCONT), c.sendCommand(ctx, names, faults.CommandCutPower),
			c.endNodes(names, (*Process).KillAndWait), c.updateMembers(names, (*member).removeResumeFile))
	case ActionWipe:
		return errors.Join(c.endNodes(names, (*Process).KillAndWait), c.updateMembers(names, func(m *member) error { return os.RemoveAll(m.DataDirectory) }))
	case ActionFailSync:
		return c.sendCommand(ctx, names, faults.CommandFailSync)
	}
	// A partition also changes the connections that other nodes have dialed.
	command := faults.CommandReload
	if fault.Action == ActionHeal {
		command = faults.CommandHeal
	}
	return c.sendCommand(ctx, c.layout.Topology.Regions, command)
}

func (c *Cluster) addToPlan(fault Fault, names []string) {
	updateNodes := func(change func(*faults.NodeFaults)) {
		if c.plan.Nodes == nil {
			c.plan.Nodes = make(map[string]faults.NodeFaults)
		}
		for _, name := range names {
			nodeFaults := c.plan.Nodes[name]
			change(&nodeFaults)
			c.plan.Nodes[name] = nodeFaults
		}
	}
	switch fault.Action {
	case ActionFillDisk:
		updateNodes(func(f *faults.NodeFaults) { f.DiskFull = true })
	case ActionSlowDisk:
		updateNodes(func(f *faults.NodeFaults) { f.DiskSlow, f.DiskDelay = true, fault.DiskDelay })
	case ActionSkewClock:
		updateNodes(func(f *faults.NodeFaults) { f.ClockSkew = fault.Skew })
	case ActionIsolate, ActionBlockOutbound, ActionBlockInbound:
		c.plan.Partitions = append(c.plan.Partitions, faults.Partition{
			Members:       fault.Targets,
			BlockOutbound: fault.Action != ActionBlockInbound,
			BlockInbound:  fault.Action != ActionBlockOutbound,
		})
	case ActionDropPackets, ActionLimitBandwidth:
		c.plan.Impairments = append(c.plan.Impairments, faults.Impairment{Members: fault.Targets, LossPercent: fault.LossPercent, BandwidthMbit: fault.BandwidthMbit})
	case ActionHeal:
		c.plan.Nodes, c.plan.Partitions, c.plan.Impairments = nil, nil, nil
	}
}

func (c *Cluster) endNodes(names []string, end func(*Process)) error {
	return c.updateState(func() error {
		members, err := c.findMembers(names)
		c.endProcesses(members, end)
		return err
	})
}

func (c *Cluster) setPaused(names []string, paused bool, signal syscall.Signal) error {
	return c.updateMembers(names, func(m *member) error {
		if m.process != nil {
			m.process.sendSignal(signal)
			m.paused = paused
		}
		return nil
	})
}

// sendCommand delivers command to each target that is neither down nor paused.
// It retries, because a node that has just started may not listen yet.
func (c *Cluster) sendCommand(ctx context.Context, targets []string, command faults.Command) error {
	c.mutex.Lock()
	members, err := c.findMembers(targets)
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, member := range members {
		group.Go(func() error {
			return pollUntilDone(ctx, func() (bool, error) {
				c.mutex.Lock()
				isResponsive := member.isResponsive()
				c.mutex.Unlock()
				if !isResponsive {
					return true, nil
				}
				if err := faults.SendCommand(ctx, member.HTTPAddress, member.TLS, command); err != nil {
					_, isUnreachable := errors.AsType[*url.Error](err)
					return !isUnreachable, fmt.Errorf("node %s: %w", member.Name, err)
				}
				return true, nil
			})
		})
	}
	return group.Wait()
}
