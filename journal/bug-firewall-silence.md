# The workers' own firewall got healthy providers hidden and deleted

**Found by** a model that did not write the code.

**How it showed.** With `--delete-after`, a rule that rejected outgoing connections deleted every provider (`chains/firewall-deletes-providers`).

**Cause.** A refused connection counted as an answer from the publisher's host.

**Fix.** It counts only while another publisher answers. A worker whose own are all silent asks one of another worker's. An index with a single publisher therefore never expires it for refusing.

**Tests.** `TestRefusedConnectionIsNoAnswer`, and `TestASilentProviderExpires` for the asking.
