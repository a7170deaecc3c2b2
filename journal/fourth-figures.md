# The figures since f9691e9

We meant to run every benchmark at the standard size. **Most runs were lost, because we crowded too many onto one machine.** So [the manual](../docs/performance.md) still rests mostly on smaller runs. Each attempt had a fresh machine with 32 cores of an EPYC of family 25, 125 GiB and 77 GB of free disk. No run reported a wrong answer.

## Four loads at once

At 84316215, clusters of 12 and 48 nodes of both programs loaded together, two of them on a memory disk. None had ended after 600 s. Memory had probably run out. Two at once take 170 to 210 s.

## Searches that were cut short

f0bc555e and f9691e9 ran in turn, with `--cores 6 --duration 10s --cpu-at 8000` and `--near`. The three benchmarks ran side by side, on 12, 10 and 10 cores. Our limit of 300 s ended 13 of 15 searches. Cells are the last rate held on all 6 cores, and the two finished searches are bold.

| Program | Seconds that the cores waited for their host | `lookup-apps` | `lookup-private` | `lookup-relayed` |
|---|---|---|---|---|
| f9691e9 | 64 | 36,155 | 3,795 | 6,750 |
| f0bc555e | 1 | 58,188 | 6,731 | 6,277 |
| f9691e9 | 11 | **48,682** | 5,056 | 7,791 |
| f0bc555e | 576 | 23,460 | 6,731 | 1,666 |
| f9691e9 | 291 | **36,671** | 5,836 | |

In the second row the relayed searches came down from 30,000 and 21,000, and ended with 2 of 6 server cores busy. The relay and the generator shared 4 cores, which may have been too few. Or the restarted cluster was not yet warm: the last steps held, and a search never returns to a rate that failed. We confirmed neither. One run of `weak-group` was cut off too.

`size` gave 34.6 on 12 nodes, against f9691e9's 33.5. At 9255e4d5 it gave 32.9, 33.6 and 34.7 on one, two and four groups. Each group holds all the records, so they add 0.6 for each, and leave about 32.3. def3fb5 had 30.7 with them. We did not find what grew.

## Six clusters on one disk

These ran cold at 9255e4d5 with `--rate 30000`, each on cores of its own, and with the lab's heap limited to 7 GiB. Five clusters began as copies that shared their files by hard links. The 40 GB that were free ran out within 14 minutes. Workers delete their key files before a disk is full, so repeats probably reached the nodes too. **These runs cannot tell the product's faults from the machine's.** `fresh` ran first, and is the least affected.

| NAME | Result | Refused | µs a lookup: nodes, catalog, workers | Slow seconds: generator, run queue or refusals, other |
|---|---|---|---|---|
| `fresh` | 1.08 s, and lookups' p99 was 41 ms | 0 | 75, 29, 12 | 1, 5, 2 |
| `replay --only shared` | 200 s, of which the walk took 113 | 109,108 | 68, 30, 6 | 56, 33, 2 |
| `pause` | Back after 4 to 7 s or more | 21,472 | 67, 20, 14 | 15, 11, 1 |
| `far-uploads` | 115 s and not finished; near chains 101 s | 29,939 | 99, 66, 57 | 6, 14, 28 |
| `slow-disk` | 254 ms, with refusals before any disk was slowed | 162,352 | 64, 18, 15 | 5, 22, 22 |
| `providers` | 14.1 s, with all fetched after 4.6 | 0 | 123, 59, 46 | 0, 2, 0 |
| `remove`, 2^24 hashes | 7.2 s | 50,101 | 77, 9, 9 | 48, 23, 5 |

The full disk ended or prevented `far-backlog`, `far-chain`, `stream`, `weak-group`, `no-catalog`, `far-uploads --kill-workers`, `replay --only apart`, `node-cold`, `neighbours`, `failover` and `lookup-private`.

Two later runs had a memory disk, `--cached 1` and a nearly idle machine:

- `regions --apps 1500 --duration 40s --rate 18000` gave 3.9 ms apart and 6.4 cut. Under 0.06% of lookups were in doubt, which is too few to reach the p99. Acknowledgements took 4.49 and 3.77 s.
- `restore --rate 12000` copied 4,244 MiB in 10.6 s. A group was back in 12.3 s, the catalog in 31.7 and everything in 29.6. The folder gave 1,470 MiB a second. The generator had one core, and caused 14 of 26 slow seconds.

`privacy --quick` at 0ed58019 gave 0 points above a blind guess.

## Where each miss is explained

| NAME | Where the time goes | Attempts, and any roofline |
|---|---|---|
| `lookup-cold`, `node-cold` | System calls are two fifths of a node's time, and bursts of ingestion set the tail. | [lookup-priority](lookup-priority.md), [cold-rounds](cold-rounds.md) |
| `lookup-apps`, `lookup-direct` | Sockets, TLS and waking | [read-path-profiles](read-path-profiles.md), [idle-connections](idle-connections.md) |
| `lookup-private`, `lookup-relayed` | X25519, and lone messages to nodes | [sealed-streams](sealed-streams.md) |
| `overload` | Nothing is refused for the first 1.5 s. | [overload-by-apps](overload-by-apps.md) |
| `uploads`, `contexts` | See the profiles. | [cheaper-uploads](cheaper-uploads.md), [twenty-million-uploads](twenty-million-uploads.md) |
| `far-uploads` | The generator lost the rate. | [reading-ahead](reading-ahead.md), which also has the runs of `far-backlog` and `providers` |
| `regions` | Round trips between zones | [regions](regions.md) |
| `no-catalog` | Probably other work on the cores | [panel](panel.md) |
| `size`, `restore` | Not profiled | None |

The run of `weak-group` is in [degraded-groups](degraded-groups.md).

## Runs that the manual listed before

### Against release f9691e9

Commit d655200 and f9691e9 ran in turn as root, on 32 cores of an AMD EPYC that ran nothing else. Cells list every run, and no answer was wrong.

| NAME | Unit | Hushdex | f9691e9 | Target |
|---|---|---|---|---|
| **`lookup-cold`, standard size** | held a second per core | 15,400, 17,000 and 17,000 | 13,400, 12,000 and 15,900 | 20,000 and 1.5 times: **missed**, at 1.27 |
| | µs of all servers' CPU a lookup | 52, 55 and 54 | 73, 80 and 62 | |
| | disk reads a lookup | 0.64, 0.68 and 0.70 | 0.71, 0.76 and 0.75 | 0.7: met |
| `lookup --quick --cores 3`, beside another benchmark | held a second per core | 121,000, 78,500 and 131,000 | 36,700, 85,200 and 123,000 | 100,000: met in two runs of three |

For `lookup-cold`, f9691e9's lab drove both programs, each with a folder that was loaded once. The search began at 24,000 for f9691e9. The disk gave 94,000 to 118,000 reads a second. A node that [may not raise its priority](../docs/read-path.md#sharing-cores) has a longer tail.

```sh
hushdex-lab bench lookup-cold --binary bin/hushdex --dir /tmp/c --near 36000 --duration 10s
```

The next two ran side by side on such a machine, at commit fef3367, with 2^24 hashes in 250,000 contexts and `--duration 10s`. Today's lab drove both programs. Of three runs each, the host starved the first of both, which gave no usable figure, and the one marked \*. So each ratio is from one pair.

| NAME | Unit | Hushdex | f9691e9 | Target |
|---|---|---|---|---|
| `lookup-apps` | held a second per core | 11,700 and 13,100 | 1,570 \* and 8,570 | 20,000 and twice: **missed**, at 1.5 |
| `lookup-private` | the same | 4,900 in both | 660 \* and 1,730 | Twice: met, at 2.8. 6,000: **missed** |
| | bytes a lookup | 2,250 in both | 17,900 and 17,600 | 2,300: met |
| | µs of the relay's CPU | 41 and 40 | 673 \* and 404 | 30: **missed** |

These three ran side by side in the same way, at commit b69e812, with `--quick`:

| NAME and flags | Unit | Hushdex | f9691e9 | Target |
|---|---|---|---|---|
| `lookup-relayed --cores 4` | held a second per core | 3,570, 4,000 and 3,580 | 2,320, 2,590 and 2,830 | 4,000 and 1.5 times: **missed**, at 1.4 |
| `regions --rate 16000 --apps 1500` | worst window's p99 in ms | 76, 70 and 82 | 369, 303 and 328 | 40: **missed** |
| | the same with a region cut off | 20, 30 and 25 | 250, 213 and 193 | 40: met |
| | p99 seconds to acknowledgement | 3.0 to 3.5, and 4.6 to 6.0 with a region cut off | 2.8 to 2.9, and 5.2 to 5.3 | 3: **missed** |
| | percent of lookups that leave their zone | Under 1 | 3 to 23 | 5: met |
| `lookup-cold --copying` | held a second per core | 18,300, 19,400 and 25,900, against 20,000, 23,100 and 20,000 without an archive | | 90%: met by the medians, at 97% |

These are runs with `--quick` of about the same code, on 7 cores of a busy machine, each with its own lab:

| NAME and flags | Unit | Hushdex | f9691e9 | Target |
|---|---|---|---|---|
| `node-cold --node-cores 1` | held a second per core | 23,100 | Not run | 30,000: **missed** |
| `lookup-direct --only cached --cores 4 --rate 16000`, 2^20 hashes | µs of CPU a lookup | 159 | 168 | Two thirds: **missed**, at 95% |
| `replay --rate 40000` | seconds for 20,000 advertisements | 22, with the rate held | 41, and not held | Set for 100,000 |
| `hot-key` | share of the standard rate | 1.16 | Not run | 0.9: met |
| `failover --rate 30000` | worst one-second p99 in ms | 22 | Not run | 40: met |
| `slow-disk --rate 40000` | the same | 26 | Not run | 40: met |
| `fresh --rate 40000` | p99 seconds | 1.22, 0.84 and 0.86, with the rate held | 0.86 and 1.37, and not held | 1: met in two runs of three |

[The journal](lookup-priority.md) has the profile, the roofline and each change's gain.

### Held rates through a relay

Lookups held a second, in two runs each in turn, with `--quick --idle --cores 1 --nodes 3 --fronts 1 --apps 1000` and 2^19 hashes. That is **not the standard set-up,** which has 12 nodes and ingestion, and has no valid figure.

| Readers | Hushdex | f9691e9 | Target |
|---|---|---|---|
| Gateways | 7,340 and 8,000 | 3,670 and 4,630 | 6,000: met. Twice: **missed** in one pair, at 2.0 and 1.7. |
| Apps | 9,260 in both | 4,760 and 7,340 | 4,000: met. 1.5 times: **missed** in one pair, at 1.9 and 1.3. |

The target of 2.3 kB is met while [the padding](../docs/protocol.md#padding) is 2 KiB. That of 30 µs in the relay is **missed** at these rates. [The journal](sealed-streams.md) has the profile and the roofline.

### From earlier commits

| NAME | Commit | Unit | Hushdex | Target |
|---|---|---|---|---|
| `lookup-cold --cached 1` | 9a84e7c | cold rate as a share of cached | 49% | 60%: **missed** |
| `lookup-browsers --nginx` | 5b7f0b1 * | held a second per core | 2,140 | |
| `lookup-direct`, cold | 5b7f0b1 * | µs of CPU a lookup | 252 | |
| `overload`, browsers | 0f993cb * | timely answers at twice and three times the held rate, as a share of it | 1.06 and 0.64, of only 14,000 a second | 0.6 and 0.35: met |
| | | share of the rest refused within 100 ms | 24% and 90% | 99%: **missed** |
| `overload`, apps | 9a84e7c | the same two | 1.5 and 1.0, of only 8,700 a second; 20% and 40% | Met; **missed** |
| `repeats` | 884f8ce † | percent of growth | 0.003 | 2: met |

\* With catalog and workers at nice 10. † On a busy machine. `overload` is cached, on 2 cores, and has no valid figure with gateways. None had the standard size.
