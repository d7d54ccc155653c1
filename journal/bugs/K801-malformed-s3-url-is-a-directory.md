# K801: a follower takes a malformed S3 URL for a directory

**Found by** an independent model tester, with `tidemark backup s3:/bucket/prefix --follow`. Go's `path.Clean` makes that form from a correct URL.

**Symptom.** The follower ran without a warning, and stored the backup in the local directory `s3:`. The bucket stayed empty.

**Cause.** Every URL without `://` was a path.

**Fix.** A location that starts with `s3:` and lacks `://` is a usage error. `./s3:...` names such a directory.

**Test.** `cli/backup/objectstore.TestMalformedS3URLIsNotADirectory`.
