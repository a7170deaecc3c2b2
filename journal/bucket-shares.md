# Holding a provider to its share of a bucket

**Superseded** by [bounded-buckets](bounded-buckets.md).

## The problem

[A check](wrong-answers-check.md#still-open-a-bucket-crowded-through-many-contexts) put 1,100 aimed keys into 31,000 contexts of 1 kB, each hidden among 31 random keys. Ingestion admitted it. The bucket came to over 30 MiB, so every pinned or relayed lookup in it failed, for any provider's content. Nothing told the operator whom to deny.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Count a provider's keys for each bucket in the catalog | It would refuse the advertisement, which is the clean outcome. But about 300 aimed keys are enough, and random keys can dilute them without limit. To see them among 15 billion takes millions of counters for each provider, which must also follow removals and tell one popular key from many. |
| The same in the worker's key files | Those may be lost, and cover only large contexts. An outcome would then depend on which worker has the chain. |
| Let pinned and relayed readers halve too | Both halves give no bit away. But an answer would then steer a relayed reader's requests, with which a server can tag it. It also only moves the limit, from 30 to 480 MiB. |
| Hide the provider once a node reports it | Its acknowledged content would read as absent, which is worse than an error. |
| **Give each provider a share of the answer, at the node** | The node has the keys and the sizes. It decides from the prefix alone, so nothing depends on the wanted candidate. |

## How it works

A provider past its share is first cut to the newest context of each class. That loses no provider and no protocol, and takes the reported case from 31 MiB to about one.

That is not enough, since a provider can use 16 classes or more keys. Our first thought was to drop its entries and mark their keys as errors. But it could then list an honest hash once, and make that an error. So only keys that no other provider has are withheld. What it adds to the others is bounded by ingestion, at 110 kB each.

A withheld key is an entry that opens for nobody. Clients already had to fail on such an entry and ignore it under another key, so the released client gains too, with no change to the protocol's version.

Direct readers still halve, when any key is withheld, so whatever was served before still is. The first answer stands if a part fails. It would be quicker to return it at once when it has the wanted key, but the reader's timing would then tell a server which half of the candidates it wants.

We withhold only past 30 MiB. A lower threshold would spare a neighbour on a slow link, but would turn content that can be served into errors.

A scan also stopped at 2^20 entries, before any cut. About 60 million random entries are enough to hide that many from the crowding quota. A default lookup now reads on, and cuts each page.

## Measured

One run each, with three nodes and a front on two busy cores. The provider had 31,500 contexts of 1 kB, and its aimed keys shared 16 bits. Times are of two lookups of an honest neighbour, and all were right.

| Reader | 1,100 keys, one class | 2,100 keys, 15 classes | The provider's own key, in the second case |
|---|---|---|---|
| Default, through nodes | 37, 76 ms | 1,578, 917 ms | Found |
| Default, through the front | 73, 28 | 547, 204 | Found |
| Holding the records | 29, 32 | 83, 109 | Found |
| Pinned | 23, 46 | 37, 107 | Withheld |
| Relayed | 48, 48 | 32, 90 | Withheld |

Status named the provider in both.

## What is left

- The crowding provider's own hashes are an explicit error for pinned and relayed readers once the bucket passes 30 MiB after the cut. An exact lookup finds them.
- A withheld key takes 22 bytes, so a million aimed keys still fail the bucket. At the 32 bits of a full index that is 2^52 hashes of search. [A later check](wrong-answers-third-check.md) judged that feasible, and ingestion now stops it.
- Two providers together can do more: one lists the other's keys, so that they are not withheld.
- A node learns of a crowded bucket from a lookup, so the catalog hears that some reader asked for some bucket which that provider crowds.
