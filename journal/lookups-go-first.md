# Lookups go first, and a backlog waits in one place

## The problem

ab2859b0 held about two thirds of 949f21bb's rate in `lookup-cold`, at the same CPU for a lookup. A node with 16 cores stalled after every lull. At twice the held rate, under half of that rate was answered in time. And a stopped front's apps could not get their handshakes.

**Kept: seven changes, which [the manual](../docs/read-path.md#sharing-cores) states as one policy. The rules for refusing, and the pauses for the log, are as they were.**

**The stalls and the lost handshakes are gone, and an overload is answered better. But `lookup-cold` holds no more than before, so its target is missed.**

## The result

`overload --only mix --near 44000 --duration 10s` searches for `lookup-cold`'s rate, and then offers twice that. These runs were in turn on a quiet 32-core machine, with 2^24 hashes in 500,000 contexts. The new lab and client drove both programs. Each reopened a folder that ab2859b0 had loaded, so the new program's first run also upgraded it. Runs were cut off after 125 s. No finished run had a wrong answer.

| | ab2859b0 | fa06ea4c, which has other work too |
|---|---|---|
| Held a second per core | 19,600; 15,500; 20,800 | 10,900 and still climbing when cut off; 19,600; 18,500 |
| Timely at twice that, as a share of it | 0.37; cut off; 0.12 | Cut off; 1.39; 0.58 |
| Of the rest, refused within 100 ms | 15%; 7% | 3%; 42% |

In nearly every step of both programs the two cores were over 90% busy, even at 20,000 lookups a second, and in the new one's first run 87%. We did not trace these runs. The likely cause is that cores so full are seldom idle, so the priority was often off. We have not ruled out that the new program is slower here. **The next thing to try is to have nodes stop spending spare time on smaller batches,** which would leave the idle time that the priority needs.

## How variants were compared

Commit 5dd1bba3 has the switches, and a trace of each node's waits twice a second. It changes variants between the steps of one run, in a shuffled order. Separate runs on a shared machine differed by more than most variants do. Work that one variant postpones falls on the next, so trust only large differences.

## Stalls on many cores

| Cause | Change |
|---|---|
| After a lull the disk had 256 slots, and gained a quarter every 100 ms. That cap [keeps a flood from filling a slow disk](bugs/flood-fills-the-disk-ahead-of-others.md). | Slow start: each quick read adds a slot. A disk that takes 2 ms gains five, and a fast one has all within milliseconds. |
| Reads that found the shared AIO ring full each took a thread, and then the queue's lock. One goroutine finished all the others. | They wait for room in the ring, and full batches go to other goroutines. |
| Each job took the lock twice, and each job and read updated a Prometheus histogram under it. | A worker takes a handful of apps' lookups, and pays for them at its next visit. The histograms are plain counts. |

Cells are the p99 in ms of 2 s at a rate, each after 2 s at 20,000 a second. One node had 16 cores of a quiet 32-core machine and a memory disk, with 2^24 hashes. Each row is one run. The second has the next section's changes too, and we did not measure these three apart.

| A second | 250,000 | 350,000 | 450,000 |
|---|---|---|---|
| d7baff1d | 606 | 1,245; 770 | 7% timely, twice |
| Now | 13 | 32; 492 while the host took 11% | 80; 79% timely |

At 380,000 a second another run had a p99 of 16 ms, on 12.7 cores. Waiting for all locks together was 0.8% of its profile, and system calls 30%. So the limit is now the 30 µs that a lookup takes there.

We did not keep a depth of "what the disk would finish serially in 0.5 s". It rests on the idle time of a read, which a busy process never sees.

A first version took 16 jobs at once on any number of cores. On one core that gained nothing, and a light reader waited behind all 16. A test of the front showed it.

## Where a backlog hid

The trace showed 10,000 lookups waiting for the disk while the disk was quick, and gateways' lookups late before they were sent.

- **A core began three cold lookups for each that it could finish.** Only the first scan counted toward a stint, and toward its reader's share. Now the rest counts too, and a stint ends early while a quick disk's slots are all taken.
- **A gateway waited for room for twice its usual delay plus 10 ms.** So the slower a node was, the longer each lookup waited before the node saw it, and the node had no backlog to order or refuse. The wait is now 8 ms. With 4, the simulation's overload by gateways fell to 0.89. This gain is in the client and in fronts.

Giving a lookup one age for the CPU and the disk made no difference after that: 1.08 of a given rate was timely with it, and 1.07 without. It would also have blamed the disk for waits for a core.

## The priority

Cells are from a quiet 32-core machine, with 2^24 hashes, at 60,000 a second on 2 cores. That was past its limit. Each variant had six or seven steps of 3 s.

| Queue | Priority | Over 40 ms or refused |
|---|---|---|
| As before | As before: it falls from the first 250 ms without idle time | 69% |
| New | As before | 39% |
| New | None, as without permission | 39% |
| New | None, with time slices of 0.5 ms, which need no permission | 42% |
| **New** | **−20 for a second after the cores were last idle, and −7 until 3 s** | **19%** |
| New | Always −10 | 18% |

On a busy machine at 56,000 a second, always −20 gave 4%, always −5 14%, the old rule 19% and none 25%.

The old rule was worth nothing near the limit, since every burst took the priority away and it took 1.25 s to return. The new one ends at the same 3 s. A fixed priority is as good and simpler, but it would starve other programs in an overload, [which is why a longer one was undone](priority-in-bursts.md).

**Nothing that we found gives a process without permission the same tail.** Ingestion could lower its own priority, but could not raise it again, and [would starve](cold-at-full-size.md#the-lower-priority-starved-ingestion-again). Its bursts must be cut at their source.

## Handshakes

A fixed larger share would go to every flood too. An allowance for bursts would give each flood many bad seconds. What tells a reader from a flood is that it then asks something, so a handshake is paid for by its first lookup, and earns two more. That lookup takes its turn in its address's fair share, with the handshake's cost. So one address that asks once on each connection gains little.

In one run each of `upgrade --quick --rate 24000` on a busy machine, d7baff1d lost 3,569 of 368,000 lookups, and the new program none. Its worst window still had a p99 of 1.3 s.

The test for this found an older fault. Spare work that was waiting when lookups paused for 250 ms then went before all new lookups, until none was left.

### Floods that ask once

A fair share limits an address only while lookups wait, so on a server with room even one address earns half of the cores. And a handshake counted as 300 µs, however long other processes had the core meanwhile. Three nodes on one core therefore each tried to give it half.

Those nodes served one gateway at 10,000 lookups a second on a busy machine. For 7 s, 300 connections each shook hands, asked for one lookup and came back. Cells are the gateway's p99 in ms, which was 2.4 without a flood. None of its lookups was refused in any run.

| Rule | From many addresses | From one |
|---|---|---|
| d7baff1d: a 32nd for all handshakes | 13 | 12 |
| Each earns two more, and costs 300 µs | 121 | 88 |
| The same, with an eighth of the cores while lookups wait over 10 ms | 32; 72 | 60 |
| **Each earns two more, and costs the time from its turn to its reply** | **38; 44; 37** | **32; 38** |

The kept rule does as many handshakes as the second, and over twice as many as the first. The eighth (the commit "Try an eighth of the cores for handshakes while lookups are nearly late") is also too little for a stopped front's apps. In one run each of `upgrade --quick --rate 24000`, neither the second rule nor the kept one lost a lookup. Their worst windows had a p99 of 0.5 and 1.2 s. We did not measure servers with a core each.

## What stands in the way

- **Three one-thread nodes on two cores.** The kernel leaves two on one core for seconds. In an overload such a node had 0.3 cores, and spent them all on refusing 11,000 requests a second. Its apps cannot move.
- **Refusing an app costs most of an answer,** so the mix at twice its rate leaves little for answers.
- **Twice the held rate can be just within what the cores do late.** One run answered 93% of 84,000 a second, half of it in time. That backlog keeps clearing, so it is served and not refused, and the rest is not "refused within 100 ms". Serving all readers' timely lookups before any late one might cure that. It was not tried, since a flood's fresh lookups would then pass a light reader's late one.
