# Open leads

These are suspicions that no test shows yet, and ideas for speed. Those that could be a loss or a wrong answer [come last](#possible-losses-and-wrong-answers). Bugs that a test shows are [the known issues](../README.md#known-issues), and the manual has the limits of the design.

## Failures that were never traced

- `TestARollingRestartBehindTheShippedBalancersFailsNoLookup` has failed three times on four busy cores, with a 504, HAProxy's 503 and nginx's 502. In the last, health checks took up to 350 ms, so a handshake probably passed nginx's 500 ms. CI now gives it the whole machine. In the second, HAProxy seems to have had one front down after it was back. `downinter 50ms` narrows that window, which is unproven. It passed 18 quiet runs of each program. Handshakes need a fair turn, and a front should fail `/ready` before it stops.
- `operator/upgrade-loaded-cluster RELEASE=202b94c STOP=kill UNDER_WAY=reset` once lacked one hash. It asks about 0.2 s before the upgrade's rebuild swaps, and a probe shows the same window in ab2859b0.
- `publish/repeated-replace-hits-crowding` is slower than it was, and passes its limit of 600 s. It held after 701 s, partly beside CI, against ab2859b0's 210. Suspect the work that each `publish` does for every unfinished replacement.
- `catalog/updates-outrun-full-group` failed in one run of four on busy cores, and in neither of two on ab2859b0. `group add` ended, but the three full nodes still could not write their stores 40 s later, with 5 MiB free.
- The lab's `group-minority` once failed on cold nodes beside a busy disk, and `remove` at the standard size under nice 10. Neither has repeated.
- Once, 3 of 120 nodes did not pass a 2 s probe of `/ready`, 15 s after their zone restarted without the catalog. Two later runs did not show it.
- Once, after an overload in a prototype of the rounds, 7% of lookups (about one node's apps) were forwarded for over 10 s. Not reproduced in four tries. A request to the own disk that is never answered would leave `awaitedSince` set for good, but reading found no path that drops one. [A depth that stayed at four](uneven-disks.md) would have looked the same.
- One `neighbours` run, on a store that had just been migrated and beside CI, refused 35%.
- On 282 machines, one gateway of 32 once needed over 33 s to copy the records, where others need about 15. A node was lost at about that time.
- The chain generator [found one bug](stricter-generator.md) on seeds 903 to 932. Earlier runs found a wait of the index about once in 20 seeds, so more are possible. Seeds from 933 on are unused.
- The generator's seed 610 once left `catalog open` waiting at an old head, and world 634000 a chain `in-progress` with no lag. Neither has repeated, and [bugs with the same symptoms](rebuilds-with-mirrors.md#the-generators-failures) are fixed.
- In all four runs of the recorded scene `keys`, lookups beside a frozen server failed after up to 13 s, not 5. Late replies probably [count as a narrow link](independent-check-rules-7.md#what-failed), which lengthens the default timeout.

## Suspected from reading

- With one core there is one loop, and no relief for it. A job that blocks, as in writing to a log whose pipe is full, silences the whole listener.
- A busy loop's `io_submit` is a raw call. If ext4 has dropped a file's extents and the disk hangs just then, the node freezes instead of reporting a hung disk.
- An HTTP/2 request that waits for spare time, such as a preflight, holds up the lookups behind it on its connection.
- A relayed gateway keeps six versions of its copy. Scattered changes to many large contexts could take several times `--records-mib` for some seconds.
- Lookups that begin while a reader's stream is being opened again leave together, which the index may see after it has caused an eviction.
- The padding follows the index up to 10 s late. When a bulk change makes many records come whole, a gateway's answers vary more in size for that long, and are too large for up to 20 s after it.
- A node keeps every override for as long as it lacks any slot. Nothing slows a provider that renews faster than merges take overrides away.
- The three days that a few overrides may wait are counted from the node's start, so a node that restarts more often keeps them (under 1/256 of its store at rest).

## Waits that were left

- A server that is slow for every answer delays its new advertisements by about 10 s a turn, while it has [postponed entries](postponed-entries.md).
- A pass over postponed entries stays at one that hangs for up to 15 minutes, which may delay `catalog open`.
- Elections less than 70 s apart put off the expiry of every [tombstone](tombstones.md), the deletion of rows, and their migration after an upgrade. So does a conversion of contexts, for the last two. Nothing shows how far the migration is.
- A publisher that is down throughout an import [gets no permission](serving-and-signing.md) until another run.

## Thinly tested

- A leader elected within 70 s of the rise tells nodes that every recent removal has left a tombstone, though those under rules 6 have not. A node that has just restarted then asks no other for them. It would take a lookup by go-libipni's reader that spans the removal, the restart, the rise and the election.
- The Promela models have neither the stored panel nor a round's intent. Only the simulation checks those.
- The simulation gives members no cache, so only unit tests and real processes cover the filter of the table's keys (`raftlog/filling.go`).
- The simulation's followers have no Shortcuts, so only chain/ahead_test.go and real processes cover package `ahead`.
- The raised priority has not been tried with many nodes on one machine, or beside heavy network interrupts.
- The generator holds 500,000 lookups a second on 14 cores [with no room to spare](generator-cost.md#the-result), and that has not been shown against one node. A relayed gateway leaves about 50 kB of garbage for each lookup.
- In `node-cold`, a step that follows a light run [often fails at once](void-steps.md#runs).
- `lookup-private` and `lookup-relayed` have not run at the standard size. On one core, gateways held less than apps, for no known reason.

## Ideas for speed and space

### Lookups

- `lookup-cold` still loses runs to bursts of ingestion. Its cores are [nearly full at any rate](lookups-go-first.md#the-result), and the raised priority needs idle time.
- At twice its held rate, the cold mix had [only 8% answered in time](read-path-rooflines.md#overload-and-neighbours), on a busy machine.
- A node that may not raise its priority still has ingestion's bursts in its tail. A late node spends 1% of its CPU on reading its threads' times.
- With 16 cold lookups in a request, one core on a memory disk took 12.9 µs a lookup against f9691e9's 8.5, in one noisy run each. That was before buckets with a small context stayed on the scan's fast path, and has not been measured since.
- A cold lookup is still scanned twice. Reusing what the first scan found [gained nothing measurable](read-path-rooflines.md#what-failed). The Go client still allocates for each lookup.
- Askers connect ahead only to groups that own no shard. A former owner that never forwarded has no streams to its successor.
- In an overload by gateways, a sixth of the answers took over 40 ms. [Refusing sooner](overload-by-apps.md#the-floor-under-a-refusal) cured that in one run, but the simulation forbids it.
- `lookup-apps` loses its rate at 80% of the cores, to the run queue. In the migrated cluster the catalog took 0.3 to 0.45 cores, against 0.22 at f9691e9.
- In `lookup-apps` at 28,000 a second, nodes take 23 to 27 µs a lookup against 22 to 24 at f9691e9, although small contexts no longer leave the scan's fast path. Suspect: fronts that are less late gather less, and so send more messages.
- At twice the held rate from apps, nodes start and stop refusing. A lull of 1.5 s cured it (1237b4f), but broke the simulation's check of bursts.
- `bench regions` meets 40 ms at a low rate, since [its two causes](regions.md) were addressed. Quick runs with `--rate 16000` give 70 to 82 ms, for a reason that is not traced. Acknowledgements took 5 to 6 s at p99 on busy cores, against a target of 3. From reading, the workers' throttle explains most of it: it starts at 240,000 hashes a second and may fall to half, so the largest advertisement takes 3 to 8 s.
- Behind nginx, a group that is down together with the catalog slows the others.
- One reader's large answers share the relay's streams with everyone's: another's p99 was 90 ms beside 4,000 of 4 MiB. Answers of 32 MiB, and a slow link from relay to index, were not tried. Such a flood can still get other relayed readers' own large lookups refused.

### Ingestion

- A plain `provider reset` of many small contexts still [delays other providers' acknowledgements](bugs/after-the-conversion.md#pacing-a-reset) by 3 to 4 s on busy cores, since nodes read the disk for each context in turn.
- Lists of rejected advertisements (`fetchListed`) use no batches.
- What is published while no worker is up (or in the 2 s before a takeover) is one serial stretch: 24 s of walk for each second at 300/s and 80 ms. So `far-uploads --kill-workers` probably cannot meet 10 s.
- Looking for a repeat still reads all of its key's entries in a file without inline records.
- `providers` fills 6 cores for its first second (p99 74 ms in that second at best). Pacing announces or new chains needs a quiet machine to judge.
- `hushdex status`, `provider list` and `provider allow/deny` still list all chains on the leader's query queues, which workers share.
- `uploads` is missed: [0.66 to 0.86 of f9691e9](twenty-million-uploads.md) at 300,000, and up to 1.6 times the first million's cost on the way to 20. Keeping the table's values outside Pebble's levels is the next thing to try. It also costs 750 µs on 17 cores against 520 on 6, for an unknown reason.
- Twenty million uploads have run only with the limit fixed at 16. `contexts` has run at a quarter of its size, where an upload added 2.3 bytes to a node's heap and 1.5 to a front's, against a target of 1. The full size needs about 105 GB.
- A restarted member reads its whole table to fill its filter, which would take 11 hours for 800 GB. No table has been larger than memory.
- A refresh (reset, deletion, reindex) of a provider with 100 million contexts takes hours, and orders wait for it before they report success. A sweep of 2 billion rows takes over 11 days.
- Each renewal of a live context leaves an advertisement's row in the catalog for good (219 bytes).
- A small context's bit stays set when its provider is removed whole, as in a rebuild: 12 MB on each node for 100 million.
- A merge reads an override from disk for each entry of its context, also where an earlier merge has already written it.

### Repair and the archive

- Every refilled node reads the whole archived log since the copy. Sorting the log by slot would spare it that.
- `lookup-cold --copying` kept 97% of its rate in quick runs on an idle machine, but almost none on an overloaded one. [The journal](archive.md#the-speed-of-a-refill) has a suspect.
- `--replace-after` is no shorter for a degraded group.
- Announces and progress steps share the last quarter of the log's budget with removals, which could have it to themselves.

## Since 949f21bb

Seen, and not traced:

- After a move, two nodes with 7 MiB free had failing merges for 100 s, which repeats. A change to the store's plan cured it, but was left out, since `catalog/full-group-outruns-reserve` then failed once in three runs.
- The generator's world 1942012 once left a rebuild waiting, and 1941002 a provider held behind a mirror's empty chain. Neither has repeated.
- `catalog/kept-log-outlasts-its-group` twice failed its set-up on a busy machine.
- At 72aa0441, on a shared machine, [two of the lab's scenarios failed once](bugs/moves-outlast-fault-scenarios.md), with no wrong answer. Each passed one run by itself. In `flap-move` (seed 42), a node still said "overloaded" 60 s after the faults had ended, and may have hung. In `reset-move` (seed 40), the rebuilds of the two longest chains took over 60 s.
- In an overload, `overload-stalls-ingestion` measures about 102,000 hashes a second, not 120,000, from the announce to the last acknowledgement. Credit in `Throttle.wait` for blocked time gave only 105,000, in one run.
- Two relayed lookups were once refused just after `catalog replace`, while a node or worker was harmed too.

From reading:

- If Chromium sends a POST again after a reset, the relay answers 409, and `js/src/relay-tries.ts` may fail the lookup with tries left.
- Where every worker shares a completely full disk with nodes, removals wait for their notes.
- Many rebuilds within 70 s each keep a view of a node's store, without limit.
- A lagging node in a degraded group may hold all rounds for about 20 s.
- A hung node that a spare has replaced is not listed as a spare, so `credentials retire` may cut it off.
- `findRemovals` may be quadratic in a very long list.
- A killed command's mark may never clear once orders are saved beside `admin/orders`.

### Possible losses and wrong answers

All are from reading.

- A bare mount point that most members share at an attach looks like an empty archive. A volume that is mounted inside the archive's folder is not checked.

## Since the local copy and the new read path

Seen, and not fixed:

- In the read path's simulation, a gateway at 200 lookups a second, beside a flood on nodes with a CPU quota, has up to 107 of 1,800 lookups fail. d7baff1d does the same. The test uses 100 a second, and passes.
- The lab's `flip-node` and `smear-node` can damage a node that has no store file yet, and then fail.
- A step of `lookup-cold` that falls behind stays behind for seconds. [The causes are known](rounds-by-load.md#why-a-step-stays-behind), and one of three is removed.
- Apps that hold the providers cost the nodes behind a front about a tenth more, although their work is the same.
- One relayed reader that fetches 16 MiB takes the others' p99 from 8 ms to as much as 36.

Thinly tested:

- The copy's fault test resumes its audit after a refusal, so it would pass a copy that goes on refusing now and then.
- No copy has run with a changed wall clock, or from a real cluster of over 134 million entries.
- The relay's shared copy has not been through a restore that loses changes.
- Only `TestALocalCopyDropsWhatARollbackOfTheWholeClusterHasUndone` shows that a copy states its own position after a rollback, and only when the new log is still the shorter.

## Since keys, settings and compact rows

Seen, and not fixed:

- In a rolling restart, stopping the second zone of nodes 10 s after the first was back [refused some lookups](upgrade-on-machines.md#the-upgrade). `can-stop` knows nothing of cold caches.
- Under the race detector, `TestBenchmarksShareAFolder` has 42 providers, and 420 otherwise. With 420 it passed three runs after listing became cheaper, and then failed three on a busy machine, since `/providers` took over 5 s after a restart. In a profile, two thirds of applying steps was the stack trace that Pebble takes in such builds for each file that it opens.
- The chart's test once failed on a busy machine because `status` found a problem before the upgrade. Its log did not show which, and two more runs passed.
- Of 844 cases in `test/finds` that ran at 3cf3873b on a crowded machine, five did not hold and are not explained. `guards/overloaded-front-answers-late` and `clients/dead-group-storms-nginx BALANCER=haproxy` also fail under such load at 299ca18c. `guards/overload-stalls-ingestion` acknowledged too little. `publish/check-outlasts-memory` and `tools/forgotten-removal-shows-old-metadata` ran out of time in their set-up. `clients/slow-node-keeps-large-answer` failed one run of two besides. That sweep did not reach `catalog/`, `store/` and a few others.
- A preview of a move misses the entries that nodes have not flushed, for some seconds after a burst.
- `chains/random-chains SEED=72 ROUNDS=14 F=all SECS=150` failed six of seven runs, mostly on a build with immediate upkeep. A rebuild asked for `--accept`, and one refusal by `catalog open` was not traced. At 299ca18c three runs held. With seed 11 the same symptom was the generator's fault, and is mended: it ordered a rebuild while a new chain waited for its order, which means that the chain is the older one. We do not know that seed 72 had that cause.
- A reader that alternates pauses and bursts gets up to 1.5 s of its cap at every server each time.
- Announces of several KiB can starve each other at a far catalog.
- A reader of two copies cannot start while one is down, since that URL might be the index's.
- `chains/deletion-cases` once failed all 23 cases on an overloaded machine, as if its whole cluster had ended. It held in four further runs, and the cause is unknown.
- An empty member that is still copying votes, though only for a log as new as those that it has surveyed. ab2859b0 does the same.

Thinly tested:

- Floors across several servers have run only in the simulation.
- A draft that is half merged when the version rises has run only on tapes.
- No pod has failed during a roll of the Helm chart.

## Since the fixes to 7273c2bc

From reading, unless a line says otherwise. Possible losses, wrong answers and holes:

- Nodes take a notice's list of members before they check its cluster, so a drill's leader might capture real nodes while the real leader is slow.
- A backup's old record of silence may also count after `catalog restore --archive --accept-rollback`.
- A bucket's listing that comes back as an HTML page with status 200 is taken for an empty one, and so "proves" a 404.
- `Wait` on a removal may return while a lost branch's first stage is still being committed.
- A server of ab2859b0 that returned after `raise-version` served the records without a key, in one run.
- A denied host's providers stay listed, and their removals are not read.
- Listings of providers, policies, denials and history are read from the live table, and are not of one state.

Waits:

- A publisher whose former host name no longer resolves counts as the worker's own failure if no other publisher has a name. That may block its forks and postponed entries.
- A new worker beside members of 7273c2bc stayed on a link of 1 Mbit/s, in three runs of three.
- A worker that goes through a follower repeats its queries if the narrow link is between that follower and the leader.
- Unfinished replacements cost their square: with the index down, 1,000 took 7 s to publish and 5,000 took 98 s.
- `settings set replace-after 1ms` is accepted, and healthy nodes are then replaced again and again.
- Strangers' queries share the leader's queues with those of ingestion.

Thinly tested:

- `limits/announces-outrun-the-sweep` once held without its fix, since only one member's disk filled.
- `clients/exports-slow-a-refill` showed its bug once on shared cores.
- The archive's and the exporter's transfers have not run on narrow links with real delay.
