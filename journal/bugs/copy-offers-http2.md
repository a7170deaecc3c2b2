# A local copy could not follow an exporter over HTTPS

Found by a model that did not write the code.

**How it showed.** Behind `export --tls-cert`, or any cache that speaks HTTP/2, a copy said for ever that it was waiting for the exporter. Its log had `malformed HTTP status code`. A copy sends its key only over HTTPS or to loopback, so no copy on another machine could read a private index.

**Cause.** The copy clones Go's default transport, and then restricts it to HTTP/1.1. The clone's TLS settings still offer `h2`, so the server chose a protocol that the copy did not speak. The tests had used plain HTTP.

**Fix.** The clone drops those settings. The other transports that are restricted to HTTP/1.1 are made from nothing, and never had them.

**Tests.** `TestACopyFollowsAServerThatOffersHTTP2`, and every scene with copies in `test/finds/record/rig`.
