# K259: a renewed certificate with an RSA key above 8,192 bits stops writes

## Found by
An independent model tester of the clients, who tested the fix of K234.

## Symptom
Two of three voters took renewed certificates with RSA keys of 8,208 bits. A put ended as unknown 14 s later.

## Cause
K234's check asked whether the key can sign. `crypto/tls` also refuses a peer whose chain has any RSA key above 8,192 bits.

## Fix
`checkKeySizes` refuses such a chain when it is loaded, so a running node keeps its previous files and warns.

## Cost
None.

## Test
`TestChainWithAnOversizedRSAKeyIsRefused` in `internal/serving/auth`.
