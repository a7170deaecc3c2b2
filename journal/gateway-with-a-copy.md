# A gateway on a local copy

## The list of providers

A copy hides lookups, but its operator can still forge a record and see who connects.

| Choice | Why |
|---|---|
| The list's addresses **replace** the index's. | Keeping only those that both have would let the operator choose which is dialled, and would fail for a private address that is not advertised. |
| No other spelling is added. | The gateway turns `/ip4/…/sni/a/http` into `/dns/a/…` too, and that name may lead elsewhere. |
| An extended provider counts by its own ID. | That is whom the reader dials. The advertiser's ID can be forged as easily. |
| A fallback is refused. | Its answers are passed on unread, and so are its addresses for peers. |
| An extra column is an error. | It might say "revoked". Of 56 variants of two lists, as people and spreadsheets save them, none was misread. The 18 that were refused had such a column, a spoiled or missing field, or no rows. |

## Knowing a copy at a URL

We first put a header on the copy's `/ready`. But a gateway may start before its copy, and must decide on each fallback, so the mark is a header of the layout's response, which every lookup needs first. An index that lies about it only stops a gateway that has a fallback or other URLs. The mark never makes a client send whole keys: only a copy in the gateway's own process gets those.

A copy answers 404 for the records. That keeps gateways of every release from holding them twice, with no change in the client.

## The p99 misses its target

`bench copy` wants 2 ms at 6,250 lookups a second, on one core that also follows the index. [The figures](fifth-figures.md#on-a-local-copy) are 6.1 to 6.4 ms. Most single seconds have 1.5 to 3.5 ms, and a fifth to a third have 5 to 10.

The tries below had 34 million entries, on a machine too busy to compare tails. Each is one to four runs.

| Try | Median, ms | CPU a lookup, µs | Outcome |
|---|---|---|---|
| At first | 1.2 | 63 | |
| The lab sends each lookup at its own time, by a timerfd. | 1.1 | 60 | Kept, since Go's timers are up to 1 ms late. It was not the cause that we took it for. |
| The gateway does not gather requests for 1 ms. | 0.14 to 0.18 | 75 to 90 | Kept, for its own copy only. On the quiet machine it changed nothing: 0.6 ms and about 140 µs either way, and a p99 of 5.8 ms in one run without it. |
| Pipes in memory in place of loopback (b0d760a2) | 0.15 | 84 and 89 | Dropped. Handing over between goroutines costs what the system calls did. |
| Two threads on the one core, so that the kernel interrupts long work | 0.16 | 80 | No gain showed. |

**What stands in the way.** On the quiet machine the process keeps its core 88% busy, so any pause makes a queue. A profile on the busy one gave the copy's own work 8% of the CPU, and these unbroken stretches, which fill about 1% of the time:

| Work | Longest |
|---|---|
| Applying a large file of changes to the store | 11 ms |
| Merging the memtable's segments | 6 ms |
| Sweeping garbage | 5 ms |
| Fetching and checking a large file | 5 ms |
| Seeding the cache | 4 ms |

All four quiet runs also began with three seconds at 7 to 10 ms. We guess that the cache was still being seeded after the short warm-up, and did not check.

The next things to try are a direct call from the gateway to the scanner, without client, frames or a second queue, and yields within the store's `Apply`. Nodes share that, and their lookups in doubt wait for it, so a yield there must be the copy's alone.

## The first download

One core takes in 280 MB/s, at 3 CPU seconds a GB. That fills a link of 1 Gbit/s, and not a local disk of 2 GB/s. More cores were not measured.

## Not run

A billion entries take `bench copy --hashes 536870912`, and about 175 GB for the three replicas, the export and the copy.
