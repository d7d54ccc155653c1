# K278: a relative data directory is resolved through a symbolic link in `$PWD`

**Found by** an independent model tester of the fix of [K249](K249-relative-data-directory.md), which caused it. No release has it.

**How it showed.** The shell had entered the working directory through a symbolic link, and the data directory's path began with `..`. Each voter started blank in another directory than
the one that `tidemark init` and earlier releases use. A cluster that was restarted at once had no writer, and a rolling upgrade abandoned each disk.

**Cause.** `filepath.Abs` joins the path to `$PWD` and removes `..` as text, whereas the kernel starts at the physical directory.
For the same reason a running node lost its relative directory when that link got another target, as in a deployment with a `current` link.

**Fix.** The data directory and the resume file's name start at the physical working directory. The location in the roster still hashes the path from `$PWD`, so that an upgraded node replaces its own entry.

**Cost.** None.

**Tests.** `node.TestRelativeDataDirectoryStartsAtThePhysicalWorkingDirectory`, and one more spelling in `voter.TestResumeFileIsFoundUnderEverySpellingOfTheDataDirectory`.

**Real processes.** The tester's three cases pass, in one run each.
