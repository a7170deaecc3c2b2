# Void steps, and a search that outlasts a stall

The manual said that relayed lookups reach 1,100 a second per core at the standard size, for an unknown reason. The generator had shared four cores with the relay, and lost every step from 11,946 a second up, while the servers used at most 3.7 of their 6 cores. The search took each for a failure of the servers. One stall could also end it far too low, since no failure was ever tried again.

## What makes a step void

The thresholds were fixed before any search ran with them, and have not changed. None reads an answer's latency or the verdict, so a step that held can be void too.

| Counter | Void above | Why |
|---|---|---|
| Lookups sent 10 ms late | 1% of a window's planned lookups | That many show in a p99. Dividing by what was planned gives a step that is cut short no higher share. |
| Use of the generator's cores, a relay's too | 95% for a second | Sends can be on time while answers wait to be read. |
| The host's share of the servers' cores, or of the generator's | 10% over the step, or 25% for a second | A run with 7% stolen had a p99 of 5.6 ms, so the manual's "few hundredths of a core" would void sound runs. Less than 10% still costs the servers, and is reported. |

| Not used | Why |
|---|---|
| "The generator kept up", from the rule for a held rate | It counts lookups that found 262,144 others in flight, which silent servers cause. |
| Go's scheduling latencies | By our reading, the burst after a server's stall would raise them. Not tried. |

## The search

It is a function from the steps so far to the next one. Its tests run it against modelled servers. With a cliff at 47,000 and a precision of 5%:

| | Steps without a stall | Worst result with one stall | Of 2,000 searches with a stall in a tenth of the steps: under 95% of the limit | Under 80% |
|---|---|---|---|---|
| Before | 10 | 88% | 509 | 204 |
| **The failure that bounds the result must happen twice** | 13 | 97% | 39 | 5 |

Repeating every failure at once was not built: both attempts would often fall into one stall. A quick search used not to climb again after its probes. That exception is gone.

**This favours servers that stall,** since a rate needs one good step in two. `search_stalls` counts the failures at or below the result, and a ratio needs the same lab on both sides.

When the generator or the host sets the limit, `value` is null. We first meant to use 0, as for a rate that is not held, but that is the best possible result of an event.

## What real runs corrected

- **A server's failure looked like the generator's.** A step gave up only once late answers had come, so silent servers were sent 5 s more. The clients' backlog then made 1 to 5% of the sends late. A step now gives up on what has been out for 40 ms.
- **Three attempts fell into one spell of theft.** Each lasted a quarter of a second, and one search ended at 66,439 a second. Light runs now go on until the host is calm, 15 at most. The one later search of that benchmark had no void step, so this has not been seen to help.

A rate that stays void still bounds the search, even if the host calms later.

## Runs

All are of ab2859b0's servers, alone on 32 cores of an AMD EPYC, with `--duration 10s` and `--near`. No finished run had a wrong answer. "Cut" means that our own time limit ended the search.

| Benchmark | Lookups a second | Limited by | Notes |
|---|---|---|---|
| `lookup-cold` | 33,585, or 16,800 per core | Servers | 35,601 failed twice. The disk gave 80,700 reads a second. |
| | Cut, having held 17,694 | | 26,603 had failed once. |
| `node-cold --only memory --node-cores 16 --hashes 33554432` | 296,800 | Servers | 4 stalls. 314,608 failed twice. |
| | At least 66,439 | Host | Before the wait for a calm host, as are the next two |
| | At least 311,321 | Host | 330,000 was void three times. |
| | Cut, having held 246,597 | | |
| `lookup-private --quick` | 26,881, or 4,480 per core | Servers | No copy of the records, so 16.8 kB a lookup. The relay took 97 µs. |
| `lookup-relayed --quick` | The same | Servers | Cut after its search |

In `node-cold`, most failures came in a step's first quarter second, after a light run. Those rates held when the step before had been nearly as fast. We take that for the node's disk slots, which shrink in a lull. The second failure at a bound also follows a light run, so this may lower the figure.
