# K940: a top-level `null` vanishes from every second bundle

**Found by** a model tester, as a lead.

**Symptom.** The key `flag` had the value `null`. `data.flag` was undefined after every second confirmed write.

**Cause.** Such a key is a root of the bundle. OPA removes each root and then writes it, in one transaction. Its in-memory store skips a write whose value equals that of the pending update, and the value of a removal is nil (`Write` in `v1/storage/inmem/txn.go`).

**Fix.** A root whose value is `null` is rejected by name. A `null` below a root is unaffected. No choice of roots avoids the removal, except the root `""` of [K827](K827-opa-keeps-a-deleted-subtree.md).

**Test.** `opa.TestKeyThatFormsNoTreeIsNamed`.
