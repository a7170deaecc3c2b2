# A relayed reader gave another index's providers

**Superseded** by [one index for life](../one-index-for-life.md).

Suspected from reading, by a model that did not write the code.

**How it showed.** A reader without a pin had three relays, of which one led to another index. While the other two were slow or down, it gave that index's providers as the whole answer.

**Cause.** Only empty answers [waited for most relays to agree](slow-relay-hides-second-index.md).

**Fix.** Every answer does, in both clients. Half of the relays can then no longer serve a reader, so the rule that let half overrule a dead one is gone, and so is the memory of a mix.

The first version failed a lookup at once, so just after a reindex it could report two sound relays as a mix: each learns of the new cluster by itself, and keeps a pin for 3 s. A lookup now gives them 3.5 s to agree, and sends nothing meanwhile. An answer that came while they differed is not used ("one is a moment behind" in the shared cases).

**Cost.** A reader without a pin fails all its lookups if it starts, or meets a reindex, while half of its relays are down. It cannot tell that from a wrong relay beside a dead right one. Its error names the cure, a pin, with which one relay is enough. A relay that dies after it was heard still costs nothing.

That settles another lead. Such a gateway is not ready while one of its two relays has never answered, and that is now true of all its lookups.

A reader that asks find URLs directly had [the same bug](other-index-gives-removed-content.md).

**Tests.** `TestAnAnswerNeedsMostRelaysToAgree` and `js/test/relay.test.ts` run each case of `client/testdata/relays.json` with content that is there, too. `clients/dead-relay-fails-restored-index` wanted one relay of two to be enough without a pin. It now has three, or two and a pin.
