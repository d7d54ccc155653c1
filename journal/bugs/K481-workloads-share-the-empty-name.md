# K481: SPIFFE certificates with the unit `client` share the empty name

## Found by
A review of the code.

## Symptom
A certificate with `OU=client`, a SPIFFE ID and no common name matched no template. All such workloads owned each other's leases, and the revocation of one denied all that were issued earlier.

## Cause
Any certificate with a role was named by its common name.

## Fix
Such a certificate is named by its SPIFFE ID.

## Test
`TestClientsWithoutACommonNameKeepTheirSPIFFEIDs` in `internal/serving/auth`.
