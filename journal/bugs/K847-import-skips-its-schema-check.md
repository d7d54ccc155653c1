# K847: `import` skips its schema check after one failed read

**Found by** a tester, on bde1430.

**How it showed.** The cluster had no quorum for 10 s at the start of an import. It then saved 19,000 of 20,000 records of an invalid file.

**Cause.** Every error of the schemas' read was taken for a missing grant.

**Fix.** Only a denial skips the check. Any other error ends the import before its first write.

**Test.** `cli.TestImportStopsIfItCannotReadTheSchemas`.
