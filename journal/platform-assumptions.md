# What the code assumes about Linux and gRPC

## Problem
The simulator and the fault layer encode the same beliefs about the platform as the code, so no test can show that one
is wrong. The code was therefore read against fsync(2) and the source of grpc-go 1.86. A second reading added the etcd
client's source and three kernel functions (`ext4_sync_file`, `ext4_dio_alignment`, `tcp_set_rcvlowat`; copies of several versions). The rows on
`mmap` and on a failed directory sync come from reading this repository only.

## Mismatches that were fixed
| Assumption | Fact | Fix |
|---|---|---|
| A directory that exists is durable | Its creator may have been killed, or have failed, before it synced the parent. The fault layer does not model this | `CreateDirectory` always syncs the parent. Seen with `strace`; no test can observe it. An existing data directory is exempt, because its parent may be unreadable |
| The request limit bounds a call | Headers have a limit of their own, 16 MiB by default | 16 KiB; `TestMetadataPastTheLimitIsRefused` |
| Only voters need `O_DIRECT` | Every store writes with it | The manual says so |
| The connection window bounds memory | grpc-go refills it on receipt (`handleData`), so each stream can buffer its whole window: 32 unread streams with 16 MiB windows took 1.1 GB | Replicas use 1 MiB windows, and every node bounds the sum; see `overload.md` |
| `max_connections` concerns clients | Voters and replicas waited in the same accept queue | A connection beyond the limit has 5 s to make a call between nodes. A second port would have doubled every address in the configuration; `TestClientsCannotLockOutNodes` |
| A damaged disk returns wrong bytes | It more often returns an error, which stopped a start. The first fix handled only `EIO`, but a direct read passes on the block layer's errno, such as `ENODATA` for a medium error | Recovery treats it as damage. An unreadable block of the log may hide the newest header, and may become readable later, so the log marks the loss and then erases the block; `TestRecoveryFromUnreadableBlock` |
| grpc-go sets `TCP_USER_TIMEOUT` on a server's sockets | Only on a `*net.TCPConn`, and the connection limit wrapped each one | The listeners set it, and accepted sockets inherit it |
| `net/http` has a small limit on headers | 1 MiB for each connection, before any certificate is checked | 64 KiB |
| The monotonic clock measures a read's staleness | `CLOCK_MONOTONIC` stops during a suspend, so after one a read could miss its maximum staleness | The age of a barrier is the greater of its monotonic and wall ages, so a step of the wall clock costs one barrier; `TestMaxStalenessCountsTimeInSuspend` |
| Any refusal sends an etcd client to another endpoint | It retries a read or a watch only on `Unavailable` (`isSafeRetryImmutableRPC`, `isHaltErr`) | A connection beyond the limit gets `Unavailable`. Overload stays `too many requests`, as in etcd |
| A higher timer slack only delays timers | The runtime's monitor thread also frees a processor that is blocked in a system call. With one processor, a goroutine then waited 1.09 ms instead of 0.13 ms (medians of 300, twice) | The slack is raised only with four processors or more |

## Mismatches that remain
- **One mapping for each file.** `vm.max_map_count` is 65,530 by default and a segment has 4 to 8 MiB, so a node fails somewhere above 200 GB. The manual says so. Not run.
- **A suspend also delays the stale notice,** by up to its 2 s after the machine resumes.
- **Links of the fault layer are wrapped,** so the multi-process tests do not exercise a client's 2 s `TCP_USER_TIMEOUT`.
- **A segment stays marked as cached** after the kernel evicts it. Its reads are then page faults, which are slower but correct.

## Assumptions that hold
| Subject | What was checked |
|---|---|
| Failed `fdatasync` in the log | The first error is permanent. Recovery reads with `O_DIRECT`, and writes and syncs a new frame before it returns anything |
| Failed `fdatasync` in the store | Never retried on the same file: the temporary file is removed and written again from memory. A failed checkpoint starts over |
| Failed directory sync | The store retries it. That is sound only if a lost metadata change stops the file system, so the manual now requires a journaling one |
| Names | A log segment's name is synced before its first frame, and again in recovery. A store file is synced, then renamed; the directory is synced before a checkpoint refers to it and before the log is trimmed |
| `O_DIRECT` bypasses the cache | Not always: ext4 silently buffers with `data=journal`, and with encryption that the device does not do. Recovery may then read bytes whose sync failed. That is the fault layer's `OutcomeVolatile`, which the log survives |
| `fdatasync` after a direct write | ext4 issues a cache flush also when no metadata changed, so overwriting a recycled log segment is durable |
| `SO_RCVLOWAT` grows a receive buffer | It does, up to `tcp_rmem`'s maximum, and a reset does not shrink it. This is behaviour of the source, not of the manual page; without it a new connection is only slower |
| Frames between TLS and gRPC | grpc-go runs the tap handle on the goroutine that reads, before its next read, and writes from one goroutine. No compressor is linked, so a request's decoded bytes are those on the wire |
| `O_DIRECT` alignment | Addresses, offsets and sizes are multiples of 4,096, and files are padded to match |
| Direct and buffered I/O on one file | A store file is opened without `O_DIRECT` only after its last write. Log segments never are |
| `mmap` | Files never shrink. Each access is checked against the size and turns `SIGBUS` into an error; the zeros after an outside truncation fail the value's hash. No slice of a mapping leaves the package, and `runtime.KeepAlive` delays the unmapping |
| Buffers given to gRPC | It sends them after `Send` returns. Those passed by reference are immutable batches or fresh copies; reused messages are encoded first |
| Buffers received from gRPC | Decoders that keep references get a private copy. The others copy before the pooled buffer is freed |
| Admission in the tap handle | A call that gRPC drops after the handle has a context that has ended, which releases the admission |
| Keepalives | Clients ping every 10 s and servers allow one every 5 s, so no connection is closed for too many pings |
