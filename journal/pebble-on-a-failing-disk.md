# Pebble on a full disk, and without its log

## A lack of space that shows late

Pebble ends the process if it cannot write its manifest, so the table's files wait for space. That covered only `Create` and `Write`. Network and thinly provisioned storage may report the lack at a sync, and the member then panicked. So did one that was stopped while its manifest waited.

| Option | Why not |
|---|---|
| Repeat the sync | Linux drops the pages of a failed write-back, and the next sync succeeds without them. In the test, that leaves a table that does not open. |
| Count the table as damaged, and copy another member's | All members' disks tend to fill together, and a copy needs room. |
| Open the table again from its last flush | Pebble cannot be unwound from inside a failed manifest write. |
| **Keep what is not synced, and write it all again after any failure** | Chosen. A file keeps at most 8 MiB, and is then synced. |

Renames, removals, locks and a folder's sync are simply repeated. For the last, we assume that a file system which cannot log a change of names either keeps it or stops taking writes. That was not tested on a real one. At a shutdown, a call that still has no space is told that it succeeded, and nothing further reaches the disk, so the files are as after a crash.

An I/O error at the manifest made the member panic too, and so did a file system that had turned read-only. Both are now waited out in the same way, as they already were in the log. The member gives up the lead, and status shows the error.

The test fills the disk at each call in turn, destroys whatever that file had not synced, and then checks the table after a power cut.

## Crashes with `DisableWAL`

Pebble documents that option as untested, and as ruling out recovery. We need less than recovery: the files must open as the table after some whole batch, no older than the last flush. The replicated log supplies the rest. Pebble's own log would write every step a second time, so we kept the option and tested it.

The test cuts the power before every write, also halfway through one, and keeps none, some or all of the unsynced blocks and names. It has batches larger than a memtable, deleted ranges, compactions, new manifests and reopening: about 1,300 cuts.

It found one fault. Pebble creates a manifest and then a marker file that names it, with no sync of the folder between. If only the marker survives, the table does not open. A journalling file system keeps that order, but POSIX does not promise it. The folder is now synced once a manifest is created.
