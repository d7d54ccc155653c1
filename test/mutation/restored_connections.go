package main

func init() { mutations = append(mutations, restoredConnectionMutations...) }

var restoredConnectionMutations = []mutation{
	{"answer a call from before a restore of the machine",
		[]edit{{"platform/vmgeneration/listener.go", "return guardedListener{listener, c}", "return listener"}},
		"platform/vmgeneration.TestConnectionFromBeforeARestoreCarriesNoCallAndNoAnswer"},
}
