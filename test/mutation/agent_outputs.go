package main

func init() { mutations = append(mutations, agentOutputMutations...) }

const (
	opaMachineFile   = "agent/opa/machine.go"
	opaConsumersFile = "agent/opa/consumers.go"
	opaBundleFile    = "agent/opa/bundle.go"
	filesOutputFile  = "agent/files/output.go"
)

// agentOutputMutations removes each rule of I19 that the agent's program keeps.
var agentOutputMutations = []mutation{
	{
		"agent output: acknowledge a bundle when it is sent",
		[]edit{{opaMachineFile, "	return added\n", "	c.activated = added.snapshot\n	return added\n"}},
		"agent/opa.TestOnlyAReportAcknowledges",
	},
	{
		"agent output: acknowledge the most advanced consumer",
		[]edit{{"agent/delivery/snapshot.go", "b.Position.Index < a.Position.Index", "b.Position.Index > a.Position.Index"}},
		"agent/opa.TestNewOPAReplacesOnlyOneThatHasDisconnected",
	},
	{
		"agent output: give OPA an earlier bundle",
		[]edit{{opaMachineFile, "m.current.IsBefore(minimum.clusterID, minimum.cursor)", `m.current.IsBefore("", minimum.cursor)`}},
		"agent/opa.TestOPAGetsNothingFromBeforeWhatItHas",
	},
	{
		"agent output: forget the OPAs in a restart",
		[]edit{{opaMachineFile, "m.inheritConsumers(registeredCount)", "m.inheritConsumers(opaCount{})"}},
		"agent/opa.TestRestartedAgentWaitsForEachOfItsOPAs",
	},
	{
		"agent output: serve an OPA that the journal does not count",
		[]edit{{opaMachineFile, "!m.mayServeNewOPA(now)", "false"}},
		"agent/opa.TestNewOPAWaitsUntilTheJournalCountsIt",
	},
	{
		"agent output: replace a paused OPA",
		[]edit{{opaConsumersFile, "case c.connectionID != 0:", "case c.connectionID != 0 && !c.isEstablished:"}},
		"agent/opa.TestFixedCountForgetsAnOPAThatWasReplacedWhileItRan",
	},
	{
		"agent output: count an OPA and its successor as two",
		[]edit{{opaConsumersFile, " && c.activatedSequence >= s.newestSequence", ""}},
		"agent/opa.TestRestartedOPADoesNotStandInForAnother",
	},
	{
		"agent output: forget an OPA whose bundle is valid",
		[]edit{{opaConsumersFile, "!s.needsExpiry() || now.After(validUntil)", "true"}},
		"agent/opa.TestUncountedOPAReplacesNoneWhoseBundleIsValid",
	},
	{
		"agent output: serve an OPA whose persisted bundle is unknown",
		[]edit{{opaMachineFile, "m.needsProbe(p) && !m.prober.isAnswered[p.probeID]", "false"}},
		"agent/opa.TestUnregisteredAgentServesOnlyOPAsThatHaveReported",
	},
	{
		"agent output: count the validity time from the response",
		[]edit{{opaMachineFile, "validUntil: m.getValidUntil()", "validUntil: now.Add(m.validity)"}},
		"agent/opa.TestValidityFollowsTheSafeTimeAndTheStalenessBound",
	},
	{
		"agent output: give a bundle the empty root",
		[]edit{{opaBundleFile, `if root != "" {`, "if true {"}},
		"agent/opa.TestNoRootIsEmptyOrCoversTheManifests",
	},
	{
		"agent output: splice a value that is not JSON",
		[]edit{{opaBundleFile, "isDataKey(key) && !json.Valid(value)", "false"}},
		"agent/opa.TestKeyThatFormsNoTreeIsNamed",
	},
	{
		"agent output: accept a key with a parent segment",
		[]edit{{"agent/delivery/snapshot.go", ` || segment == ".."`, ""}},
		"agent/files.TestNoKeyNamesAPathOutsideTheTree",
	},
	{
		"agent output: ignore a failed reload command",
		[]edit{{"agent/files/reload.go", "err == nil || errors.Is(err, exec.ErrWaitDelay)", "ctx.Err() == nil || errors.Is(err, exec.ErrWaitDelay)"}},
		"agent/files.TestOnlyASuccessfulReloadCommandActivates",
	},
	{
		"agent output: write earlier files after a restart",
		[]edit{{filesOutputFile, "snapshot.IsBefore(o.directory.clusterID, o.directory.cursor)", "false"}},
		"agent/files.TestRestartedAgentWritesNoEarlierFiles",
	},
	{
		"agent output: link the earlier version of a changed key",
		[]edit{{"agent/files/tree.go", "== newFileStamp(record.Version, record.TTLDeadline, info)", "== newFileStamp(u.stamps[record.Key].version, record.TTLDeadline, info)"}},
		"agent/files.TestEachSwitchShowsExactlyItsRecordsAndLeavesThePreviousTree",
	},
}
