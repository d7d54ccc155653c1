package main

func init() { mutations = append(mutations, mirroringMutations...) }

const (
	hubFile                = "serving/mirroring/hub.go"
	mirrorProgressFile     = "serving/mirroring/progress.go"
	mirrorRenewalFile      = "serving/mirroring/renewal.go"
	mirrorRoundsFile       = "serving/mirroring/rounds.go"
	mirrorSubscriptionFile = "serving/mirroring/subscription.go"
	movingMirrorTest       = "serving/mirroring.TestMirrorThatMovesIsCountedUntilItsLeaseEndsOrIsSurrendered"
	randomMirrorsTest      = "serving/mirroring.TestRandomMirrorsShowSavedStatesAndKeepEveryReport"
	withdrawnGrantTest     = "serving/mirroring.TestWithdrawnGrantFailsEveryReadAndDelaysConfirmations"
)

var mirroringMutations = []mutation{
	{"subscribe: forget a lease when its stream ends",
		[]edit{{mirrorSubscriptionFile, " || s.isReleased || s.hasLease(now) {", " || s.isReleased {"}},
		movingMirrorTest},
	{"subscribe: count a lease without an allowance for the rates of clocks",
		[]edit{{mirrorRoundsFile, " + roster.MaxLeaseDuration/leaseDriftDivisor", ""}},
		movingMirrorTest},
	{"subscribe: grant a lease that ignores the age of the safe time",
		[]edit{{mirrorRenewalFile, "(roster.MaxLeaseDuration - age)", "(roster.MaxLeaseDuration)"}},
		"serving/mirroring.TestLeaseCountsFromTheHeartbeatLessTheAgeOfTheSafeTime"},
	{"subscribe: grant a lease without a row among the lessors",
		[]edit{{mirrorRenewalFile, " && s.round <= end.round", ""}},
		"serving/mirroring.TestNoLeaseWithoutARowAmongTheLessors"},
	{"subscribe: grant a first lease before a reported step",
		[]edit{{mirrorRenewalFile, "s.round == 0 && isCurrent", "s.round == 0"}},
		"serving/mirroring.TestSnapshotFromBeforeAReportCarriesNoLease"},
	{"subscribe: ignore a round that the process has not written",
		[]edit{{"replica/roster/lease_rounds.go", "isReverted = true", ""}},
		"serving/mirroring.TestUndetectedRestoreStillCountsALaterLease"},
	{"subscribe: take each renewal for an acknowledgement",
		[]edit{{mirrorRenewalFile, "s.round == 0 && isCurrent", "isCurrent"}, {mirrorRoundsFile, "	if !s.hasLease(now) {", "	if s.takesLease {"}},
		"serving/mirroring.TestRenewalIsNoAcknowledgement"},
	{"subscribe: clear a lagging prefix with any acknowledgement",
		[]edit{{mirrorProgressFile, "held.lastChangeIndex <= applied.index", "applied.index > 0"}},
		randomMirrorsTest},
	{"subscribe: report the latest holder of a prefix",
		[]edit{{mirrorProgressFile, "held.confirmed.index < least.index", "held.confirmed.index > least.index"}},
		randomMirrorsTest},
	{"subscribe: keep a mirror that has lost a grant",
		[]edit{{hubFile, "if hasNewPolicy && s.isStarted {", "if hasNewPolicy && !s.isStarted {"}},
		withdrawnGrantTest},
	{"subscribe: confirm a withdrawal before the mirror has stopped",
		[]edit{{mirrorSubscriptionFile, "		s.markAllChanged(next)\n", ""}},
		withdrawnGrantTest},
	{"subscribe: confirm the batches that a snapshot has skipped",
		[]edit{{hubFile, "		s.markAllChanged(next)\n		s.dropBacklog()", "		s.dropBacklog()"}},
		"serving/mirroring.TestSkippedBatchesCountAsChangesOfEveryPrefix"},
	{"subscribe: report for mirrors after the restore of a memory snapshot",
		[]edit{{hubFile, "lessor.MustReport && !hasUnknownLeases", "lessor.MustReport"}},
		"serving/mirroring.TestRestoredProcessReportsNothingUntilUnknownLeasesHaveEnded"},
	{"subscribe: serve a mirror that is ahead of the node",
		[]edit{{mirrorSubscriptionFile, "head.Index >= s.start.index && ", ""}},
		"serving/mirroring.TestMirrorAheadOfTheNodeWaitsAndIsThenRefused"},
	{"subscribe: commit within a step",
		[]edit{{"serving/mirroring/backlog.go", "return changes, nil", "return changes, runs[0].step"}},
		randomMirrorsTest},
}
