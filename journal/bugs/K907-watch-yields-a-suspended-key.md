# K907: a mirror's watch yields an expired key while TTLs are suspended

**Found by** a model tester, who opened a mirror after a restore and before `resume-ttls`.

**Symptom.** The first update of `Mirror.Watch` had a grant 10 s after its TTL of 4 s, live and without a `Refusal`. `View.ListChanges` had it too, while `Get` failed with `ErrTTLUnknown`.

**Cause.** The events omit only a key that is known to have expired.

**Fix.** While a changed key has an unknown TTL, `Watch` sets `Refusal` and holds its events back, and `WaitForChange` waits. The agent handles such keys itself, and uses the new `WaitForView`.

**Cost.** Such a caller gets no other change either until the TTLs are resumed. `ListChanges` has no error to return, so it still lists such a key for a view from `GetView`, as its documentation now says.

**Test.** `test.TestMirrorYieldsNoKeyWhoseTTLIsSuspended`.
