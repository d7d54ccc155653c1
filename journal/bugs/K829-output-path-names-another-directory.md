# K829: deletions are confirmed and never delivered once the output path names another directory

**Found by** a model tester, who moved the output directory aside and put a copy in its place, and who removed it.

**Symptom.** Traefik kept a route whose deletion was confirmed. After the removal, confirmations failed until the agent restarted.

**Cause.** The agent wrote through the descriptor that it had opened at its start, while consumers use the path.

**Fix.** Before each delivery, after each reload and once a second, the agent checks that `DIR/current` names its tree. Otherwise it opens or creates the directory again, writes all files and reloads. It does the same after any failed change.

**Tests.** `files.TestFilesFollowThePathOfTheOutputDirectory` and `files.TestDirectoryThatIsReplacedDuringTheReloadIsNotActivated`.
