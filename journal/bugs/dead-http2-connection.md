# Clients stayed with a dead HTTP/2 connection

Found by a model that did not write the code.

- **Showed:** A publisher announced nothing after its worker's machine had died, although another worker was sound. A gateway answered 502 for as long as its connection to a fallback was silently dropped.
- **Cause:** Both copied `http.DefaultTransport`, which never pings. All requests share one connection, and their timeouts do not end it. The publisher also kept its connection to a worker that answered 503.
- **Fix:** `dial.NewTransport` pings after 10 s of silence, and a lint rule forbids the default transport. The publisher closes its idle connections after an answer that tells of an outage.
- **Test:** `TestATransportGivesUpAConnectionOnWhichNothingArrives`, `TestARequestAfterAnOutageTakesANewConnection`, `publish/publisher-stays-with-lost-worker` and `clients/fallback-keeps-dead-connection`.
