# The full data set on separate machines

## The question
One machine cannot hold it: twelve nodes with 11 GB each exceed its memory, and would share one disk. So nothing shows whether 2M records of 15 KiB can be imported,
whether Edits hold once compaction is steady and bases are read from a disk, or how long a join of that size takes beside them.

The smallest cluster that answers this has a machine for each of six voters, six replicas, three joiners and the load generator.

## The first attempt, on dda4aaa
Voters had 8 cores and replicas 6. The MTU was 60,000, because one generator cannot send 300 MB/s through these machines' tunnels at 1,500. The hosts withheld up to half of the writer's CPU time,
so these runs show limits, and give no figure for the targets. The disks wrote 270-490 MB/s.

- With 100,000 records, 8,800 of 20,000 edits a second were saved, while no node used more than 3.3 cores. Each stream expands its deltas on one goroutine, and a quarter of each node's time compressed values again.
- **Every node read 62 MB/s from its disk,** as much as its store wrote, although the data was a twentieth of its memory. Files are written with `O_DIRECT`, so a base that was just written is not in the page cache. A tmpfs hides this.
- Voters wrote 190 MB/s at that rate, three times as much as a replica.
- The import ran at 16-25 MB/s of stored values, with idle cores. The 2M records would have taken over 11 minutes, so that run was stopped after 200 s.
