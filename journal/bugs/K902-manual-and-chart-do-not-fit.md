# K902: three commands of the manual do not give their result, and the chart does not fit the full size

**Found by** a tester, on bde1430.

**How it showed.** The systemd unit names a replica `HOST:7460`, so `fleet remove HOST` removes nothing. The chart's guide issues certificates for `tidemark`, while clients use `tidemark-replica`. Changing the CA needs a second directory, which the manual omits.
By reading, a replica's memory limit of 2 GiB includes its page cache, its 50 GiB of storage are below 2.2 times 30 GB, a rollout does not wait for complete replicas, `monitor` gets no grant, and all agents share one name's quota.

**Cause.** These pages and defaults were never run as written at that size.

**Status.** Open, and no fix has been built.

**Test.** None yet.
