package main

func init() { mutations = append(mutations, watchCatchUpMutations...) }

var watchCatchUpMutations = []mutation{
	{
		"watch: take the other watches' keys from a shared page",
		[]edit{{"serving/service/replay_queue.go", " && r.keys.ContainsKey(change.Key)", ""}},
		"serving/service.TestQueuedReplaysShareOnePage",
	},
	{
		"watch: take earlier changes from a shared page",
		[]edit{{"serving/service/replay_queue.go", "r.start.Cursor <= change.Cursor && ", ""}},
		"serving/service.TestQueuedReplaysShareOnePage",
	},
	{
		"watch: repeat the transaction at the end of a shared page",
		[]edit{{"serving/service/replay_queue.go", "change.Cursor < page.Next.Cursor && ", ""}},
		"serving/service.TestReplaysContinueAfterAFullSharedPage",
	},
	{
		"watch: skip a delete while it catches up",
		[]edit{{"store/index/changes.go", "count == 0 || list.Cursors[count-1] != revision.Version", "revision.IsLive() && (count == 0 || list.Cursors[count-1] != revision.Version)"}},
		"serving/service.TestLaggingWatchSkipsTheChangesOfOtherKeys",
	},
	{
		"watch: call the backlog of an outage live",
		[]edit{{"serving/service/watch_lag.go", "w.cursor < w.service.options.Liveness.GetRecoveryCursor() || ", ""}},
		"serving/service.TestWatchIsStaleUntilItHasTheChangesOfItsNodesOutage",
	},
}
