package consensus

import (
	"fmt"
	"slices"
	"strings"
)

// actionKind is a set of kinds of action.
type actionKind uint

const (
	actionPower actionKind = 1 << iota
	actionReboot
	actionRestart
	actionPause
	actionFullDisk
	actionWipe
	actionClone
	actionPartition
	actionHandover
	actionForceQuorum
	actionOneWayLink
	// actionRevert makes the search begin with four voters.
	actionRevert
	// actionSetVoters needs the fourth machine, and so excludes actionClone.
	actionSetVoters

	// allActions lacks actionOneWayLink, which adds up to 12 actions to each state.
	allActions = actionForceQuorum<<1 - 1
)

// action is a fault, the end of one, or an operator's command.
type action struct {
	name string
	// apply returns false if the voter refuses the command.
	apply func(s *searchState) bool
}

// listActions returns every action of the given kinds that the fault model allows now.
func (s *searchState) listActions(kinds actionKind) (actions []action) {
	for index, v := range s.voters {
		add := func(kind actionKind, isAllowed bool, verb string, apply func(s *searchState, v *testVoter) bool) {
			if kind&kinds != 0 && isAllowed {
				actions = append(actions, action{verb + " " + v.Name, func(s *searchState) bool { return apply(s, s.voters[index]) }})
			}
		}
		isUp := v.machine != nil
		isRunning := isUp && !v.isPaused
		add(actionPower, isUp, "power off", (*searchState).powerOff)
		add(actionPower|actionClone, !isUp, "power on", (*searchState).rebootMachine)
		add(actionReboot, isUp, "reboot", (*searchState).cutPower)
		add(actionRestart, isUp, "restart", (*searchState).restartProcess)
		add(actionPause, isRunning, "pause", (*searchState).togglePause)
		add(actionPause, v.isPaused, "resume", (*searchState).togglePause)
		add(actionFullDisk, !v.isDiskFull, "fill", (*searchState).toggleFullDisk)
		add(actionFullDisk, v.isDiskFull, "repair", (*searchState).toggleFullDisk)
		add(actionWipe, s.canLoseData(v), "wipe", (*searchState).wipeDisk)
		add(actionClone, s.canClone(v), "back up", (*searchState).backUpDisk)
		add(actionClone, s.canClone(v), "clone", (*searchState).startClone)
		add(actionHandover, !isClone(v) && s.findWriter("ABCDabc") != nil, "hand over to", (*searchState).handOverTo)
		add(actionForceQuorum, isRunning && s.canForceQuorum(index), "force", (*searchState).forceQuorum)
	}
	if kinds&actionSetVoters != 0 && !slices.ContainsFunc(s.voters, isClone) {
		for _, names := range []string{"ABC", "ABD", "BCD", "ABCD"} {
			actions = append(actions, action{"set voters " + names, func(s *searchState) bool { return s.changeVoters(names) }})
		}
	}
	if kinds&actionRevert != 0 {
		actions = append(actions, s.listRevertActions()...)
	}
	if kinds&actionOneWayLink != 0 {
		actions = append(actions, s.listLinkActions()...)
	}
	// The first machine is always on the first side.
	for sideMask := uint(0); sideMask < 1<<len(s.voters) && kinds&actionPartition != 0; sideMask += 2 {
		if sideMask != s.sideMask {
			actions = append(actions, action{s.describePartition(sideMask), func(s *searchState) bool {
				s.sideMask = sideMask
				s.connectMachines()
				return true
			}})
		}
	}
	return actions
}

// listLinkActions returns an action for each direction of each link, which blocks it or, if it is blocked, unblocks it.
func (s *searchState) listLinkActions() (actions []action) {
	for fromIndex, from := range s.voters {
		for toIndex, to := range s.voters {
			if from == to {
				continue
			}
			verb, bit := "block", getLinkBit(fromIndex, toIndex)
			if s.blockedLinks&bit != 0 {
				verb = "unblock"
			}
			actions = append(actions, action{fmt.Sprintf("%s %s>%s", verb, from.Name, to.Name), func(s *searchState) bool {
				s.blockedLinks ^= bit
				s.connectMachines()
				return true
			}})
		}
	}
	return actions
}

func (s *searchState) applyAction(a action) (isAccepted bool) {
	// The action follows any proposal of the last step.
	s.now++
	s.actionTime, s.changeTime, s.isSettled = s.now, s.now, false
	return a.apply(s)
}

func (s *searchState) describePartition(sideMask uint) string {
	var sides [2]string
	for index, v := range s.voters {
		sides[sideMask>>index&1] += v.Name
	}
	return fmt.Sprintf("connect %s|%s", sides[0], sides[1])
}

// canLoseData allows only one slot at a time to be wiped or to have a copy (I6).
func (s *searchState) canLoseData(target *testVoter) bool {
	for _, v := range s.voters {
		if (v.hasLostDisk || isClone(v)) && !strings.EqualFold(v.Name, target.Name) {
			return false
		}
	}
	return true
}

func isClone(v *testVoter) bool { return v.Name != strings.ToUpper(v.Name) }

func (s *searchState) canClone(v *testVoter) bool {
	isForcing := func(other *testVoter) bool { return other.machine != nil && other.machine.self.report.ForcesQuorum }
	return len(s.voters) < maxMachineCount && s.canLoseData(v) && !slices.ContainsFunc(s.voters, isForcing)
}

// canForceQuorum is true if the command's assumptions are: no disk has
// a copy, and the others were not forced to continue without this voter.
func (s *searchState) canForceQuorum(index int) bool {
	return !slices.ContainsFunc(s.voters, isClone) && !s.isOmitted(index)
}

func (s *searchState) isOmitted(index int) bool {
	return getLastID(s.voters[index].disk.store).Epoch < s.omittedEpochs[index]
}

func (s *searchState) powerOff(v *testVoter) bool {
	v.machine, v.resumeRecord, v.isPaused = nil, ResumeRecord{}, false
	return true
}

func (s *searchState) rebootMachine(v *testVoter) bool { return s.powerOff(v) && s.restartProcess(v) }

// cutPower is a reboot that also loses all of the store that the log still holds, and with it the knowledge of what is saved.
func (s *searchState) cutPower(v *testVoter) bool {
	v.disk.store = v.disk.store[:v.disk.Base.Index]
	return s.rebootMachine(v)
}

func (s *searchState) restartProcess(v *testVoter) bool {
	v.isPaused, v.halt = false, nil
	s.restartProcesses(v.Name)
	return true
}

func (s *searchState) togglePause(v *testVoter) bool {
	v.isPaused = !v.isPaused
	return true
}

// toggleFullDisk lets a voter whose disk has failed reopen it at once. A later probe equals a later action.
func (s *searchState) toggleFullDisk(v *testVoter) bool {
	v.isDiskFull = !v.isDiskFull
	if !v.isDiskFull && v.machine != nil && !v.isPaused && v.machine.failure != nil {
		s.restartProcess(v)
	}
	return true
}

func (s *searchState) wipeDisk(v *testVoter) bool {
	s.wipeDisks(v.Name)
	v.isDiskFull = false
	return s.rebootMachine(v)
}

// backUpDisk leaves the copy on a machine that is off. Starting that one in place of the original is a restore.
func (s *searchState) backUpDisk(v *testVoter) bool {
	s.cloneVoter(v.Name)
	return true
}

func (s *searchState) startClone(v *testVoter) bool {
	return s.rebootMachine(s.getVoter(s.cloneVoter(v.Name)))
}

func (s *searchState) handOverTo(v *testVoter) (isAccepted bool) {
	for _, writer := range s.voters {
		if writer.machine != nil && !writer.isPaused && !strings.EqualFold(writer.Name, v.Name) {
			_, _, err := writer.machine.HandOver(v.Name)
			isAccepted = isAccepted || err == nil
		}
	}
	return isAccepted
}

// changeVoters first starts the blank machine D.
func (s *searchState) changeVoters(names string) (isAccepted bool) {
	if len(s.voters) < maxMachineCount {
		s.addBlankVoter("D", "asia")
		s.startVoters("D")
	}
	for _, writer := range s.voters {
		if writer.machine != nil && !writer.isPaused && writer.machine.GetWriter().IsWriting() {
			change := s.newVoterChange(writer, names)
			change.WaivesRollbackTolerance = true
			changeCount, err := writer.machine.ChangeVoters(change)
			isAccepted = isAccepted || err == nil && changeCount > change.ExpectedChangeCount
		}
	}
	return isAccepted
}

func (s *searchState) forceQuorum(v *testVoter) bool {
	_, _, err := v.machine.ForceQuorum()
	return err == nil
}
