# K1374: one paged list stops writes once the disk limits the archive

**Found by** a tester. The reserve of [K1073](K1073-slow-voter-fills-its-disk.md) caused it, and it was never released.

**Symptom.** Voters on volumes of 800 MiB took 8 MB/s, and a client listed one page a second. They reported storage failures, and writes stopped for up to 8 s. With 2 GiB and 1.5M keys, they stopped for the rest of the run.

**Cause.** The archive leaves a tenth of the volume free, which can be less than the part of the reserve in which the store refuses batches. It yields only to bytes that are written, so the voter stayed in that part.
There, any history beyond the retention caused `ENOSPC`, including what the list had pinned.

**Fix.** The store refuses nothing while the archive is large enough to make up the deficit. Before a refusal, it trims what reads, subscribers and exports pin beyond the retention.

**Rejected, on paper.** A larger default of `min_free_bytes` would drop history that 0.4.0 kept, and on a small volume all of it.

**Cost.** On a nearly full disk, a long list can end as trimmed, and a joiner can need another snapshot. Beside a large archive the store relies on that archive to yield in time, as in 0.4.0.

**Real processes.** The tester's case with two listed voters now has no refused write, and no gap above 0.1 s. With 1,800 MiB and 1.5M keys on three shared cores, none was refused either, and gaps of up to 0.9 s remain.

**Tests.** `store.TestBatchIsNotRefusedWhileTheArchiveCanFreeTheReserve`, `store.TestPinYieldsBeforeABatchIsRefused`.
