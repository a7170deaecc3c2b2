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
| Mend each guess | Each of the last three mends was followed by a new script. Passing over only removals [lost more](bugs/late-chain-after-forced-open.md). |
| Hide the provider until all its chains are read | Not built. Nothing shows that a chain is read, as the first script proves. |
| Merge so that order does not matter | Not built. No result is right both for "add, then remove" and for "remove, then add". |
| Let the first chain that speaks after the restore go on | Not built. It saves one command when only the other publisher has spoken since the backup. But after a second restore, that chain may be one that was waiting. |
| **Apply only what follows the latest advertisement, and ask the operator about the rest** | Chosen. |

## The rule

After a restore, a chain may change a provider only if it has applied, or come through, that provider's latest advertisement. Any other waits, unapplied, for `provider accept` (it is newer) or `provider reset --forget` (it is older). That never expires, and another restore clears only the acceptances. Separately, a worker's note of an advertisement that the chain has not passed always hides the provider.

## Where the first draft failed

The rule was attacked on paper before it was built. Each mend has a test in `internal/ingest/chain/afterrestore_test.go`, or a mode of `operator/going-back-guesses-order`.

| Attack | What went wrong | Mend |
|---|---|---|
| Mirrors of a chain of several providers | A mirror's walk ends at another provider's advertisement, so it never sees this one's latest, and would wait for nothing. | The provider lists the chains that have come through its latest, and from which row on. The list is kept before any restore too. |
| Two chains go on from the same latest advertisement | Nothing. The second finds that the latest has moved, and waits. | |
| A service for many providers | One `accept` would have ordered providers that the operator never looked at. | An acceptance is for the provider that the status names. |
| An advertisement that is also in doubt after a skip | A chain kept one acceptance, so each would have overwritten the other for ever. | This one has its own field. |
| `reset --forget` reads a waiting chain first | A rebuild stops at the live cursor, so it would have read none of it. And a rebuild that was ordered for another reason, as `catalog open` may advise, would have declared that chain older. | It reads up to the followed head, and the swap needs `--accept`. |
| The same, with a note | Replacing a chain dropped its notes, so a stale head would have released the provider. | The notes stay. |
| A forced opening while a chain waits at its first advertisement | It looked like a mirror, so its provider was shown without that chain's removals. | It holds its provider. |
| A worker returns after `accept-rollback` | The acceptance of one loss covered the new note too. | A new note hides the provider again. |
| `provider import --earlier` during a reindex | The successor would have waited, although the operator had named the order. | That order counts for a chain's first turn. |
| A table that went back in time under rules 6 | The ledger's own rows do not show that. | The rise to rules 7 reads the lineage row. |
| Revoked publishers, sweeps | Nothing. A revoked publisher counts, since it may be allowed again. A provider's latest row is never swept. | |

## What broke it afterwards

Each of these was then shown by a test or a script that failed, and is fixed. The scripts are in `test/finds/operator`.

| Attack | What went wrong | Mend |
|---|---|---|
| A publisher that no file or worker knows is allowed again after the opening (`late-permission-guesses-order`) | The rule first covered only providers with a second publisher by the opening, and three clues to a lost permission. With no clue, removed content came back. | One flag for the whole index replaces the clues. Keeping them beside a flag for restores that admit lost commands would have spared some `accept`s, but a stale `--keep` file admits nothing. |
| The same, with a note (`MODE=note`) | The note came before the permission, so it hid nobody. | The permission hides the provider. |
| A note of a silent publisher | An unforced opening ignored it, and showed the provider's removed content. | The opening hides that provider. |
| Two chains are accepted in the right order, and the first is slow (`accepted-chain-overtakes-newer`) | The rest of the first was applied over the second. | An acceptance ends those of the provider's chains that have something left to apply. |
| A note of a chain that was accepted | Its old removal was applied over newer content. | A note ends the acceptance. |
| `reset --forget` again, while an accepted rebuild runs | The old acceptance also declared a waiting chain the older one. | It is asked for again. |
| An archive that has lost its end, restored with `--accept-rollback` (`going-back-guesses-order MODE=rollback`) | Nothing waited, and removed content came back. | The restore leaves a row, and the leader's first step sets the flag. The restore cannot set it: a replay of that archive would lack the edit, and get other outcomes. |
| A worker's step that comes before that first step (`TestWorkersWaitUntilTheLogSaysThatARestoreHasLostSteps`) | It was applied without the rule. The window was a tick, or lasted until just after the rise if the archive was of rules 6. No script hit it. | The leader holds workers' steps while its table has the row. The ledger cannot refuse them, for the same reason. |
| A note that rules 6 ignored (`swept-chain-ignores-late-note MODE=upgrade`) | The provider stayed in answers after the upgrade. | The refresh that follows the rise hides it. |
| Entries that were postponed at the backup, and acknowledged since (`open-ignores-postponed-entries`) | `catalog open` succeeded without them. | It waits until each publisher has been asked for them once. Waiting until they come was tried first: an index with Boost or Curio providers could then never open without `--force`. |
| A chain waits for its order at entries that are missing, under `skip-missing` | Its status gave each reason in turn, so `accept` failed half of the time. | It does not wait for those entries again. |

A rebuild that reads a shared chain first held: it orders only the providers that it names, and the others' lists wait.

## Cost

- Publishers that alternate need one `accept` each after every restore. So does any provider's second chain, however much later it or the provider comes. Mirrors need none.
- A chain that waits holds up the other providers behind it.
- If only the other publisher has spoken since the backup, the index used to open by itself. It now takes one `accept`.
- A worker that returns after a sweep can hide an honest provider until `accept-rollback`.
- A provider with several publishers has about 80 more bytes in its row for each chain that is up to date. Others have 2, as before.

## What no program can tell

- The true order. An acceptance lasts, so it also covers older advertisements that the chain serves only later, unless a worker has noted them.
- A removal that only a lost worker knew. Its content stays listed until its chain is applied.
- That a release before 202b94c once restored the index, since those left no lineage row. Their reindex read every chain from its start, in any order, as a new index does. Making every old index wait would not undo that.
- That a release up to ab2859b0 restored an archive with `--accept-rollback`, if a later restore has deleted that acceptance. [Otherwise the leader finds it](bugs/earlier-restore-loses-order.md).
