# K560: the view of a mirror's watch ignores a refusal

**Found by** an independent model tester, who compared the comment of `MirrorUpdate.View` with the checks of each read.

**Symptom.** `Mirror.Watch` yields an update with `Refusal`, and its `Get` and `VisitPrefix` succeed. They show the old records after a withdrawn grant
or the end of the lease, and so after a confirmation. After `ErrMemoryLimit` they report every key as absent.

**Cause.** Only `Mirror.GetView` checked the refusal. A watch takes its view without that call.

**Fix.** Each read of a `State` checks the refusal itself, with the staleness bounds.

**Test.** `mirror.TestRefusingStateShowsNoRecordAndNoAbsence`.
