# K916: an agent whose certificate gets another name leaves its entry

**Found by** a model tester, who renewed a running agent's certificate under another name and restarted its replica.

**Symptom.** The agent was live, and its former entry expired and failed every confirmation of its keys.

**Cause.** The key of a row contains the certificate's name, and nothing removed the former row.

**Fix.** A registration replaces a row that has the same name, directory ID and process ID under another certificate name. The process ID is now a hash of a secret, which the new field `process_secret` carries and no row stores. It keeps that row's prefixes and consumer count.
Only a host's name may remove a row, so another node first becomes its host. The writer's rules are unchanged.

**Failed attempt.** The random process ID alone was the proof at first. `TestClientCannotActForTheAgentOfAnother` refuted that: rows and backups hold the ID, and a client that knew it could take the row.

**Cost.** One scan of the table for each update in which a running agent has no row. An agent that restarts under another name is still another agent, since nothing proves that it has the same consumers.

**Test.** `agenthost.TestAgentWithARenamedCertificateReplacesItsRow`.
