# K852: `diff` and `apply` follow a link that replaces the directory

**Found by** a tester, on bde1430.

**How it showed.** A commit replaced `policies` with a link to `.git`. `diff` printed the pipeline's token, and `apply` stored it.

**Cause.** `filetree.List` resolved the directory first, and checked only the links below it.

**Fix.** Each element of the path is checked. A link is refused if the path is relative, or if the link is in a git checkout or the working directory. Links of the machine, such as `/var/run`, still work.

**Rejected.** Allowing a link that stays inside the checkout: CI systems write credential files into the workspace, which `policies -> .` would publish.

**Review.** A tester published the token with `cd policies && tidemark apply .`. The path through which the shell entered the working directory is now checked too, and no directory in `.git` is accepted.
A link that the shell has followed out of a tree without `.git` looks like one of the machine's own.

**Second review.** If the job's runner started the command inside the linked directory, or entered it in a tree without `.git`, `apply .` published the link's target. In the first case the process has no trace of the link.
Now any directory that contains the working directory is refused, also by its absolute path, since `"$PWD"` would be the obvious replacement. That costs a legitimate `apply .`, even at a checkout's root, which `policies -> .` would enter.
`filetree.TestListRefusesADirectoryThatWasEnteredThroughALink` shows it.

**Open.** A job that starts in a linked directory and runs `apply rules` still publishes a directory of that name elsewhere on the machine, if one exists. The process sees exactly what a user sees who runs that command there on purpose.
Only accepting no file that git does not track would close it, which excludes generated files and trees without git. `filetree.TestListRefusesASubdirectoryOfALinkedWorkingDirectory` is expected to fail.

**Second reading.** The argument holds. After the runner's `chdir`, the kernel keeps only the target, so the working directory, its parents and the arguments equal those of a deliberate run there.
Only the runner's own variables, such as `GITHUB_WORKSPACE`, could differ. A check of those would cover the runners that it names, and would refuse a deliberate run outside the workspace.

**Test.** `filetree.TestListRefusesALinkInThePathOfTheDirectory`.
