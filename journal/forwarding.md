# Forwarding under load

**Superseded** by [one-router](one-router.md), and then [one-hop](one-hop.md).

## The problem

Behind one address, most lookups reach a node that lacks their shard. That path had passed every fault test and had never been timed. `lookup-forwarded` gives four clients only the first of 12 nodes, so three quarters are forwarded.

It collapsed. At 60,000 lookups a second, under half of what 3 nodes held directly on fewer cores, 2% were answered in time, and the first node grew to 800 MiB.

Each reader's request went out as one message for each peer that it needed, and at 2,000 lookups a second 9,460 lookups took about as many messages. A client batches until the node's first word, and that came within 2 ms from the quarter that the node held itself. So batches never grew with the backlog, and a message with its reply cost some 100 µs across two processes.

## What we tried

All on 4 or 5 cores of a busy machine, with 8 million hashes and the standard stream, one run of 6 to 10 s each.

| | 30,000 a second | 60,000 | 200,000 |
|---|---|---|---|
| At first, 4 cores | | 2% in time, 798 MiB | |
| A budget for hedges, and timers that slow with age, 4 cores | 2% in time | 7% | |
| Lookups of all readers gather until the peer speaks (a6f2930) | Held; the nodes take 3.9 of 5 cores | 90% (4 cores) | 6%, 1,059 MiB (4 cores) |
| One message every 2 ms to a busy peer, and shedding (d440b7e), 5 cores | Held; 2.5 cores | 97% | 70%, 269 MiB |

**Our first guess was wrong.** The profile of the collapse was all timers and hedges, so we bounded those, and it changed nothing. They were the symptom. The budget stays, since the client has one for the same reason and a busy group would otherwise get everything twice.

**Gathering until the peer speaks**, as the client does, ended the collapse. But replies on loopback are quick, so the messages multiplied until the cores were full at any load, and every burst of ingestion broke p99. A fixed pace costs up to 2 ms, and only once two lookups have shared a message or one is still out. A reader that asks for one hash at a time never waits.

**The gate did not see this queue.** It times a request's wait before the node reads it, and a forwarding node reads promptly. Now the latest reply's delay counts too, but only with over 2,048 lookups out. Below that a slow reply more likely means one group waiting for the catalog, and refusing other lookups would not help it.

## What is left

- The rate held is below what the cores can do. On a quiet machine it is 94,700 a second on 6 cores (15,784 a core, 46 µs a lookup; 1a9096a, 8 million hashes, 10 s runs), and on a busy one 30,600, each with nearly two cores idle. At 50,000 on 5 cores, forwarded and direct lookups to the same 12 nodes cost the same CPU (89 and 91 µs). The direct ones held, and so did the forwarded ones without ingestion, but with it 11% were late, and 6% with a quarter as many collections. We suspect that a burst of ingestion on all 12 nodes takes the cores from the one that every lookup passes through, and have not shown it.
- Rebuilding peers' frames into the reader's is a third of the first node's time. Passing them on as they are would save that, but a record that several peers send would go to the reader several times. Bytes cost more than that work between real machines (at 200 MB/s, an estimated 5 µs a kB), so we did not build it.
- Lookups gather for each peer, so the gain shrinks as the cluster grows. With hundreds of nodes behind a balancer, each message again holds one lookup. Clients that follow the map do not have this cost.
