# An archive

## The problem

Entries had no backup, and a catalog's backup was always behind the nodes. So every restore had to guess what it had missed, and the only safe one fetched everything from the providers again: about 12 hours without lookups at the target size, and nothing at all from a provider that had gone or had pruned its chain.

The aim is three restores with no provider up: one group, the catalog alone, and everything. This entry has the whole design. [docs/archive.md](../docs/archive.md) says what exists.

## Nothing is published until it is archived

| Option | |
|---|---|
| Archive behind publication | No cost to an acknowledgement. But a restore lacks the last seconds, nodes are ahead of it and refuse it, and we are back to guessing. |
| Let nodes fetch while the segment is written, and wait only before the prepare | Overlaps the two waits. But a node's write-ahead log can then be ahead of the archive, and that looks exactly like a rolled-back catalog, which stops all lookups. Nodes would have to learn to cut their logs. |
| **Cap the round's target** | Chosen. Nodes fetch only up to the target, so one `min` gives the whole guarantee, and no node changes. It gives up overlapping a write of 100 ms with a fetch of about 10. |

The cap also spared us a second retention rule. The log is kept from `Oldest`, which is at most the published position, which is at most the archived one. And admission already bounds what is unpublished, so an absent store cannot fill the members' disks. The log that is kept for a degraded group can be gigabytes, so a restore moves its entries into the table 32 MiB at a time.

Leases are logged without waiting for the archive, or lookups would depend on it. So a restored catalog may not know every process that can answer. The restore first waited 40 s, as it does from a backup, which outlasted the default `--outlast` and stopped lookups. But a panel opens only once it is archived, so only leases are unknown. It now waits 10 s: 2.75 for those, and the rest for an old catalog to notice. It waits 40 s if `admin/orders` shows that the archive is short.

A new leader that cannot reach the store may still publish what some node has fetched, since that was a target once. Without this, a zone that takes the leader and the store with it would leave the last round's lookups in doubt until the store is back.

The archived position is not in the log. A leader reads it from the store's last segment, which is the truth, and a record of it would itself need archiving.

### What it adds to an acknowledgement

Three members and three nodes on three cores of a busy machine, the four set-ups in turn, three times. "Lone" is the median of 15 small advertisements, 300 ms apart, from announce to acknowledgement. "Steady" is the mean of `acknowledge_seconds` over 100, 30 ms apart. In ms:

| Archive | Lone, first version | Lone | Steady |
|---|---|---|---|
| None | 15, 15, 15 | 11, 17, 24 | 69, 73, 78 |
| Folder | 111, 116, 140 | 15, 19, 24 | 115, 118, 123 |
| SeaweedFS | 116, 122, 138 | 20, 25, 31 | 124, 125, 125 |
| With 100 ms more a write | 224, 239, 244 | 123, 123, 128 | 225, 228, 229 |

The first version kept segments 100 ms apart, to bound the bill, and wrote every step at once. But an advertisement is two steps: its announce took the write, and the content waited for the next. Now the limit is ten a second with a burst of four, and a segment is due only when the members agree on a change, which for an announce is at their next tick. We did not measure those two apart. Under steady load the limit still costs half its period, about 50 ms.

### Under load

On the same three cores, `hushdex-lab run --hashes 22000000` loaded 46 million hashes in 44 s into a cluster with a folder as its archive. The table was copied five times, and 458 MiB were left at the end. All members were then killed and emptied while the nodes ran. The restore took 40 s, nearly all of it the wait for old nodes, and 178 MiB. Status was healthy 2 s later, no node copied anything, and the lab's audit passed. That was one run, with a table of 1.3 MB: a large table has not been tried.

Nine more restores in a row were made while three providers published and removed. Two came during an election, two while the old catalog was writing, and one after being killed 15 times. With the providers' blocks withheld, lookups agreed with every acknowledged advertisement each time.

In another run the archive's folder was filled up during a stream. Acknowledgements waited 8.6 s until there was room, and no lookup was refused. The catalog was then destroyed in the middle of draining a group of 9 million entries, and the restored one finished the move.

## The store

We planned gocloud.dev's `blob` 0.51.0 for both forms. Reading its source ruled it out for folders:

| `fileblob` | Consequence |
|---|---|
| Never calls fsync, on the file or its folder | A power cut loses what was published |
| `IfNotExist` is a stat and a rename, under a mutex of one process | Two members can both win, so nothing is fenced |
| A listing skips what it cannot read | An unreadable folder looks like a shorter log |
| Drafts go to the system's temporary folder | The rename fails across mounts |

So a folder is 110 lines of our own: sync a draft, link it, sync the folder. S3 goes through `s3blob`. What we found there:

- S3's API reference says that `If-None-Match: *` gives 412 for a taken name, and 409 during a conflicting write, after which one should try again. The library folds both into one error, and the SDK repeats a write whose reply was lost, which then meets itself. So after that error we read the object: equal bytes are success, none is a reason to retry, and only other bytes are a rival.
- The SDK makes three attempts and has no timeout. We add one.
- The library ignores the path in `s3://BUCKET/PREFIX`, so two clusters would have shared a bucket's root. We apply it.
- A listing has at most 1,000 names a page, and is no snapshot across pages. Nothing here needs one: completeness comes from numbers and checksums, and a listing only finds the newest segment. That listings show every finished write we could confirm only from second-hand accounts of S3's guide.
- **A bug of ours:** the listing loop took `io.EOF` for its end, as the library's iterator does. A dropped connection wraps `io.EOF` too, so a store that was away listed as empty. The test with a proxy that drops connections caught it.

SeaweedFS 4.18 honours conditional writes, also multipart ones and 100 racing pairs. Each loser of a race waits about 2 s. In its first 15 s it holds all writes but the first. Without room (`-volume.minFreeSpace=100`) it refuses nothing, and holds each write until our timeout: four of four, tried by hand. Amazon's S3 was not tried.

The library and the AWS SDK, with our own code, grow the program from 71.2 to 87.1 MB, or stripped from 49.7 to 61.5. `hushdex --version` went from 10.6 to 14.0 ms and from 50 to 57 MiB resident (medians of 60 alternating runs, on a busy machine). Every role pays that, with or without an archive.

## Names and formats

- **Segments are numbered, not named by position.** Two leaders cut the log in different places, so names by position could overlap. With numbers they compete for one name, and the conditional write decides.
- The number is split over three folders. Three listings of one page find the newest, which a new leader needs at once. Inverted numbers would take one listing in S3, but a whole scan in a folder.
- Each object has its own name and the cluster's ID in its header. Each segment has the checksum of the one before, and a part's name has a random number, under its encryption. So a sound object from another history of the same cluster fails too.
- A copy's folder is named by the first segment that it needs. So a copy that is still being made holds the log, and expiry needs no other state.
- A table's copy is a file of `catalog backup`, cut into parts, so that format keeps one owner.
- A restore puts unpublished steps' entries into the table, as a backup does, and starts with an empty log. Writing a Raft log instead would let a node that is far behind avoid copying from its group, but needs a second writer of that format.

## Keys

The first key came from the `catalog` credential, so new certificates would have cost the archive. It now follows from the sealing secret, and each leader stores it under its own credential. Nodes get a second key from the leader. We had planned only checksums for their objects, but then whoever can write to the store could shrink the index.

## Fencing

Members of one catalog share a random writer ID, which is in their log. A restore replays everything, rehearses its edit, and only then creates the next segment under a new ID. If that name is taken, it replays more and tries again. A restore that fails therefore leaves the old catalog alone, at the price of starting its 40 s only after the replay.

**A free name does not prove that a writer is the newest.** One that slept until its rival's segment had expired would find the name free. So would one whose folder was unmounted. Expiry deletes in order, so a writer checks after each write that the segment before still exists. That costs a request a segment, and needs no clock.

The old catalog looks for a rival every second, logs that it is fenced, and then grants no lease. Halting its members would be simpler, but a restore by mistake could then not be undone. One that cannot reach the store goes on answering, since lookups must outlast the store. Only stopping it closes that, and the panel's rule for restores should.

Rolled-back members keep their writer ID. They are caught because the archive's last entry is not in their log, by index and term.

Copies of the members' folders have the same addresses, credentials and log, so nothing in them tells them from the original. Whichever wrote second used to stall.

| Option | |
|---|---|
| The leader that is overtaken attaches anew by itself | Nothing can be restored until the entries are copied again, and nobody chose that. After a move by copying, the abandoned members would win. |
| A lease in the store | Every election waits it out, and an idle cluster writes all day. |
| **Ask whether the original still runs** | Chosen. A leader that has not seen an archived entry being made writes an empty segment, and waits 3 s. A running leader already answers any foreign segment with one of its own, so the copy never gets to write an entry. |

That costs 3 s before the first change after all members restart, and an election nothing. A copy that starts while the original is down is a move, for all that anyone can tell.

## Attaching and detaching

Whether publishing waits is in the log, never in a flag: a leader that was started without `--archive` stalls, and says so. We considered logging the URL, so that such a leader could go on. But then a drill on copied folders would write to the real archive unasked. The first attachment waits until every member has the flag, so a rolling restart does not stall.

Detaching and attaching again leaves a gap. So each attachment has an ID, and a restore uses only copies of the last one.

## Expiry

A manifest is written only after its parts, and the log that they need, have been read back. Expiry keeps two whole tables and one whole index, and the log from the oldest folder that remains. It deletes a manifest first and segments in order, so whatever it leaves is whole. A new table at least daily stands in for a scrub.

## Wrong guesses

- We began an attachment's log at the published position. After any restore the log starts later than that, and a reindexed cluster waited for ever. It now begins at the later of the two.
- Records that need no publishing were archived a second late. So a restore just after a takedown had the takedown but not its note, and a worker that had the note kept a reindexed index closed. The order now waits for both.
- Workers that run through a restore remember positions that the restored log uses again. One then never noticed a new publisher. They now start afresh when the writer ID changes.
- Under a bulk load a table is replaced every ten seconds, so a slow verification could take expiry for damage. It now starts again if its copy's manifest has gone too.
- With `--nodes-stopped` given while nodes run, acknowledgements wait out the nodes' term all the same: they go on lending each other leases until the catalog has published, and it cannot count them while they do. Answers stay right.

## What a second reader found

All but the second were found by reading, and each was shown by a test.

| Fault | Cause | Now |
|---|---|---|
| The store lost its newest segments, the leader wrote their entries again, and nothing could be restored while status was healthy | The entries went into fewer segments. The newest copy was named after a number that now meant another place, and sorted after every new copy. | The leader checks that the newest copy fits the log. A new copy, once whole, deletes earlier ones that sort after it. |
| Under traffic that loss stopped publishing until a detach | The leader wrote its next segment before it noticed, and so left a gap | It deletes a segment whose predecessor is gone. If it dies first, changes still wait. |
| A restore fell back to the older table, and took a shortened log for all of it | Only the chosen copy's manifest bounded the log | Every later manifest does |
| A copy made while a step was unpublished needed the log from the published position | In a quiet cluster that is days back, and has expired | It needs the log from the first unpublished outcome, which never falls |
| An archive passed for current after a restore by mistake and a detach, after a reindex, and when the detach was noted beside `admin/orders` | Only one file was read, and only for the last segment's writer | Both files count, and so do a later founding and the writer before a takeover that nothing follows |
| `--reindex` only warned of orders that the archive lacks | The nodes are what refuses a short archive, and a reindex has none | It asks for `--keep` or `--accept-rollback` |
| A new cluster would start beside the copies of a lost log | Only `log/` was looked at | It refuses |
| A folder that hangs kept a member from stopping | A system call cannot be cancelled | The caller stops waiting for it. At most 64 run. |

One wrong guess: that rolled-back members would be elected for the same term again, and so pass the check by index and term. A fake log showed it, but real members draw a random term after a restart, and left the archive alone.

Three clusters were then given 81 random faults in 100 s: killed, frozen and emptied leaders, detaching and attaching, lost newest segments, and retired keys. After every third, the catalog was destroyed and restored with the provider's blocks withheld. All 27 restores agreed with every acknowledged advertisement and removal. In another run, six providers offered 5 million hashes while the store was away for 40 s. The leader stayed at 42 MiB of disk and under 115 MiB of memory, and all was acknowledged afterwards.

## The nodes' entries

The leader hands out the records, and then pieces of about 16 MiB. Each accepted piece is noted in the archive, so an election loses none and the log needs no record. The writer reads each part back, and the leader checks that the last exists, which catches a node with another folder.

| Who gives a node the log since the copy | |
|---|---|
| Members, as first planned | Each node needs the whole week, so 249 nodes would pull about 30 TB through three members. |
| A second log of sealed changes | Twice the bytes, and two writes must agree |
| **One segment with two sections** | Chosen. Runs are cut out of the catalog's section, and so stored once. |

Each node still reads the whole week. Sorting it by slot would mend that.

We first meant to give a live store the old runs and pages. That is wrong with small contexts: the store has dropped the overrides that old pages need. So a refill starts from an empty store, and replays whole changes. It takes the present shard map at once and passes over older ones, which makes moves since the copy harmless. The store's manifest says which slots it has followed, so a restart goes on. Pages are opaque, so a piece is imported whole and its excess dropped.

The archiver became a state machine on the loop, so that the simulation could run it. That found two faults. A new cluster's log does not start at position 0, so it could not be restored before its first copy; the founding entry is now marked. And empty nodes never asked a replaced node for the records, even if it was the last whole one.

One run of `restore --quick --hashes 8000000` on SeaweedFS, on an overloaded machine, had no wrong answer. A group was back in 4.5 s, at 51 MiB/s a node, which was 51% of what bare reads got. The catalog took 48 s, and everything 9 s. With 35 s for `--outlast`, lookups stop before the catalog is back. A second reader found two losses by reading: the log was let in between archived pages of records, and a damaged slot that was dropped still counted as followed.

Still open: when everything is lost, the workers' notes are not consulted about a detach that left no mark.

## The speed of a refill

The target is 60% of what the store gives. The 51% above was of an overloaded store. On an idle machine SeaweedFS gives 2.3 to 3.4 GiB/s, and a folder in the page cache 5 to 6.

A profile of three nodes that each took 243 MiB had 6.9 ms of CPU for each MiB. Of that, 26% was reading from S3, 11% SHA-256 and AES, 9% protobuf's copy, and 25% the store's import, which decodes and encodes every entry. A third of all, spread over those, was the kernel clearing pages for a growing heap.

**The roofline.** Receiving, checking and decrypting take about 1.5 ms a MiB, and the import 1.7. That is 310 MiB/s for a node with one core, or 930 for the group: a third of that store. So 60% needs a store of under 1.5 GiB/s, or pages that become files unread, or imports on several cores.

| Change | By itself, in three runs |
|---|---|
| Reading into a buffer of the object's size | CPU to get a part's pages: from 3.3-3.8 to 2.7-2.8 ms a MiB |
| Not copying pages out of their object | From there to 2.1-2.4 |
| Each node starts at another third of the slots | Only measured with the next |
| No pacing while the group has no whole node (7e33e29e) | Taken out again |

All four together, in turn with the commit before, at 33 million hashes and 15,000 lookups a second on SeaweedFS:

| | Before | After |
|---|---|---|
| Seconds for the group | 7.4, 10.4, 6.0 | 9.1, 7.9, 6.0 |
| Lookups that failed meanwhile | 39,000, 54,000, 37,000 | 23,000, 24,000, 26,000 |
| Lookups that were slow | 5,100, 8,300, 3,400 | 19,000, 10,900, 5,700 |

So the group answers sooner, but the saved CPU did not show in its time. We had guessed that the pacer held a refill at its floor of 32 MiB/s. It did not, and without it a node with one core answers slowly. The manual's figures are from these runs, and so still without pacing. The lab does not time the other groups' lookups apart. In the worst second 43% of all were timely, and about 44% were the other group's.

**Lookups during a copy are not measured yet.** We ran `lookup-cold --quick` with and without `--copying`, in turn, on a machine with a load of 100 to 160. Without, it held 14,108, 2,912 and 3,527 a second for each core. With, it held 64, no rate, and 2,648. The first row says how little that is worth, but the target of 90% was met in no pair. We suspect that a part's 4 MiB are encoded, encrypted and read back without yielding, and that the pacer does not see lookups that wait in the socket.

[Testing the archive](testing-the-archive.md) has what a third reader found, and [going back in time](going-back-in-time.md) has `--until`.
