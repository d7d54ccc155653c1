# K370: `tidemark watch` keeps an expired certificate

## Found by
An outside reproduction, with real processes.

## Symptom
Once its first certificate had expired, a watch printed no more changes and did not exit, although the files had been renewed.

## Cause
Only nodes reloaded their files. The CLI read them once.

## Fix
The CLI and `client/credentials` read the files for each handshake. A watch's stale notice now includes the connection error.

## Test
`TestClientConfigReadsItsFilesForEachHandshake` in `internal/serving/auth`, and `TestClientsOutliveTheirCertificates` in `test`.
