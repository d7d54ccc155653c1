package main

const (
	memberFile       = "replica/roster/member.go"
	confirmationFile = "replica/roster/confirmation.go"
	fleetSimulation  = "testing/sim.TestFleetSeeds"
)

func init() { mutations = append(mutations, fleetMutations...) }

// fleetMutations removes each rule of I13.
var fleetMutations = []mutation{
	{
		"fleet: serve without an entry in the roster",
		[]edit{{memberFile, "return state.isRegistered || inheritsEntry ||", "return true || inheritsEntry ||"}},
		fleetSimulation,
	},
	{
		"fleet: count any report as a confirmation",
		[]edit{{confirmationFile, " && record.index >= max(c.target.Index, 1) && record.cursor >= c.target.Cursor", ""}},
		fleetSimulation,
	},
	{
		"fleet: confirm the cursor but not the barrier",
		[]edit{{confirmationFile, "max(c.target.Index, 1)", "1"}},
		fleetSimulation,
	},
	{
		"fleet: count a member without a bound as fenced",
		[]edit{{confirmationFile, "case bound > 0 && now", "case now"}},
		fleetSimulation,
	},
	{
		"fleet: count a member as fenced before its bound has passed",
		[]edit{{confirmationFile, "> bound+bound/clockRateTolerance", "> bound/4"}},
		fleetSimulation,
	},
	{
		"fleet: fence by the setting instead of the member's entry",
		[]edit{{confirmationFile, "time.Duration(entry.GetMaxStalenessNanos())", "GetMaxStaleness(head.State)"}},
		fleetSimulation,
	},
	{
		"fleet: raise the bound before the entry has it",
		[]edit{{memberFile, "min(cmp.Or(s.entryBound, s.settingBound), cmp.Or(s.settingBound, s.entryBound))", "s.settingBound"}},
		fleetSimulation,
	},
	{
		"fleet: serve past the bound",
		[]edit{{memberFile, "m.IsProofOlder(head, bound)", "m.IsProofOlder(head, 3*bound)"}},
		fleetSimulation,
	},
	{
		"fleet: take the start of a process as a proof",
		[]edit{{memberFile, " && m.getState(head).isRegistered", ""}},
		"replica/roster.TestUnregisteredProcessHasNoProof",
	},
	{
		"fleet: confirm unsynced batches while serving stale",
		[]edit{{memberFile, "return m.synced", "return head.Position"}},
		fleetSimulation,
	},
	{
		"fleet: remove a stopped member that serves stale",
		[]edit{{memberFile, "!isRegistered || m.options.Entry.ServesStale", "!isRegistered"}},
		fleetSimulation,
	},
	{
		"fleet: serve stale from a disk that has lost data",
		[]edit{{memberFile, " && m.initialFloor != 0 && head.Index >= m.initialFloor", ""}},
		"replica/roster.TestStaleStartNeedsTheFloorOfItsPredecessor",
	},
	{
		"fleet: keep the floor of a predecessor that served stale",
		[]edit{{memberFile, "return m, m.floor.removeFile()", "return m, nil"}},
		"replica/roster.TestStaleStartNeedsTheFloorOfItsPredecessor",
	},
	{
		"fleet: assume equal clock rates",
		[]edit{{confirmationFile, "+bound/clockRateTolerance", ""}},
		"replica/roster.TestMemberWithASlowClockIsFencedBeforeItCountsAsFenced",
	},
	{
		"fleet: register whatever the setting has become",
		[]edit{{memberFile, "getRow(head.State, clusterstate.Settings, maxStalenessKey),", ""}},
		"replica/roster.TestDelayedRegistrationCannotPromiseABoundThatWasGivenUp",
	},
	{
		"fleet: let a late registration replace a successor",
		[]edit{{memberFile, "getRow(head.State, clusterstate.Roster, string(state.location)),", ""}},
		"replica/roster.TestLateUpdatesOfAPredecessorLeaveItsSuccessorListed",
	},
	{
		"fleet: let a late removal hit a successor",
		[]edit{{"replica/roster/roster.go", "Expected: peerpb.EncodeStateRows(expected...), ", ""}},
		"replica/roster.TestLateUpdatesOfAPredecessorLeaveItsSuccessorListed",
	},
}
