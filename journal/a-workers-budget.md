# A worker's budget

## The problem

420 honest backlogs got a worker of 1 GiB killed every 25 s ([walks](bugs/walks-kill-worker-for-ever.md), [entries](bugs/backlogs-outgrow-worker.md)). It had limits on turns, on prefetching and on responses. None counted what a chain holds while it waits, which was about 2 MB, and none followed the process's memory.

## The options

Only the last was built. The others were rejected by reasoning, without numbers from a run.

| Option | Why not |
|---|---|
| A fixed lease for each chain with a backlog | It would cover unknown costs too. But 64 leases would cut 420 publishers that are 250 ms away, and offer no batches, from 1,680 advertisements a second to 256. And 64 that hang would stop all others. |
| One counter for all kinds of work | A chain needs entries while it holds advertisements, and a response while it holds both. On one counter it would wait for what it holds itself. |
| Drop a chain's pieces when it loses its turn | Overload would then fetch much of everything twice. |
| **One figure, with a share for each kind, counted in real bytes** | Chosen. |

## The design

Package `budget` derives a *share*, a sixteenth of the process's real memory, and a number of connections. The earlier limits remain as mechanisms, and now follow those two. One is new: the share for advertisements in hand (`limits.Claim`).

- A round waits for it only while it holds none of it and no turn. So nothing deadlocks.
- The oldest round goes first, until it has had 32 MiB. A quarter is for rounds that have asked for little, newest first. About 25 advertisements need no wait at all.
- A walk asks for four times what its last stretch took, so a slow publisher holds little.
- A round that has held one batch for 30 s ends if others wait. Without that, a backlog behind eight slow publishers waited 3.5 hours of simulated time.
- A chain that waits for its publisher [yields to a prompter one](bugs/slow-backlogs-hold-up-others.md).

## The numbers

`limits/crowd-of-backlogs-loads` loads a crowd to its end, and checks 1,000 answers. The whole cluster and the publishers had four cores, of a machine that was shared and had a load of 70 to 100. All answers were right, and no worker was killed.

**A worker of 1 GiB,** one run each:

| Chains | Each has | Seconds | Peak, MiB | A quiet provider's wait: usual, worst |
|---|---|---|---|---|
| 420 | 500 small advertisements | 19 | 451 | 0.4, 0.9 s |
| 500 | 150 small | 8 | 367 | 0.4, 0.5 s |
| 500 | 1,500 small | 78, beside other tests | 552 | 0.5, 1.6 s |
| 5,000 | 150 small | 85 | 807 | 0.5, 7.6 s |
| 420 | One of 100,000 hashes | 40 | 813 | 2.0, 3.0 s |
| 500 | One of 10,000 | 6 | 374 | 0.1, 1.5 s |
| 5,000 | One of 10,000 | 55 | 793 | 2.2, 2.8 s |

**The aim that ten times the chains change the peak by under a quarter is missed.** With the same backlog in each, the peak doubles, and with the same total it grows by 46%. The rows for 420 and 5,000 large backlogs agree only because both reach the collector's limit of 819 MiB. With 5,000 small backlogs the live heap was at most 406 MiB, of which 48 are ballast and 43 are tables for signatures, and stacks took another 156 MiB. What still grows is each chain's goroutine and state, about 60 kB where it was 2 MB. By that figure, 1 GiB holds about 8,000 chains with backlogs, which was not tried. The next step would be to end a round that must wait, and its goroutine with it.

**With ample memory,** seconds for the load, in turn with 7273c2bc:

| Load | 7273c2bc | Now |
|---|---|---|
| 420 × 500 small | 16.3, 16.2, 16.9 | 20.4, 16.4, 15.9 |
| 420 × one of 50,000 hashes | 14.6, 15.0, 13.6 | 14.3, 13.6, 13.7 |
| 420 × 100 small, without batches | 7.9, 5.7, 9.5 | 7.5, 8.1, 8.2 |
| 1 × 60,000 small | 5.6, 4.6, 5.7 | 4.7, 4.6, 6.1 |

The medians are within 3%, or better. A compiler shared the cores during the first pair. The runs are short and noisy, and all publishers were near.

## What is not counted

- One advertisement that is larger than its stretch expected, a span of up to 2 MiB, and the outlook of a gap are held without asking.
- The 16 turns' steps and the 64 MiB of keys for repeats are fixed, whatever the memory.
- A chain that is past a few hundred advertisements waits behind all earlier backlogs, where it used to share the worker with them.
