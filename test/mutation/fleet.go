package main

const (
	memberFile         = "replica/roster/member.go"
	memberUpdatesFile  = "replica/roster/member_updates.go"
	confirmationFile   = "replica/roster/confirmation.go"
	evictionFile       = "replica/roster/eviction.go"
	positionsFile      = "replica/roster/positions.go"
	removalFile        = "replica/roster/removal.go"
	fleetServiceFile   = "serving/service/fleet.go"
	memberRowsFile     = "replica/roster/member_rows.go"
	servingMachineFile = "model/servingstate/machine.go"
	availabilityFile   = "serving/service/availability.go"
	fleetSimulation    = "testing/sim.TestFleetSeeds"
)

func init() { mutations = append(mutations, fleetMutations...) }

// fleetMutations removes each rule of I13.
var fleetMutations = []mutation{
	{
		"fleet: measure a voter's proof before a pause and date it afterwards",
		[]edit{{"replica/status.go", "voterSafeTime = n.options.GetVoterSafeTime()", "voterSafeTime = -n.options.Clock.GetElapsed() + n.options.GetVoterSafeTime() + n.options.Clock.GetElapsed()"}},
		"replica.TestProofAgeOfAVoterIncludesAPause",
	},
	{
		"fleet: take a follower's start for a member's sign of life",
		[]edit{{"replica/roster/indirect_reports.go", "if m.ConfirmedCursor != 0 {", "if true {"}},
		"replica/roster.TestFollowerDoesNotDelayTheExpiryOfASilentMember",
	},
	{
		"fleet: serve without an entry in the roster",
		[]edit{{servingMachineFile, "case s.registration.IsListed:", "case true:"}},
		fleetSimulation,
	},
	{
		"fleet: count any report as a confirmation",
		[]edit{{confirmationFile, "reported.index >= max(c.target.Index, 1) && reported.cursor >= c.target.Cursor", "reported.index > 0"}},
		fleetSimulation,
	},
	{
		"fleet: confirm the cursor but not the barrier",
		[]edit{{confirmationFile, "max(c.target.Index, 1)", "1"}},
		fleetSimulation,
	},
	{
		"fleet: count a member without a bound as fenced",
		[]edit{{confirmationFile, "case m.MaxStalenessNanos != 0 && now", "case now"}},
		fleetSimulation,
	},
	{
		"fleet: count a member as fenced before its bound has passed",
		[]edit{{confirmationFile, "> m.getFencingTimeout()", "> m.getFencingTimeout()/4"}},
		fleetSimulation,
	},
	{
		"fleet: register with a bound that the member does not apply",
		[]edit{{memberUpdatesFile, "int64(state.settings.MaxStaleness),", "max(int64(state.settings.MaxStaleness)/3, 1),"}},
		fleetSimulation,
	},
	{
		"fleet: raise the bound before the entry has it",
		[]edit{{memberRowsFile, "min(cmp.Or(entryBound, settingBound), cmp.Or(settingBound, entryBound))", "settingBound + 0*entryBound"}},
		fleetSimulation,
	},
	{
		"fleet: serve past the bound",
		[]edit{{servingMachineFile, "exceedsBound(s.StalenessBound)", "exceedsBound(3*s.StalenessBound)"}},
		fleetSimulation,
	},
	{
		"fleet: take the start of a process as a proof",
		[]edit{{memberFile, "if isRegistered {", "if isRegistered || true {"}},
		"replica/roster.TestUnregisteredProcessHasNoProof",
	},
	{
		"fleet: assume equal clock rates in a confirmation",
		[]edit{{evictionFile, " + bound/clockRateTolerance", ""}},
		"replica/roster.TestMemberWithASlowClockIsFencedBeforeItCountsAsFenced",
	},
	{
		"fleet: assume equal clock rates in an eviction",
		[]edit{{evictionFile, " + bound/clockRateTolerance", ""}},
		"replica/roster.TestEvictionAllowsForASlowClock",
	},
	{
		"fleet: register whatever the setting has become",
		[]edit{{memberUpdatesFile, "change.expectRow(clusterstate.Settings, maxStalenessKey)", ""}},
		"replica/roster.TestDelayedRegistrationCannotPromiseABoundThatWasGivenUp",
	},
	{
		"fleet: register whatever the bounds of prefixes have become",
		[]edit{{memberUpdatesFile, "change.expectRow(clusterstate.Settings, prefixBoundsKey)", ""}},
		"replica/roster.TestDelayedRegistrationCannotPromiseABoundThatWasGivenUp",
	},
	{
		"fleet: let a late update hit a successor",
		[]edit{{"replica/roster/roster.go", "\tu.expectRow(table, key)\n", ""}},
		"replica/roster.TestLateUpdatesOfAPredecessorLeaveItsSuccessorListed",
	},
	{
		"fleet: identify a data directory by its host name and path",
		[]edit{{"replica/roster/location.go", " + string(directoryID)", ""}},
		fleetSimulation,
	},
	{
		"fleet: remove the entries of other listeners",
		[]edit{
			{memberUpdatesFile, " || !strings.Contains(value, encodedID)", " || strings.Contains(encodedID, value)"},
			{memberUpdatesFile, "entry.ListenerId == own.ListenerId && ", ""},
		},
		fleetSimulation,
	},
	{
		"fleet: complete an eviction before the bounds have passed",
		[]edit{{evictionFile, "now-m.evictionTime > m.getFencingTimeout()", "now >= m.evictionTime"}},
		fleetSimulation,
	},
	{
		"fleet: complete an eviction before the bound of a prefix has passed",
		[]edit{{evictionFile, "bound = max(bound, time.Duration(prefix.MaxStalenessNanos))", "_ = prefix"}},
		"replica/roster.TestMemberTakesNoProofOnceItsEvictionHasBegun",
	},
	{
		"fleet: take proofs during an eviction",
		[]edit{{memberFile, "if isRegistered {", "if isRegistered || m.GetRegistration().IsListed {"}},
		fleetSimulation,
	},
	{
		"fleet: call an evicted member live",
		[]edit{{memberRowsFile, "entry.GetEvictionId() != 0", "entry.GetEvictionId() == 2"}},
		fleetSimulation,
	},
	{
		"fleet: call a marked member live beyond the end of its eviction",
		[]edit{{servingMachineFile, "exceedsBound(EvictionTimeout)", "exceedsBound(10*EvictionTimeout)"}},
		fleetSimulation,
	},
	{
		"fleet: give every eviction the same ID",
		[]edit{{evictionFile, "random.Uint64()|1", "1"}},
		"replica/roster.TestDelayedEvictionSparesAMemberThatHasRegisteredAgain",
	},
	{
		"fleet: forget an expired member",
		[]edit{{evictionFile, "s.MaxStalenessNanos == 0 && !s.IsRemoved", "false"}},
		fleetSimulation,
	},
	{
		"fleet: omit a member that expires during a confirmation",
		[]edit{{positionsFile, "case after.GetValue(string(entry.Location)) != \"\":", "case false:"}},
		fleetSimulation,
	},
	{
		"fleet: omit the expired members that have been merged",
		[]edit{{"replica/roster/expired.go", "merged.MergedCount++", "merged.MergedCount = 1"}},
		"replica/roster.TestOldestExpiredMembersBecomeACount",
	},
	{
		"fleet: serve a prefix past its bound",
		[]edit{{servingMachineFile, "exceedsBound(bound.StalenessBound)", "false"}},
		fleetSimulation,
	},
	{
		"fleet: excuse an expired member that lacks a later bound",
		[]edit{{"replica/roster/expired.go", "if m.lacksBound {", "if false {"}},
		"replica/roster.TestMemberThatExpiredWithoutALaterBoundFailsConfirmations",
	},
	{
		"fleet: excuse a member that expires during a confirmation without a later bound",
		[]edit{{confirmationFile, "status == statusExpired && !settings.isEnforcedBy(m.RosterEntry)", "false"}},
		"replica/roster.TestMemberThatExpiredWithoutALaterBoundFailsConfirmations",
	},
	{
		"fleet: excuse an expired member for a caller that cannot see it",
		[]edit{{confirmationFile, "result.ExpiredCount > 0 && !c.target.AcceptsExpired", "false"}},
		"replica/roster.TestExpiredMemberFailsAConfirmationThatDoesNotAcceptIt",
	},
	{
		"fleet: count a backlog of heartbeats as silence",
		[]edit{{positionsFile, "now-t.heartbeatTime >= heartbeatInterval/2", "true"}},
		"replica/roster.TestNoMemberExpiresWithoutHeartbeats",
	},
	{
		"fleet: let a placeholder expire",
		[]edit{{evictionFile, "case s.IsPlaceholder() || missedCount", "case missedCount"}},
		"replica/roster.TestSomeEntriesNeverExpire",
	},
	{
		"fleet: remove a member before its bound has passed",
		[]edit{{removalFile, "row.table == clusterstate.Roster && hasBound", "false && hasBound"}},
		"replica/roster.TestRemovalWaitsOutTheBounds",
	},
	{
		"fleet: remove a member whose disk can serve stale",
		[]edit{{removalFile, "row.ServesStale && row.MaxStalenessNanos == 0 && !removal.IsDataErased", "false"}},
		"replica/roster.TestRemovalSelectsOnlyWhatItMay",
	},
	{
		"fleet: remove the entry of a stopped copy",
		[]edit{{removalFile, `rowCounts[row.Name] > 1`, `false`}},
		"replica/roster.TestRemovalKeepsTheEntryOfAStoppedCopy",
	},
	{
		"fleet: count a report for the members of another certificate",
		[]edit{{positionsFile, "records := t.records[owner]\n", "records := map[uint64]*record{}\nfor _, owned := range t.records {\nfor id, r := range owned {\nrecords[id] = r\n}\n}\n"}},
		fleetSimulation,
	},
	{
		"fleet: merge the reports of another certificate",
		[]edit{{positionsFile, "return parentOwner == childOwner", "return true"}},
		fleetSimulation,
	},
	{
		"fleet: credit a member with batches that do not exist yet",
		[]edit{{positionsFile, "min(position.Index, t.head.Index), min(position.Cursor, t.head.Cursor)", "position.Index, position.Cursor"}},
		"replica/roster.TestReportAheadOfTheHeadCountsOnlyBriefly",
	},
	{
		"fleet: let a replica change the entry of another certificate",
		[]edit{{"replica/roster/ownership/ownership.go", "update == nil || sender.Role == identity.RoleVoter", "update == nil || sender.Role != identity.RoleClient"}},
		"voter/sequencer.TestReplicaChangesOnlyItsOwnRosterEntries",
	},
	{
		"fleet: report a node as serving before it is listed",
		[]edit{{servingMachineFile, "s.registration.WasListed && ", ""}},
		"serving/service.TestNodeAnswersOnlyWhileTheRosterListsIt",
	},
	{
		"fleet: answer a read after the entry is gone",
		[]edit{{"model/servingstate/state.go", " && !s.IsAwaitingRegistration", ""}},
		"serving/service.TestNodeAnswersOnlyWhileTheRosterListsIt",
	},
	{
		"fleet: continue the watches of a fenced node",
		[]edit{{servingMachineFile, "case s.ExceedsStalenessBound:", "case false:"}},
		"serving/service.TestFencedNodeAnswersOnlyAnAdministratorWhoIgnoresTheBound",
	},
	{
		"fleet: let any client read from a fenced node",
		[]edit{{availabilityFile, "options.IgnoresStalenessBound && s.isAdministrator(ctx)", "options.IgnoresStalenessBound"}},
		"serving/service.TestFencedNodeAnswersOnlyAnAdministratorWhoIgnoresTheBound",
	},
	{
		"fleet: answer a read of a fenced prefix",
		[]edit{{"serving/service/view.go", "v.bounds.CheckRange(keys)", "nil"}},
		"serving/service.TestNodeRefusesOnlyThePrefixWhoseBoundHasPassed",
	},
	{
		"fleet: let any client read a fenced prefix",
		[]edit{{"serving/service/read.go", "options.IgnoresStalenessBound && s.isAdministrator(ctx)", "options.IgnoresStalenessBound"}},
		"serving/service.TestNodeRefusesOnlyThePrefixWhoseBoundHasPassed",
	},
	{
		"fleet: continue a watch of a fenced prefix",
		[]edit{{"serving/service/watch.go", "serving.CheckRange(w.keys)", "nil"}},
		"serving/service.TestNodeRefusesOnlyThePrefixWhoseBoundHasPassed",
	},
	{
		"fleet: answer without the stale mark during an eviction",
		[]edit{{servingMachineFile, "s.StaleReason, s.outageStart = evictedReason, safeTime", "s.outageStart = safeTime"}},
		"serving/service.TestLiveNodeMarksReadsStaleOnceItsEvictionHasBegun",
	},
	{
		"fleet: remove a member that lags but reports",
		[]edit{{"replica/roster/running.go", "maps.Copy(removal.IsRunning, isReporting)", "maps.Copy(isReporting, isReporting)"}},
		"replica/roster.TestMemberThatLagsButReportsIsNotRemoved",
	},
	{
		"fleet: remove a member that reports only to another voter",
		[]edit{{"replica/roster/running.go", "isDecided && len(silentIDs) > 0", "isDecided && len(silentIDs) < 0"}},
		"replica/roster.TestMemberThatReportsOnlyToAnotherVoterIsNotRemoved",
	},
	{
		"fleet: take a process's own row for a predecessor's",
		[]edit{{"replica/roster/member_updates.go", " && entry.GetProcessID() != own.MemberId", ""}},
		"replica/roster.TestReturnToTheUsualLocationCompletesNoConfirmation",
	},
	{
		"fleet: remove a former row although the current one is gone",
		[]edit{{"replica/roster/member_updates.go", "if mayServe &&", "if false &&"}},
		"replica/roster.TestRevertedRenameOfALaggingMemberKeepsAnEntry",
	},
	{
		"fleet: remove a member that answers a probe",
		[]edit{{"replica/roster/running.go", "hasAnswered[key] = true", "hasAnswered[key] = false"}},
		"replica/roster.TestSilentMemberThatAnswersAProbeIsNotRemoved",
	},
	{
		"fleet: leave a registration whose outcome is unknown",
		[]edit{{"replica/roster/registration.go", "a.unresolvedRegistration == nil {", "true {"}},
		"replica/roster.TestStopRemovesAnEntryThatTheStoreHasNotReceived",
	},
	{
		"fleet: select a cluster from the seeds after fleet rejoin",
		[]edit{{"replica/replicator.go", "n.selectedSeed.Store(options.Successor)", "n.selectedSeed.Store(nil)"}},
		"replica.TestRejoiningReplicaJoinsItsSuccessorWhateverItsSeedsReport",
	},
	{
		"fleet: select a successor with another cluster name",
		[]edit{{"replica/replicator.go", "options.Successor.GetClusterName()", "options.ClusterName"}},
		"replica.TestRejoiningReplicaIgnoresASuccessorWithAnotherClusterName",
	},
}
