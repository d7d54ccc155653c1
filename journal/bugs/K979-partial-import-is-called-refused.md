# K979: `import` exits with 3, "changed nothing", after it has saved most of a file

**Found by** a tester, on bde1430.

**How it showed.** The client could not write the last of 5,001 keys. 5,000 were saved, and the outcome was `refused`.

**Cause.** The command took the outcome of its last chunk.

**Fix.** A refusal after a saved chunk is `partial`, with exit status 1.

**Test.** `cli.TestImportThatSavedAPartIsNotReportedAsRefused`.
