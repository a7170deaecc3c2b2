# An announce from long ago counted again, and kept the index closed

**Found by** a model that did not write the code (`operator/old-announce-blocks-open`).

**How it showed.** A head was announced and never served, and polling took the chain on. After a reindex the chain was `unfollowed`, so `catalog open` refused for good. Any order for the provider brought that state back too.

**Cause.** A worker takes an announce for new if the contact has changed since the chain last reached its head. Orders change the contact too, and a reindex forgets when that was.

**Fix.** Before an order or a restore disturbs a chain that has moved on without its announces, the ledger drops them.

**Test.** `TestAnAnnounceThatTheChainHasOutlivedNeverCountsAgain`.
