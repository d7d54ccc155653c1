# K562: a mirror reports a denial that has ended

**Found by** an independent model tester, who restored a cluster with TLS under a mirror with `MirrorOptions.ClusterID`.

**Symptom.** Reads fail for good with `ErrPermissionDenied` and ask for `admin permissions approve`, also after that command. The manual promises `ErrClusterChanged`.

**Cause.** A restored cluster denies every mirror until its review is approved. Only a commit replaced that refusal, and this mirror accepts none.

**Fix.** While a mirror refuses reads, a later failure that needs an operator replaces the cause.

**Test.** `mirror.TestRefusalNamesTheLatestLastingCause`.
