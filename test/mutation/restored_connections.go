package main

func init() { mutations = append(mutations, restoredConnectionMutations...) }

var restoredConnectionMutations = []mutation{
	{"answer a call from before a restore of the machine",
		[]edit{{"platform/vmgeneration/listener.go", "return c.counter.GetGeneration() != c.generation", "return false"}},
		"platform/vmgeneration.TestConnectionFromBeforeARestoreCarriesNoCallAndNoAnswer"},
	{"accept a connection from before a restore of the machine",
		[]edit{{"platform/vmgeneration/listener.go", "{connection, l.counter, l.generation}", "{connection, l.counter, l.counter.GetGeneration()}"}},
		"platform/vmgeneration.TestConnectionFromBeforeARestoreCarriesNoCallAndNoAnswer"},
	{"forward a call from before a restore of the machine",
		[]edit{{"serving/forward/forwarder.go", "request.IsOutdated != nil && request.IsOutdated()", "false"}},
		"serving/forward.TestCallFromBeforeARestoreIsNotForwarded"},
}
