package main

func init() {
	mutations = append(mutations, mutation{
		"revert: take another batch at the same index for the writer's own",
		[]edit{{"voter/consensus/freshness.go", "proof.sealed.Index != 0 && !m.log.containsPosition(proof.sealed)", "false"}},
		"voter/consensus.TestForgottenBranchProvesNoFreshnessOfARevertedWriter",
	})
}
