# A second walk through the manual

## The problem

[The first walk](a-newcomers-walk.md) led to a rewrite of the manual, and nobody had followed the result. So a model that had read only the README and `docs/` did.

It ran the demo, and then five members, two workers, three nodes and two fronts with TLS, as processes on their own addresses in a network namespace. It published with the command and the Go package. It looked up with the command, a gateway, a relay and both clients. It attached an archive in a folder, and restored a group, the catalog and everything from it. It moved the archive to SeaweedFS, went back in time, replaced the credentials and the key, and began a reindex from a backup. It also made a newcomer's mistakes on purpose, such as giving one role's URL for another's.

## What happened

Every procedure worked as written, and no answer was wrong. The index held only a few hashes, so the emptied group came back from the log that the members still had, even without `--archive`.

Three lists of CIDs were saved again in 90 ways, as Windows, spreadsheets and people do. 81 were read correctly, and none was misread. The other nine were refused with a message that names the cause or the line: empty files, a header alone, rows of totals or units, and JSON that is not valid.

What misled was mostly the program's messages:

| Where | It said | The truth | Now |
|---|---|---|---|
| `status` without a leader | "Format . Committed to position 0 … No archive." With an archive: "Archived to 0 … no copy of the table is known", which a test then showed. | The members had no log yet. Only a leader knows what the archive holds. | It says only what is known. |
| `catalog restore` with `--outlast 15m` | "Waiting 40s" | The cluster then waits 16 minutes. | It gives that time, and the command that ends the wait. |
| `catalog restore FILE` | Nothing of what to do next | A reindex needs an empty `--archive`. Once started with the old one, the catalog also waits without the flag. | It prints the next steps. |
| `publish`, a minute after the last run | "waiting: … connection refused" | That was the index's last poll, before the announce. | An obstacle is shown once it has lasted a second. |
| `publish --replace` | "unknown: no announce or chain has named this advertisement" | The worker was a moment behind. | The same |
| Policy commands | "The last backup is now out of date" | There had been none. | "No backup has this change yet" |
| `archive attach`, just after the missing bucket was made | It failed: "there is no archive at this URL". | The leader had not tried again yet. | It first waits up to 5 s for the copies. |
| S3 without `AWS_REGION` | "region was not a valid DNS name", at each request | | Opening the store fails, and names the variable. |
| A find URL given as `--relay` | "the relay … answered 405" | | It adds "check that it is a relay". |
| A restore into a running member's folder | "is another process using it?" | | It names the folder. |
| `status` after `credentials retire` | "until you run `hushdex credentials retire`" | Only the restarts were left. | The notice is true before and after that command. |

The manual lacked how to make the metadata that `publisher.Add` needs, and where to get the peer ID. It did not say when an S3 server needs `use_path_style`, that the gateway has no `--all`, or why `archive verify` prints a higher position than status.

## Choices

- **`publish` delays only what it shows.** Changing the status itself, in the worker or in `publisher.Await`, would also have changed when a replacement passes over a stuck advertisement.
- **`archive attach` waits for the copies.** The first attempt waited until status listed no problem. That still failed one time in three, since the copier of the entries keeps its old error a little longer. Waiting for both copies passed six times in six. `TestAnAttachOutlastsTheErrorsFromBeforeARepair` checks it on a simulated clock.

## Left as it is

- `catalog backup` prints nothing when it succeeds, which suits a scheduled job.
- A relay's URL given as `--index` is reported as "a damaged or forged answer", though the message goes on to ask whether it is a find URL.
- While a new cluster waits for its last member, status calls the others "catching up". Its summary now gives the cause.
