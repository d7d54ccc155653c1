# Trading space for writes

## Problem

Compaction held garbage at 20% of the live data, and took the segments with the lowest live share. A policy of 15 KiB is stored in 5.5 KB, and each write of one cost a replica 15.6 KB of disk writes, for a target of 10.

## Model

`go run ./experiments/compaction` prints the values written for each write, with 500,000 keys. A victim's score is the garbage that it frees for each byte copied, times a weight.

| Weight, and order of the copies | Zipf(0.99) at 20% garbage | 50% | 100% | 150% | Uniform at 20% | 100% |
|---|---|---|---|---|---|---|
| None (before) | 2.67 | 1.79 | 1.40 | 1.25 | 3.41 | 1.26 |
| None, sorted by version | 2.67 | 1.79 | 1.40 | 1.25 | 3.41 | 1.26 |
| The file's age | 2.50 | 1.62 | 1.33 | 1.22 | 3.42 | 1.26 |
| **The root of the file's age** | 2.40 | 1.58 | 1.31 | 1.22 | 3.41 | 1.26 |
| The age of its newest value, sorted by version | 3.80 | 1.90 | 1.40 | 1.25 | 4.22 | 1.28 |
| The root of that, sorted by version | 2.48 | 1.59 | 1.31 | 1.22 | 3.62 | 1.27 |

We expected the separation of hot and cold values to be the main gain. It is 10% at most, and space is the rest. Hot values die in the log, and compaction already writes to files of its own.
The survivors are the long tail of the distribution, whose rates differ too little for an age to tell them apart. So sorting gained nothing, and the classic cost-benefit rule on the values' age was the worst.
The root of the file's age needs no new state, because file numbers increase.

## The limit

Beyond 100% the gain is small. The limit is half of the space that would be free without the garbage, so a disk that the old manual sized stays near 20%, and the other half takes growth.
The space that a voter's archive leaves free does not count, or garbage would displace history. More garbage also needs more page cache.

A purge is paced by the live bytes that it copies, oldest file first, so its time does not depend on the garbage.

## The real store

`BenchmarkDiskWrites`: 400,000 keys of 5.5 KB, Zipf(0.99), the default retention, 1.6M writes after 3.2M, one run each. Bytes for each write:

| | Written, checkpoints included | Compacted | Disk without the history, over live data |
|---|---|---|---|
| Before | 15,596 | 9,356 | 1.18 |
| The weight alone, as on a small disk | 14,673 | 8,473 | 1.21 |
| The weight and the limit | **7,564** | 1,694 | 2.08 |

The model predicted 14.7, 13.2 and 7.2 KB, without batch headers and checkpoints. The full 2M keys were not run.

## A disk of 2.2 times the data

At the full size a replica wrote 14-25 KB for each edit, with 10 GB of its disk free. It left the archive's reserve free, which is 10 GiB on a large file system, although it has no archive. So its garbage stayed at 20%.
A replica now has no reserve, since the limits above already leave a quarter of the spare space free.

`experiments/disk -workers 2 -rate 45000 -phases 2 -phase-length 800000`, with 2.2 GB of data and 5 GB of disk, one run each. The bytes include checkpoints and the log of deltas.

| Garbage may take | Bytes for each edit, in the two intervals | Peak disk use, GB |
|---|---|---|
| **Half of the spare space** | 8,154, 9,929 | 4.19 |
| Two thirds | 7,155, 9,879 | 4.56 |

Two thirds gains little and nearly halves the margin, so it was not kept. A voter writes 13-15 KB without its write-ahead log: 3.5-4 KB are the archive, whose deltas need a base in the same file. Less needs a new format.
