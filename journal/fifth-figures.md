# The runs since ab2859b0

These are all the runs behind [the manual's figures](../docs/performance.md), and those that said nothing. No answer was wrong in any run that reported.

We meant to run every benchmark on one commit, and the headline rows three times. **There was time for about half, on three commits.** Loading a standard index takes 4 minutes, a search 2, and only one thing may be timed at once. Three machines were used one after another. Each had 32 cores of an AMD EPYC without AVX-512 IFMA, 128 GiB and about 75 GB of disk, and ran nothing else. Their hosts had other tenants.

Each program loaded its own folder with `bench size --dir FOLDER`, and then reused it. The tables are in the order of running. A step is "thousands of lookups a second: p99 in ms (µs of the servers' CPU a lookup)", and a bold one did not hold. Nearly every slow second was put down to the run queue.

## The first machine: are longer rounds worth it?

```sh
hushdex-lab bench lookup-cold --duration 10s --near 56000 --cpu-at 32000 --binary PROGRAM --dir FOLDER
```

The lab was that of ec34f537. "Short rounds" is that commit with `mostDoublings = 0`, in a copy of its freshly loaded folder.

| Benchmark | Program | Held a second per core | µs at the fixed rate | Steps |
|---|---|---|---|---|
| `lookup-cold` | ab2859b0 | 26,400 | 54.1 | 56: **51.2** (34.9); 52.8: **41** (37); 47: 23.6 (40.5); 49.8: 38.9 (38); 52.8: 26.1 (36.5); 56: **44** (34.8) |
| `lookup-cold` | ec34f537 | 39,700 | 44.6 | 56: 29.7 (31.3); 59.4: 23.6 (28.1); 66.7: 32.3 (27.1); 84.2: **225** (27.9); 70.7: 27.1 (24.6); 74.9: 36.9 (24.4); 79.4: 38.9 (23.6); 84.2: **75.8** (22.6) |
| `lookup-cold` | Short rounds | 39,700 | 45.2 | 56: 32.3 (34.1); 59.4: 29.7 (32); 66.7: 26.1 (28.5); 84.2: **152** (26.9); 70.7: 37.9 (27.2); 74.9: 26.6 (26); 79.4: 34.8 (24.5); 84.2: **54.3** (23.3) |
| `lookup-cold` | ab2859b0 | 29,700 | 51.3 | 56: 38.9 (34.7); 59.4: 31.7 (32.7); 66.7: **86** (30.7); 62.9: **67.6** (31.3); 62.9: **49.2** (30.9) |
| `lookup-cold` | Short rounds | 35,400 | 57.7 | 56: 20.5 (34.5); 59.4: 24.1 (32.5); 66.7: 26.1 (29.1); 84.2: **102** (23.8); 70.7: 36.9 (27.2); 74.9: **49.2** (26.1); 74.9: **135** (27.9) |
| `lookup-cold` | ec34f537 | 28,000 | 49.3 | 56: 32.3 (30.9); 59.4: **69.6** (29.6); 59.4: **205** (42.7) |
| `lookup-cold` | ab2859b0 | 28,000 | 60.7 | 56: 26.1 (33.4); 59.4: **57.3** (33); 59.4: **393** (39.9) |
| `lookup-cold` | ec34f537 | 23,500 | 47.4 | 56: **75.8** (34.8); 52.8: **197** (44.5); 47: 37.9 (40); 49.8: **46.1** (38.4); 49.8: **51.2** (36.8) |
| `lookup-cold` | Short rounds | 21,500 | 54.5 | 56: **156** (41.9); 52.8: **79.9** (38); 47: **48.1** (41); 37.2: 13.6 (44.8); 39.5: 21 (45.7); 43.1: 29.2 (43.1); 45: **41** (42.8); 45: **125** (50.7) |

From the fifth run on, the machine's cores waited 4 to 43 s a run for the host's, against 0.6 s before. Two changes followed: [the longer rounds were deleted](rounds-by-load.md#the-longer-rounds-are-deleted), and [the catalog stopped rewriting its table](reused-folders.md).

| Other runs | Result |
|---|---|
| `size` | 32.9 bytes an entry, for both programs |
| `overload --only mix --rate 56000 --duration 10s` | 0.54, with 71% of the rest refused within 100 ms. With short rounds, 0.92 and 68%. |
| `remove --rate 56000 --duration 30s` | No result. It loaded its context on the servers' 2 cores, and we stopped it at 330 s. |

## The second machine: fronts, relays and events

The lab was that of fd829bc2, with the load of `remove` moved to all cores, as in 5f8fd3f4. The searches had `--duration 10s`, and these flags:

| Benchmark | `--near` | `--cpu-at` | Other results, for ab2859b0 and then fd829bc2 |
|---|---|---|---|
| `lookup-private` | 24000 for the release, 60000 for fd829bc2 | 16000 | 16,780 and 2,242 bytes a lookup. The relay took 76 and 18 µs, fronts 139 and 67, and nodes 45 and 46. |
| `lookup-apps` | 80000 | 48000 | 7,525 and 4,953 bytes. Fronts took 52 and 50 µs, and nodes 17 and 19. |
| `lookup-relayed` | 27000 | 16000 | 20,893 and 21,285 bytes. The relay took 113 and 87 µs, fronts 158 and 114, and nodes 55 and 51. |
| `hot-key` | 170000 | 64000 | The busiest of 12 nodes took 12% of the nodes' CPU. |

| Benchmark | Program | Held a second per core | µs at the fixed rate | Steps |
|---|---|---|---|---|
| `lookup-private` | ab2859b0 | 4,760 | 202 | 24: 26.1 (202); 25.4: 26.1 (193); 28.6: 23.6 (168); 36.1: **279** (203); 30.3: **45.1** (182); 30.3: **51.2** (185) |
| `lookup-private` | fd829bc2 | 10,600 | 127 | 60: 30.2 (75.8); 63.6: **176** (94.7); 63.6: 36.9 (80.2); 71.5: **44** (75.2); 67.4: **43** (73); 67.4: **135** (88.5) |
| `lookup-apps` | ab2859b0 | 14,100 | 75.8 | 80: **86** (84.1); 75.5: **81.9** (89.3); 67.2: 25.1 (70.4); 71.2: 17.9 (64); 75.5: 20.5 (64.8); 80: 26.6 (67.2); 128: **117** (60.3); 84.8: 30.7 (63.5); 89.9: **43** (63.7); 89.9: **42** (61.2) |
| `lookup-apps` | fd829bc2 | 15,000 | 72.9 | 80: 20.5 (63.5); 84.8: 23.6 (61.8); 95.3: **53.2** (59.8); 89.9: 29.7 (61.6); 95.3: **48.1** (60.8) |
| `lookup-relayed` | ab2859b0 | 5,360 | 234 | 27: 27.1 (193); 28.6: **63.5** (206); 28.6: 29.2 (184); 32.2: **79.9** (182); 30.3: 37.9 (186); 32.2: 30.2 (170); 36.1: **111** (166); 34.1: **287** (188) void; 34.1: **209** (200) void; 34.1: **197** (181); 34.1: **242** (198) void; 34.1: **319** (188) void; 34.1: **295** (188) |
| `lookup-relayed` | fd829bc2 | 7,170 | 178 | 27: 21.5 (149); 28.6: 22.5 (146); 32.2: 23 (142); 40.6: 34.8 (130); 64.7: **352** (106); 43: 29.2 (123); 45.6: **42** (122); 45.6: **62.5** (128) |
| `hot-key`, the standard mix | fd829bc2 | 25,200 |  | 170: **54.3** (35); 160: **86** (37.4); 143: 28.2 (37.9); 151: 37.9 (36.9); 160: **49.2** (36.6) |
| `hot-key`, with the key | fd829bc2 | 37,900 | 62.5 | 170: 21.5 (28.7); 180: 23 (28.6); 202: 27.6 (26.4); 256: **92.2** (23.7); 215: 22 (23.8); 228: 24.6 (23); 241: **55.3** (24.5); 241: **48.1** (23.6) |

The host took 13 to 25% of the cores in the four void steps. So the release's `lookup-relayed` may be too low, which flatters the ratio.

The events had `--rate 56000`, which is ec34f537's median on the first machine. It was not searched for again on this one.

| Run | Result | The lookups beside it, at 28,000 a second |
|---|---|---|
| `size`, and with `--nodes 12 --fronts 2` | 32.9 and 34.7. The release had 34.8 on 12. | |
| `pause` | None of 1,176,000 refused | p99 was under 40 ms again a second after each of five pauses. |
| `fresh` | 0.43 s, with a median of 0.14 | Held. The worst window had 35.8 ms. |
| `replay --only shared` | 125 s. The first acknowledgement came at 87.6 s, and the kill at 104. | Held, at 39.9 ms. The servers' cores were 92% busy. |
| `remove --duration 30s` | 0.50 s for 67,108,864 entries. 4% of the space was back after 30 s. | Held, at 21 ms |

## The third machine: the headline again

The lab was that of dfa87bdc. `lookup-cold` had the first machine's flags, and each program kept one folder throughout. `lookup` had `--duration 10s --near 650000 --cpu-at 256000`, and ran last.

| Benchmark | Program | Held a second per core | µs at the fixed rate | Steps |
|---|---|---|---|---|
| `lookup-cold` | ab2859b0 | 26,400 | 56.5 | 56: **48.1** (34.8); 52.8: **60.4** (37.2); 47: 22.5 (38.9); 49.8: 23 (37.7); 52.8: 20.5 (35.7); 56: **71.7** (34.9) |
| `lookup-cold` | dfa87bdc | 33,300 | 53.6 | 56: 37.9 (35); 59.4: 39.9 (33); 66.7: **50.2** (29.6); 62.9: **65.5** (31.4); 62.9: 30.2 (30.6); 66.7: 36.9 (29.1); 74.9: **64.5** (26.1); 70.7: **81.9** (27.9); 70.7: **56.3** (28) |
| `lookup-cold` | ab2859b0 | 26,400 | 58.3 | 56: **65.5** (35.6); 52.8: **102** (37.7); 47: 33.8 (40); 49.8: 28.2 (38.6); 52.8: 37.9 (36.5); 56: **104** (36.7) |
| `lookup-cold` | dfa87bdc | 28,000 | 52.3 | 56: 18.9 (34.6); 59.4: **53.2** (32.9); 59.4: **48.1** (32.7) |
| `lookup-cold` | ab2859b0 | 28,000 | 52.0 | 56: 36.9 (34.4); 59.4: **44** (32.9); 59.4: **86** (33.6) |
| `lookup-cold` | dfa87bdc | 28,000 | 51.1 | 56: 34.8 (34.8); 59.4: **64.5** (32.9); 59.4: **88.1** (33.7) |
| `lookup-cold` | dfa87bdc | 29,700 | 55.5 | 56: **229** (57.6); 52.8: **75.8** (40.2); 47: **88.1** (45.8); 37.2: 18.4 (49.9); 39.5: 24.1 (48.7); 43.1: 18.4 (43.1); 45: 21.5 (42.4); 47: 18.9 (40); 49.8: 22.5 (38.7); 52.8: 29.2 (36.3); 56: 21 (34.3); 112: **344** (34.8); 59.4: 34.8 (32.7); 62.9: **172** (32.9); 62.9: **123** (33.4) |
| `lookup-cold` | dfa87bdc | 29,700 | 55.6 | 56: 22.5 (34.4); 59.4: 20 (32.1); 66.7: **45.1** (29.6); 62.9: **156** (33.7) void; 62.9: **135** (34.1); 62.9: **92.2** (32.1) |
| `lookup` | dfa87bdc | 102,000 | 19.2 | 650: **152** (10.1); 613: 16.1 (9.45); 650: **131** (9.23) |

| At the held rate | ab2859b0 | dfa87bdc |
|---|---|---|
| Nodes' cores | 1.67, 1.71, 1.72 | 1.74, 1.74, 1.76, 1.76, 1.74 |
| Catalog's cores | 0.12, 0.11, 0.10 | 0.10, 0.11, 0.10, 0.10, 0.09 |
| Workers' cores | 0.08, 0.10, 0.09 | 0.08, 0.07, 0.07, 0.06, 0.06 |
| Disk reads a lookup | 0.68, 0.71, 0.72 | 0.62, 0.62, 0.64, 0.66, 0.58 |
| Bytes a lookup | 2,260 to 2,280 | 1,740 to 1,780 |

The medians are 29,700 and 26,400. No run fell to the first machine's 21,500 or 23,500, and none reached its 39,700. The release held about the same on both machines, so **we cannot rule out that a change between ec34f537 and dfa87bdc lowered the best case.** Those two did not run in turn. The fourth run's first three steps failed at a higher cost a lookup, which we did not trace.

The other runs had `--rate 59360`, the median above, except for the last two.

| Run | Result |
|---|---|
| `size` | 32.9 for both programs, and 36.6 with 2^25 hashes |
| `overload --only mix --duration 10s` | 0.70, with 84% of the rest refused within 100 ms |
| `guarantee --only key` | 24.6 ms, and none of the gateway's 356,160 lookups refused. The apps could send 35% of the flood, and 96% of that was refused. Only 1,330 of their answers were timely. |
| `failover` | Worst one-second p99 in ms: a node killed 21, frozen 16, slow 16; a front killed 30; a zone lost 25; leaders killed 24. The rate was held. It has 4 cores and 2 fronts, whose own held rate was not searched for. |
| `slow-disk` | 15 ms as usual, and 19.5 with one disk at a tenth. With all at half, the disks allowed 71% of the lookups, 78% of those were timely, and 187,115 were refused. |
| `node-cold --only memory --node-cores 16 --hashes 33554432 --duration 10s --near 330000` | **No result.** The machine's cores waited 1,241 s for the host's, the search kept repeating its steps, and we stopped it at 265 s. p99 was 26 ms at 219,000 a second, 40 to 90 at 277,000, and 74 to 344 at 311,000. |
| `many-chains --only usual,peak,overload --duration 30s` | Below |

| Offered a second | Acknowledged | p50, p99 in s | Quiet chains' longest, s | Cores: catalog, workers, nodes | Lookups |
|---|---|---|---|---|---|
| 2,000 | 2,014 | 0.18, 0.32 | 0.32 | 3.5, 2.4, 0.8 | Held |
| 10,000 | 9,445 | 3.0, 7.0 | 0.68 | 7.0, 5.9, 1.2 | Held |
| 30,000 | 8,186 | 24, at least 51 | 1.15 | 6.9, 7.5, 1.2 | Void: the generator sent 4.2% of a window's lookups late. |

## On a busy machine

These shared a machine with builds and tests. `uploads --uploads 400000 --cores 2` ran in turn, with one core for the lab:

| | ab2859b0 | fd829bc2 |
|---|---|---|
| µs for each, from 64 chains | 859, 883, 811 | 954, 830, 782 |
| Of those: catalog | 414, 431, 392 | 478, 406, 387 |
| Workers | 329, 337, 311 | 345, 311, 289 |
| Nodes | 116, 115, 108 | 131, 113, 107 |
| Uploads a second, from 64 chains | 2,030, 1,920, 2,180 | 1,620, 1,990, 2,070 |
| From one chain | 936, 1,280, 1,650 | 1,220, 1,410, 2,070 |

`remove --hashes 16777216 --rate 30000 --duration 60s` took 0.41 s there, with the rate held. Runs of `replay` and `hot-key` were void, since the host took too much.

These runs of d50141d6 were **all void,** since the generator was starved:

| Run | Result |
|---|---|
| `weak-group`, 2^22 hashes, `--rate 6000` | 2.7 s with two nodes down, and 2.5 with three |
| `restore`, 2^22 hashes, 3 cores | A group in 5.5 s, at 7% of the store's speed, and the catalog in 26 s |
| `far-chain`, 2^24 hashes, `--rate 10000` | 4.4 round trips |
| `providers`, 2^24 hashes, 3 cores | 22 s |
| `no-catalog`, `far-uploads` | No result. The first missed its round, and the second was stopped. |

## The peer

The Go module proxy refused the two commits that [we measured before](third-figures.md#the-peer), so there is no new figure for it.

## What the manual said before

These are its tables as they stood at 299ca18c. Unless one names a commit, it is of code between f9691e9 and 949f21bb. "Busy" means that other work shared the cores, and a dash that f9691e9 did not run in turn. [The fourth figures](fourth-figures.md) have those runs.

### Lookups

Figures are lookups held a second per core, unless a row says otherwise.

The headline is `lookup-cold --duration 10s --near 56000`, at the standard size, on a quiet 32-core machine. The two programs ran in turn, with the same lab and client. The standard step is 20 s.

| NAME | Commit 957a68f1 | ab2859b0 | Target |
|---|---|---|---|
| **`lookup-cold`** | 28,000, 23,500 and 28,000 | 23,500, 29,700 and 23,500 | 32,000 and 1.6 times: **missed**, at 1.19, with ranges that overlap |
| Its µs of CPU a lookup, at 32,000 a second | 49.7, 49.0 and 47.3 | 57.5, 55.5 and 59.5 | |

`overload --quick` floods 2 server cores for 5 s with twice the rate that the cold mix holds. It ran at commit 2c005c3f, on a quiet 32-core machine. Only [one run of three finished](readers-keys.md#on-a-quiet-machine).

| NAME | Measured | Target |
|---|---|---|
| `overload`, the mix's timely answers as a share of the held rate | 0.70 of 59,900 a second. An unfinished run logged about 0.42 of 71,300. | 0.9: **missed** |
| Its percent of the rest refused within 100 ms | 71 | 99: **missed** |

The other rows are from earlier code:

| NAME | Size | Hushdex | f9691e9 | Target |
|---|---|---|---|---|
| `node-cold`, one core | Quick, busy | 23,100 | – | 30,000: **missed** |
| `lookup` | Quick | 121,000, 78,500 and 131,000 | 36,700, 85,200 and 123,000 | 100,000: met in two runs of three |
| `lookup-apps` | 2^24 hashes | 11,700 and 13,100 | 8,570 | 20,000 and twice: **missed**, at 1.5 |
| `lookup-private` | 2^24 hashes | 4,900 in two runs | 1,730 | Twice: met. 6,000: **missed** |
| Its bytes a lookup | | 2,250 | 17,600 | 2,300: met |
| Its µs of the relay's CPU | | 41 and 40 | 404 | 30: **missed** |
| `lookup-relayed` | Quick | 3,570, 4,000 and 3,580 | 2,320, 2,590 and 2,830 | 4,000 and 1.5 times: **missed**, at 1.4 |
| `lookup-direct`, µs of CPU a lookup | Quick, busy | 159 | 168 | Two thirds: **missed** |
| `hot-key`, share of the standard rate | Quick, busy | 1.16 | – | 0.9: met |
| `overload`, apps' timely share at twice and three times a given rate | 2^23 hashes, busy | 0.77 and 1.20 | 0.28 and 0.02 | 0.6 and 0.35: met |
| Its percent of the rest refused within 100 ms | | 42 and 54 | 55 and 3 | 99: **missed** |

Release ab2859b0 has these figures, from a lab that [sets aside the steps that it spoiled itself](../docs/lab.md#the-search). Each is one search. [Others were void or cut short](void-steps.md#runs).

| NAME | Size | ab2859b0 | Target |
|---|---|---|---|
| `node-cold`, all of 16 cores, on a memory disk | 2^25 hashes | 296,800 | 450,000: **missed** |
| `lookup-private`, without a copy of the records | Quick | 4,480 | 10,000: **missed** |
| `lookup-relayed` | Quick | 4,480 | 6,000: **missed** |
| `lookup-real`, kB an answer | 2^18 hashes, at a given rate | 14.7 | 7: **missed** |

A node that [may not raise its priority](../docs/read-path.md#sharing-cores) has a longer tail than these, which ran as root.

### Through a relay

`bench lookup-private` and `lookup-relayed`, with `--quick --hashes 2097152 --rate RATE --cpu-at RATES` and default settings, on 6 server cores of a quiet AMD EPYC [without AVX-512 IFMA](../docs/read-path.md#requests-from-a-relay). Each range is of three runs in turn, of 2 or 3 s at each rate. Times are µs of CPU a lookup. The relay's is at 12,000 a second for gateways, and 6,000 for apps.

| Readers | Build | Highest rate that held in all three | Its p99, ms | Fronts | Nodes | Relay | kB |
|---|---|---|---|---|---|---|---|
| Gateways | ab2859b0 | 24,000. 30,000 held once. | 22 to 29 | 142 to 155 | 34 to 40 | 82 to 105 | 17 to 25 |
| | Hushdex | 60,000. 72,000 never held. | 27 to 39 | 52 to 61 | 19 to 23 | 28 to 31 | 2.3 to 3.3 |
| Apps | ab2859b0 | 24,000, the most tried | 25 to 27 | 147 to 153 | 40 to 44 | 108 to 109 | 25 |
| | Hushdex | 30,000. 36,000 held once. | 31 to 35 | 98 to 111 | 27 to 30 | 94 to 116 | 21 to 25 |

So gateways reach the target of 10,000 a core in these short runs, and apps **miss** theirs of 6,000. The apps' row is from before the relay [sent their lookups in shorter parts](relayed-messages.md#the-apps-tail), which shortens their tail.

### On a local copy

`bench copy --duration 20s`, at the standard size on a quiet 32-core AMD EPYC. The copy has 134 million entries in 4.4 GB, caches a seventh, and shares one core with its gateway. That answers 6,250 lookups a second during ingestion. Ranges are of three runs.

| | Measured | Target |
|---|---|---|
| p99, in the worst 10 s | **6.1 to 6.4 ms.** The median lookup takes 0.6 ms, and 141 µs of CPU. | 2 ms: [missed](gateway-with-a-copy.md) |
| Lag behind the index, at p99 | 1.0 s | 5 s |
| Bytes taken in | 1.003 to 1.006 times the log's changes. That is 1.02 to 1.5 times the new entries, since some repeats reach the log. | 1.2 times |
| First download, over 1 Gbit/s | 91% of the link (one run) | 60% |
| First download, with no limit | 260 to 290 MB/s, which takes most of the core. That is 11 to 17% of this disk. | 60%: missed on one core |

### Size and ingestion

| NAME and unit | Size | Hushdex | f9691e9 | Target |
|---|---|---|---|---|
| `size`, bytes per entry with the contexts' records | Standard | 32.9 on 3 nodes, and 34.6 on 12 | 33.5 on 12 | 32 besides the records: **missed**, at an estimated 32.3 |
| `uploads`, µs of CPU for each | 300,000, busy | 437, 426 and 503 | 616, 645 and 587 | Half: **missed** |
| The cost of a later million over the first's | 20 million, busy | 1.14 for the 20th, but 1.43 to 1.58 for the 12th to 16th | – | 1.3: not shown |
| `contexts`, share of the rate | A quarter, busy | 1.07 | – | 0.8: met |
| Its bytes for each in a gateway, a front and a node's heap | | 0.55, 1.5 and 2.3 | – | Under 1: **missed** for fronts and nodes |
| `many-chains`, p99 seconds | 2 million hashes, one run | 0.68 at 2,000 a second; 15.5 at 10,000, with 6,400 a second acknowledged | – | 3: met. 8 at 10,000: **missed**. At 15,000 offered on 12 cores, a later commit acknowledged 8,800 to 9,300 a second in three quick runs, and a quiet chain waited under 1 s. Three times the peak: not shown. |
| `big-catalog`, p99 seconds | 30 million contexts and 800 a second, busy; [details](../docs/scale.md#the-catalog) | 0.22, with 240 bytes a context | – | 3, at 200 million and 2,000 a second: not shown |
| `far-uploads --kill-workers`, p99 seconds | Reduced | 7.5, with the rate not held | – | 10 with the rate held: **missed** |
| `far-backlog`, advertisements a second | Reduced | 4,600, for a million | – | 2,000: met |
| `providers`, p99 seconds | Reduced | 4.8, 3.4 and 3.8, with no announce refused | – | 5: met |
| `replay`, seconds for 20,000 | Quick, busy | 22, with the rate held | 41, and not held | 75 for 100,000: not shown |
| `fresh`, p99 seconds | Quick, busy | 1.22, 0.84 and 0.86 | 0.86 and 1.37 | 1: met in two runs of three |

### Failures

| NAME and unit | Size | Hushdex | f9691e9 | Target |
|---|---|---|---|---|
| `regions`, worst window's p99 in ms | Standard, all cached | 3.9, and 6.4 with a region cut off | – | 40: met |
| | Quick | 76, 70 and 82 | 369, 303 and 328 | **Missed** |
| Its p99 seconds to acknowledgement | Standard, all cached | 4.5, and 3.8 with a region cut off | – | 3: **missed** |
| Its percent of lookups that leave their zone | The same | 0.7, and 0.08 with zones 1 ms apart | – | 5: met |
| `restore`, seconds for the catalog alone. [Archive](../docs/archive.md#how-long-a-restore-takes) has the nodes' speed. | The same | 32 | – | 60: met |
| Its timely lookups in the worst second | | 1%, with the generator late | – | Other groups hold: not shown |
| `no-catalog`, percent not answered in time | 2^25 hashes | 0.39 cached, and 1.81 cold and busy. About 23 during a large removal or change of address. | – | 1 during additions: met only when cached |
| `weak-group`, seconds with two nodes down, and three | 2^20 hashes, busy | 2.8 and 2.8 | – | 5 and 10: met |
| `failover`, worst one-second p99 in ms | Quick, busy | 22 | – | 40: met |
| `upgrade`, lookups not answered of about 220,000 | Quick, busy | 0 with gateways alone, or 500 apps. 5,418 with 10,000 apps, which [reconnect too slowly](rolling-upgrades.md#measured). | – | 0: **missed** |
| `slow-disk`, worst one-second p99 in ms | Quick, busy | 26 | – | 40: met |

Seven events also ran at a larger size, six clusters at a time on one disk, which filled up. [All seven missed their targets](fourth-figures.md#six-clusters-on-one-disk). They need a run alone.

## The headline once more

61fcf065 has the last changes to the read path, so it ran in turn with ab2859b0 on a fourth quiet machine, with the same flags and lab, and one folder each. The release held 31,461, 28,000 and 29,680 a core, and the new program 33,349, 33,349 and 28,000. No answer was wrong. The ratio of the medians is 1.12 again, and the third run was again slower than the first.
