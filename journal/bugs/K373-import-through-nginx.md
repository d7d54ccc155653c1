# K373: an import fails through nginx's default `grpc_pass`

**Found by** a model tester who repeated public bug reports of similar systems.

**How it showed.** Most imports of 10 MB failed after many stream resets.

**Cause.** nginx applies its body limit of 1 MiB to a whole stream, and the client sent all writes on one.

**Fix.** If the response names nginx as its server, the client starts another write stream before 1 MiB, with up to 16 at once. A stream of gets that a proxy resets is reopened within its session.

**Rejected.** Bounded streams for every client. With 16 of them only 16 MiB are in flight, which the peak of large records needs by itself. With more, a node would buffer more than one stream's window and close the connection.

**Limit.** One transaction of over 1 MiB still needs a larger limit in nginx.

**Test.** `client.TestNoWriteIsResentBehindTheDefaultSizeLimitOfNginx`. With the real nginx, 10 of 10 imports passed with no reset.
