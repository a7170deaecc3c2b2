# One queue

**Partly superseded:** floods, by [spare-work](spare-work.md). [Profiles](read-path-profiles.md) tell what an overload still costs.

## The problem

At 1f2b03a five mechanisms decided that a process was overloaded, and five whose work went next. None saw the disk, and they amplified each other. A node offered 4,000 lookups a second on a disk that did 1,000 refused none, and had 12,000 threads blocked. A pause of 0.9 s got thousands refused with the cores 57% busy. A last node's 2,000 refusals became 14,000 through the throttles of fronts and gateways. And the fast path, [the event loops](event-loops.md), was off for HTTP/2, for balancers and for cold nodes, which is to say for the real users.

## The design, and what was not built

| Question | Chosen | Not chosen, by reasoning |
|---|---|---|
| Whose turn? | Start-time fair queueing over a tree of addresses and connections, for each of four resources | Accounts that fade, as before: they set a limit on waiting, but no order. Round robin: costs differ by 10,000 times. |
| When is it an overload? | When jobs have been late for 1.5 s, from the kernel's arrival stamp | A queue's length, or 200 ms as in CoDel: both take a pause for an overload. At half load a second's backlog takes a second to serve. |
| What do askers do about a refusal? | Try a replica that is shedding nothing | Throttles, which multiplied refusals |
| How many reads at once? | What the disk finishes in 10 ms, by Little's law | A constant: a slow disk would hold the backlog where it cannot be ordered or refused. |
| The HTTP server | One goroutine for each connection that only reads. Whoever has the answer writes it, without blocking. | net/http and fasthttp, whose handler waits for the answer. The old race had that at 41 to 48 µs against 31. Event loops, for the reason above. |

A request that finds the queue empty, and has waited under 0.5 ms, runs on its connection's goroutine. So an idle node pays a lock for the queue and no more. Sending everything through the workers, with answers held 4 ms to share writes, held 8,286, 8,286 and 6,421 cold lookups a second per core against 9,821 three times, and was dropped.

`front`, `route`, `admission` and `serve` went from 5,690 lines to 4,700. That is a sixth less, where we aimed for a third, and the server, the streams and the socket are 3,000 more. They [serve every role](one-server.md), though.

By 0f993cb they had grown again. Tests are left out, and a constant is a named number that is no enumeration.

| Lines, and constants | 1f2b03a | 0f993cb |
|---|---|---|
| `front` | 3,602, 46 | 2,428, 29 |
| `route` | 1,064, 30 | 875, 14 |
| `admission` | 386, 14 | 1,131, 19 |
| `serve` | 638, 10 | 595, 3 |
| **Together** | 5,690, 100 | 5,029, 65 |
| `web`, `stream` and `socket` | | 3,144, 39 |

**That is 12% fewer lines, and not a third, and with the last row it is 44% more.** Hedging in the router is written once, but a relayed client has a hedge of its own, and the relay its probes. The front and the gateway each negotiate a content type.

## What went wrong

**A node short of CPU starved its own disk.** It learnt late that reads had finished, took them for slow, and cut the depth. The allowance now includes the wait for a core (1495eb3).

**Go does not look at the network while goroutines can run.** A worker that never rests sees no new requests for 10 ms, and so orders nothing. It now yields through the poller after each 0.5 ms. That first left it a tiny share beside long scans, so it works for as long as the others just had, up to 4 ms.

**A second queue behind the fair one.** We limited large scans to one a core with a channel. That is first come, first served, and an honest reader waited for four of a flood's scans: 350 ms against a limit of 200. It is gone.

**Refusing is not always relief.** In `neighbours`, with three cold nodes on two cores of a noisy machine and 3,000 honest lookups a second, most honest lookups were refused. Cells are refusals in 5 s, of 15,000, one run each.

| Build | Neighbours on the readers' address | On addresses of their own |
|---|---|---|
| At first | 9,741 | 9,870 |
| Scrapes go one at a time, and rest | 8,350 | 395 |
| Connections that have not read share one place for batches | 10,258 | |
| Those wait for their deadline, and are not shed | 8,593 | |
| No shedding of everyone while under about 64 requests wait | 283 | 109 |
| 1f2b03a, at half that rate | 7,627, with a median of 3.4 s | |

The first gain came from a profile: a flood of `/metrics` ran outside the queue. The next two changes came from a guess, that 1,000 deaf connections had 1,000 shares, and from a counter, that each node refused 3 to 5 million of their lookups, which only brought the next request sooner. Neither did anything by itself, and we did not try the last change without them. That one was the cause. Handshakes and large scans made every request late, so everyone was shed, though the refused lookups were a small part of the work. Six runs of 10 s on the result refused from 0.5 to 11%. These changes also took the `overload` fault, whose nodes run 10 ms in 100, from about 7,000 refusals of an ordinary gateway to none, or 13% when cold. 1f2b03a had 735.

Our first reading of these runs was spoilt by the lab. Its memory limit made the server size itself for 60 MB.

## Left open

- `neighbours` still misses 40 ms by far. A flood takes all idle CPU, and processes that share cores then wait for each other in the kernel, where no queue of ours decides.
- Apps have one request each, so newest-first does nothing among them. In an overload none is timely for the first 1.5 s.
- Off Linux there is no arrival stamp, so a backlog in the sockets is not seen.
