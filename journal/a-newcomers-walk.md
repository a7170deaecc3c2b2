# A newcomer's walk through the manual

## The problem

The manual had twice been cut to meet a limit on words. A review found about 65 coined terms in it and in the code. To see what that costs, a model that had seen nothing else of the project read only the README and `docs/`, and followed them.

It started the production set-up of five members, two workers and three nodes, as processes on loopback addresses in a network namespace. It then published, looked up, added an archive, took content down, killed and emptied every member and node, and restored them from the archive.

## What happened

The product did all of it. Status said `Healthy` when it was first asked, 13 s after the restore, with the content found and the takedown in force. Error messages were often clearer than the manual.

| Where | What went wrong |
|---|---|
| The first cluster | `provider allow PEER_ID` came before the only command that prints a peer ID. The way to finish a refused `publish` was on another page. |
| The same step | The example's addresses are private, and its workers lacked `--allow-private`. The text said so in a subordinate clause. `publish` waited until its timeout. |
| The same step | `CID` was a placeholder with no example. `$CATALOG` was set on the operator's machine, and then used on all the others. `--nodes` and `--outlast` were not explained. |
| The same step | `publish` put its chain and key in the home folder, which no page mentioned. A later, real run would have shared that chain. |
| The first cluster | It had no archive, and the advice to have one came a hundred lines later. Adding it took eight restarts. |
| The archive's set-up | Its `archive verify` line failed: `/etc/hushdex` has no `admin` credential if the first cluster's steps are followed. |
| The archive's set-up | "Once status shows a copy of the table": no page that had been read said what the table is. |
| Restoring everything | The section had no steps. They had to be put together from two others, one of which says that nodes keep their folders. |
| `hushdex status` | Its first lines speak of positions, a panel, seats and a pin, and the operators' page explained none. A provider was reported as "silent" seconds after a successful `publish`. |

A second walk restored a backup. With the manual's own `--outlast 15m`, no content came back for 16 minutes. The manual had one clause about that, and did not name the command that ends the wait. Status did.

These words were met before, or without, a definition: order, seat, promise, term, table, ledger, mark, place, home, right, turn, spool, twin, refill, founding, parted, away, whole, "your word" and "answer from the past". Some had several meanings. *Publish* was what providers do and what the catalog does, *order* a command and a sequence, *promise* a guarantee and a lease, *silent* a provider's state and a node's, and *in doubt* was said of answers and of chains. The reader could not follow the sections "Passing over" and "Whose word counts" until it had read the code's comments.

## The options

| Option | Verdict |
|---|---|
| Add a glossary, and keep the text | The sentences would still be too dense, and words with two meanings would keep them. |
| Rewrite the manual, and rename every identifier to match | Several of the names are in released metrics, JSON fields and file names. The rest are in the packages that change most. |
| Rewrite the manual and what users see, and list the identifiers that differ | Chosen. |

## What was done

Ten pages were rewritten, with tasks first and reference after. [The architecture page](../docs/architecture.md#words) defines the shared terms, and has a table of the names that the code still uses. The pages grew from 22,100 to 27,400 words. Help, errors and package comments use the same terms.

*Step*, *round*, *panel*, *ledger* and *table* stayed, with definitions. They name packages, types and metrics, and "transaction" or "quorum" would have given one thing two names. The message "the order is recorded" stayed too, because the released lab matches it.

A test now checks every link and anchor of the manual. It found one that was already dead.

A wrong guess: that so dense a manual would also be out of date. The limits that were compared with the code's constants all agreed. The errors were in the sequence of steps, and only following the steps showed them.
