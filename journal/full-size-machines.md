# The full data set on separate machines

## The question
One machine cannot hold it: twelve nodes with 11 GB each exceed its memory, and would share one disk. So nothing shows whether 2M records of 15 KiB can be imported,
whether Edits hold once compaction is steady and bases are read from a disk, or how long a join of that size takes beside them.

The smallest cluster that answers this has a machine for each of six voters, six replicas, three joiners and the load generator.
