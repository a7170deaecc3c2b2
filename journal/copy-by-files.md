# Copying a member by files

## The problem

An empty member fetched the table as pages of rows, one at a time, and wrote them through Pebble's memtables. That took 172 s for [7.5 GB](twenty-million-uploads.md), and would take five hours at the target, during which the catalog has one member fewer. The member then had to read it all again for its filter.

## The design

The source flushes, makes a Pebble checkpoint of hard links, and serves its files as numbered chunks of 1 MiB. The other member asks for 32 at a time, and writes them into the next table's folder. It syncs each file, checks every block, and adds the keys to a new filter, on four threads. As before, the folder counts only once it has its `COMPLETE` file, so a crash at any point leaves the old table.

| Question | Choice, and why |
|---|---|
| Who knows that the version has risen? | The source. An empty member knows no version, so it asks for the first page as before, and the answer is a page or a chunk. |
| Where are blocks checked? | At the receiver, which covers the source's disk too. It names a bad file to the source, which reads that again and marks its own table as damaged. Otherwise the copy would fail for ever. |
| Is the filter sent too? | No. It names files by their times, which a copy changes, and the source may have none. |
| What if the disk is full? | The copy is given up, and status says why. Pebble's own writes wait for space, but a waiting copy would hold space that the log needs. |
| What if links fail? | The source serves pages. Pebble would silently copy the whole table. |

## What went wrong

- A checkpoint has empty `.log` files, although Pebble's log is off. The receiver refused their names.
- A checkpoint reads the live manifest. Our file system wrapper would have taken that for a start, rewritten parts of the file beside its writer, and replaced the digest that the scrub checks.
- Seeds of the simulation no longer replayed, because a manifest has times from the real clock. The trace now has only the length of such a message.
- We expected the disk to be the limit. In the first profile, three fifths of the receiver's CPU went to cache misses in the filter. 58fa7487 asks for its words ahead.

A second engineer found these, none of which gave a wrong answer:

- A receiver whose disk hung kept asking, so the source kept the checkpoint and all later log for ever. It now falls silent after ten minutes.
- A source with a full disk kept the files that compactions had replaced. It now removes a checkpoint that holds a log segment's worth of those, and serves pages. It begins none with under 256 MiB free, since Pebble would wait for space and delete no file meanwhile.
- The log could overtake a copy while its last files were checked, and the member then went back to the older table.
- A report that named the manifest as damaged made a sound source give up its table.
- A source that was killed during a copy took 33 s to start, with a table of 500 MiB. The copy was not the cause. Pebble begins a compaction that is due as it opens, and waits for it, and we paced that at 8 MiB/s. It now runs at full speed, but a start still waits for it.

## Results

One run each of `hushdex-lab bench big-catalog --quick`, from the empty member's start until it was ready. All processes shared three cores of a busy machine, and one disk.

| | Table | Advertisements a second | Seconds | MiB/s | Share of `cp` and `sync` |
|---|---|---|---|---|---|
| By rows | 2.2 GiB | 200 | 63, and 11 more for the filter | 36 | 4% |
| By files, before 58fa7487 | 6.7 GiB | 800 | 24 | 281 | 25% |
| By files | 2.2 GiB | 200 | 5.1 | 449 | 45% |

**The target of 60% is not shown.** This disk gives `cp` 1 GiB/s, and the three cores were full in the second run. The run on more cores [failed](big-catalog.md#what-failed). The p99 of acknowledgements was 0.31 s during the last copy, and 1.1 s during the second.

Pebble may now also run up to four compactions, where it ran one. We have not measured that change.
