# Saving the table's filter

## The problem

[One Bloom filter](cheaper-uploads.md) answers most reads of the table, which are for rows that do not exist yet. A member filled it after each start, at 20 MiB/s. That took 6 minutes for [20 million uploads](twenty-million-uploads.md), and would take 11 hours at 2 billion. Meanwhile a cold table took about 3,100 uploads a second in place of 5,700, and 5,000 chains had a p99 of 41 s at 1,000 advertisements a second.

A saved filter is dangerous. If it lacks one key, the ledger takes an existing row for absent, and that member's outcomes differ from the others'. The table has no log of its own, Pebble flushes when it likes, release ab2859b0 may run on the folder in between, and disks get rolled back.

## The options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Fill faster | 480 GB at 1 GB/s is still 8 minutes. |
| Save at a clean stop | A kill or a power cut is when it matters. |
| Save it with the applied index, and keep a journal of keys | The journal must be durable before each of Pebble's own flushes. And an index does not name a state: two logs that have [parted](bugs/parted-logs-mix.md) have the same indexes and terms. |
| Save it with Pebble's sequence number, and read the files with later ones | A compaction into the last level sets sequence numbers to zero. |
| Keep the new keys' hashes as rows of the table | They would be in backups and copies, and nothing new may be stored before the version rises. |
| **Save it with the list of files whose keys it has** | Chosen |

A data file never changes, so "this filter has all keys of that file" is true for ever. The saved filter claims nothing else. A start reads the files that it does not name. So it needs no order with Pebble's writes, and each way of being stale only makes that list shorter.

Rewriting 7 GB often enough to keep the list fresh would take much of a disk. So every 2 s the member appends the hashes of the new keys, at 10 bytes each, and the new files. It lists the files first, and takes the hashes second. It writes the whole filter again after each start, and once the appended part is a quarter of it.

## Two traps

**A filter must be filled from the files, and not from a scan of the table.** A scan leaves out a row whose deletion is still in a memtable. After a crash that row is back, in a file that the filter claims to cover. So the filling reads every data file itself, after a flush. It goes by ranges of keys, since compactions keep moving keys between files.

**A file's number, size, bounds and sequence numbers do not identify it.** Two tables that were once the same give the same numbers to different files, and rows of equal sizes can make the rest agree. `TestAFilterDoesNotCoverAnotherTablesTwinFile` builds such a pair. So the fingerprint includes the time of the file's last write. The price is that a folder copied without its times is read once in full. A hash of the content would mean reading every file at each start, which is the problem itself.

We planted four faults: no time in the fingerprint, no appended hashes, no checksum, and no flush. The tests caught each. They missed a fifth, a new kind of row whose key changes no bit, which now has its own test.

## Results

From `hushdex-lab bench big-catalog`, with the page cache emptied and all three members starting at once. [That entry](big-catalog.md) has the runs.

| Until all members have their filters | 30 million contexts, 3 busy cores | 80 million, 20 cores |
|---|---|---|
| At 20 MiB/s, as before (computed) | 344 s | 920 s |
| With no saved filter, and no limit | 34 s, on one thread each | 54 s, on up to four |
| With the saved filter, after a kill under load | 1.6 s | Not run |

The filter has also left the Go heap, where it let the collector keep as much garbage again.

We guessed that filling would be bound by the disk. It was bound by memory: each key missed the processor's caches, for about 300 ns. It now asks for 64 words ahead (58fa7487). On one thread, the first filling went at 200 MiB/s before that and 240 after, on tables of different sizes. Four threads (04f2814c) gave only 340 for each of three members, which read the same files from one disk.

## What is left

A filter that is full is replaced at 32 MiB/s while it stays in use. If the memory does not hold both, the member does without one while it reads its table once. No restart has been timed with a filter of over 250 MB. At 2 billion contexts it would have 11 GB.
