# What the fixes since 202b94c cost in speed

Each row is `hushdex-lab bench NAME --quick`, in turn with 202b94c, on an otherwise idle machine with 32 cores of an AMD EPYC. No answer was wrong in the runs whose count we kept, which are all but those on the noisier host.

| Benchmark | Commit | 202b94c | The commit |
|---|---|---|---|
| `lookup-cold`, lookups a second per core | 7f04348 | 18,295, 17,814, 21,757 | 19,490, 17,814, 18,295 |
| `lookup`, the same | 7f04348 | 92,937, 110,521, 120,524 | 110,521, 131,001, 110,521 |
| `ingest`, CPU seconds for a million hashes | 9ea176f | 11.8, 11.2, 9.9 | 12.9, 12.1, 11.3 |
| The catalog's share of that | 9ea176f | 4.2, 4.1, 3.6 | 5.0, 4.9, 4.5 |
| `lookup-cold` on a noisier host, µs of a node's CPU for a lookup | 9ea176f | 71, 75, 37 | 65, 45, 43 |
| `lookup-cold`, lookups a second per core | 1fe8cef | 8,235, 21,184, 8,664 | 16,335, 18,295, 8,981 |
| `lookup`, the same | 1fe8cef | 78,150, 110,521, 110,521 | 85,646, 110,521, 110,521 |
| `ingest`, CPU seconds for a million hashes | 1fe8cef | 11.8, 11.1, 10.4 | 10.4, 11.2, 11.9 |

At 7f04348 the medians of lookups are the same. At 9ea176f ingestion took 8 to 14% more CPU in each pair, mostly in the catalog. We did not profile it.

At 1fe8cef the host was busy in three runs: the first and third of 202b94c, and the third of the commit. Those have the low rates of `lookup-cold`. In the quiet runs the commit held 14 and 23% less than 202b94c's one, with 54 and 60 µs of CPU for a lookup against 47. That one run is as high as the highest at 7f04348, so a cost is likely, and its size is not known. The medians of `lookup` and `ingest` are the same.

Quick runs have 2 million hashes, so they do not compare with the manual's figures.

The larger costs are in availability: see [terms](terms.md) and [refilling](refilling.md).
