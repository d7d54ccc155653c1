# K932: a web identity's token goes to AWS although `AWS_ENDPOINT_URL` names another server

**Found by** an independent model tester, by reading.

**Symptom.** With another S3 server and `AWS_WEB_IDENTITY_TOKEN_FILE`, the token was sent to `sts.amazonaws.com`, and the backup failed.

**Cause.** The library's provider got no endpoint, and does not read that variable.

**Fix.** The token goes to `AWS_ENDPOINT_URL_STS`, or else to `AWS_ENDPOINT_URL`. Whoever uses AWS's token service with another S3 endpoint sets `AWS_ENDPOINT_URL_S3` instead.

**Test.** `objectstore.TestWebIdentityTokenGoesToTheConfiguredEndpoint` records the URL and sends nothing.
