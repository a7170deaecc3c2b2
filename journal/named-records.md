# Answers that name records

## The problem

With a million contexts, a bucket's 32 entries share almost no record. A whole answer was 8.2 kB at 16 candidates, under 1 kB of it entries, and a node spent most of a lookup gathering records from all over memory. The idea was given: the asker states what it holds, and the node leaves that out. This entry is about how.

## How a node knows that a record has not changed

| Option | Why not, or why |
|---|---|
| A list of recent changes, turned into a set for each request | The asker chooses how old its mark is, and so how much work that is. |
| A small hash table of the positions of changes | One more cache miss for each entry, and a large change makes everything look changed. |
| **A position in each context's locator** | The locator is read anyway, for the provider and to see that the context is live. It grew from 16 bytes to 24. |

Only the last was built. The positions are not stored. A restarted node therefore names records only for marks since its last flush, which is every mark within a second or two. A planted build that drops this condition gave a wrong answer in the simulation at seed 4.

A mark is known if the node has any position as late from the same leader, since one leader writes one sequence. So the node keeps one range for each of its last 32 epochs, and no list of marks. That range also gives the epoch of a store that stopped in the middle of a slice. Without it a front that lags by a round would have had no mark, and would have drawn whole answers.

## One exchange for pages and changes

The plan had cacheable pages and a separate feed, with a copy's mark being its oldest page's. That is unsound after a rollback: the oldest page's mark can lie on both histories while a later page lies on the abandoned one. A page "as of your mark" that leaves out what has changed since has a like flaw, as a record that the new history never changed would be missing for good. Either can be mended by sending the marks of all pages with the next request for changes.

Instead each response has the changes since the reader's mark and the next page, both from one view. A copy is then always of exactly one version, and there is nothing to stage. The price is that an HTTP cache rarely sees the same request twice. A whole download of a million contexts took 0.38 s of CPU for both ends together, which we took to be too little to build a cache for.

The copy is immutable chunks of 32 KiB without pointers, so a pin is a pointer and the collector has 8,000 objects to mark. It took 133 MB for a million records of 110 bytes. Resolving one entry took 0.2 µs.

## A bucket stands alone

Protocol 1 shares records across a frame. In protocol 2 they are shared within one answer, so a front can hand a node's bucket to several readers, or keep it while others are late, without parsing the frame. A named entry is a varint and the value. Sixteen candidates measured 837 bytes.

## Where the time went

`go test ./internal/node/scan -bench . -keys 16777216 -contexts 1048576`: a real replica with recent changes of every kind, buckets drawn evenly, single runs on a shared AMD EPYC. Microseconds for each answer:

| | First version | Locators copied in a loop of their own |
|---|---|---|
| Node, named, in batches of 32 | 4.4 | 2.5 |
| Node, named, alone | 5.3 | 3.1 |
| Node, whole | 9.1 | 6.3 |
| Front, for a gateway | 3.2 | 2.0 |
| Front, for an app, with the frame | 7.6 | 5.3 |

Half of the first version was one line, the first read of a locator. The table's descent already overlapped its misses, but returned pointers, and the loop that followed them did too much for the processor to run ahead. The second column also has a bit filter before the search of pending changes, which had been 8%.

## One byte for each generation

On a quiet machine the table of locators was still 2.3 µs of a node's 10. It is 24 MB, and only says, for nearly every entry, that nothing has happened. A bit for each generation would say that it is live, but not whether its provider is hidden or has moved, and some provider usually has. So each generation has a byte that stands for its provider, and each batch builds a small filter of the generations and providers that have changed. Only entries that the filter stops need a locator: 2.1% in the benchmark.

Separate runs could not tell the two apart on a busy machine, where one build ranged from 3.9 to 6.4 µs. Switching every 4,096 lookups inside one process could:

| Microseconds, three runs | Locators | Tags |
|---|---|---|
| In batches of 32 | 4.5, 4.6, 4.1 | 3.7, 3.7, 3.4 |
| Alone | 5.1, 5.4, 5.4 | 4.2, 4.4, 4.5 |

We had expected 2 µs and got 0.8. The megabyte of tags does not stay in the second-level cache while buckets stream through it, and still costs 0.5 µs. The few locators cost nearly as much again, as their misses no longer overlap with many others.

## What the tests found

A front sent the provider's record whole whenever the context's was, because it had no match to take the provider's position from. It cost only bytes.

In the simulation, holders ahead of the node came up 0 to 25 times a run, since stores follow within milliseconds. With one slow disk it was 21 to 166.
