# Answers that one provider could break

**Partly superseded:** halving and the 30 MiB, by [bounded-buckets](bounded-buckets.md).

## The problems

Three faults had one cause: a limit was applied to a count that another provider controls.

- The cut to a provider's newest 64 contexts could drop its only HTTP context.
- The key estimate sampled 128 keys and then dropped the hidden ones. A short sample was taken to mean that it had reached the end of the shard, so one deny took the estimate from 2,018,973 to 269.
- A bucket was refused at 16,384 keys, hidden ones included.

## What we chose

**The cut** keeps the newest context of each class, and the newest 64 only while they come to 32 KiB. Lower limits at ingestion would not have been enough, because the 63 kB records that the last release stored must still be served. Ordinary records are 110 to 400 bytes, so their answers are unchanged. The cut goes by stored sizes and not by bytes on the wire, so that holding records never changes an answer.

**The estimate** is taken inside each write to the store, before lookups see that write. So it is never older than the data, and nobody waits for it. The scan now says which key it reached, and nothing is inferred from a count. The spots are fixed for a process, so that the estimate does not flicker between two prefix lengths.

Counting only visible keys has a trap of its own. If nearly everything is hidden, prefixes become so short that each lookup passes millions of entries. So a skipped entry counts as a 64th of a key when that gives more.

**A bucket** is limited by its bytes. Our first version still counted hidden entries toward the largest budget, so a deny would not have cured a bucket of over a million. The store now skips them, lists their providers for the check of pending changes, and keeps none of their bytes.

**Past 30 MiB** the limits of ingestion cannot help. It must admit tens of thousands of contexts for one hash, and metadata can grow afterwards. A reader could lengthen its prefix, which is cheap, but what it sent would then depend on its key. So the client asks for both halves, in order, up to four times over, and fails if any part fails.

## What is left

A provider that fills one bucket with more than 16 frames of records, or one key with over a million contexts, still fails that bucket until it is denied. Readers that hold the records need about 30 bytes for each such entry and are not affected by the first. A reader behind a relay cannot halve, since that would link its requests. [A later check](wrong-answers-check.md#still-open-a-bucket-crowded-through-many-contexts) measured this, and lifted the limit on depth.
