# A gateway's cut answer looked whole in HTTP/1.0

**Found by** a model that did not write the code (`tools/gateway-cut-looks-whole`).

**How it showed.** Behind nginx with a bare `proxy_pass`, a gateway that was killed gave a clean 200 with 123 of 600 providers.

**Cause.** A large answer is sent in parts. HTTP/1.0 has no chunks, so only the end of the connection ended it. In other versions, the last chunk was still sent after a stalled reader had been given up, in a race with the closing of the socket.

**Fix.** For HTTP/1.0 the answer is encoded twice, first to learn its `Content-Length`. A connection that is given up is aborted before the last part.

**Test.** `TestALargeAnswerThatIsCutShortIsAnErrorInHTTP10`. The race was never seen on real processes. `TestAStalledReaderThatWakesAsItIsGivenUpGetsAnError` forces it.
