# K852: `diff` and `apply` follow a link that replaces the directory

**Found by** a tester, on bde1430.

**How it showed.** A commit replaced `policies` with a link to `.git`. `diff` printed the pipeline's token, and `apply` stored it.

**Cause.** `filetree.List` resolved the directory first, and checked only the links below it.

**Fix.** Each element of the path is checked. A link is refused if the path is relative, or if the link is in a git checkout or the working directory. Links of the machine, such as `/var/run`, still work.

**Rejected.** Allowing a link that stays inside the checkout: CI systems write credential files into the workspace, which `policies -> .` would publish.

**Review.** A tester published the token with `cd policies && tidemark apply .`. The path through which the shell entered the working directory is now checked too, and no directory in `.git` is accepted.
A link that the shell has followed out of a tree without `.git` looks like one of the machine's own.

**Second review.** One case stays open. If the job's runner starts the command inside the linked directory, or enters it in a tree without `.git`, `apply .` publishes the link's target. In the first case the process has no trace of the link.
Refusing `.` would close both, and is untried. `filetree.TestListRefusesADirectoryThatWasEnteredThroughALink` is expected to fail.

**Test.** `filetree.TestListRefusesALinkInThePathOfTheDirectory`.
