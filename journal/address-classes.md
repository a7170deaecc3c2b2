# Addresses in classes

**Superseded** by [the fix of hidden hosts](bugs/class-hides-protocol.md): whole addresses always count.

An answer keeps a provider's newest contexts, and the newest of each class. Classes left out addresses. So if only an old context gave an extended provider a QUIC address, `filter-addrs=quic-v1` dropped that provider, with a 200.

| Option | Verdict |
|---|---|
| The gateway asks for all contexts when it has a filter | Such a lookup is refused through a relay, and one provider could make it fail. Not built. |
| Whole addresses count toward a class | Exact, but a provider whose extended providers move 17 times would stop at the limit of classes. |
| Only the protocols of each address count | Enough for any filter, which sees nothing else. But a second host in an old context is lost even when there is room for it. |
| **Whole addresses while under 4 classes are in use, and then their protocols** | Chosen. It is how opaque metadata was handled already. |

The catalog now parses multiaddrs, so the library's table of protocols decides outcomes. A test fails when that table grows, to remind us to raise the version of the rules.

The pass that classes the contexts of release 92966d8 also drops the addresses that nobody can dial. We considered dropping them in the client instead, but go-libipni's reader takes them from `/providers`. The ledger filters new advertisements too, although workers do, because a worker can resume a spool that the old release wrote.
