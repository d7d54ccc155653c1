# K249: a relative data directory hides a late mount, and can make a restart count as a reboot

**Found by** an independent model tester of a record of requests. Release 0.2.0 has the second case too.

**How it showed.**

1. After a mount on its working directory, a voter with a relative `data_dir` acknowledged writes on the hidden disk, despite the fix of [K216](K216-voter-acknowledges-after-late-mount.md).
2. A voter was restarted with the absolute path of the same `--config` file while another was down. It did not resume its incarnation, and writes stopped.
3. A voter kept acknowledging after its open log file was moved away, or deleted while a hard link existed. It restarted with `lost_data=true`.

**Cause.** A relative path is resolved from the process's working directory, which a mount does not change. The resume file's name was a hash of the path's spelling.
And a sync checked the file's directories and its link count, but not its name.

**Fix.** Every node makes its data directory absolute at its start, which also covers a program that embeds a replica and later changes its working directory.
The resume file is named after the path without symbolic links. A file with the earlier name is locked and renamed, so a rolling upgrade resumes.
A sync fails unless the file's path still leads to that file.

**Rejected.** Copying the resume file, or reading both names, would leave an outdated record of the same incarnation.

**Cost.** One more `stat` call for each sync. If a voter's path is relative or has a symbolic link, a return to an earlier release counts as a reboot once.
So does an upgrade that changes the path's spelling in the same restart.

**Tests.** `node.TestRelativeDataDirectoryIsResolvedAtTheStart`, `voter.TestResumeFileIsFoundUnderEverySpellingOfTheDataDirectory` and
`vfs.TestGuardRefusesToSyncAnOpenFileThatWasMoved`, with a mutation.

**Real processes.** The tester's cases pass: after the mount no write is saved, and the restart resumes, also after an upgrade. A voter whose log file was moved
or unlinked failed `/readyz?strict` at the first write, had recovered 2 s later, and restarted without lost data.
