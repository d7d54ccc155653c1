package main

func init() { mutations = append(mutations, servingStateMutations...) }

// servingStateMutations removes each rule of I17 that fleetMutations does not.
var servingStateMutations = []mutation{
	{
		"serving state: keep a published state past its deadline",
		[]edit{{servingMachineFile, "state.ValidUntil == NoDeadline ||", "true ||"}},
		"model/servingstate.TestPublishedStateEqualsARecomputedOne",
	},
	{
		"serving state: keep a published state after a revocation",
		[]edit{{servingMachineFile, " && revocation == nil", ""}},
		"model/servingstate.TestPublishedStateEqualsARecomputedOne",
	},
	{
		"serving state: count a barrier from before an invalidation",
		[]edit{{servingMachineFile, "startTime >= next.minSafeTime", "true"}},
		"model/servingstate.TestInvalidationDiscardsEarlierBarriersAndSafeTimes",
	},
	{
		"serving state: resume a watch past its trimmed events",
		[]edit{
			{"serving/service/watch_resume.go", " || len(page.Changes) > 0 && page.Changes[0].Cursor <= trimCursor", ""},
			{"serving/service/watch_resume.go", "page.Changes[0].Cursor - 1", "page.Changes[0].Cursor"},
		},
		"serving/etcd.TestIdleWatchResumesFromBeforeTheHistoryOfANode",
	},
	{
		"serving state: hold a renewal on a stale node",
		[]edit{{"serving/etcd/keep_alive.go", "GetResultAge() > timeout", "GetResultAge() > timeout && a.service.GetOutageDuration() == 0"}},
		"serving/etcd.TestStaleNodeFailsARenewalUnlessTheLastOneWasAsSlow",
	},
}
