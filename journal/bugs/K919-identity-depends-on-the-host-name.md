# K919: an agent with `--data-dir` gets a new identity with each host name

**Found by** a model tester, who restarted an agent with its data directory in a new UTS namespace, as a recreated container does.

**Symptom.** The former entry expired, and failed every confirmation of its keys.

**Cause.** The identity included the host name and the path, so that a copy of the directory would be another agent.

**Fix.** The directory records its ID with the boot ID, and with the device, inode and birth time of its lock file. The change time, which was tried first, made a `chown` look like a copy, and now serves only where the file system has no birth time. If those are unchanged, it is the same directory, and keeps its ID. An upgraded agent starts with the ID that it had.

**Not chosen.** Without the host name, a machine that starts from an image would take the entry of a sibling that is cut off, and confirm for that sibling's consumers.

**Limit.** After a reboot and a new host name together, the directory has the same bytes as a clone of its disk. The agent then counts as new, and warns. A clone with the same host name is indistinguishable from a reboot.

**Test.** `agent.TestDataDirectoryKeepsItsIdentityUnderAnotherHostNameAndACopyDoesNot`.
