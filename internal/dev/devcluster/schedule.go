package devcluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	maxFaultsPerRound = 3
	// roundTimeout bounds one round, including the recovery of all nodes.
	roundTimeout = 90 * time.Second
)

// Injector is a Cluster, or the Manifest of a cluster in another process.
type Injector interface {
	Inject(context.Context, Fault) ([]NodeSpec, error)
}

type scheduledAction struct {
	begin, end Action
	// mustBeFirst keeps fail-sync to nodes that run, and lost disks to a minority of voters.
	mustBeFirst bool
}

var scheduledActions = []scheduledAction{
	{ActionFailSync, ActionHeal, true}, {ActionWipe, ActionStart, true},
	{ActionKill, ActionStart, false}, {ActionStop, ActionStart, false}, {ActionPowerLoss, ActionStart, false}, {ActionPause, ActionResume, false},
	{ActionFillDisk, ActionHeal, false}, {ActionSlowDisk, ActionHeal, false}, {ActionSkewClock, ActionHeal, false},
	{ActionIsolate, ActionHeal, false}, {ActionBlockOutbound, ActionHeal, false}, {ActionBlockInbound, ActionHeal, false},
}

// Schedule injects random faults in rounds. The faults of a round overlap, so
// they may stop writes, but they stay within the fault model. They end in random
// order, and the next round begins when all nodes have recovered.
type Schedule struct {
	Injector Injector
	Nodes    []NodeSpec
	Seed     uint64
	// OnFault is called after each action that begins or ends a fault.
	OnFault func(Fault, []NodeSpec)
}

// Run starts rounds until duration has passed or ctx ends, and completes the last one.
func (s Schedule) Run(ctx context.Context, duration time.Duration) error {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	for deadline := time.Now().Add(duration); time.Now().Before(deadline) && ctx.Err() == nil; {
		if err := s.runRound(context.WithoutCancel(ctx), random); err != nil {
			return err
		}
	}
	return nil
}

func (s Schedule) runRound(ctx context.Context, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	// Most gaps are short, so that a fault often hits the recovery from the last one.
	inject := func(fault Fault) ([]NodeSpec, error) {
		nodes, err := s.Injector.Inject(ctx, fault)
		if err == nil {
			s.OnFault(fault, nodes)
			clock.Sleep(ctx, time.Duration(random.Float64()*random.Float64()*float64(4*time.Second)))
		}
		return nodes, err
	}
	var ends []Fault
	var err error
	for count := 1 + random.IntN(maxFaultsPerRound); err == nil && len(ends) < count; {
		action := scheduledActions[random.IntN(len(scheduledActions))]
		if action.mustBeFirst && len(ends) > 0 {
			continue
		}
		var nodes []NodeSpec
		if nodes, err = inject(s.drawFault(action.begin, random)); err == nil {
			ends = append(ends, Fault{Action: action.end})
			if action.end != ActionHeal {
				ends[len(ends)-1].Targets = GetNames(nodes)
			}
		}
	}
	random.Shuffle(len(ends), func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
	for _, end := range slices.CompactFunc(ends, func(a, b Fault) bool { return a.Action == ActionHeal && b.Action == ActionHeal }) {
		_, endError := inject(end)
		err = errors.Join(err, endError)
	}
	for _, node := range s.Nodes {
		if err == nil {
			err = pollUntilDone(ctx, func() (bool, error) { return node.checkStatus(ctx, isServing) })
		}
	}
	return err
}

func (s Schedule) drawFault(action Action, random *rand.Rand) Fault {
	node := s.Nodes[random.IntN(len(s.Nodes))]
	fault := Fault{Action: action, Targets: []string{[]string{TargetWriter, node.Name, node.Region}[random.IntN(3)]}}
	if action == ActionSkewClock {
		fault.Skew = time.Duration(random.IntN(10_001)-5000) * time.Millisecond
	}
	return fault
}
