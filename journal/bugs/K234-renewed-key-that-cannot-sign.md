# K234: a renewed certificate with a key that TLS 1.3 cannot use stops writes

## Found by
An independent model tester of the operator's tools, as a variant of K110.

## Symptom
Two of three voters took renewed certificates with P-224 keys and replaced their connections. Writes stopped.

## Cause
A node verified its chain, but not that its key can sign a handshake.

## Fix
`checkSigningKey` asks `crypto/tls` for a TLS 1.3 signature scheme that fits the key. An RSA key also signs once, because only that checks
its minimum size. A running node keeps its previous files and warns. A starting node or a client fails with the reason.

## Cost
One signature when a changed RSA key is loaded.

## Test
`TestKeyThatCannotSignAHandshakeIsRefused` in `internal/serving/auth`, with a mutation.
