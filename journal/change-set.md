# One decoded change set for each batch

## Problem

The store decoded a batch's mutations twice, the archive twice, and watches and the sequencer's scans once each, into three private types. A new encoding of values would have needed all of them changed.

## Options

| Option | Verdict |
|---|---|
| A shared iterator | One decoder, but each consumer still repeats the work |
| Passing the set from `Apply` to the others | They read batches later and at their own pace, so this needs a queue |
| A set that each batch keeps | A change takes 144 bytes, and a delete can take 10 in its batch. The store and the log bound their memory by encoded size |
| **A weak pointer in each batch** | Chosen. Consumers that keep up share one set, and a late one decodes again |

`Batch.GetChangeSet` replaced about 50 lines in the four consumers. It allocates a set for each batch, where the store reused a buffer. The effect on throughput was not measured.
