# What a gateway's lookup costs a node

**Partly superseded:** the pace of requests, by [one-hop](one-hop.md); cold reads, by [disk-reads](disk-reads.md).

## The problem

`lookup` held 57,100 a second per core against a target of 100,000, and a node spent 12 to 14 µs on each. Every figure here is from a shared AMD EPYC virtual machine whose load average was 30 to 150, or from two fresh ones whose host took 0.2 to 12 cores. Trust the shares more than the times.

## The roofline

A small program that touches random places in a gigabyte, 32 at a time:

| | ns |
|---|---|
| One cache line, with the misses overlapped | 40 to 50, and 30 within 24 MB |
| The same within 1 MB, and within 128 kB | 8, and 4 |
| Touching a kilobyte's first line, and then copying it | 250 |
| Copying it untouched | 390 |

So a bucket needs about 0.25 µs for its block, 0.2 for some five lines of directories, and by our estimate 0.4 to verify and rewrite 32 entries. Encrypting 840 bytes took 0.3 µs in the profiles. A request cost about 70 µs on top, nearly all in the kernel, TLS and HTTP, which is 2.8 µs a lookup at 25 in a request and 1.4 at 50. The floor is thus near 2.5 µs.

## The scan

The profile had 13% in the byte for each generation, 12% in locators, and half in four passes over the entries: rows, matches of 96 bytes, the check of pending changes, and the writer.

- **A bit for each generation,** in front of the byte. It cannot say whose the generation is, so while any provider has changed since the asker's version, the bytes are used as before.
- **Dead and large have different bytes,** so a dead entry needs no locator.
- **No matches for the usual bucket.** If every row is dead or passes, rows go straight to the writer, which does not branch on whether a key is new.
- **Addresses in one loop, loads in another.** The directory's lookups were already in a loop of their own, but at 60 instructions each they took 240 ns apiece, so few can have overlapped.

`go test ./internal/node/scan -bench Answers -keys 16777216 -contexts 1048576`, one run each:

| µs | Before | After |
|---|---|---|
| The asker's version is the latest | not measured; about as below | 1.8 |
| Nine providers and nine contexts have changed since | 3.5 | 4.1 |

The second row is no better, and may be a little worse: by calculation two buckets in three then have an entry that the filter stops, and take the old path after a try at the new one. The standard stream changes an address about once a minute.

**A wrong guess.** We expected 125 kB of bits to stay in the second-level cache. In the benchmark they do, at 0.1 µs a bucket. With three nodes and the kernel on the same cores they cost 0.35 µs on a fresh machine and 0.75 on the shared one, about what the bytes did there. A coarser summary would help only if it could forget generations whose entries have been merged away, and a store does not know that after a restart. It was not built.

## Messages

At full size on 6 cores, after the first three of those changes, a node took 8.7 µs at 600,000 a second: 1.6 prefetching, 1.25 reading and decoding blocks, 0.9 on the bits, 0.75 writing the bucket, 0.6 around those, and 3.6 on requests and bytes. The servers were full and refused 4%.

The router spaced requests by as long as they queued, so it reached 8 ms only just before nodes shed at 10. It now takes three times that. Our first version let one slow replica raise the pace for all, which the router's test caught, so each sample is capped.

Searches on a second fresh machine, in turn, with the changes to the scan and the pace taken out for "before". The host took several cores in most runs, and all but one search ran out of time. These are all the runs in which it took under one:

| | Offered a second | Server cores | p99, ms | Held |
|---|---|---|---|---|
| Before | 199,000 | 4.38 | 8 | yes |
| | 320,000 | 4.94 | 30 | yes |
| | 500,000 | 5.10 | 125 | no: 66% in time |
| After | 330,000 | 4.32 | 9 | yes |
| | 438,000 | 4.61 | 10 | yes |
| | 660,000 | 5.15 | 48 | no: 98.6% in time |

So 73,000 a second per core was held, and 110,000 narrowly lost. The one search that finished gave 49,000, with 2 to 4 cores stolen. No run was ended by a wrong answer. Each further lookup costs 2.5 µs, which is the floor above. The other 3.5 cores go to ingestion and to up to 24,000 requests a second, however few lookups those carry.

The lab took 25 µs a lookup and 15 of its 26 cores at 600,000, so its CPU was not the limit. Its collections took 60 to 115 ms every 4 s, and it sent late in most runs that had stolen cores.

## Small forwarded batches

Each got a new goroutine, whose stack had to grow past an 11 kB array of probes. That was 9% of a one-core node. The array is now pooled, up to 16 lookups are answered on the goroutine that received them unless the store is cold, and larger batches go to kept goroutines. The stack's growth and one wake-up left the profile. One run of each at 3,000 apps' lookups a second could not tell them apart: 107 µs before and 128 after, while the unchanged front went from 192 to 243.

## Cold

With a quarter cached and gateways alone at 20,000 a second, a lookup made 0.49 disk reads without the stream and 1.3 with it. Those reads cost the node about 25 µs a lookup, nearly all inside `readahead`, `pread` and the sleeps that follow. With a fifth from apps, 40,000 a second on three shared cores made 0.78 reads and was not held, at 63 µs a lookup in the nodes.

Nothing was changed. Reading without waiting first would save one cheap system call on a hit. Direct reads submitted together would skip the page cache, and with it the half of the lookups that it answers. Neither was built.

## The stock endpoints

At 10,000 lookups a second, a node took 146 µs for a lookup's two requests. The store had 17% of that, system calls 34% and the scheduler 20%. Nothing was changed.
