# Repeats: where to drop them

Nine in ten ingested hashes are entries that the index already has, reshuffled into new chunks. Dropping them
must be exact, so a filter can clear a new entry but never confirm a repeat: that takes the stored key.

**Kept: probe at the nodes; and when the page cache is cold and repeats flood in, let merges drop them.**

## The options

All were run on one store, on an overloaded shared machine, so the figures are CPU time from single runs and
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

(b) **Not built into the worker.** I measured the store that it would need: the same files with empty values.
That took 12.3 bytes an entry and 0.46 µs to add one. A probe took 0.9 µs of wall time, and is the node's code, so the
CPU figure is an estimate. Keys kept by context would make cold probes sequential; that was not built either.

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
The node also counts those repeats as changes, so more lookups have to ask the catalog. I measured neither on the cluster.
