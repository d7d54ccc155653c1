# K822: a backup to `s3://b/a//c` succeeds, and restores nothing

**Found by** an independent model tester, with SeaweedFS.

**Symptom.** `backup` exited with 0, and a follower reported a current cursor. `restore` found no snapshot.

**Cause.** That server cleans the path of an object, but not the prefix of a listing. Nothing checked that the listing, on which a restore depends, showed what was stored.

**Fix.** A listing counts only if it has an object that is known to exist: the head, the claim of a new URL, or the new manifest. Otherwise the command fails, and names the spellings that cause this.
A failed first backup removes what it has stored.

**Rejected.** Refusing such URLs. S3 keys are plain strings, so backups at them can be whole and must stay usable. It would also miss other causes, such as a proxy that drops the query.

**Test.** `continuous.TestStoreThatListsNothingIsRefused`.
