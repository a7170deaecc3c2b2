# An upgrade on separate machines, and fewer, larger nodes

## The questions

One machine cannot answer these, since its processes share cores, a disk and a page cache.

1. Does a loaded cluster of ab2859b0 go to this program under 250,000 lookups a second, with no wrong answer, and then migrate its table's rows without lookups noticing?
2. [One-core nodes](where-the-time-goes.md) spend nearly everything on messages. What does the same rate cost on 24 nodes of four cores, where lookups can share them?

**No answer was wrong, of 107 million. The upgrade refused 2,545 of its 75 million. The rate cost 20 cores, where 249 one-core nodes took 59. But it was not held: the hosts took over 40% of a tenth of the machines, and the bare program missed 40 ms in every window that we read.**

## The set-up

ab2859b0 loaded 2^29 hashes and 2 million uploads into 24 nodes, which cached a seventh of their 4.1 GiB. There were 3 members and 15 fronts with four cores each, 2 workers, 32 gateways and 32 machines of apps, all virtual and on shared hosts. The new program was 49faba1f. The standard stream ran throughout, and the bare program beside it at 5,000 lookups a second. Every figure is from one run.

## Lookups

Steps took 20 s. The two programs ran eight minutes apart, and the hosts' load moved, so only the cores can be compared.

| | ab2859b0, 250,000, twice | New, 250,000, twice | New, 500,000 |
|---|---|---|---|
| Cores of the median node; front | 0.59, 0.56; 0.46, 0.45 | 0.52, 0.51; 0.48, 0.47 | 0.74; 0.65 |
| Gateways' p50; p99 in ms | 11, 11; 86, 78 | 9.5, 9.0; 78, 90 | 12; 109 |
| The bare program's | 4.8 to 6.2; 71 to 83 | 5.5 to 6.2; 83 to 108 | 4.0 to 5.5; 80 |
| Apps' p50; p99 | 19, 19; 129, 176 | 13, 12; 246, 229 | 17; 328 |
| The bare program's | 11 to 14; 102 to 115 | 8 to 10; 222 to 266 | 7 to 10; 159 to 205 |

So a lookup costs the nodes 50 µs here, against 190 on one-core nodes, and 36 at twice the rate. None of these steps refused anything.

## The upgrade

Every 24 s we restarted one member, one worker, or a whole zone of nodes or of fronts, in that order, by the clock and without `can-stop`. A node took 12 to 14 s to get ready. The version rose within 2 s of the last front's restart.

- **Acknowledgements took 155 s at p99, by our mistake.** The manual says to upgrade the workers last, since new ones wait for the rise. So this run does not show the target of 30 s.
- **1,292 of the gateways' lookups were refused when the second zone of nodes stopped,** and p99 passed a second for four seconds. The first zone had been back for 10 s, so its caches were probably still empty, and two nodes' disks were later reported as slow. We did not trace it. `can-stop` does not look at caches or load, so it might have allowed this.
- **1,253 of the apps' lookups were refused as the last five fronts restarted together.** The manual says one at a time. The two earlier zones of fronts lost none.
- The steps of the new program began two minutes after the rise. By its documented pace the migration of rows was then running. The median member used 0.10 to 0.19 cores, against 0.13 to 0.14 before.

A member that was then emptied had copied the table of 1.4 GB after 13 s, without lookups. That is 40% of what a bare program sent between two such machines.
