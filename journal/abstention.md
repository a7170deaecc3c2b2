# A member that may have forgotten

## The problem

Raft assumes that a member remembers its votes and its entries. Let A and B commit an entry while C is cut off, and give B yesterday's disk. B and C are now a majority without the entry. With our safeguard taken out, the simulation overwrites a committed entry in its 12th seed.

Nothing on B's disk can show that it is yesterday's, so every start is treated alike.

## What we built

Each start is a new *life* with a random number, and every message names the life that it is for. A life takes no part until it has surveyed the others. It then never votes in the highest term that they reported, and backs only logs as new as the newest of theirs. It runs for leader once its own disk has reached that floor.

| Option | Why not |
|---|---|
| Rejoin under a new identity, as etcd's operators do | It needs a majority to change the members, so a full power cut cannot recover, and someone must know that the disk is old. |
| Abstain until a leader has caught the member up | After a full power cut there is no leader. |
| Trust a mark of a clean shutdown | A copy of the disk has the mark too. |

## What the plain rule missed

We found these by reasoning, before the first run.

- **A promise in flight.** Of five, B acknowledges an entry to leader A, loses its disk, and surveys C, D and E, who lack it. Then C gets it, and A commits on A, B and C. B, D and E can elect a leader without it. One cure is to carry every member's life number in every message, but random numbers have no order, and ordering them takes another round. We bound promises in time instead: a leader forgets what a follower acknowledged unless it has heard from the same life within 4 s, votes expire likewise, and a survey that misses someone counts only answers from 5 s after the start. If all answer there is no wait, so three members never rely on a clock. A scripted test has this case, and fails without the expiry.
- **A floor that nobody can reach.** The newest log may end in an entry that was never committed, on a member that then loses it. So the survey goes on, and the floor is the lowest result.
- **Empty members vouching for each other.** Of five, two empty members and two that lag would pass each other's surveys. An empty member's answer counts only when all have answered.

The simulation found one more. The member with the newest log had a corrupt table, so it would not run for leader, and the floor kept everyone else from winning. Now a damaged member runs after 3 s without a leader, brings another up to date, and hands over.

## What it costs

In simulated time, over 100 seeds, a restarted member votes again after 100 ms (worst 148 ms). Of five with one down, it takes 5.2 s (worst 5.5 s).

The real price is that with three members, one dead and one restarted stop the catalog, where plain Raft would go on. That case looks exactly like the example above. The operator ends it with `--gone`.

We did not build the alternative, that nodes vouch for the survivors. Nodes know only the steps that they were fed, not terms, votes or publications, so they could not rule out a second leader behind a partition. They do refuse a log that contradicts theirs, which limits the harm of a wrong `--gone`.
