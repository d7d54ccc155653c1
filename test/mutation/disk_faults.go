package main

func init() { mutations = append(mutations, diskFaultMutations...) }

// diskFaultMutations removes the rules for a disk that is hidden, damaged or full while its node runs.
var diskFaultMutations = []mutation{
	{
		"disk fault: sync a file in a replaced directory",
		[]edit{{"platform/vfs/directory_guard.go", "!os.SameFile(expected, info)", "!os.SameFile(expected, info) && false"}},
		"platform/vfs.TestGuardRefusesToSyncAnOpenFileInAReplacedDirectory",
	},
	{
		"disk fault: drop a damaged log file before the archive has its changes",
		[]edit{{"store/maintain.go", "m.trimmer.flushArchive()", ""}},
		"store/archive.TestCrashAfterDroppingADamagedLogFileLeavesNoGap",
	},
	{
		"disk faults: sync an open file that was moved",
		[]edit{{"platform/vfs/directory_guard.go", "if f.info == nil {", "if true {"}},
		"platform/vfs.TestGuardRefusesToSyncAnOpenFileThatWasMoved",
	},
}
