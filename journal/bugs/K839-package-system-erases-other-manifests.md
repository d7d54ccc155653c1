# K839: a module of `package system` keeps another bundle's removed data in force

**Found by** a model tester, who put OPA's default decision into a key and ran a second bundle beside the agent's.

**Symptom.** The other bundle dropped a root, and OPA kept allowing the users in it.

**Cause.** OPA requires a root that contains each module's package, and erases that root at each activation. The root `system` contains `system/bundles`, where OPA keeps the roots of all bundles. The prefix `system/` gave the same root.

**Fix.** A module whose package covers those manifests is rejected by name, and a prefix under `system/` adds no root. `system.authz`, `system.log` and the like still work.

**Cost.** `package system` is also rejected for an OPA without other bundles, because the agent learns of those only after the first activation. OPA's setting `default_decision` replaces it.

**Tests.** `opa.TestNoRootIsEmptyOrCoversTheManifests` and `opa.TestKeyThatFormsNoTreeIsNamed`.
