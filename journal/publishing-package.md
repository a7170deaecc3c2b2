# A Go package for publishing

## The problem

`hushdex publish` managed 3 advertisements a second. Each run starts a process, syncs a file and its folder for every block and for the head, and waits for its own acknowledgement. A service with one advertisement for each upload needs 1,000 a second, and up to 100 million in all.

## Where the blocks go

The folder already promised two things: any number of processes may use it at once, and a plain copy that is made meanwhile works.

| Option | Verdict |
|---|---|
| A file for each block, with shared syncs | Not built. 100 million uploads would be 200 million files, and 800 GB in 4 KiB blocks. |
| Pebble or bbolt | Not built. Both lock the folder for one process, and a copy made meanwhile may not open. |
| SQLite | Not built. It allows several processes, but a plain copy is not safe either. |
| Append-only packs, with an index for each full one | Built. A batch and its head are one record and one sync, so a copy is always a prefix, and needs no repair. |

A folder turns to packs only once one process has saved over 64 advertisements. Always packing would remove the writing of files, but not their reading or repair, which older folders need. It would also take from people who publish a few times a day the remedy that messages give them: restore this one file.

A process reads the last pack whole when it starts, and searches full ones with two reads each, starting where it last found a block. At 100 million uploads there are about 700, so a request for a block that does not exist costs 1,400 small reads. That is computed, and was not run.

## Sharing a write

Callers queue, and one goroutine writes for all. A bad change fails alone, since advertisements are signed and checked in memory before anything is written.

| Callers | µs a change, on a busy machine |
|---|---|
| 1 | 650 |
| 256 | 140 |

Signing is serial, since each advertisement names the one before. Of those 140 µs, 75 verify the signature that was just made, which comes with running the index's own checks. We kept that: a chain cannot take an advertisement back, and there is sevenfold room.

Every addition must know whether a replacement of its context is under way. The command learns that by reading back to its last settled head, which a service never has. So a pack's record also names the last advertisement at which none was.

## Learning of acknowledgements

A later advertisement's acknowledgement says nothing of an earlier one, which may have been rejected. So each is asked after, 128 in a request, oldest first, and a poll stops at the first request without a verdict.
