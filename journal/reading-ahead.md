# Keeping up with busy and distant publishers

## The problem

Each advertisement names the one before it, so a walk found one for each round trip. A publisher 80 ms away that added over 12 a second fell behind for ever, and status said Healthy.

## Only fetching runs ahead

| Option | Verdict |
|---|---|
| Walk many stretches at once, and let each judge and apply its own part | Not built. The rules about forks, old heads, mirrors and gaps all assume one walk from one signed head, and took several rounds of tests to get right. |
| A cache of blocks under the HTTP client | A prototype held 150 a second. But a probe, and the check that a server is not answering 404 to everything, must really ask. And a request for the head changes which address may fork. |
| **A reader beside the walk, which the walk asks by CID** | Chosen. Package `ahead` decides nothing, and its requests change no address's standing. |

A stretch is not applied by itself when it joins the chain. Rounds simply follow each other, and each finds its advertisements already there.

**Samples.** A stretch between two samples takes the publisher's rate, times the pause, times the round trip: 1.2 s at 300 a second, 50 ms and 80 ms. The first stretch is the worst, since two round trips pass before the worker knows that the chain is busy. In simulated time, the slowest advertisement took 7.2 s with a pause before the first sample, and 6.4 s without. Sampling in every round would cut that further, but doubles the requests to thousands of quiet providers.

**Announces.** Samples miss a burst, and all that comes while no worker runs. A Contact keeps 16 announces, which is 1.6 s at 10 a second.

| Option | Verdict |
|---|---|
| Pass each announce to the chain's worker over the mesh | Lost in the very case that needs it: that worker's death. |
| A longer list in the Contact | That row is written at each announce, and read at each round. |
| **A ring of rows, for those that leave the Contact before the chain has reached them** | Chosen. A chain that keeps up writes none. |

Sampled heads at first died with their worker. Eight a second now go into that ring too, unless the publisher is near. In simulated time, with 300 a second, no announces and the worker killed, the slowest advertisement took 97 s before and 9.3 s after.

Anyone can announce, so those stretches fetch on credit. At first only a signed head paid it back. A burst of 2,400 advertisements then spent all of it on the oldest, and the walk had to fetch the rest one by one. Now a stretch that leads to the chain is paid back too.

**Which stretch goes first.** We guessed that whatever is heard of during a round is for the next one, and fetched those oldest first. But a worker that takes over hears of all old announces during its first round. It filled its memory from the bottom while its walk crept down from the top, and acknowledged nothing more in 210 s. A stretch is now due once the walk has reached a newer one. And fewer run at once as memory or credit runs low, so that the nearest are finished.

While the memory is full, few samples are earned, and the next round's stretches are long. Four free samples a second then took a simulated catch-up from 25.8 to 23.4 s, which was not worth another rule.

**Requests at once.** 300 uploads a second are 560 requests, or 45 at once from 80 ms away, so the limit of 32 could never keep up. It now grows with the shortest round trip, and only while answers stay about that quick, which tells a distant server from a slow one.

## Batches

| Option | Verdict |
|---|---|
| The publisher lists its CIDs, and each block is fetched by itself | 2,000 advertisements a second would be 3,700 requests, and 300 at once. Not built. |
| Batches of advertisements, with their entries | A long walk would have to keep the entries, and no content hash may reach a worker's disk. It would also fetch those that are never needed. |
| **Batches of advertisements, and batches of entries blocks named by CID** | Chosen. The second also serves refills. |

The answer is not a CAR, since the worker knows each CID already, and would only have to parse and distrust it. The head's answer offers batches in a header, so that no other publisher ever sees an unknown request.

## Turns

A chain took one of 16 turns before it asked for entries, and kept it until its step was committed. So 4,000 providers 100 ms away needed at least 12 s on two workers.

Turns bound memory, and the size of a block is unknown until it comes. Now a chain may fetch without a turn. A piece that turns out large is kept if the shared 128 MiB has room, and is otherwise dropped and fetched again with a turn. We weighed leaving the answer half read until a turn is free, but publishers' servers time out.

Our first version let all light steps go without a turn. Any number of backlogs could then queue steps at the catalog, so only a round's first is exempt now. The verdicts on 200 backlogs filled the catalog's queue too, as they did at f9691e9, so a worker judges eight long stretches at a time. Beside 200 backlogs of 700, one new advertisement took at most 3.1 and 4.3 s at f9691e9, and 1.4 s in both runs now.

## The spool

8 GiB held about 32 million advertisements. Keeping only every 256th CID and fetching the rest again would need no disk, but the rules about gaps read the whole backlog, and a block could go missing between the two passes. So the limit now follows the quota, and segments are compressed: an upload takes 196 bytes, and the largest usual fields 1,285.

## Falling behind

We wanted to compare the publisher's rate with ours. But a publisher that limits our requests also limits what we can learn of its rate. The age of the oldest head that is not applied needs no counting, and is what matters for a removal.

## Measurements

**The machine was overloaded** by other work throughout, with a load average of 30 to 150 on the 18 cores used. So no run says whether the lookups' rate holds. All had 6 server cores, the small index of `--quick`, and 2,000 or 10,000 lookups a second. No answer was wrong.

| | f9691e9 | Now |
|---|---|---|
| `providers`, p99 | 15.2 s, one run | 2.5 s in the run before it; 2.8 to 5.2 in five others. No announce failed. |
| `far-backlog`, a million, workers killed half way through the walk | [12 fetched a second](uploads-in-the-lab.md) | 2,819 a second |
| `far-uploads` for 20 s, p99 | [Unbounded](uploads-in-the-lab.md) | 6.3 s |
| `far-uploads` for 5 minutes | | 20 s, while the near chains had 17: ingestion was short of CPU. |
| The same with the workers killed, at a load of 150 | | 208 s and not finished, while the near chains had 153 |
| Three far chains of 300 a second, announced once a second, with no lookups | | 4 to 8 s for one. The other two lost their worker, reached 80 s, and then gained about 0.7 s each second. |

Whatever is published while no worker samples or takes announces is one stretch. At 300 a second from 80 ms away, each second of that takes 24 s to walk. Only batches avoid it.

| Tried or weighed | Why not |
|---|---|
| Start at most 750 new chains a second in a worker; and take at most 1,500 announces | The first second of `providers` fills the cores. But in three runs each its p99 was 92 to 754 ms, against 121 to 201 without, which is noise. It needs a quiet machine. |
| Less CPU in the worker for each upload | The profile is flat: a quarter is Ed25519, about half is two HTTP requests, and under a tenth is decoding. Batches remove the requests. |

**We did not find blocks that were fetched twice,** which had been reported of f9691e9 for small advertisements. Neither build did that with 1 to 200 chains, released 75 to 60,000 at a time or as a stream, unless a worker was killed. The tests and the lab count fetches.

## Trying to break it

A model that did not write it ran `chains/parallel-walk-cases`: batches that hang, fail, never end or answer other requests, announces of a branch that is never signed, forks, moves, heads that go back and forth, a rate limit and killed workers. No answer was wrong.

But a stranger could all but stop a chain whose publisher answers 500 or 503 for a CID that it lacks. With 120 such announces, a walk found 64 or 110 of 600 advertisements in 40 s. Each was asked for again for 2 s, with pauses that held up every other request, and a 503 counted as an outage, so it never ended. The catalog also repeats its last announces, so ten wrong ones used up all the credit. An announced CID is now asked for once, or twice if the first failure looks like an outage, and is then remembered as missing.

## Shorter rounds

A round of the far chain took 3 s, of which the walk waited 1.9 for one stretch. We first sampled the head twice as often, and then let earned samples be saved up. Neither helped by itself. A trace showed why: entries took all 160 requests, so samples queued behind them and came in bunches, a round trip apart. With a quarter of the requests left free, a round takes 1.6 s.

These runs came after [uploads got cheaper](cheaper-uploads.md). They had 3 server cores of a busy machine, the small index of `--quick` in memory, and only 1,000 lookups a second. So they do not show that the full rate holds. No answer was wrong.

| | Result | That rate |
|---|---|---|
| `far-uploads --kill-workers`, 5 minutes | p99 7.5 s, and p50 2.5 | Not held: the generator caused 15 of 16 slow seconds. |
| `far-backlog`, a million | 4,603 a second | Held |
| `providers` | 4.8, 3.4 and 3.8 s, with no announce refused | Not held: the generator, and in two runs the servers' run queue |

The first depends on how long both workers are down. In a run of 40 s, one walk after the kill took 9.7 s, and p99 was 12.6.
