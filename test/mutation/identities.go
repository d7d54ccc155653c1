package main

func init() { mutations = append(mutations, identityMutations...) }

// identityMutations removes each rule that confines a clients' CA, a template, a manager or a replica.
var identityMutations = []mutation{
	{
		"identities: let a clients' CA sign for any role",
		[]edit{{"serving/auth/roots.go", "subject.Role != identity.RoleClient {", "false {"}},
		"serving/auth.TestClientCASignsOnlyForClientsOfItsTrustDomain",
	},
	{
		"identities: confine a clients' CA only at the end of a chain",
		[]edit{{"serving/auth/roots.go", "findByKey(r.clientCAs, certificate); clientCA != nil", "findByKey(r.clientCAs, certificate); clientCA != nil && certificate == root"}},
		"serving/auth.TestClientCABelowAnIntermediateOfTheClusterSignsOnlyForClients",
	},
	{
		"identities: let a clients' CA sign for another trust domain",
		[]edit{{"serving/auth/roots.go", "!subjectID.MemberOf(domain)", "!subjectID.MemberOf(subjectID.TrustDomain())"}},
		"serving/auth.TestClientCASignsOnlyForClientsOfItsTrustDomain",
	},
	{
		"identities: keep a client's first certificate",
		[]edit{{"serving/auth/client_config.go", "_ = credentials.Reload(acceptIdentity)", ""}},
		"serving/auth.TestClientConfigReadsItsFilesForEachHandshake",
	},
	{
		"identities: accept a read list for a replica",
		[]edit{{"model/access/grant.go", "g.Read != nil &&", "false &&"}},
		"serving/auth.TestInvalidPermissionsFileIsRefusedWithItsLine",
	},
	{
		"identities: let a variable match any text",
		[]edit{{"model/access/template.go", "ValidatePathSegment(segments[0])", `ValidatePathSegment("a")`}},
		"model/access.TestNoNameEscapesATemplate",
	},
	{
		"identities: read saved braces as a template",
		[]edit{{"model/access/list.go", "IsLiteral: true", "IsLiteral: false"}},
		"model/access.TestSavedListKeepsItsMeaningAsRows",
	},
	{
		"identities: give the previous release a grant that it misreads",
		[]edit{{"model/access/list.go", "slices.DeleteFunc(g.ListRows(), needsRow)", "g.ListRows()"}},
		"model/access.TestListOmitsWhatThePreviousReleaseWouldMisread",
	},
	{
		"identities: let a replica claim any role for a listed name",
		[]edit{{"model/access/policy.go", "origin.Role == identity.RoleClient", "true"}},
		"model/access.TestReplicaWritesOnlyInTheNameOfItsListedClients",
	},
	{
		"identities: let a manager pass manage on",
		[]edit{{"model/access/edit.go", "edited.action != actionManage &&", ""}},
		"model/access.TestManagerChangesNoAccessOutsideItsPrefix",
	},
	{
		"identities: let a manager exhaust the limits on grants",
		[]edit{{"model/access/edit.go", "return limit - limit/8", "return limit"}},
		"model/access.TestManyManagersLeaveRoomForAnAdministrator",
	},
	{
		"identities: let a manager fill one grant",
		[]edit{{"model/access/quota.go", "if usedSize > freeSize {", "if false {"}},
		"model/access.TestManagerLeavesRoomForAnotherManager",
	},
	{
		"identities: let a manager fill the table of grants",
		[]edit{{"model/access/quota.go", "usage > freeSize", "false"}},
		"model/access.TestManagerLeavesRoomForAnotherManager",
	},
	{
		"identities: let an audit entry displace those of another author",
		[]edit{{"model/audit/audit.go", `entries[0].Role + " " + entries[0].Name`, "entries[0].Role"}},
		"model/audit.TestManagerDisplacesNoEntryOfAnotherManager",
	},
	{
		"identities: let an audit entry displace those of another category",
		[]edit{{"model/audit/audit.go", "rows := state.GetRows(clusterstate.Audit)\n\tqueues,", "c = 0\n\trows := state.GetRows(clusterstate.Audit)\n\tqueues,"}},
		"model/audit.TestEntriesDisplaceOnlyTheOldestOfTheirCategory",
	},
	{
		"identities: keep a connection's rights after a change of the grants",
		[]edit{{"model/access/policy.go", "PolicyKey{p.Grants.serial,", "PolicyKey{0,"}},
		"serving/auth.TestEachCallOfAConnectionGetsTheRightsInForce",
	},
	{
		"identities: let a manager make any edit",
		[]edit{{"model/access/edit.go", "err != nil || r.writesAll", "true"}},
		"cli.TestManagerGrantsOnlyWithinItsPrefix",
	},
}
