# K827: OPA keeps deleted keys after a successful confirmation

**Found by** a model tester, who deleted the last key under `team-zürich/`.

**Symptom.** `delete --wait-fleet` exited with status 0, and OPA allowed the deleted user until it restarted.

**Cause.** A first segment that needs a URL escape gave the bundle the root `""`. When a later bundle had named roots again, OPA's `eraseData` erased nothing for the former root.

**Fix.** No bundle has the root `""`. OPA compares roots as they are, and only decodes `%`, so `team-zürich` is a valid root. A data key whose first segment
contains `%` or starts with `.` fits no root, and is rejected by name. A prefix such as `//` adds no root.

**Not chosen.** The root `""` for every prefix without a whole first segment would exclude all other bundles from such an OPA.

**Cost.** Keys such as `100%/a` are no longer delivered. An OPA that has had the root `""` needs one restart after the upgrade. The new agent cannot erase what it does not know of, except with that same root.

**Tests.** `opa.TestNoRootIsEmptyOrCoversTheManifests` and `opa.TestKeyThatFormsNoTreeIsNamed`.
