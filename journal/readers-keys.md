# Readers' keys live in the shard map, and a floor goes first

## The problem

Beside a flood of apps, 7 to 43% of a gateway's lookups were refused. The queue shares by address, and a gateway is one address among thousands. Nobody could see who used the capacity, or close an index to strangers.

**Kept: the list of keys is part of the shard map. The first server grades each lookup, and one within its floor goes before all others.** [The manual](../docs/read-path.md#floors-and-caps) has the mechanism.

**With a key, none of the gateway's lookups was refused in any run. Its p99 missed 40 ms on one core of a busy machine, and `guarantee` has [no finished run on a quiet one](#on-a-quiet-machine).**

In a profile of `lookup-cold --quick --rate 25000 --floor 100000`, the functions that keys add had 2 of the nodes' 489 samples, or 0.4%. Three pairs of such runs in turn gave the nodes 31.5, 33.6 and 32.2 µs a lookup without a key, and 29.5, 34.0 and 34.3 with one. Those differ by more than the 2% that is allowed, in both directions, so only the profile speaks for it.

## Where the list lives

| Option | |
|---|---|
| A record of its own, sent in the leader's replies | Not built. A server that restarts without the catalog would have data and no list, so either a private index opens or a public one closes. Each kind of restore would need new code. |
| **The shard map,** which has the keys of Oblivious HTTP already | Every node and front stores it with its data. Restores keep the newest one, workers note its changes, and a front that lacks one stops being ready. |

A forwarded lookup already states its front's map version. So the map notes when it last took access away, and nodes refuse what an older map let in. No key travels between servers. Without 2 s of grace, each revocation would fail everyone's lookups for the moment by which fronts lag.

At first a restarted server went by its stored list, and left the rest to that check. A test then saw a revoked token get a 400 for a bad path. No answer had leaked, but it now takes no request until it has been ready. A cluster that never had a list still forwards at once, as before.

The exporter follows no map. It gets the list in each reply, and trusts it for one lease. So it serves no files while the catalog is down, when copies could get no head anyway.

## Dividing a limit among servers

An equal part for each server fails a reader that uses one front, or has one hot key. So servers report their rates, and each takes its share of the demand. A test with 3 to 50 servers holds floors and caps within 3%. The price is that a reader whose rate jumps gets the whole limit at each server for a moment.

One bucket for all readers without a key would let one address take it all. An address must therefore leave half as many tokens as it has taken in that second.

## What a second look found

All but the last were seen on real processes.

| Fault | Cause | Cure |
|---|---|---|
| A node, spare or front that was cut off gave its records to a revoked key. | Having been ready once counted as knowing the list. Only lookups reach a node that could object. | Records, a private index's layout and a 401 need a server that is ready now. |
| Under a keyless cap of 100, one address had 60 of another's 60 lookups refused. | A request of 1,024 lookups was admitted whole, and left a debt of 10 s. | A cap admits a part of a request, and leaves no debt. |
| The same, 59 of 60, from another node | Shares by demand gave the quiet node next to nothing. | The leader divides that cap by max-min fairness. |
| When its front died, a reader at 85% of its cap had 37% refused for 2 s. Without the catalog, refusals lasted. | The dead server's rate still counted, and a bucket held only a second of its own share. | A bucket holds 1.5 s of the whole limit, and fills at the whole limit while the sum is within it. That reserve ends after 3.5 s over the limit: kept for good, it let 50 servers grant three times the cap for over 20 s. |
| A floor put up to 60 times its worth of work first, also for strangers behind a relay. | Any lookup of up to 2,048 entries took one token, and a sealed one's prefix was never looked at. | An answer takes a token for each 64 keys. A wide sealed lookup leaves the floor once it is opened. |

A lookup that was over its cap when its reader left was also counted as two refusals, which could wrap the count of answers, and so the peak that status compares floors with.

## Going first

A large weight in the fair queue would not do, since a newcomer still waits for one round of all its equals. So assured work has a tree of its own.

That was not enough. These runs had all eight processes on one core of a busy machine, with 5,000 lookups a second from the gateway and 75,000 from apps. Each is one run of 5 or 6 s.

| | Refused | Median, ms | p99, ms |
|---|---|---|---|
| No key | 80% | | |
| First in the queue, and its socket read first | 0 | 45 | 148 |
| **Also short turns, short pauses for the log, and no waiting for room** | 0 | 14 | 61 |

A cold lookup passes three or four goroutines. At each it waited for a stint of 3 or 4 ms of every other, times three nodes on the core, and pauses for the log held it for up to 100 ms. Short turns cost batching, so they apply only while assured lookups meet late ones. We did not measure those three changes apart. Three later runs of the last row, in which the generator fell behind, had medians of 15 to 22 and a p99 of 119 to 311.

## Overload

With all processes on one core of a busy machine, `overload --quick --only mix --rate 36000` offered 72,000 a second for 6 s. Commit d8b195a0 has the switches. Each figure is one run.

| Variant | Timely, as a share of 36,000 | Of the rest, percent refused within 100 ms |
|---|---|---|
| As before | 0.64; 0.48 | 55; 69 |
| Short turns whenever anything is refused | 0.58 | 59 |
| **The newest of equal readers first, while a crowd is refused** | 0.86 | 54 |
| That, and refusing again at once after a lull of under 0.5 s | 0.79 | 47 |
| The newest first, and short turns | 1.01; 0.62 | 47; 61 |
| All three | 0.90; 0.63 | 86; 38 |

Apps have one job each, so they were served in order of arrival, and a refusing queue sits just at the limit. Every app that was served had used up its 20 ms. Only that change is kept, since the others gained less than runs differ.

**The targets of 0.9 and 99% are not met.** [A quiet machine](#on-a-quiet-machine) missed them too. These runs are too few and too noisy to size the gain, and an overload by gateways alone has no figure.

What stands in the way:

- **The held rate is now close to all that the cores can do.** One core held 50,000 a second while 98% busy, and at twice that gave 0.38.
- **Fair shares serve the dearest lookups first.** An app asks little, so it goes before a gateway, but its lookup costs several of a gateway's. Refusing apps to raise the count would let heavy readers push out light ones.
- **A job may not be refused before it has waited 20 ms,** which the simulation holds. We think that most answers which are still late are gateways' that waited nearly so long, and then for the disk. We did not trace them.

## On a quiet machine

Commit 2c005c3f ran `bench overload --quick` and `bench guarantee --quick` in turn, three times each, on a quiet 32-core AMD EPYC. The index had 2^21 hashes, cold, on 2 server cores. Each run searched for its held rate in steps of up to 3 s.

**Only one run of the six finished.** We stopped each at 105 s, which was too soon: loading and the search took most of that. For the other five we have only the last lines of the log.

| Run | Benchmark and `--only` | Held, lookups a second | Result |
|---|---|---|---|
| 1 | `overload`, `mix,gateways` | 71,254 | 20.86% of twice that rate were timely, which is a share of about 0.42. Stopped in the gateways' search. |
| 2 | `guarantee`, `key,no-key` | 77,192 | Stopped after the warm-up |
| 3 | `overload`, `mix` | 53,498 | Stopped after the warm-up |
| 4 | `guarantee`, `key` | 65,340 | Stopped after the warm-up |
| 5 | `overload`, `mix` | 59,917 | **A share of 0.70. Of the rest, 71% were refused within 100 ms,** not counting the first 2 s. |
| 6 | `guarantee`, `key` | 73,180 | Stopped after the warm-up |

Run 5 offered 599,170 lookups in 5 s: 35% were timely, 48% were refused, and the other 17% were late. No answer was wrong, none of the search's 15 steps was void, and the generator kept up. The other runs left no such counts.

The two floods are far apart, and the higher held rate had the lower share. So 0.70 may flatter: four of the other five searches found a higher rate than its own.

The runs of `guarantee` did not end within 4 s of SIGTERM, and were killed. We did not check whether their servers lived on beside the later runs. Next time, allow each run several minutes, or skip the search with `--rate`.

## Handshakes that ask once

[A handshake earns two more](lookups-go-first.md#handshakes) when it leads to a lookup, which let a flood that asks once take half of the cores. What tells it from a stopped front's apps is that those stay. So a connection's earnings are taken back when it closes. A little debt is allowed, or the flood would spend them in between.

Three nodes on one core of a busy machine served a gateway at 10,000 a second. For 6 s, 300 connections each shook hands, asked once and came back. Each row is one run.

| | The gateway's p99, ms | In its worst second | Handshakes |
|---|---|---|---|
| Before | 51 | 61 | 12,093 |
| **Earnings are taken back** | 15 | 37, the first | 7,995 |

A flood that keeps its connections open still earns, until the server has as many as it allows.
