package main

func init() { mutations = append(mutations, accessMutations...) }

// accessMutations removes each rule that keeps a withdrawn grant, a revoked key or a foreign cluster out.
var accessMutations = []mutation{
	{
		"access: check a transaction's reads only before it is ordered",
		[]edit{{"serving/service/write.go", "request.checkReads(s.options.Permissions.GetAccess(ctx))", "request.checkReads(auth.Access{})"}},
		"serving/server.TestWriteTransactionShowsNoValueAfterItsReadGrantIsWithdrawn",
	},
	{
		"access: serve a backup that omits the cluster state",
		[]edit{{"serving/native/cluster_state.go", "if !isBackup ||", "if true || !isBackup ||"}},
		"serving/native.TestBackupThatWouldOmitTheClusterStateIsRefused",
	},
	{
		"access: join the cluster of the only seed that answers",
		[]edit{{"replica/cluster.go", "2*memberCount > len(seeds)", "memberCount > 0"}},
		"replica.TestEmptyReplicaDoesNotJoinTheOnlySeedThatAnswers",
	},
	{
		"access: renew a certificate for localhost",
		[]edit{{"serving/auth/authority.go", "setHosts(template, hosts, previous)", "setHosts(template, hosts, nil)"}},
		"cli.TestRenewalKeepsTheHostsAndIsIssuedLater",
	},
	{
		"access: give a renewal the issue time of its predecessor",
		[]edit{{"serving/auth/authority.go", "previous.NotBefore.Add(time.Second)", "previous.NotBefore"}},
		"cli.TestRenewalKeepsTheHostsAndIsIssuedLater",
	},
	{
		"access: apply an edit of outdated grants",
		[]edit{{"model/access/version.go", "version != *baseVersion {", "false {"}},
		"cli.TestApplyRefusesAnEditOfOutdatedGrants",
	},
	{
		"access: accept a delayed replacement after the grants were changed back",
		[]edit{{"model/access/version.go", "rand.Text()", "rand.Text()[:0] + g.GetVersion()"}},
		"model/access.TestDelayedReplacementFailsAfterTheGrantsAreChangedBack",
	},
	{
		"access: accept a delayed change of a fleet setting",
		[]edit{{"replica/roster/admin.go", "update.Expected = append(update.Expected, peerpb.EncodeStateRows(state.GetRow(row.Table, row.Key))...)", "_, _ = state, row"}},
		"replica/roster.TestDelayedAttemptUndoesNoLaterSetting",
	},
	{
		"access: accept a replacement that was delayed before its first voter",
		[]edit{{"voter/admin/permissions.go", "request.ExpectedNonce != nil &&", "false &&"}},
		"cli.TestDelayedRequestUndoesNoWithdrawalInFormatVersion3",
	},
	{
		"access: accept a setting that was delayed before its first voter",
		[]edit{{"voter/admin/command.go", "head.GetFeatures().HasVersionedRows", "false"}},
		"cli.TestDelayedRequestOfAnAbandonedCommandUndoesNoSetting",
	},
	{
		"access: repeat a saved replacement of the grants with a new nonce",
		[]edit{{"cli/permissions.go", "r.hasUnknownOutcome && hasChanged", "false && hasChanged"}},
		"cli.TestRepeatAfterLostResponseUndoesNoWithdrawalInFormatVersion3",
	},
	{
		"access: repeat a saved setting with a new version",
		[]edit{{"voter/admin/attempts.go", "cmp.Or(c.attempts.header, header)", "cmp.Or(header)"}},
		"cli.TestRepeatAfterLostResponseUndoesNoSetting",
	},
	{
		"access: repeat a saved replacement of a voter with a new version",
		[]edit{{"cli/admin.go", "unresolvedVersion != nil &&", "false &&"}},
		"cli.TestRepeatAfterLostResponseUndoesNoReplacement",
	},
	{
		"access: remove a process that registered after the attestation",
		[]edit{{"voter/admin/command.go", "ID: header.RequestId", "ID: rand.Text()"}},
		"cli.TestDelayedRemovalKeepsAProcessThatRanDuringTheCommand",
	},
	{
		"access: check the base version only before the writer orders the change",
		[]edit{{"voter/admin/permissions.go", "peerpb.EncodeStateRows(expected)", "peerpb.EncodeStateRows(expected)[:0]"}},
		"cli.TestOnlyOneOfConcurrentEditsIsAppliedInFormatVersion3",
	},
	{
		"access: accept a revocation that was checked before a replacement",
		[]edit{{"voter/sequencer/sequencer.go", "s.invalidateVoterProbes(membership)", ""}},
		"node.TestRevocationIsRefusedIfAConcurrentReplacementNeedsTheVoter",
	},
	{
		"access: replace a voter before a revocation is applied",
		[]edit{{"voter/core.go", "writer.DeferMembershipChange()", ""}},
		"testing/sim.TestReplacementWaitsUntilAnEarlierRevocationIsApplied",
	},
	{
		"access: revoke only the key",
		[]edit{{"voter/admin/revoke.go", "if !isKeyOnly {", "if false {"}},
		"cli.TestRevocationCoversTheEarlierCertificatesOfItsName",
	},
	{
		"access: revoke the caller's earlier certificate",
		[]edit{{"voter/admin/revoke.go", "access.IsRevoked(revocations, caller)", "caller.Certificate == subject.Certificate"}},
		"cli.TestRevocationCoversTheEarlierCertificatesOfItsName",
	},
	{
		"access: let concurrent revocations remove the quorum",
		[]edit{{"voter/admin/revoke.go", "peerpb.EncodeStateRows(expected)", "peerpb.EncodeStateRows(expected)[:0]"}},
		"cli.TestConcurrentRevocationsLeaveAQuorum",
	},
	{
		"access: hide a restore from the old replicas",
		[]edit{{"node/security.go", "if errors.Is(err, access.ErrUnreviewed) &&", "if false && errors.Is(err, access.ErrUnreviewed) &&"}},
		"cli.TestRestoredClusterAdmitsOnlyItsReviewerUntilTheApproval",
	},
	{
		"access: forward a client without its issue time",
		[]edit{{"transport/peerpb/forward.go", " IssueTime: client.IssueTime,", ""}},
		"cli.TestRevocationCoversTheEarlierCertificatesOfItsName",
	},
	{
		"access: serve with a revoked certificate",
		[]edit{{"serving/auth/permissions.go", "if revoked == nil ||", "if true || revoked == nil ||"}},
		"cli.TestNodeWithARevokedCertificateStopsServing",
	},
	{
		"access: learn of the own revocation only from the journal",
		[]edit{{"node/security_revocation.go", "len(voters) == 0 ||", "true ||"}},
		"cli.TestNodeWithARevokedCertificateStopsServing",
	},
	{
		"access: report a change of the policy without a confirmation",
		[]edit{{"cli/policy_change.go", "if !f.waitsForFleet {", "if true {"}},
		"cli.TestRestoredClusterAdmitsOnlyItsReviewerUntilTheApproval",
	},
	{
		"access: open a restored cluster without a review",
		[]edit{{"cli/backup/restore.go", "access.NewReview(reviewer), ", ""}},
		"cli.TestRestoredClusterAdmitsOnlyItsReviewerUntilTheApproval",
	},
	{
		"access: let any administrator review a restored cluster",
		[]edit{{"model/access/revocation.go", "caller.Role != identity.RoleVoter", "caller.Role != identity.RoleVoter && caller.Role != identity.RoleAdministrator"}},
		"cli.TestRestoredClusterAdmitsOnlyItsReviewerUntilTheApproval",
	},
	{
		"access: confirm in a restored cluster while old replicas may serve",
		[]edit{{"cli/backup/restore.go", ", peerpb.NewPlaceholderRow(peerpb.RestorePlaceholderName))", "); _ = peerpb.RestorePlaceholderName"}},
		"cli.TestRestoredClusterConfirmsNothingWhileOldReplicasMayServe",
	},
	{
		"access: authorize a subscription only at its start",
		[]edit{{"node/security.go", "s.node.checkRecipient(s.caller); err != nil", "s.node.checkRecipient(s.caller); false"}},
		"node.TestOpenStreamsCarryNoWriteAfterTheRevocation",
	},
	{
		"access: forward a setting without its administrator",
		[]edit{{"replica/roster/admin.go", "Request{StateUpdate: update, Client: caller}", "Request{StateUpdate: update, Client: identity.Client{Connection: caller.Connection}}"}},
		"replica/roster.TestEachCommandNamesItsCallerToTheWriter",
	},
	{
		"access: count the report of a revoked voter key",
		[]edit{{"voter/access.go", "permissions.GetPolicy().CheckRevocation(sender) != nil", "false"}},
		"node.TestVoterWithARevokedKeyIsMissingWhileItRuns",
	},
	{
		"access: accept a report under another voter's name",
		[]edit{{"voter/access.go", "checkVoterName(permissions, sender, report.Name)", "checkVoterName(permissions, sender, sender.Name)"}},
		"node.TestReportCountsOnlyUnderTheNameOfItsCertificate",
	},
	{
		"access: ship batches to any voter certificate",
		[]edit{{"voter/link.go", "server, message.recipientName)", "server, server.Name)"}},
		"voter.TestBatchReachesOnlyTheCertificateOfItsRecipient",
	},
	{
		"access: let a voter that may be joining read",
		[]edit{{"serving/auth/permissions.go", "!p.options.IsMember(peer.Name) {", "!p.options.IsMember(peer.Name) && !p.options.MayBeJoining(peer.Name) {"}},
		"serving/auth.TestVoterThatMayBeJoiningReadsNothing",
	},
	{
		"access: revoke a needed voter's key in a certificate of another role",
		[]edit{{"voter/admin/revoke.go", "len(remainingNames) == admittedCount", "len(remainingNames) <= admittedCount"}},
		"node.TestKeyOfANeededVoterIsNotRevokedInAClientCertificate",
	},
	{
		"access: take a node certificate without the server usage",
		[]edit{{"serving/auth/credentials.go", "err == nil && isNode(material.client)", "false"}},
		"serving/auth.TestNodeCertificateWithoutTheServerUsageIsRefused",
	},
	{
		"access: let the letter case of a key replace earlier grants",
		[]edit{{"config/file.go", "bytes.NewReader(lowerKeys(text))", "bytes.NewReader(text)"}},
		"serving/auth.TestLetterCaseInAPermissionsFileDropsNoGrant",
	},
	{
		"access: save a transaction without keys for any caller",
		[]edit{{"model/access/policy.go", "if !namesKey(transaction) {", "if false {"}},
		"node.TestTransactionWithoutKeysNeedsAWriteGrant",
	},
	{
		"access: check only the branch that a read-only transaction runs",
		[]edit{{"serving/etcd/kv.go", "slices.Concat(plan.reads, plan.compared)", "slices.Concat(plan.reads[:0])"}},
		"serving/server.TestEveryAPIEnforcesPrefixPermissions",
	},
	{
		"access: do not track an HTTP connection from its handshake",
		[]edit{{"serving/auth/connections.go", "c.addSocket(hello.Conn, own, &state, x509.ExtKeyUsageClientAuth)", "_ = own"}},
		"serving/auth.TestHTTPConnectionIsClosedBeforeItsFirstRequest",
	},
	{
		"access: forward writes to a voter without a slot",
		[]edit{{"serving/auth/credentials.go", "!isMember(server.Name)", "false"}},
		"serving/auth.TestWritesAreForwardedOnlyToAVoterWithASlot",
	},
	{
		"access: keep connections after the own certificate has expired",
		[]edit{{"serving/auth/connections.go", "return errOwnExpired", "return nil"}},
		"serving/auth.TestExpiryOfTheOwnCertificateEndsConnections",
	},
	{
		"access: let a fenced node confirm an administrator's revocation",
		[]edit{{"cli/policy_change.go", "err == nil && f.rejectsFenced", "false"}},
		"cli.TestFencedNodeDoesNotConfirmTheRevocationOfAnAdministrator",
	},
	{
		"access: revoke a name with a certificate of another CA",
		[]edit{{"voter/admin/revoke.go", "err != nil && !request.KeyOnly", "false"}},
		"cli.TestCertificateOfAnotherCARevokesNoName",
	},
	{
		"access: accept one unknown voter's count of replacements",
		[]edit{{"voter/access.go", "minUnknownReporterCount = 2", "minUnknownReporterCount = 1"}},
		"node.TestOneUnknownVoterIsRejectedWithoutAQuorum",
	},
	{
		"access: reject two unknown voters without a quorum",
		[]edit{{"voter/access.go", "minUnknownReporterCount = 2", "minUnknownReporterCount = 5"}},
		"node.TestVoterThatMissedTwoReplacementsFormsAQuorumWithThem",
	},
	{
		"access: keep a revoked and replaced voter running",
		[]edit{{"voter/access.go", "return nil, errRevokedAndRetired", "return nil, errDropped"}},
		"node.TestReplacedVoterWithARevokedCertificateStops",
	},
	{
		"access: halt a revoked and replaced voter without the durable mark",
		[]edit{{"voter/voter.go", "v.runCycle(func(core *Core) { core.machine.ObserveRetiredDisk(disk) })", "trySend(v.haltErrors, consensus.ErrRetired)"}},
		"node.TestReplacedVoterWithARevokedCertificateStops",
	},
	{
		"access: let any replica copy a fenced node",
		[]edit{{"node/security_fence.go", "return n.checkRecoveryAccess(caller)", "return nil"}},
		"node.TestFencedNodeIsCopiedOnlyByAReplicaInItsRecoveryFile",
	},
	{
		"access: let any administrator copy a fenced node",
		[]edit{{availabilityFile, "s.options.CheckRecoveryAccess != nil", "false"}},
		"cli.TestFencedNodeDoesNotConfirmTheRevocationOfAnAdministrator",
	},
	{
		"access: refuse a concurrent revocation",
		[]edit{{"voter/admin/revoke.go", "!errors.Is(err, s.convertError(errConcurrentChange))", "true"}},
		"node.TestConcurrentRevocationsThatLeaveAQuorumAreAllSaved",
	},
	{
		"access: share one timeout among the probes of a removal",
		[]edit{{"replica/roster/running.go", "a.probeMembers(ctx,", "a.probeMembers(waiting,"}},
		"replica/roster.TestMemberIsProbedAfterOtherProbesHaveTimedOut",
	},
	{
		"access: decide a request ID by the revocation of the node that forwards it",
		[]edit{{"voter/sequencer/authorize.go", "if denial == nil ||", "if true || denial == nil ||"}},
		"voter/sequencer.TestWriteThatARevokedNodeForwardsIsOrderedAfterItsRenewal",
	},
	{
		"access: keep the entry of a certificate's earlier name",
		[]edit{{"replica/roster/registration.go", "a.removalNeeded.Notify()", ""}},
		"node.TestReplicaWhoseCertificateIsRenamedKeepsOneEntry",
	},
	{
		"access: confirm a compaction by its cursor",
		[]edit{{"serving/etcd/fleet.go", "*options, Cursor: cursor}", "*options, Cursor: cursor, IsCursorOnly: true}"}},
		"node.TestWriteWithoutANewCursorIsNotConfirmedBesideAStoppedNode",
	},
	{
		"access: let a voter's key copy a fenced replica",
		[]edit{{"node/security_fence.go", "n.identity.IsVoter && caller.Role == identity.RoleVoter && n.voter.IsKnownUnrevoked(caller)", "caller.Role == identity.RoleVoter"}},
		"node.TestFencedReplicaIsNotCopiedWithAVoterKey",
	},
	{
		"access: forward the registration of another name",
		[]edit{{"replica/roster/indirect_registration.go", "err = ownership.AuthorizeUpdate(head.Cluster, caller, submitted)", "_ = ownership.AuthorizeUpdate(head.Cluster, caller, submitted)"}},
		"node.TestVoterForwardsOnlyTheCallersOwnRegistration",
	},
	{
		"access: register only through the writer",
		[]edit{{"replica/roster/registration.go", "a.GetRegistration().WasListed", "false"}},
		"node.TestExpiredRelayRegistersAgainWithoutAPathToTheWriter",
	},
}
