# Signatures on batches

## Problem
The holder of a replica's key can feed its children forged batches (K29). A signature by the writer, checked before a batch is served, would stop that.
One signature can cover many batches, but then each batch waits for the next signature.

## Figures
`go test ./experiments/signatures -bench . -count 3`, with SHA-256 and Ed25519, on three cores of a busy machine. A signature takes 26 to 30 µs to make, and 62 to 86 µs to check.
The table has the cores that one replica needs for the checks alone. No cluster was run with signatures, so the wait is the interval, not a measurement.

| One signature every | Added wait | 20 MB/s (20,000 writes/s of 1 KiB) | 110 MB/s (of 15 KiB, compressed) |
|---|---|---|---|
| 1 ms | up to 1 ms | 0.08 to 0.09 | 0.15 to 0.18 |
| 2 ms | up to 2 ms | 0.05 | 0.13 to 0.16 |
| 5 ms | up to 5 ms | 0.03 | 0.11 to 0.12 |
| 20 ms | up to 20 ms | 0.02 | 0.11 |

## Decision
Not adopted. The targets are 0.2 cores for a leaf, and 5 ms at the median and 10 ms at p99 above the latency floor. The last release needs 0.40 cores, 10 ms and 24 ms.
An interval of 2 ms would take a quarter of that CPU budget with small values, and two thirds with large ones, where the hash dominates and no interval helps.
Snapshots and fetched values would need signatures too. The figures for small values are worth a second look once a leaf has 0.05 cores to spare.

A less trusted host gets a client's certificate, with which it can relay nothing. A replica's grant can list its `clients`, which bounds the other half of K29.
