# The limits of security that the manual admits

Each of these was a caveat of the manual, or a tester's lead. This entry says which became bugs, and why the others stay.

| Limit | Result |
|---|---|
| Calls between nodes have no limits for each caller | [K953](bugs/K953-replica-key-exhausts-a-voters-memory.md) bounds the memory of replicas' calls. Denied and revoked callers, and removers, are limited ([K854](bugs/K854-revoked-key-exhausts-memory.md)) |
| `--max-connection-age` spares a proxy | Fixed: [K954](bugs/K954-connection-age-spares-a-proxy.md) |
| Schemas displace revocations from the audit trail | Fixed: [K955](bugs/K955-schemas-displace-revocations.md) |
| An empty `client_ca_file` keeps its CA | Fixed: [K951](bugs/K951-empty-client-ca-file-keeps-its-ca.md) |
| Only the first SVID is used | Fixed with [K917](bugs/K917-workload-api-stream-is-not-reopened.md) |
| A replica's key confirms for replicas of its name, and for any agent | For a node itself, its name and the agents that it hosts, no fix exists. For another node's agent, a registration that the agent signs would be one, and none was built. A confirmation is a node's statement about what it enforces, and a compromised node can make it falsely under any key. One that hosts an agent also decides what the agent receives. Two holders of one key cannot be told apart. Distinct names confine the first half, and cost the merging of reports |
| A replica's false reports slow bulk writes | No promise breaks. A region that really is slow has the same effect, and live writes are exempt ([K570](bugs/K570-one-replica-slows-all-writes.md)) |
| Any local process reads an agent's prefixes, and can pose as OPA | No promise breaks: the agent opens no listener unless it is named, and without `--insecure` refuses any but loopback or a Unix socket. Loopback is a pod's boundary. A Unix socket is the boundary on a shared host |
| A reader's agent that activates nothing fails every confirmation of its prefix | That is the true answer, since a consumer with a grant lacks the change. A node cannot tell it from a broken OPA. The result names the client, and changes of permissions wait for no agent, so its withdrawal succeeds. Confirmations of the prefix fail until an administrator or a remover then removes the agent |
| An author displaces its own oldest audit entries | Every bounded log does. Refusing its changes instead would block withdrawals. An author displaces another's only down to an equal share of their category |
| Changes of the voters are not in the audit trail | No promise covers them. `force-quorum` and a replacement must work when no write can be saved. The journal has each membership, and the voter's log has the author |
| Each manager that fills its quota halves what remains | No rule can give an unbounded number of managers a fixed share of a fixed total. Ten such managers still leave about 28 KiB, and an eighth is the administrators', who can withdraw any of it. One manager can no longer halve it twice ([K890](bugs/K890-manager-of-many-prefixes-blocks-another.md)) |
| A purge takes hours at the full size, and misses stopped nodes and versioned buckets | The manual promises no more. Nothing can erase a stopped machine's disk, or the versions that a bucket's owner has told it to keep. The rate of the rewrite bounds its effect on live writes |
| `embed` adds `/debug/` handlers to the default mux | The `init` functions of `expvar` and `golang.org/x/net/trace` do that in every program that imports Prometheus's client or gRPC, and a mux cannot remove a handler. None of them shows a key or a value |
| `backup -` fails when its first SVID expires | It fails with an error, and a restore refuses the incomplete file. A connection must end with its certificate, and a stream cannot be resumed at the same cursor on another |
