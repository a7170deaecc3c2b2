# Work that gives way to lookups

## The problem

With [one fair queue](one-queue.md), `neighbours` still refused up to a tenth of honest lookups, and the rest took 55 to 176 ms. A fair turn decides who goes next, but a flood also takes every idle moment. Lookups then wait in the kernel and in Go's scheduler, before any queue of ours has seen them.

## The choice

Handshakes, other paths, bulk lookups and the batches of connections that have not yet read are *spare*. While lookups wait over 4 ms for a core, such work's part of the cores is halved, down to a 32nd, and it doubles back slowly. Letting it go last would not do, since it would still fill the core. A fixed small part would slow an idle server's handshakes for nothing.

`neighbours --quick --rate 12000 --duration 30s`: three cold nodes on 2 cores of a busy machine, and 193,000 honest lookups. Each row is 0f993cb less some commits, in turn. No answer was wrong.

| Build | Worst window's p99, ms | Median | Refused | Connections made by 999 readers that never read | By 18 that ask for the deepest bucket |
|---|---|---|---|---|---|
| No spare work (less 6f8307f and the two below) | over the limit | 66, 55 | 9,509, 2,843 | 1,052, 1,475 | 18, 18 |
| Oldest handshake first (less 0f993cb) | 38, 70 | 2.2, 3.5 | 0 | 193, 451 | 2, 5 |
| One share for handshakes, not eight (less e4d797a) | 31, 35 | 2.4, 3.4 | 0 | 633, 518 | 6, 12 |
| **All** | 96, 107 | 11, 8.2 | 0 | 921, 987 | 18, 18 |

6f8307f also made lookups of one long bucket wait for its first reading. We did not measure that apart.

## A pass that was a fault

The first runs met the target, at 28 and 37 ms. But the neighbours had made no more connections in 45 s than in 10. Handshakes came faster than their part, and spare work is never shed, so the oldest went first, whose client had given up after 5 s. **No new reader could connect, honest or not.** The middle rows above look good for the same reason.

Late spare work now goes newest first, and so do addresses that are level. In a test with two handshakes for each turn, 2,000 of 15,000 turns went to a client that had waited under 2 s, and now over 14,000 do. Dropping a handshake after 2 or 3 s would also have bounded the wait, but a storm of 8,000 takes that long to serve. We kept the worse p99.

## Why 40 ms is still missed

Six runs of the last row had 58 to 121 ms, or one and a half to three times the target. None refused a lookup, and no node passed 540 MiB.

The two cores were 1.93 to 1.97 busy, where the honest load and ingestion take about 1.3. The lookups of the deepest bucket are default ones, so they are not spare, and 18 readers that ask again at once take what is idle. The nodes' profile of the first 5 s:

| | % |
|---|---|
| Scans and encoding. Large lookups, with their sending, were 19% of one node's profile. | 37 |
| Sockets, TLS and HTTP | 26 |
| The queue and exchanges | 11 |
| Handshakes | 10 |
| Submitting reads | 7 |
| The collector | 2 |

For 12 s each, with 2,000 apps, the deep readers alone gave 40 ms at 1.86 cores, floods with handshakes 21, stallers 25 and those that never read 33. All but the deep ones gave 55 over 25 s. Making large lookups spare would give an honest reader of that bucket a part of a 32nd of a core, so we did not. Its p99 was 430 to 540 ms in three runs as it is.

**A wrong guess.** In one run the worst seconds came 7 or 8 s apart, and a node's collections 8 s apart, each marking for 310 to 780 ms. But with the collector off, three runs had 70, 94 and 39 ms against 82, 94 and 58 in turn. It is a small part at most.

## A flood stays on its own streams

A front sends the lookups of a reader with over 1,000 under way on separate streams. Quick refusals left a flood fewer than that, so it came back to the usual streams, and the nodes shed others with it. Since 5bd1af7 it stays a flood until 3 s after its last refusal.

| Others' lookups refused | With | Without |
|---|---|---|
| Simulated nodes under a CPU quota, six seeds, of about 600 | 0, 0, 0, 0, 11, 0 | 88, 0, 11, 7, 8, 13 |
| `faults overload --fronts 2 --all-readers --cache-mib 4`, in turn, of about 15,000 | 64, 1, 1,033 | 0, 0, 653 |

**Real processes showed no gain,** on a machine whose load passed 100 during these runs. It rests on the simulation alone.

Its test had one seed, and stopped catching the planted fault once the router had changed. Of 32 seeds, others' lookups now fail in 4 with the rule and in 27 without, and exceed the test's limit in 1 and in 7. The test now has the first six, and so has the search for each planted fault of the read path, which had two.
