# The workers' own firewall got healthy providers hidden and deleted

**Found by** a model that did not write the code.

**How it showed.** With `--delete-after`, a rule that rejected outgoing connections deleted every provider (`chains/firewall-deletes-providers`). After the first fix, a firewall that answered with a page still hid them (`chains/block-page-hides-providers`).

**Cause.** A refused connection, or an error page, counted as an answer from the publisher's host. Nobody signs either.

**Fix.** Silence counts only while another publisher serves a signed head. A worker whose own are all silent asks one of another worker's. An index with a single publisher therefore never expires it.

**Tests.** `TestAnErrorPageForEveryPublisherHidesNone`, `TestChainsLeaveAWorkerThatReachesNoPublisher`, and `TestASilentProviderExpires` for the asking.
