package main

const requestIDFile = "voter/sequencer/request_id.go"

func init() { mutations = append(mutations, requestIDMutations...) }

// requestIDMutations removes each rule that keeps a request ID from giving a wrong outcome (I4) or revealing a refused write (P2).
var requestIDMutations = []mutation{
	{
		"planned epochs: count one that follows a failure",
		[]edit{{"voter/consensus/candidate.go", "membership.PlannedSinceEpoch = 0", ""}},
		"voter/consensus.TestMembershipNamesTheEpochSinceWhichAllWerePlanned",
	},
	{
		"planned epochs: forget them on an idle forwarder",
		[]edit{{"serving/forward/forwarder.go", "head.Membership.PlannedSinceEpoch != 0", "false"}},
		"serving/forward.TestIdleForwarderAppliesAResendAfterAHandover",
	},
	{
		"request IDs: apply a resend after a failure of the writer",
		[]edit{{"serving/forward/session.go", "pending.FirstAttemptEpoch < s.plannedSinceEpoch", "false"}},
		"serving/forward.TestResendIsAppliedOnlyIfNoWriterHasFailedSinceItsFirstAttempt",
	},
	{
		"request IDs: drop the close of an ID with its request",
		[]edit{{"serving/forward/session.go", "s.resubmitClose(pending)", ""}},
		"serving/forward.TestCloseOfARefusedIDOutlastsItsRequest",
	},
	{
		"request IDs: let a repeat overtake the close of its ID",
		[]edit{{"serving/forward/session.go", "s.closeCounts[pending.getScopedID()] > 0", "false"}},
		"serving/forward.TestRepeatDoesNotOvertakeTheCloseOfItsSession",
	},
	{
		"request IDs: leave the ID of a refused first attempt open",
		[]edit{{"serving/forward/session.go", `if pending.ID == "" {`, "if pending.isOnlyAttempt() {"}},
		"serving/forward.TestRefusedFirstAttemptClosesItsID",
	},
	{
		"request IDs: share them between clients",
		[]edit{{requestIDFile, "client.GetRole()), client.GetName())", `client.GetRole()), "")`}},
		"dev/checker.TestTwoClientsUseTheSameRequestIDs",
	},
	{
		"request IDs: keep the unkeyed fingerprint",
		[]edit{{requestIDFile, "if write.KeyedFingerprint != nil {", "if true {\nreturn write.Fingerprint\n}\nif false {"}},
		"voter/sequencer.TestCollisionOfUnkeyedFingerprintsIsNoRetry",
	},
	{
		"request IDs: fingerprint the values of a refused write",
		[]edit{{requestIDFile, "if outcome != batch.OutcomeApplied {", "if false {"}},
		"voter/sequencer.TestFingerprintOfARefusalDependsOnTheSecret",
	},
	{
		"request IDs: forget those from before the upgrade",
		[]edit{{requestIDFile, "lookupRequest(ids.shared); isKnown", "lookupRequest(ids.shared); isKnown && false"}},
		"voter/sequencer.TestRetryAfterTheConversionFindsItsFirstAttempt",
	},
	{
		"request IDs: take a cursor from before a restore as recent",
		[]edit{{"store/restore.go", "MarkEvicted(cursor - 1)", "MarkEvicted(0)"}},
		"cli.TestRestoreAppliesNoRequestIDTwice",
	},
	{
		"request IDs: back up those of writes after the backup's cursor",
		[]edit{{"store/request_export.go", "entry.Cursor <= cursor", "true"}},
		"voter/sequencer.TestExportOfRequestIDsEndsAtItsCursor",
	},
	{
		"request IDs: record no expiry for those of format version 1",
		[]edit{{"store/requests/retained.go", "uint64(uptime+RetentionDuration)", "uint64(uptime)"}},
		"voter/sequencer.TestRetryAfterTheConversionFindsItsFirstAttempt",
	},
	{
		"request IDs: restore a backup without those of format version 1 as complete",
		[]edit{{"cli/restore.go", "retained.IncompleteUntil = expiry", ""}},
		"cli.TestRestoreAfterAnUpgradeAppliesNoRequestIDTwice",
	},
	{
		"request IDs: report any close of a saved ID as saved",
		[]edit{{requestIDFile, "case first.Outcome == batch.OutcomeClosed:", "case first.Outcome == batch.OutcomeClosed || write.GetCloseRequest():"}},
		"voter/sequencer.TestCloseReportsSavedOnlyForTheSameTransaction",
	},
	{
		"request IDs: decide those of a voter without a slot",
		[]edit{{"voter/sequencer/sequencer.go", "s.dropsWrite(write, request.Sender, client)", "false"}},
		"voter/sequencer.TestVoterWithoutASlotNeitherWritesNorDecidesARequestID",
	},
	{
		"request IDs: decide those of the deferred writes of a voter without a slot",
		[]edit{{"voter/sequencer/deferred.go", "s.dropsWrite(write.ForwardedWrite, write.sender, write.client)", "false"}},
		"voter/sequencer.TestDeferredWriteOfAVoterThatLosesItsSlotDecidesNoRequestID",
	},
	{
		"request IDs: report a repeat after a denied close as a reused ID",
		[]edit{{refusalFingerprintFile, " || first.Outcome == batch.OutcomeForbidden", ""}},
		"voter/sequencer.TestRepeatAfterADeniedCloseRequestIsNotAReusedID",
	},
}
