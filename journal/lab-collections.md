# Why the lab's collections spoiled two seconds

[An earlier entry](lab-at-full-size.md#the-labs-garbage-collector) put collections off until garbage filled an eighth of memory. Runs that outlasted that room lost two seconds, and readers on separate machines had stalls of 100 ms and more. All figures here are from a machine that others shared.

## What a collection did

`GODEBUG=gctrace=1`, with a million contexts, 32 gateways and 5 cores for the lab:

- **Marking took 0.5 to 0.8 s of CPU,** and took it at once: on every idle core, or else from the goroutines that allocate.
- **We had believed that starting collections ourselves spares those goroutines. It does not.** With the pacer off, assists still made 200 to 490 ms of each mark. Our reading is that a new goroutine has no credit, and the old client starts one for each request.
- **Sweeping takes about 0.2 s for each GiB of garbage:** 0.4 s for 1 GiB, 1.1 for 5 and 3.4 for 15. So putting a collection off made it longer.
- After a stall, what was due goes out in one burst, which 1f2b03a answers with refusals into the next second.

## The world

About half of the marking was the world, which never changes. Slabs had made its objects few, but left all their pointers.

| Option | |
|---|---|
| Numbers in place of pointers | Safe, but changes the checker, the simulation and the tests that walk a chain. Not built. |
| Memory from `mmap` | Never freed, and tests make many worlds. Not built. |
| **Blocks whose only declared pointer is to their world** | The collector reads 8 bytes of a block. Any pointer into one keeps the world, and so every block. A test walks all fields to see that none points elsewhere. Kept. |

A stand-in reader on 4 cores had the world of 2 billion hashes and its checker, and made 20,000 lookups a second that each left 9 kB. Two runs of 15 s each:

| World | Collections started by | Worst second's p99, ms | CPU a lookup, µs |
|---|---|---|---|
| Slabs | The runtime | 117, 55 | 18.0, 18.0 |
| Slabs | The lab, as on separate machines until now | 16, 11 | 17.0, 16.7 |
| Slabs | Nobody, for want of time to fill the room | 1.6, 4.9 | 13.7, 13.3 |
| Arena | The lab | 5.9, 5.1 | 12.9, 14.2 |
| **Arena** | **The runtime** | **3.1, 4.4** | **12.1, 13.5** |

A mark takes 2 ms now, so the lab's own trigger is gone.

**This does not explain the p99 of 459 ms on separate machines.** The stand-in lost 16 ms that way. Those machines are slower and their tunnels need the cores that a mark takes, but we have not repeated that run. Results now count the lookups that were sent 10 ms late, so that the next one can tell.

## What is left in a benchmark

One process holds 32 gateways' records (half a million objects), their connections and 10,000 apps'. That still takes 0.3 s of CPU to mark. With the old client at 25,000 lookups a second on 5 cores:

| Room for garbage | A collection every | p99 of its second, ms |
|---|---|---|
| 1 GiB | 6 s | 72, 90, 70, 86 |
| 5 GiB | 31 s | 106, 86 |
| 15 GiB | 92 s | 238 |

Smaller collections are no cure, so a benchmark still collects before each run and leaves an eighth of memory to garbage. The cure is a process for each few gateways. Each would need its own world, and would learn what the others have seen 100 ms late, which weakens the checker. It is not built. **A run that outlasts the room still loses a second,** and says so in `generator_collections`. With streams a lookup leaves about 3 kB, so 16 GiB last for five million.

## Other costs of a reader

With the old client the checker took 7% of the lab's CPU, and the pacer and the mix 1%. Most of the rest was `net/http`, TLS, the kernel and waking threads.

| Changed, and not measured apart | Why |
|---|---|
| One pacer for each 4,000 lookups a second, and not one for each core | Each wakes a thread at every tick. |
| An answer that looks wrong is judged again on a goroutine of its own | That waits for the providers, and held up the client's other answers. |
| The checker compares a few contexts directly, and tries the newest addresses first | Two maps and a scan were half of its time. It still takes 5 µs, in misses of the processor's caches. |
| Readers outlast 15 s without the providers | One time-out would have ended a whole run. |

Trading bounds every 50 ms is unchanged, since a longer period weakens the check.
