# The events at full size, and what was the lab's own fault

**Partly superseded:** the collector, by [lab-collections](lab-collections.md); the cold cache, by [cold-benchmarks](cold-benchmarks.md).

Eight benchmarks had never run at full size on the new read path. We ran each once, on 899cafe with a bound on the client's connections, to find the lab's faults before [the published figures](final-figures.md) were taken. Two ran at a time on a quiet machine, each with 6 server cores and 10 for the lab. The mix held 107,000 a second, so events ran at 53,600. No answer was wrong.

| | Result | Seconds with a p99 of 40 ms or more |
|---|---|---|
| `stream` | 0.67 cores: catalog 0.47, workers 0.12, nodes 0.09 | |
| `replay` | 75 s, 61 of them before the first acknowledgement | 13, 14, 29, 45, 61, 72 |
| `far-chain` | 1.13 | 0, 14, 29, 44, 59, 75, 106 |
| `fresh` | 0.24 s | 13, 14, 28, 43, 58 |
| `remove` | 0.29 s. 90% of the space was back after 332 s, and 21,064 lookups were refused in seconds 273 and 274, for no known reason. | 13, 29, 45, 78, 95, 162, 273, 274, 293 |
| `neighbours` | 344 ms, 6,014 refused, a node at 1,134 MiB | 52 of 62 |
| `failover`, at 33,300 | 72 ms, with the slow node | 9 of 149 |
| `no-catalog` | 3.6%, and 26% for a removal and 25% for a change of address | |
| `overload`, apps | 0.81, with 6.4% of the rest late | |
| `overload`, gateways | None: the lab filled its 10 cores | |
| `lookup-cold` | 0.40 reads and 7,500 per core, but with 68% of the data cached | |
| `lookup-ipni` | 6,700 per core | |
| `size` | 30.74 twice, and 105.9 in format `ipni` | |

Nodes used 4.6 cores at 107,000 lookups a second and 4.5 at 53,600. Their cost follows the messages, so half the rate leaves an event little room.

## Open files

The guess was 10,000 apps and starved gateways. A client could have 256 requests under way to a slow node, each on its own connection, and 32 gateways times 3 nodes times 256 is past the limit of 20,000. Only `remove` and `lookup-cold` died of it, because only they open files during a run. It was a fault of the client too, since every further handshake slows the slow node. With 64 connections to a host, dials included, the lab peaked at 16,400 files.

## The lab's garbage collector

The last column shows a stall of 100 to 250 ms every 15 s, whatever the event. That alone loses a rate. Marking the world of a million contexts takes 0.35 CPU seconds, and connections and stacks add to it.

| Option | Result |
|---|---|
| A goroutine only for an app's lookup under way | Apps alone were no longer late. With gateways the stalls stayed. |
| Turn the runtime's pacer off and start each collection ourselves, so that no goroutine must help to mark | On one core with a stand-in for lookups, the worst second went from 246, 54 and 62 ms to 54, 46 and 53. I took that for enough. It was not: on 4 lab cores `--quick` still stalled for 60 to 110 ms every 6 s, and searches for one and the same rate ended anywhere from 18,700 to 44,400. A collection takes a quarter of the cores, and the lab had none to spare. |
| Allocate less | A lookup leaves about 9 kB at a low rate, and no place makes over 12% of it. Not tried. |
| Also collect before each run, and leave an eighth of memory to garbage during it | The stand-in's worst second went from 51, 53 and 48 ms to 2.4, 2.1 and 2.1, with an eighth less CPU. Kept, with the second for runs that outlast that room. |

This favours no build: real gateways are separate processes, each with a 32nd of that heap and no world.

## The cold cache that was not

Nodes were restarted, then caged, then their files evicted. But a node maps much of its store as it starts, and the kernel neither drops a mapped page nor moves it to the cage. Nodes are now stopped before the eviction and caged as they start. 24.9% and 25.1% stayed cached in two small runs, and a run with over 40% now fails. Earlier figures of `lookup-cold` may have had the same help.

## Wasted time

- The first run after connecting nearly always failed, and left the clients throttled for the next. Warming now begins at a quarter of the rate.
- A load took 307 s and then waited 300 s to settle, since the catalog never stopped compacting. That was the product's fault.
- An event's rate is now found with runs of 10 s, and other runs last 20 s instead of 30.
- `remove` watches the space for two minutes instead of ten. `--duration` makes it longer.
- Without `--dir`, the lab kept the blocks of a million advertisements after loading them.
