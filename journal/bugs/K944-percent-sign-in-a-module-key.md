# K944: OPA rejects every bundle once a module's key has a percent sign

**Found by** the control run of `experiments/enforcement --revocations`, whose keys use every character.

**Symptom.** A valid module in a key such as `a/100%.rego` failed all confirmations with `storage path invalid`.

**Cause.** OPA decodes the name of a module's file as a URL path. The keys `%41.rego` and `A.rego` therefore also had one ID.

**Fix.** The agent escapes `%` in that name.

**Test.** `opa.TestPercentSignInTheNameOfAModuleIsEscaped`.
