# The wrong answers that the manual admits

A review of 0.4.0 listed six limits in the manual that could be wrong answers. Each was checked against the code.

| Limit | Result |
|---|---|
| A copy of a node replaces the entry of its running original | Worse than the manual said, and open: [K1008](bugs/K1008-clone-hides-its-original.md) |
| `admin upgrade` does not ask an expired node | Fixed: [K1009](bugs/K1009-upgrade-ignores-expired-nodes.md) |
| `apply` makes a key with a TTL permanent | Intended, and no longer silent |
| An etcd write is applied twice behind HAProxy in HTTP/2 mode | No server can prevent it |
| `clientv3` resumes a watch at the revision of its creation | The same as with etcd, and no server can prevent it |
| `history --since` reports a trimmed history after an upgrade | The notice is true, and cannot be left out |

## `apply` and TTLs

`apply` promises that the prefix equals the directory, and a file has no TTL. If the key kept its TTL, it would vanish after a confirmed deployment, which lifts a ban that is in git.
A refusal would let a temporary override block every deployment of its prefix. The difference from [K15](bugs/K015-edit-makes-key-permanent.md) is that an edit states only a value, while a file states that the key exists.
Only `diff` showed the TTL, in a label. Now `diff` and `apply` both name the keys that become permanent (`cli.TestApplyWritesOnlyWhatDiffShows`).

## A repeated etcd write

The proxy tells the client that a call was not processed although it was, and gRPC repeats it ([measurements](etcd-outages.md#puts-applied-twice-behind-haproxy-in-http2-mode)).
The repeat has no request ID, and a transparent retry carries no attempt count. So the second node sees the same bytes as from a program that puts the same value twice, or repeats a transaction on purpose.
It must apply those, so it must apply the repeat. A transaction with a compare is safe, and so is a proxy in TCP mode.

## A watch without a start revision

`clientv3` stores the revision R of the created response, and resumes with the start revision R until it receives another response. That request equals that of a program which asks for the events of R, and can reach another node.
The node must send them. They are saved events, in order, and none is omitted.

Only the first node could move the client's revision, in three ways. A header with R + 1 names a revision that may not exist, and a program that reads at it would fail.
An event in the created response reaches the programs that ask for that response. An immediate progress response reaches all programs, and [has failed](bugs/K309-live-node-sends-no-resume-revision.md).

## The notice of `history --since`

The notice says that no voter has the changes at a cursor, which is true. It does not say that one of them matches the query.
Format version 3 recorded no bound for the times of removed changes. Take two clusters with the same remaining files, of which one had its wall clock ahead during a removed change. Only that one omits a match, and nothing stored tells them apart.
Leaving the notice out was [K355](bugs/K355-history-since-lacks-its-trim-notice.md), twice.
