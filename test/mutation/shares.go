package main

const editConflictTest = "model/access.TestEditConflictsOnlyWithALaterOneThatItWouldUndo"

func init() { mutations = append(mutations, shareMutations...) }

// shareMutations removes the rules that keep an abandoned command, or one client, from undoing or displacing the work of others.
var shareMutations = []mutation{
	{"shares: let a delayed grant undo a withdrawal", []edit{{"model/access/conflict.go", "case hasNewerWithdrawal &&", "case false &&"}}, editConflictTest},
	{"shares: let a delayed edit undo an apply", []edit{{"model/access/conflict.go", "return isNewer(replacementMark) ||", "return false ||"}}, editConflictTest},
	{"shares: let a manager delay an administrator's withdrawal", []edit{{"model/access/conflict.go", "case caller.isManager():", "case true:"}}, editConflictTest},
	{
		"shares: ignore a malformed trust domain",
		[]edit{{"serving/auth/roots.go", "parseTrustDomain(clientCA); err != nil", "parseTrustDomain(clientCA); false"}},
		"serving/auth.TestClientCAWithAMalformedTrustDomainIsRefused",
	},
	{
		"shares: give each prefix of a manager its own quota",
		[]edit{{"model/access/quota.go", "usage += u.getUsage(prefix)", "usage = u.getUsage(u.chargedPrefixes[0]) + len(prefix)"}},
		"model/access.TestManagerOfManyPrefixesGetsAboutHalf",
	},
	{
		"shares: give all clients one queue for snapshots",
		[]edit{{"serving/mirroring/snapshot.go", "snapshotFlow{s.caller.Client,", `snapshotFlow{"",`}},
		"serving/mirroring.TestSlowMirrorsOfOneClientDelayAnotherByFewTurns",
	},
	{
		"shares: let one owner take every agent slot",
		[]edit{{"serving/agenthost/share.go", "count+ownCount/reserveDivisor >= maxAgentCount", "count >= maxOwnerAgentCount"}},
		"serving/agenthost.TestOneOwnerLeavesRoomForAnothersAgent",
	},
}
