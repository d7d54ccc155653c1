# K680: the reload command of a killed agent installs old files after a confirmation

**Found by** an independent model tester, who killed an agent during a slow reload command and started it again.

**Symptom.** `put --wait-fleet` exited with status 0, and the consumer kept the earlier value. The first process's command
had read the old files, and installed them after the second process's command had installed the new ones.

**Cause.** The command has its own process group, which only the agent killed. After SIGKILL or a crash, nothing did, unless the agent's container or service ended too.

**Fix.** A watchdog leads that group, and kills it when its pipe from the agent closes. `Pdeathsig` would end only the shell, and not its children.
A lock that the command inherits would stay with any server that it starts.

**Test.** `test.TestReloadCommandEndsWithItsKilledAgent`.
