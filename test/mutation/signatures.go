package main

func init() { mutations = append(mutations, signatureMutations...) }

const forgedBatchTest = "replica/subscription.TestBatchThatOnlyAParentHasMadeIsRefused"

var signatureMutations = []mutation{
	{
		"signatures: accept a batch without a signature",
		[]edit{{"replica/subscription/verifier.go", "if signature == nil && isOptional() {", "if signature == nil {"}},
		forgedBatchTest,
	},
	{
		"signatures: accept a signature of another batch",
		[]edit{{"model/signing/signature.go", "		return ErrForged", "		return nil"}},
		"replica/subscription.TestBatchOrDeltaWithACollidingValueIsRefused",
	},
	{
		"signatures: let a replica sign",
		[]edit{{"serving/auth/signer.go", "signer.Role != identity.RoleVoter", "signer.Role == identity.RoleClient"}},
		forgedBatchTest,
	},
	{
		"signatures: accept a key that its certificate has not endorsed",
		[]edit{{"model/signing/key.go", "endorsement); err != nil {", "endorsement); err != nil && false {"}},
		forgedBatchTest,
	},
	{
		"signatures: let a revoked voter sign",
		[]edit{{"serving/auth/signer.go", "return p.GetPolicy().CheckRevocation(signer)", "return nil"}},
		"replica/subscription.TestRevokedOrExpiredCertificateSignsNothing",
	},
	{
		"signatures: let an expired certificate sign",
		[]edit{{"serving/auth/signer.go", "time.Now().After(expiry)", "expiry.IsZero()"}},
		"replica/subscription.TestRevokedOrExpiredCertificateSignsNothing",
	},
	{
		"signatures: let the store's format version make them optional",
		[]edit{{"replica/subscription/verifier.go", "v.IsOptional() && ", ""}},
		"replica/subscription.TestOnlyAVoterMakesSignaturesOptional",
	},
	{
		"signatures: install a snapshot that differs from a voter's state",
		[]edit{{"replica/snapshot/hash_check.go", "!bytes.Equal(actual[:], expected)", "!bytes.Equal(expected, expected)"}},
		"replica.TestSnapshotThatOnlyAParentHasMadeIsRefused",
	},
	{
		"signatures: install a snapshot while no voter answers",
		[]edit{{"replica/proofs.go", "err = errNoVoter", "err = nil"}},
		"replica.TestSnapshotIsRefusedWhileNoVoterAnswers",
	},
	{
		"signatures: keep replaying batches that no voter can sign",
		[]edit{{"replica/proofs.go", "code == codes.OutOfRange", "code == codes.DataLoss"}},
		"replica.TestReplicaTakesASnapshotOfBatchesThatNoVoterCanSign",
	},
	{
		"signatures: give a replica with TLS no verifier",
		[]edit{{"node/node.go", "replication.NewSignerCheck = n.permissions.NewSignerCheck", "_ = n.permissions"}},
		"node.TestReplicaVerifiesBatchesThroughARenewalOfTheVoters",
	},
	{
		"signatures: fetch a value without a secure hash from a replica",
		[]edit{{"replica/snapshot/copier.go", "c.options.Store.HasUnhashedValue(references)", "false"}},
		"replica.TestValueWithoutASecureHashComesFromAVoter",
	},
	{
		"signatures: offer a forger as a source again",
		[]edit{{"replica/install.go", "n.recordForgery(source.Peer, err)", ""}},
		"replica.TestSourceOfAForgedSnapshotIsNotOfferedAgain",
	},
	{
		"signatures: keep copying from a source of forged values",
		[]edit{{"replica/snapshot/partition_copy.go", "c.reportForgery(assignment.Peer, err)", ""}},
		"replica.TestCopyLeavesASourceOfForgedValues",
	},
	{
		"signatures: let an earlier answer waive a snapshot's hash",
		[]edit{{"replica/proofs.go", "case voter == nil:", "case c.precedesSignatures.Load():\n\tcase voter == nil:"}},
		"replica.TestEarlierAnswerOfAVoterWaivesNoSnapshotHash",
	},
	{
		"signatures: rebuild a cut's cluster state from the trim point",
		[]edit{{"store/journal.go", "latest = anchor", "_ = anchor"}},
		"store.TestSnapshotHashOfARecentBatchAppliesFewChanges",
	},
}
