# Transfers on narrow links

Six timers asked again for a large reply after a fixed time. On a link where the reply takes longer, repeats come faster than they drain, and nothing ends. [Feeds](bugs/lagging-nodes-flood-their-link.md), [table copies](bugs/blip-restarts-table-copy.md), [listings](bugs/listings-flood-worker-link.md) and [steps](bugs/large-steps-depose-every-leader.md) each showed it.

## The rule

The mesh says whether a message is part of the way across a connection, and has moved in the last 2 s. `loop.Wait` turns that into *silence*, and every timeout for a large request or reply counts only that. The mesh's frames are unchanged.

- **Inward,** the mesh watches reads beneath TLS. **Outward,** it asks the kernel what the peer has acknowledged. A write proves nothing, since the kernel takes megabytes at once. Nor does a heartbeat, which a peer also sends while its loop hangs.
- **A busy connection must not hide a lost request.** Replies keep their order, so a request is also silent for as long as a later one that has been answered was sent after it.
- **Replies that nobody awaits** are stopped by hanging up, which release 7273c2bc understands too.
- **Queries and backups have a third connection,** so their replies delay neither heartbeats nor steps.
- **A step that waits for the members' links** moves nothing on the worker's. So the leader says twice a second that it is under way, in a frame that 7273c2bc ignores.

A transfer that only crawls [tries another way](bugs/slow-way-is-never-left.md).

## Options

| Option | Outcome |
|---|---|
| Repeat only after a new connection | Not built. A member that hangs keeps its connection, and members drop requests without a word. |
| Smaller feeds after each timeout | Not built. It needs a new field, and only moves the rate at which the flood begins. |
| Small messages pass large ones within a connection | Not built. It needs new frames, and they would still wait in the kernel's buffer. |
| Any byte shows that a leader's link is sound | Not built. It would bring back [the leader with 100 kB/s](bugs/slow-leader-stays.md). The floor fell from 205 to 88 KiB/s instead, and the lead moves only once among links that are all below it. |
| Fail a call once a call that began 8 s later is answered | Failed in the simulation. A lost query failed in the moment that it was found lost, before its repeat could be answered. |
| Both ends hang up after 2 s without a heartbeat, as before | A stall of 1.1 s then cost the feeds under way: 1.28 times the bytes at 20 Mbit/s, and 1.30 at 2. With 10 s at the end that replies, 1.02 and 1.07. |

## On real processes

`links/transfers-cross-any-link` sends the cluster's packets through a device that holds each for 75 ms, so TCP sees a round trip of 150 ms. In every run the link also had a queue of 100 ms, carried another connection that sent all it could, and passed nothing for 1.1 s once. Each cell is one run: seconds, MB carried in both directions with headers, and that as a multiple of what the same transfer carried on the open link. For the table it is a multiple of the checkpoint's size and a twentieth.

| Transfer | 2 Mbit/s | 20 Mbit/s | 200 Mbit/s |
|---|---|---|---|
| Feeds to two nodes | 42 s, 6.3 MB, 1.07 | 14 s, 18.0 MB, 1.02 | 13 s, 35.6 MB, 1.01 |
| Repair of an empty node | 71 s, 6.4 MB, 1.07 | 19 s, 18.0 MB, 1.02 | 13 s, 35.5 MB, 1.01 |
| Move to a spare | 47 s, 6.2 MB, 1.03 | 19 s, 18.0 MB, 1.02 | 19 s, 35.5 MB, 1.01 |
| Copy of the table | 188 s, 13.9 MB, 1.15 | 34 s, 37.3 MB, 1.01 | 11 s, 60.5 MB, 1.00 |
| Backup | 244 s, 17.1 MB, 1.03 | 63 s, 50.7 MB, 1.01 | 62 s, 82.2 MB, 1.01 |
| Listings, one after another | 50 s, 7.0 MB, 1.10 | 31 s, 20.6 MB, 1.08 | 33 s, 38.4 MB, 1.01 |
| A worker's steps | 53 s, 6.6 MB, 1.13 | 19 s, 17.8 MB, 1.02 | 28 s, 37.3 MB, 1.07 |
| Records to an empty front | 56 s, 7.2 MB, 1.05 | 28 s, 20.7 MB, 1.01 | 44 s, 41.1 MB, 1.01 |

- The copies of the table, the moves and the runs at 200 Mbit/s leave out what the link carries when idle. That is under 8 kB/s, except for a member, whose probes and heartbeats take 60 kB/s in both directions together. With them, the copy at 2 Mbit/s carried about twice its bytes.
- None of these runs had an election. An earlier copy of the table at 2 Mbit/s had one, on four cores that ran eight clusters. Its logs were not kept, and that version of the script also counted an election that its own set-up had caused, so the cause is not known.
- At 200 Mbit/s the round trip sets the pace. Feeds, pages and listings are asked for one or a few at a time.
- Not run: the archive, the exporter's feeds and pages, a copy of the table by rows, 120 nodes behind one link, and links that lose packets at random.

## What is left

- If a worker goes through a follower, and the narrow link is between that and the leader, the worker sees silence and repeats its queries.
- A listing's pages delay the same worker's small queries.
- A stall of over 2 s ends a connection that the sender dialled, with the step, append or chunks on it. Those are sent again.
- On other systems than Linux, only inward progress is seen.
