# K904: the Go client applies a write twice after its certificate has got another name

**Found by** a tester, on bde1430.

**How it showed.** The certificate files were renewed under another name with the same rights, and a node crashed. 1,871 increments succeeded, none was unknown, and the sum was 1,879.

**Cause.** A request ID belongs to a certificate name. The client resent its writes in flight over a connection with the new name.

**Fix.** The first message of a write stream names the caller. The client ends a write as unknown instead of resending it as another caller. A node of bde1430 names nobody, so it gets the resend.

**Rejected.** Leaving generated IDs unscoped would keep the outcome known, but would let one client ask for another's result again ([K11](K011-shared-request-ids.md)).

**Test.** `client.TestWriteIsNotResentUnderAnotherName`.
