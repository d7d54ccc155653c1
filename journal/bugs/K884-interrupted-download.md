# K884: one interrupted download fails a whole restore

**Found by** an independent model tester, whose S3 server closed one connection in the middle of a body. Five seconds of `SlowDown` did the same.

**Cause.** The S3 library repeats a request four times within about a second, and never once the body has begun.

**Fix.** A download has 15 s, and continues with `Range` and `If-Match` for as long as each request adds to it. Every request that fails without S3's refusal is repeated for two minutes, with a message.
An endpoint that has never been reached still fails within seconds, since that is usually a wrong setting.

**Tests.** `objectstore.TestInterruptedDownloadResumes`, `TestResumedDownloadDoesNotMixVersions` and `TestThrottledRequestIsRetriedAndARefusedOneIsNot`.
