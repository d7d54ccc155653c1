# K237: an etcd write that names over 64 regions is refused as "too large"

## Found by
An independent model tester of the clients, while testing the fix of K168.

## Cause
The service checked the count, and the etcd API takes its other invalid writes for oversized ones.

## Fix
The etcd API checks the count where it parses the metadata. The status is still `INVALID_ARGUMENT`, and names the limit.

The tester also noted that a lease revocation with an unknown region gets `UNAVAILABLE` with the cause, where a put gets `ABORTED`. That stays.
`clientv3` repeats a revocation after an unknown outcome, and the known regions depend on the node's state, so a refusal could deny a revocation that was saved.

## Cost
None.

## Test
`serving/etcd.TestWriteWithTooManyRegionsNamesTheLimit`, which fails without the fix. Real processes gave the same results before and after.
