# K846: `export` from an agent includes temporary keys

**Found by** a tester, on bde1430.

**How it showed.** A grant with a TTL was exported through an agent without a notice, and was permanent after `import`.

**Cause.** An agent marks a temporary key with a `lease` of 0. The API defines the field by its presence, but the Go client compared it with 0.

**Fix.** The client tests the field's presence.

**Test.** `client.TestRecordWithAnUnnamedLeaseIsTemporary`.
