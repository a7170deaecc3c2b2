# After a restore, two chains of one provider are never ordered by guesswork

## The problem

A provider may speak through several publishers, each with a chain of its own. Advertisements carry no time, so only the log says in which order two chains spoke. A reindex or `--until` loses the end of the log. The chains are then read again, in whatever order their servers answer. An old removal that comes last deletes acknowledged content, and an old addition brings removed content back.

Release ab2859b0 applied both chains, and then tried to tell whether that had done harm. Six scripts in `test/finds/operator` each got round one of its guesses:

| The guess | The script that beat it |
|---|---|
| A chain that has reached a head has nothing old left. | `moved-helper-undoes-later-change`: an old address serves what looks like a whole chain. |
| Only a missing worker can hide a chain. | `lost-worker-unguards-helper`: the worker is there, with an empty folder. |
| 256 digests are enough to remember which contexts have changed. | `busy-provider-loses-to-old-removal`, with 130 contexts |
| They can be dropped at the next reindex. | `second-reindex-forgets-changes` |
| Only contexts conflict, and an old advertisement can be passed over. | `late-chain-after-forced-open`: addresses conflict too, and an old addition is content. |
| After a sweep, a note of an unknown advertisement is harmless. | `swept-chain-ignores-late-note` |

## Options

| Option | Outcome |
|---|---|
| Mend each guess | Each of the last three mends was followed by a new script. Passing over only removals [lost more](bug-late-chain-after-forced-open.md). |
| Hide the provider until all its chains are read | Not built. Nothing shows that a chain is read, as the first script proves. |
| Merge so that order does not matter | Not built. No result is right both for "add, then remove" and for "remove, then add". |
| Let the first chain that speaks after the restore go on | Not built. It saves one command when only the other publisher has spoken since the backup. But after a second restore, that chain may be one that was waiting. |
| **Apply only what follows the latest advertisement, and ask the operator about the rest** | Chosen. |

## The rule

A restore *guards* each provider that has had several publishers. A chain may change it only if it has applied, or come through, its latest advertisement. Any other waits, unapplied, for `provider accept` (it is newer) or `provider reset --forget` (it is older). The guard never expires, and another restore clears only the acceptances. Separately, a worker's note of an advertisement that the chain has not passed always hides the provider.

## Where the first draft failed

The rule was attacked on paper before it was built. Each mend has a test in `internal/ingest/chain/afterrestore_test.go`, or a mode of `operator/going-back-guesses-order`.

| Attack | What went wrong | Mend |
|---|---|---|
| Mirrors of a chain of several providers | A mirror's walk ends at another provider's advertisement, so it never sees this one's latest, and would wait for nothing. | The provider lists the chains that have come through its latest, and from which row on. The list is kept before any restore too. |
| Two chains go on from the same latest advertisement | Nothing. The second finds that the latest has moved, and waits. | |
| A permission that the restore lost is given again after the opening | The provider had one publisher at the opening, so it was not guarded. | `allow-publisher` guards it if that chain is known from before the restore. So does a worker's late note. `--until` guards every provider that the later log gives a publisher. |
| A service for many providers | One `accept` would have ordered providers that the operator never looked at. | An acceptance is for the provider that the status names. |
| An advertisement that is also in doubt after a skip | A chain kept one acceptance, so each would have overwritten the other for ever. | This one has its own field. |
| `reset --forget` reads a waiting chain first | A rebuild stops at the live cursor, so it would have read none of it. And a rebuild that was ordered for another reason, as `catalog open` may advise, would have declared that chain older. | It reads up to the followed head, and the swap needs `--accept`. |
| The same, with a note | Replacing a chain dropped its notes, so a stale head would have released the provider. | The notes stay. |
| A forced opening while a chain waits at its first advertisement | It looked like a mirror, so its provider was shown without that chain's removals. | It holds its provider. |
| A worker returns after `accept-rollback` | The acceptance of one loss covered the new note too. | A new note hides the provider again. |
| `provider import --earlier` during a reindex | The successor would have waited, although the operator had named the order. | That order counts for a chain's first turn. |
| A table that went back in time under rules 6 | The ledger's own rows do not show that. | The rise to rules 7 reads the lineage row. It cannot tell when a provider got its second publisher, so it guards all that have one. |
| Revoked publishers, sweeps | Nothing. A revoked publisher counts, since it may be allowed again. A provider's latest row is never swept. | |

## Cost

- Publishers that alternate need one `accept` each after every restore, and so does a new publisher with a chain of its own, however much later it comes. Mirrors need none.
- If only the other publisher has spoken since the backup, the index used to open by itself. It now takes one `accept`.
- A worker that returns after a sweep can hide an honest provider until `accept-rollback`.
- A provider with several publishers has about 80 more bytes in its row for each chain that is up to date. Others have 3, in place of 2.

## What no program can tell

- The true order. An acceptance lasts, so it also covers older advertisements that the chain serves only later.
- A removal that only a lost worker knew. Its content stays listed until its chain is applied.
- That a publisher which is first allowed after the opening had spoken before the restore, if no file and no worker knows of it.
- That a release before 202b94c once restored the index, since those left no lineage row.

A note that rules 6 took without hiding its provider does not hide it at the rise, which can send nodes nothing. That chain still counts as short until it has passed the note.
