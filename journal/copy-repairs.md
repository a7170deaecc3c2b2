# Whether a copy repairs itself or starts over

A base lacks what is taken down, so after an allow [a local copy](local-copy.md) lacks entries. It used to count their slots as lost, answer from the others, and have the exporter read the lost ones from the nodes. That caused four bugs: [a stale memo](bugs/copy-remembers-answer-without-allowed-provider.md), [empty answers for go-libipni's reader](bugs/repairing-copy-empties-stock-answers.md), and [a full disk and a whole index read from the nodes](bugs/allow-costs-copies-the-whole-index.md).

## Options

A billion entries are 31 GB, so a slot is 470 kB. The times are computed from earlier measurements, and were not run at that size: an exporter writes a base at 130 MB/s, and reads from the nodes for all copies together at about 16 MB/s. The copy has 100 Mbit/s. Only the last option was built.

| Option | `content allow` of one hash | A damaged file of 15 MB | `provider allow` |
|---|---|---|---|
| Always repair, as before | 1 to 2 s | 2 s | 41 minutes for one copy, 54 hours for a hundred, and twice the disk |
| Never repair | A base (4 minutes) and a download (41), for every copy | 41 minutes | 45 minutes, from a CDN |
| **Repair up to a sixteenth, and otherwise start over** | 1 to 2 s, with no refusal | 2 s of refusals | 45 minutes, from a CDN |

Never repairing would have deleted about 150 lines of the copy, but not the exporter's side, which released copies need. An operator who follows a public denylist allows hashes routinely, and each would have stopped every copy for most of an hour.

## The rules

- **Lookups see only whole states.** While the store lacks a slot, they keep the last whole view until its 54 s are up. So a short repair after an allow refuses nothing. Damage hides the view at once.
- **A repair first drops what it will fetch.**
- **An allowed provider with entries in over a sixteenth of the slots needs a base that does not withhold it.** The exporter writes one unasked, as released ones do, so no request prompts it. The copy keeps its store and follows the changes until then, since the provider may be denied again.
- **Damage to over a sixteenth, and over 64 MiB, starts over at once.**
- **An allow of that much content starts over as soon as there is a later base.** The exporter does not track single denials. It begins a base once it has read as much for repairs as the last base holds, but no more often than every 10 minutes, since anyone may ask for slots.

## What is left

- A repair that takes over 54 s makes a copy refuse all lookups until it is through. At first a copy fetched four slots a second while the index changed, so [800 allowed hashes were enough](bugs/allowed-list-stops-copies.md). Those now take 15 s. By computation the limit is about 3,000 hashes in a small index, and 800 in one of a billion entries. With 60 billion a slot has 28 MB, and a few dozen are enough. `TestKnownIssueALargeAllowMakesACopyRefuseEveryLookup` shows it with a slow link.
- The changes have the entries of denied content that is advertised after its denial. [An attempt to leave them out](denied-changes.md) failed.
