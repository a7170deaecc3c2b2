# Does `/metadata` for a removed context break chain order?

Partly superseded by [tombstones](tombstones.md).

## The suspicion

In format `ipni`, `/metadata` [answers for a removed context for 10 s](bugs/stock-reader-partial.md). On 999 nodes under churn, a checker that judged each request by itself found one such answer in about 25,000 lookups, after another reader had seen later advertisements.

## What the stock reader does

In go-libipni v0.10.0, `FindAsync` (find/client/dhash_client.go) asks `/encrypted/` once, and then `/metadata` for each value key in that answer. It caches neither. Its only cache, `pcache`, holds each provider's addresses and extended providers, and never adds a context.

So a removed context reaches a result only if the first request found it, and that request obeys the reading rule. The context was then live during the lookup, and its last metadata is from that instant or later. A lookup that begins after a removal was seen never asks for it. `TestStockIPNISoftware` checks that with a warm reader, within the 10 s.

## One bug

The argument needs the kept record to be the last that the alias had, and it was not always. A context could be removed, used again, and removed again within 10 s. If the second removal was past the 1,024 that one write reads, a lookup that had found the second generation got the first's metadata. A store that was replaced meanwhile could do the same.

A write to an alias that is kept now replaces what is kept, and the kept records go with their store. `TestAnAliasNeverLeadsToAnOlderRecordThanItsLast` failed before that. Forgetting the alias at such a write was the other option, but a reading that had begun just before would then find nothing, and the reader would drop the provider.

## A rebuild's swap

A swap removes the old provider by its number, so none of its contexts was kept. A lookup that found one just before lost the provider, if the rebuilt one held the hash in another context (`clients/swap-drops-metadata`).

| Option | Verdict |
|---|---|
| Copy the provider's contexts, as for a removal | Not built. There may be a hundred million. |
| The ledger hides the old number, and removes it in a later step | Not built. It needs a third state of a provider in every format, and the ledger's own steps know time only to a minute. |
| The node keeps its view from just before the swap for 10 s | Built. A view is immutable and shares its files, so this costs only the space that merges would have freed meanwhile. The swap starts a write of its own, so that such a view exists. |

## What no server can mend

- Advertisements that are published between the reader's requests can show in the metadata and not in the set of contexts. A context that is removed and used again in that time gives its new metadata for an old hash. The request for metadata names only the provider and the context ID, so the server cannot tell which state its reader began with. Keeping nothing would not help, and would lose providers whose content moves between contexts.
- Addresses and extended providers are as old as the reader's cache.
