# Small contexts live with their entries

## The problem

Newer providers publish one advertisement for each upload. At f9691e9 every node, front and gateway held every context's record, about 150 bytes. Two billion would take 300 GB on each, however many machines there were.

So the record of a *small* context is now stored beside each of its entries, and other nodes keep one bit for it. A *large* context is as before.

## What a node keeps

For each generation a node has a bit, and perhaps a record in its table.

| Bit | Record in the table | The generation is | An answer has |
|---|---|---|---|
| 0 | No | Dead, or not yet born | Nothing |
| 0 | Yes | Large | The table's record, which it may name |
| 1 | No | Small | The record beside the entry, whole |
| 1 | Yes | Small, with an *override* | The table's record, whole |

The record beside an entry includes its provider's number and its class. An entry whose provider has no record is dead, whatever its bit says.

**The invariant:** while a small generation has no override, every stored entry of it has the present record. So twins with different records exist only under a record in the table, which outranks both. Records need no version, and a merge may keep either twin.

## Transitions

`index.Change` has three fields for contexts. `Contexts` puts a record in the table and clears the bit. `Small` then sets the bit. Both go to every node. `Inline` has the records of the change's small runs, and goes only where those go.

| Event | `Contexts` | `Small` | `Inline` | `Removed` |
|---|---|---|---|---|
| A small context is added | | Yes | Yes | |
| It gets more entries, or a reset sends them again | | | Yes | |
| Its metadata or class changes | Yes | Yes | With new entries | |
| It outgrows the limit, or gets extended providers | Yes | | | |
| A large one becomes small, as after an upgrade | Yes | Yes | For its alias | |
| It is removed, or deleted for silence | | | For its alias | Yes |
| A refill gives it a new generation, before any entries | | Yes | For its alias | |

Hiding a provider changes only the provider's record. A rebuild fills a new provider number with new generations, and its swap removes the old number. The old bits then stay set and mean nothing, since numbers are never used again.

A run is ignored unless its generation is live, and has a record in the table or in `Inline`. Only a node that is still copying gets any other, and its pages bring those entries.

## Overrides end without the log

A merge writes an override beside the entries that it copies, and so does a page for another node. A node drops the override once none of its files or memory can hold an entry without it. A front has no entries, and drops it at once.

We had planned that new metadata would make a context large, and that a later step would make it small again. That takes a queue in the ledger and a second write for each change. But only a node knows when its files are rewritten, so the second step would tell it nothing.

**The trap is a page in flight.** It was read at an earlier position, and may have an older record. So a node keeps every override that is newer than a page which it may still import. For the same reason a node that copies the records needs only the bits and the large records: its pages are read later, and have the overrides in them.

A page from the archive may be a week older than the node's store, which has long dropped that week's overrides. The node must then take them from the archived log again, newest first, and only for small generations that have none. That is why a context that becomes small comes with its record, though every node has it.

Readers' copies have only large records. So the history of changes that serves them has a context that becomes small as a removal, one that becomes large as a change, and nothing else of small contexts.

## Format `ipni`

The stock reader asks for a record by its *alias*, the metadata key, and that lookup was already routed by the alias's first bytes. A small context has one more entry there, which no bucket shows. It moves and is repaired with its slot.

A removed context's metadata answers for 10 s more. A node cannot find an alias from a generation, so the removal brings the record along, to the alias's group alone.

## Which contexts are small

**Counting.** The ledger's count of hashes includes repeats, so a context that was advertised often enough would have turned large for good. Judging each advertisement alone would keep a context of millions small, if it came in little pieces. So a context's row has the 17 lowest values of its keys' last two bytes. Repeats cannot change that sketch, and it takes 3 bytes for an upload of one hash. Our first version let the count rise by at most the size of the run that changed the sketch. A context that grew one hash at a time then never passed 128.

**The limit.** `BenchmarkSmallLimits` gave [the table in the manual](../docs/scale.md#small-contexts), in single runs. Its times were useless on a machine with a load of over 200, but its sizes do not depend on that. One store had not finished merging, and showed 31.7 bytes an entry where its twin had 29.6.

No one limit is right:

- 16 leaves 6 to 14% of two billion contexts on every node, or 18 to 41 GB.
- 1,024 makes an index of a million middling contexts six times as large, and its answers seven times, to save 150 MB.
- 128 leaves 10 GB of the power law, and still costs that index 70%.

The benefit grows with the number of contexts, and the cost does not. So the default has three steps, by the number of live contexts. The first ends about where a gateway of 2 GiB stops holding them all. The second ends where the 3.3% that it leaves large would fill that gateway again. Neither threshold was measured further.

A step changes only how later contexts are judged. Converting the earlier ones would multiply their disk at a moment that nobody chose. For the same reason an upgrade converts only those of up to 16 entries.

The conversion was first urgent upkeep. It then made the sweep run flat out too, went on after a backup, and could have taken the last room of a full group.

## In a cluster

`bench contexts` ran once for each program, at a sixteenth of its size: 4 million hashes in 62,500 contexts, and then 1.25 million uploads, on 12 nodes. The new program was 9c76459 with the second step of the limit at a sixteenth too, 125,000 contexts. No answer was wrong.

| | f9691e9 | New |
|---|---|---|
| Bytes that an upload adds to a node's heap | 30 | None that showed |
| To a front's heap; its disk | 20; 193 | 0.4; 0 |
| To a gateway | 189 | 0.6 |
| To a node's disk, with four groups | 226 | 274 |
| A new front; a new gateway | 5.2; 6.1 s | 0.4; 0.2 s |
| Reads; bytes of an answer; a node's CPU, for each lookup | 0.88; 2.4 kB; 201 µs | 0.80; 4.1 kB; 205 µs |
| Lookups held a second, before; after | 2,550; 4,050 | 6,640; 3,850 |

The aim for the last row was 0.8, and the new program had 0.58. The machine was busy, as the old program's 1.59 shows, so that needs a quiet run. But over two entries in five are inline here, and a true loss is likely.

A later single run, at a thirty-second of the size with that step scaled alike, had **0.92**: 10,879 lookups a second before, and 9,976 after. An upload added 0.6 bytes to a front and to a gateway. A node's heap rose by 2 MB in all, which is 3.9 bytes for each, and too little to tell from its buffers.

With the real thresholds, an index this small keeps the limit of 16. One upload in 17 is then large, which would be 11 bytes each in a gateway.

**The upgrade.** f9691e9 loaded 627,000 contexts in format `compact` on 6 nodes. The new program converted them during 5 minutes of ingestion and 450,000 checked lookups, of which none failed or was wrong. When next started, each node had 170,000 records and no override. The front's folder fell from 75 MiB to 22, and a node's rose from 194 to 353, new entries included. In format `ipni`, with 326,000 contexts, a node rose from 173 MiB to 283, and 30,000 lookups from 90 s after the start were right.

## Other walls

**A gateway's download** copied the list of all chunks for each page. With two levels, user CPU in three runs each:

| Records | Before | After |
|---|---|---|
| 10 million | 4.1, 3.7, 3.9 s | 1.5, 2.0, 2.1 s |
| 40 million | 38, 35, 37 s | 6.7, 7.8, 7.4 s |

**The preferred replica** changed every 64 slots, and past 341 groups a group has under three such runs. They now shrink from 129 groups on. Below that, released clients still agree with new ones.
