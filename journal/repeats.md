# Repeats: where to drop them

**Since superseded:** an exact version of the filter at the worker is [now kept](repeats-at-the-worker.md).

Nine in ten ingested hashes are entries that the index already has, reshuffled into new chunks. Dropping them
must be exact, so a filter can clear a new entry but never confirm a repeat: that takes the stored key.

**Kept: probe at the nodes; and when the page cache is cold and repeats flood in, let merges drop them, at their own pace.**

## On a running cluster

c532aa4 has all the options behind environment variables (`HUSHDEX_REPEATS`, `HUSHDEX_COLD`). Each row is one run of
`bench repeats --hashes 10000000 --cores 5`: 20 million repeats sent as fast as they are taken, to three nodes on a disk that other
work also used. Cold means the nodes' page cache capped at a quarter of their data, and their files and the workers' evicted first.
CPU and bytes are for one repeat, all processes together. No answer was wrong.

| | CPU, µs: workers + catalog + nodes | Written, B | Read, B | Peak growth | Repeats a second |
|---|---|---|---|---|---|
| Warm: probe at the nodes (the product) | 0.88 + 0.80 + 1.99 = 3.7 | 85 | 0.4 | 0.001% | 1.1 million |
| Warm: merge blind | 0.89 + 0.87 + 2.05 = 3.8 | 392 | 0.7 | 100% | 1.5 million |
| Warm: filter at the worker | 0.93 + 0.26 + 0.03 = 1.2 | 0.8 | 0 | 0.001% | 4.0 million |
| Cold: probe within a budget (the product then) | 0.92 + 1.01 + 2.62 = 4.5 | 363 | 267 | 101% | 1.4 million |
| Cold: probe every repeat | stopped after 4 minutes | | | | about 50,000 |
| Cold: merge blind | 1.00 + 1.08 + 2.61 = 4.7 | 352 | 193 | 103% | 1.5 million |
| Cold: filter at the worker | 1.00 + 0.29 + 0.05 = 1.3 | 1.0 | 23 | 0.004% | 3.8 million |

**The filter wins every column,** and by more than I had guessed: I expected a cold cache to hurt it as it hurts probing. It keeps one file
of keys for each context, so a repeated advertisement is one sequential read. Under a cold flood the product was no better than merging blind, until [merges paced it](cold-repeats.md).

It is still not kept, because the 120 lines that were measured are not exact, and what they save is small where it matters:

- They would drop new entries after an operator's reset, or a removal through a second publisher. To be exact, each step would have to name the
  generation that its filter relied on, and a restored catalog, which uses generation numbers again, would have to void every filter. A mistake there loses
  acknowledged content without a trace. A mistake in probing costs only space.
- They hold a whole context in memory, 24 to 48 bytes a key, and 12 bytes on disk for every entry of the index. A restart or a change of workers
  loses it all, so the nodes need their probe anyway.
- At the real 72,000 repeats a second, 2.5 µs each is 0.18 cores in a cluster of 1,000. And each node sees 240 repeats a second, a sixteenth of its budget
  for cold probes, so the cold rows do not arise (both are arithmetic, not runs).

The filter is the thing to build for a cluster of a few groups whose data is far larger than its memory. There, today, sending everything again at once is slowed to the pace of merges, and grew the disks by 11 to 12%.

## On one store

These came first. All were run on one store, on an overloaded shared machine, so the figures are CPU time from single runs and
good to about 30%. `go test ./internal/read/store -bench Repeats -benchtime 1x -entries 20000000 [-cold]` sends
everything again. Cold means the page cache capped at a quarter of the data. The figures are for one copy,
without the node's log, to which a stored repeat adds 28 bytes.

| For each repeat | CPU, warm | CPU, cold | Pages read, cold | Bytes written | Peak growth |
|---|---|---|---|---|---|
| Probe at the node | 0.65 µs | about 20 µs (a) | 0.85 to 0.90 | 0 | 0 |
| Merge blind, at the pace of a bulk load | 0.6 µs | 1.1 µs | 0.03 | 128 | 86% |
| Merge blind, whenever idle merging would | 1.9 µs | not run | not run | 544 | 6% |
| Filter at the worker (b) | about 0.6 µs, once for all copies | as the probe (estimate) | as the probe (estimate) | 0 | 0 |

(a) Wall time of Sift alone, 16 to 20 µs, with 64 reads in flight, at commit 316fab4. Cold bucket scans in the same
runs took as much CPU as wall time.

(b) Before it was built, I measured the store that it would need: the same files with empty values.
That took 12.3 bytes an entry and 0.46 µs to add one. A probe took 0.9 µs of wall time, and is the node's code, so the
CPU figure is an estimate.

## Why

**Merging blind** costs no more CPU than probing, but cannot meet both targets: at most 2% growth, and about
290 bytes written for all copies. It doubles the store or rewrites it nineteen times.

**Filtering at the worker** is the cheapest in total, because a repeat would be probed once and never enter the
log. But workers would hold 12 bytes for each of 120 billion entries, 1.5 TB, which must follow a publisher from
worker to worker and agree with the log after every crash. Nodes would still have to sift whatever a worker had
forgotten. Today a worker keeps nothing that cannot be rebuilt.

**Probing at the nodes** writes nothing, and its cost divides with the cluster: at 333 groups a node sees 240
repeats a second. On three real nodes, `repeats --quick` grew the nodes' disks by 0.005% at the peak, and wrote 88
bytes a repeat in all processes together.

## What failed, and the exception

I took probing to be enough everywhere. Then `lookup-cold` on three nodes (15 million hashes, 15,000 lookups a second)
acknowledged only 44% of the 80,000 hashes a second: each node needed a disk read for every repeat.

So the store tolerates twins. Scans hide them and merges drop them, both by the full key and generation. While its
samples miss the page cache, Sift probes the first 64 entries of a run. If most are repeats, and the run does not fit
a budget of about 4,000 reads a second, the rest go through unprobed. Those twins do not count as a bulk load, so they
are merged when they weigh a sixteenth of the data. The same run then acknowledged everything, and sifting, applying and
merging together were 12% of the nodes' CPU.

The price: during such a flood a repeat is written, roughly as in the third row, and the 2% bound on growth does not hold.
The node also counts those repeats as changes, so more lookups have to ask the catalog. That was not measured.

[Cold repeats](cold-repeats.md) has later measurements, the bound on a flood, and a tighter one at lower rates.
