# K273: `backup FILE` replaces a named pipe or a symbolic link

**Found by** an independent model tester of the operator's tools.

**How it showed.** The command exited with 0, and left a regular file in its place. The pipe's reader and the link's target received nothing.

**Cause.** It renames a temporary file to FILE, whatever is there.

**Fix.** It refuses an existing FILE that is not regular. Following a link was rejected: `latest` often points at an earlier backup that must stay.

**Test.** `cli.TestBackupReplacesOnlyARegularFile`. With real processes both were replaced before the fix, and are refused after it, as are a dangling link, a socket and a directory.
