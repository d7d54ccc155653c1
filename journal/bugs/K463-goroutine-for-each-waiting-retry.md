# K463: each asynchronous get that waits for its retry has a goroutine

**Found by** `client.TestEveryGetIsAnsweredOnceWhileStreamsBreak` under the race detector. No release had it.

**How it showed.** Gets exceeded their timeout of 30 s, and the tests beside it lost their heartbeats. Without the race detector the test took 2.4 s.

**Cause.** A broken stream started a goroutine for each unanswered get, up to 65,536, which then waited for one of 256 slots.

**Fix.** One goroutine for each failure starts the retries as slots become free. `context.AfterFunc` fails a get whose context ends first.

**Test.** The same one, which now takes 12 to 15 s under the race detector. It no longer runs in parallel with others; its load and its timeout are unchanged.
