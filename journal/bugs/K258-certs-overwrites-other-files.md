# K258: `certs` overwrites another name's certificate, or the CA's key

## Found by
An independent model tester of the operator's tools. Release 0.2.0 has it too.

## Symptom
After `certs --client api-key`, the command `certs --client api` wrote its private key over the first certificate, readable by everyone.
With `ca.pem` moved away, the next `certs` made a new CA and destroyed `ca-key.pem`. Both exited with 0.

## Cause
The key of NAME and the certificate of NAME-key have one path. Only the CA's certificate decided whether a CA existed.

## Fix
The command refuses both, and names the file. Refusing every name that ends in `-key` would have ended the renewals of existing names.

## Cost
None.

## Test
`TestIssuingReplacesNoFileOfAnotherName` and `TestAuthorityKeyOutlastsAMissingCertificate` in `internal/serving/auth`.
