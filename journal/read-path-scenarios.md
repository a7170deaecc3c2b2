# Simulating the read path

## The problem

The read path was rewritten around one hop and one queue, quickly, and admission, routing and streams had no tests of their own.
The faults of the old one had all needed a slow disk, a pause or a lost zone at some rate of lookups. Real processes show those noisily, a minute at a time, and not at a thousand nodes.

## Options

| Option | Verdict |
|---|---|
| The real `Scheduler` and servers under `testing/synctest` | Used for wiring only, in `internal/front`. Goroutines run in no fixed order, and work takes no time, so a core is never short. |
| Add fronts and routers to the simulation of the catalog | Not built. Its lookups read real stores, 800 times a second, and overload needs tens of thousands. |
| **The real `admission.State` and `route.Router`, with modelled cores, disks and links** | Built, as `internal/sim/readpath`. A lookup costs 5 µs, or 25 at 999 nodes, where the heap outgrows the caches. |

For that the scheduler's decisions moved into `State`: who passes without a job, which job is next, how many reads may be under way, and the room. What the model repeats is the scheduler's loop and the outline of an exchange.

The model's figures are its own: a node's lookup takes 100 µs, and refusing an app costs a fifth of answering it. They say whether the rules work, and not what a machine holds.

## What was found

By reading, before anything ran:

| Fault | Mend |
|---|---|
| A patient job that became a reader's oldest was never served, and kept all behind it from being refused. Lookups in doubt are patient. | It goes first, and the sweep steps over it |
| A lookup that was moved before it was sent counted as tried, so with two replicas dead it never went back to the third | It is no try |
| Streams went round a transport's `Dial`, which is how a SOCKS proxy is often set | Such a transport gets POSTs |
| A stream that opened and carried nothing never gave way to POSTs | It does, and is tried ever more seldom |

By the simulation. The mends were made together, and each row has a scenario of its own:

| Scenario | Before | Mend | After |
|---|---|---|---|
| 8,000 handshakes from as many addresses | 36% of connected apps refused. Each new address started level with them, and ties go by arrival. | All handshakes have one share | None, p99 4.7 ms |
| Disks do a quarter of what is asked | 0.66 of their rate was timely. Once the late jobs are shed none is late, so the queue served its oldest, at 20 ms, and the read came on top. | Newest first while shedding | 0.99. With the depth that came later it is 0.93, and over 0.8 without this mend. |
| All readers pause | 900 lookups went through another group, to the same busy nodes | Only a silent or failed group is asked that way | Under the limit of 1 in 1,000 |
| Gateways offer three times the rate | The run took 6.4 s. The router looked at every late lookup every millisecond, which was a third of all scenarios' CPU. | It looks ever more seldom | 1.9 s |
| The last node of a group | A lookup ended 91 ms past its deadline | Deadlines set the next look | Under 50 ms |
| Random faults | A 23 ms hiccup was refused, because a burst seconds before still counted | Lateness expires | |
| A node freezes | One lookup took 2 s: it had been put off, and those were never hedged | They are, at a target that is lost | Under 0.5 s |

By the packages' own tests:

| Fault | Mend |
|---|---|
| A disk's idle time was learnt only while it was idle. After a slow spell its reads took 161 ms under load, and now take under 60. | Any quicker read lowers it |
| Where frames are dropped, each new try at a stream held its lookups until it was found silent | It must first answer an empty request |
| A slow group was asked through another once each replica had been hedged to | As for the pause |
| A node that called a large lookup too large again was asked without end | That is an error |

## What we got wrong

- We first had a refusal's whole cost fall when it was refused. Apps at three times their rate then got 0.25, since clearing the first backlog took 1.5 s. With half of it paid on arrival, as reading a request is, they get 0.41. So that target depends on what a refusal costs, and only real processes can settle it.
- We first counted lookups that need no disk toward what slow disks allow. By that measure 0.79 is timely. By the lab's, which is half the rate, it is 1.2.
- Two seeds in 300 left a node unused long after its disk was mended. The model had fixed each read's time when it was submitted. Two more in 400 did the same with a slow core's backlog.
- Dropping hedges altogether passed the frozen node's scenario, since the node is left so soon that under 1% wait. It now bounds the slowest lookup too, which found the last row above.

## Left open

- Newest first holds within a reader. Apps have one request each, so in their overload none is timely until the queue has stood for 1.5 s.
- The room follows the waits of jobs that are taken, which newest first makes short. With one busy reader it can stay at its most.
- A front has two streams to a node. A gateway with over 256 lookups under way shares the second with any flood, and is refused with it when the nodes are short.
- The model has no large lookups, windows, connections' set-up or cost to the asker. A front with an old map is tested in `internal/front`.
