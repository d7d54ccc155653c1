package main

func init() { mutations = append(mutations, lessorMutations...) }

const (
	lessorFile       = "replica/roster/lessor.go"
	lessorTableFile  = "replica/roster/lessor_table.go"
	outlastEntryTest = "replica/roster.TestLeasesOutlastTheEntryOfTheirReplica"
)

var lessorMutations = []mutation{
	{"confirm without the mirrors of the lessors",
		[]edit{{"replica/roster/confirmation.go", ", lessors: table.lessors.slots,", ","}},
		outlastEntryTest},
	{"remove the row of a lessor while its leases run",
		[]edit{{lessorTableFile, "now-lessor.evictionTime > LeaseTimeout", "now-lessor.evictionTime > LeaseTimeout/2"}},
		outlastEntryTest},
	{"grant leases as a marked lessor",
		[]edit{{lessorFile, " == l.getCurrentKey() && entry.EvictionId == 0", " == l.getCurrentKey()"}},
		outlastEntryTest},
	{"wait for leases without an allowance for the rates of clocks",
		[]edit{{lessorTableFile, "now-c.startTime > LeaseTimeout", "now-c.startTime > MaxLeaseDuration"}},
		"replica/roster.TestConfirmationOutlastsTheLeasesOfASilentLessor"},
	{"confirm a key with a lagging prefix",
		[]edit{{lessorTableFile, "return t.Keys.OverlapsSet(&keys)", "return false"}},
		"replica/roster.TestConfirmationWaitsOnlyForTheMirrorsOfItsKeys"},
	{"grant leases under a row whose removal is in flight",
		[]edit{{lessorFile, "l.isNeeded && !isNeeded || owner != l.owner", "owner != l.owner"}},
		"replica/roster.TestDelayedRemovalLeavesTheRowOfLaterLeases"},
	{"become a lessor in format version 3",
		[]edit{{lessorFile, " && head.GetFeatures().HasMirrorLeases", ""}},
		"replica/roster.TestNoLessorInFormatVersion3"},
	{"let a replica remove the lessor of another name",
		[]edit{{"replica/roster/ownership/ownership.go", "HasMirrorLeases && IsWritableBy(current, owner)", "HasMirrorLeases && IsWritableBy(current, current.GetOwner())"}},
		"replica/roster.TestOnlyItsOwnerSpeaksForALessor"},
}
