# Suspected bugs that have no script

Most come from reading the code, and none is in CI. Those with a script are [the known issues](../README.md#known-issues).

## Lost content or wrong answers

None has been shown and left open, beyond the README's. The sections below suspect some, from reading: a forked archive.

## Waits and errors

- A chain that starts again with over 999 of the same advertisements waits for `provider reset --forget`.
- A plain `provider reset` of many small contexts still [delays other providers' acknowledgements](bug-after-the-conversion.md#pacing-a-reset) by 3 to 4 s on busy cores, since nodes read the disk for each context in turn.
- A rebuild needs one `provider skip` for each advertisement that lookups show, and whose entries are gone without a removal. That is too many for a provider with thousands.
- If the archive's store loses its newest segments, and the leader then dies between writing one and deleting it, changes wait until a detach.
- `TestOneFaultAtATimeLeavesEveryShardAnswered` fails on 5 of 200 seeds, all past its quick set, and failed on 4 at f9691e9. In seeds 7 and 60 the leader dies, the election takes 0.9 s, and a group then gives no answer for a second. Lookups in doubt are the likely cause.
- `TestPromisesHoldUnderRandomFaults -seed 7018` once answered no lookup in doubt, which that test requires. It gave no wrong answer.
- If every member restarts within seconds of a change of members, and they stay cut apart, [lookups stop after 35 s](bug-former-members-renew-terms.md). It showed on one simulated seed of three, where f9691e9 went on.
- In `rollback/torn-power-cuts`, starts cut off 4 or 5 torn ends of logs, against none in one run of f9691e9. Nothing was lost, and the difference is unexplained.
- Behind nginx, a group that is down together with the catalog slows the others.
- A member that takes under 0.8 MB/s copies the table again and again.
- The lab's `group-minority` once failed on cold nodes beside a busy disk, and `remove` at the standard size under nice 10. Neither has repeated.
- The generator's world 104000 once failed under earlier rules, and was never traced.

## Rebuilds and the chain generator

- The chain generator has yet to be clean on 30 seeds in a row. At ef37cd9c it was on 29 of 30, and the other failure was its own. Of about 55 other runs since seed 645, four found a wait of the index, so more are likely. Seeds from 801 on are unused.
- The generator's seed 610 once left `catalog open` waiting at an old head, and world 634000 a chain `in-progress` with no lag. Neither has repeated, and [bugs with the same symptoms](rebuilds-with-mirrors.md#the-generators-failures) are fixed.

## The panel and degraded groups

- `record/replace-wait-early` gives no verdict at d23fe32: its first copy, at 3 Mbit/s, takes over the 60 s that the set-up allows. It took 51 s at e970bc7, which has the panel and not the stored small contexts. So pages have probably grown.
- In a cluster of one group, changes wait while two nodes are down. [The journal](bug-rollback-goes-unnoticed.md) has the trade-off.
- The Promela models have neither the stored panel nor a round's intent. Only the simulation checks those.
- Once, 3 of 120 nodes did not pass a 2 s probe of `/ready`, 15 s after their zone restarted without the catalog. Two later runs did not show it.
- A restore from the archive holds the log that is kept for degraded groups in memory (`catalog.Replay`): up to `--log-budget`.
- Announces, and the progress steps of chains whose additions wait, use the quarter of the log's budget that is kept for removals.
- `--replace-after` is no shorter for a degraded group.
- A map that gives a group slots still waits for its majority, and all changes wait with it, until `group cancel`.

## The archive

- Every refilled node reads the whole archived log since the copy. Only `archive verify` rereads a finished copy, through the leader.
- After a restore, an advertisement of the last second can go from acknowledged back to in-progress, until every group is served again. Lookups are errors meanwhile, not wrong. Seen in 2 of 150 seeds with shrunken buffers.
- `lookup-cold --copying` kept 97% of its rate in quick runs on an idle machine, but almost none on an overloaded one. [The journal](archive.md#the-speed-of-a-refill) has a suspect.
- `archive verify` reads only the newest copies, not those that are kept for `--until`.
- Members that run on copied folders can still mark the real archive, by `archive detach`.

## Small contexts

- A node that replays a removal, after a restart or from an empty disk, answers `/metadata` for that context for 10 s again.
- The simulation does not catch a refill that stores the log between archived pages of records, even with 300-byte pages. No test on real processes is known to refill from several pages of records.
- Looking for a repeat still reads all of its key's entries in a file without inline records.
- A conversion knows a large context's entries only by their first byte. So a bucket that a provider had crowded before it, and hidden among 128 times as many other entries, [gets all its copies](room-for-uploads.md): up to 80 MB.
- Each renewal of a live context leaves an advertisement's row in the catalog for good (219 bytes).
- Over 131,072 changes to *large* contexts in one step, as a rebuild's swap makes, still cost gateways their copies.
- Contexts from f9691e9 are judged by their hashes with repeats, so one that was often advertised again stays large until a rebuild.
- A changed limit does not reach the draft of a rebuild that is under way.
- A refresh (reset, deletion, reindex) of a provider with 100 million contexts takes hours, and orders wait for it before they report success. A sweep of 2 billion rows takes over 11 days.
- `uploads` is missed: [0.63 to 0.70 of f9691e9](cheaper-uploads.md) at 250,000 and 300,000. It is flat up to 5 million, but costs 750 µs on 17 cores against 520 on 6, for an unknown reason. `contexts` had 0.92 in one run at a thirty-second of its size. Neither was run at 20 million, and "twice the groups halve a node's disk" was not run.
- The simulation gives members no cache, so only unit tests and real processes cover the filter of the table's keys (`raftlog/filling.go`).
- A small context's bit stays set when its provider is removed whole, as in a rebuild: 12 MB on each node for 100 million.
- A node keeps every override for as long as it lacks any slot. Nothing slows a provider that renews faster than merges take overrides away.
- The three days that a few overrides may wait are counted from the node's start, so a node that restarts more often keeps them (under 1/256 of its store at rest).
- A merge reads an override from disk for each entry of its context, also where an earlier merge has already written it.
- A bucket with any inline record misses the scan's quickest path, which costs about 0.45 µs a lookup with 1.4% of entries small.

## Fetching

- Lists of rejected advertisements (`fetchListed`) use no batches.
- The simulation's followers have no Shortcuts, so only chain/ahead_test.go and real processes cover package `ahead`.
- What is published while no worker is up (or in the 2 s before a takeover) is one serial stretch: 24 s of walk for each second at 300/s and 80 ms. So `far-uploads --kill-workers` probably cannot meet 10 s.
- `providers` fills 6 cores for its first second (p99 74 ms in that second at best). Pacing announces or new chains needs a quiet machine to judge.
- The reported double fetch of small advertisements was not reproduced on f9691e9 or now.
- `hushdex status`, `provider list` and `provider allow/deny` still list all chains on the leader's query queues, which workers share.

## The read path

- `lookup-cold` [still loses runs](lookup-priority.md#the-result) at rates that leave CPU to spare. The refilling of the cache after a restart is a suspect.
- A node that may not raise its priority still has ingestion's bursts in its tail. A late node spends 1% of its CPU on reading its threads' times.
- With 16 cold lookups in a request, one core on a memory disk took 12.9 µs a lookup against f9691e9's 8.5, in one noisy run each. That was before buckets with a small context stayed on the scan's fast path, and has not been measured since.
- Once, after an overload in a prototype of the rounds, 7% of lookups (about one node's apps) were forwarded for over 10 s. Not reproduced in four tries. Suspect a request to the own disk that is never answered, which leaves `awaitedSince` set for good.
- A cold lookup is still scanned twice, though the first scan now stops at the missing block. The Go client still allocates for each lookup.
- Askers connect ahead only to groups that own no shard. A former owner that never forwarded has no streams to its successor.
- With one core there is one loop, and no relief for it. A job that blocks, as in writing to a log whose pipe is full, silences the whole listener.
- In an overload by gateways, a sixth of the answers took over 40 ms. [Refusing sooner](overload-by-apps.md#the-floor-under-a-refusal) cured that in one run, but the simulation forbids it.
- An HTTP/2 request that waits for spare time, such as a preflight, holds up the lookups behind it on its connection.
- One `neighbours` run, on a store that had just been migrated and beside CI, refused 35%.
- `lookup-apps` loses its rate at 80% of the cores, to the run queue. In the migrated cluster the catalog took 0.3 to 0.45 cores, against 0.22 at f9691e9.
- In `lookup-apps` at 28,000 a second, nodes take 23 to 27 µs a lookup against 22 to 24 at f9691e9, although small contexts no longer leave the scan's fast path. Suspect: fronts that are less late gather less, and so send more messages.
- At twice the held rate from apps, nodes start and stop refusing. A lull of 1.5 s cured it (1237b4f), but broke the simulation's check of bursts.
- `bench regions` meets 40 ms at a low rate, since [its two causes](regions.md) were addressed. Quick runs with `--rate 16000` give 70 to 82 ms, for a reason that is not traced. Acknowledgements took 5 to 6 s at p99 on busy cores, against a target of 3. From reading, the workers' throttle explains most of it: it starts at 240,000 hashes a second and may fall to half, so the largest advertisement takes 3 to 8 s.
- On 282 machines, one gateway of 32 once needed over 33 s to copy the records, where others need about 15. A node was lost at about that time.
- A busy loop's `io_submit` is a raw call. If ext4 has dropped a file's extents and the disk hangs just then, the node freezes instead of reporting a hung disk.
- The raised priority has not been tried with many nodes on one machine, or beside heavy network interrupts.

## Messages and tidiness

- `publish --replace` prints "unknown: no announce or chain has named this advertisement" between the stages of a successful run.
- Policy commands say "The last backup is now out of date" on a cluster that never had one.
- With `--outlast 15m`, `catalog restore --reindex` without `--nodes-stopped` prints only "Waiting 40s", and the cluster then waits 16 minutes.
- test/finds has seven different harnesses for starting a cluster.
- Exported names, the ledger's refusals and a few other messages do not use the manual's terms yet.

## Relays

- One reader's large answers share the relay's streams with everyone's: another's p99 was 90 ms beside 4,000 of 4 MiB. Answers of 32 MiB, and a slow link from relay to index, were not tried. Such a flood can still get other relayed readers' own large lookups refused.
- A stream's lookup fails with no retry if the relay's connection to its only front breaks after the front has opened it, since the repeat is then a replay.
- The relay's repeats count as replays where one URL leads to one server, and may raise `HushdexSealedRequestsRefused` while a group is down.
- Lookups that begin while a reader's stream is being opened again leave together, which the index may see after it has caused an eviction.
- A relayed gateway keeps six versions of its copy. Scattered changes to many large contexts could take several times `--records-mib` for some seconds.
- The padding follows the index up to 10 s late. When a bulk change makes many records come whole, a gateway's answers vary more in size for that long, and are too large for up to 20 s after it.
- `lookup-private` and `lookup-relayed` have not run at the standard size. On one core, gateways held less than apps, for no known reason.
