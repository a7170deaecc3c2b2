# A third look for wrong answers

**Partly superseded:** the sample's rate and limit, by [bounded-buckets](bounded-buckets.md).

A model that had written none of the code checked the fixes for [forks](forks.md), [shares of a bucket](bucket-shares.md) and [addresses in classes](address-classes.md), and what their entries left open. It started from a253c5c, on two cores of a busy machine. Timings are single runs.

## A million aimed keys are feasible

A bucket failed for all once one provider had 2^20 keys in it. At 32 bits that is 2^52 runs of SHA-256, which we put at days on one graphics card, and at 2 billion hashes it is 32 times less. The count by region lets them in beside about 100 million random entries, which can be removed again at once. A few keys in millions of contexts need no search worth the name, and a node must read them all. So this broke the rule that one provider cannot fail another's lookups.

| Option | Verdict |
|---|---|
| One mark for all withheld keys | The released client would read a withheld key as absent, and the node would still read every entry. Not built. |
| More counters, or counters that never halve | Padding can avoid the counter that the aimed keys fill. Not built. |
| Sample distinct keys | Misses a few keys in very many contexts. Not built. |
| **Sample live entries by a secret hash of key and generation, and keep the samples in key order** | 16 samples that lie 64 times closer than the rest stand for 524,000 entries, whatever the padding. |

[The earlier entry](bucket-shares.md#options) was right that 300 keys cannot be seen this way. But the nodes handle those, and the catalog needs to see only half a million. At one in 32,768 that is 3.7 million rows for 120 billion entries, and a multiplication for each entry.

A refusal would not do. The provider could drop the batch that was refused and send another, and so never send a sampled entry. The step is applied, and the finding stays until the operator acts. By Poisson's law a provider reaches 2^20 entries unseen once in 1,400 tries, each with an identity that the operator has admitted.

On three nodes and a front, a provider put 12 keys of one bucket into context after context, one of them an honest provider's. Our first two tries met the count by region at 337,000 and 377,000 entries, since random padding fills that region too. With padding that avoided it, the provider got to about 394,000 in three minutes, and the sample stopped it. The honest hash was found throughout, by default, pinned, relayed and record-holding readers, in 582 ms at worst. We did not search for half a million distinct keys: that case has tests of the ledger and of a node's scan only.

Two providers that act together can still fail a bucket. We found no way to tell which of the keys that one lists for the other are honest.

## What 92966d8 removed

| Option | Verdict |
|---|---|
| Decline every fork from before the upgrade | Stops a publisher that has restored an older folder, and misses forks that the release itself followed. Not built. |
| Mark each live context at the upgrade | A row for every context, also of providers that are never reset. Not built. |
| **At a provider's first reset, keep its contexts under its former number** | An old row names that number. If its entries link is not in the context that was kept, it was removed. |

This replaced the record that was left for old contexts removed after the upgrade.

Extended providers have no link to compare. Our first rule left out any set that the kept context no longer listed. A run on real processes showed that this lost an extended provider which only an abandoned branch had replaced. Now a live context's set is left out only if the context has none. So a set can still return if the release removed, filled and extended its context again.

## Forks

The property test now also begins under the first rules, takes the mirror's right away and gives it back, and fails if a context that is never removed is lost. It ran with other seeds than its author's.

| Found after | Fault | Fix |
|---|---|---|
| 161 runs | A mirror that had only passed others' advertisements kept its tip from the upgrade. After a reindex, that old tip vouched for an old head. A rewind had also made the mirror look unused, so the records of removals were dropped. | Passing on from the tip clears it, and a chain remembers that it was ever walked. |
| 2,858 runs | A signer was revoked while the chain was read again, and so never heard that the former tip was passed. Allowed again, it handed that tip to a mirror. | A publisher whose right was revoked stays part of its provider's history. |

After both fixes 12,000 runs of 30 or 50 steps passed, with 12 seeds. The slower fault took under 3,000 to find, which is no proof that none is left.

A plain `go test` drew random cases, and only CI set a seed. Every property test now has one.

## The test of classes

It had been loosened to let any two contexts with extended providers differ in class. That is as strict as the rule, which asks only that a class hides no offer. But it no longer guarded against using classes up, and had one extended provider. Now it has two, demands exactly one class for each offer while there is room, and at most two after that. The code passed.

## On real processes

Release 92966d8 took 15 random rounds of additions, removals, extended providers and forks from three providers, all with `0.0.0.0` and `::` among their addresses. It was stopped or killed, and its folder opened as the changelog says, in both formats, with 3 or 6 nodes, with and without fronts. Then came 40 random changes: more of the same, resets, denials of providers and extended providers, publishers allowed and revoked, and processes killed or emptied. After each, 40 hashes were compared with a model on every route: default, exact, all contexts, pinned, relayed, with records, and the gateway. One also went through `find`.

| Seen | Verdict |
|---|---|
| `0.0.0.0` shows for a moment after status says `Healthy` | The pass runs in the background, and the changelog now says so. After 3 s no answer and no `/providers` had one. |
| A pin from an index of a few hundred keys fails once it has 90,000 more | An explicit error, and a stated limit. It now tells a direct reader to get a newer pin, as it told a relayed one. |
| A lost extended provider | Our own fault, above |

After the last fix, six new stories with 102,000 lookups had no wrong answer, and neither had the three that had failed, given a pin with a longer prefix. We made no member disagree on real processes, and relied on the existing tests for that.
