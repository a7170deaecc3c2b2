# One busy reader made the supplied HAProxy refuse everyone

**Found by** a model that did not write the code (`clients/busy-reader-downs-haproxy`).

**How it showed.** Beside one address with 1,500 connections, up to 18% of another reader's lookups got 503.

**Cause.** Each check needs a new TLS handshake within 500 ms, and a busy front serves handshakes last. Both fronts failed their checks together, and HAProxy then tried neither.

**Fix.** The configuration lists the servers again as unchecked backups, as that of nginx does.

**What remains.** HAProxy no longer runs out of servers, but about 2% of the other reader's lookups still fail, and the script still shows that. They need a new connection, whose handshake waits behind those that HAProxy opens for the busy reader. A front cannot tell whose a proxy's handshake is, so the balancer would have to limit each address.

**Test.** The script, which is expected to fail.
