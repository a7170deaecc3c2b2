# One busy reader made the supplied HAProxy refuse everyone

**Found by** a model that did not write the code (`clients/busy-reader-downs-haproxy`).

**How it showed.** Beside one address with 1,500 connections, up to 18% of another reader's lookups got 503.

**Cause.** Each check needs a new TLS handshake within 500 ms, and a busy front serves handshakes last. Both fronts failed their checks together, and HAProxy then tried neither.

**Fix.** The configuration lists the servers again as unchecked backups, as that of nginx does.

That left about 2% failing. They needed a new connection, whose handshake waited behind those that HAProxy opened for the busy reader. A front cannot tell whose a proxy's handshake is, so the configuration bounds them: an address with over 256 requests under way queues for 64 kept connections to each server. A refusal with 429 would have been simpler, and would have failed a busy NAT's readers while the fronts had room.

**Cost.** Such addresses share those connections, so a large relay must be listed in the configuration.

**Test.** `TestHAProxyBoundsWhatOneAddressHasAtTheServers`. With the script, none of about 600 lookups failed in three runs.
