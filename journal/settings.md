# Settings: a file, the environment and the log

## The problem

A new operator's production cluster took 22 commands and 240 flags. Seven of those flags had to be the same everywhere, and nothing checked that. With one of two workers started without `--open`, 11 of 20 new providers waited while status said `Healthy` (`ingest/closed-worker-stalls-providers`).

## Reading a file

The flags stay as they are declared, and a file or a variable is turned into calls of pflag's `Set`. So each value meets the same parser and the same checks as on the command line, and `Changed` stays true to its name. Only the library that reads the file was open. Each was given the same lines:

| Written | viper 1.21.0 | ff 3.4.0 | The nodes of go.yaml.in/yaml/v3 |
|---|---|---|---|
| `zone: 010` | `8` | not tried alone | `010` |
| `name: 1e3` | `1000` | `1000` | `1e3` |
| `expect: 1234567890123e45` | 58 digits | `1.234567890123e+57` | as written |
| `v: 1.10` | `1.1` | `1.1` | `1.10` |
| A name twice | not tried | The last wins. | An error with both lines |

The third is a valid name of an index, since those are 16 hexadecimal digits. Both libraries decode YAML by its own types and then print the value again, which silently changes it. So the YAML library is used directly, and it also gives line numbers, UTF-16 and JSON. koanf was not tried: it too hands over decoded values. None of these trials was worth a commit.

Of 28 variants of one file, as people save and paste them, 16 gave the same settings and none was misread. Eleven were refused with their cause, such as a name outside ASCII. The last had a non-breaking space after a colon, which the message now names.

## Checking without starting

A separate validator would be a second copy of every server's checks, and would fall behind them. `--check` runs the server's own code under a context in which `Lock` and `Listen` return `ErrChecked`. Three checks came after a listener was open, and had to move before it. A test finds every command that has `--config`, and fails if it has no file for it.

## What lives in the log

| Option | Outcome |
|---|---|
| Refuse a worker whose flags differ | A flag could then never change without stopping all workers. |
| A record of the leader's, like the outlast period | Backups, the orders file and `restore --until` would each have needed code for it. |
| **Rows of the ledger, set by an operator's step** | The history, the archive, backups and the orders file carry them as they do the policy. The ledger can enforce `open` itself. |

Workers get the values with their heartbeat, and restart their followers on a change. That repeats a walk in progress, but no follower ever sees two values. A step that was planned under the other value of `open` is refused, so the change takes effect at one position of the log.

Disagreement is a problem only for `--open`. For the others it is a notice, because a restart that changes a flag one member at a time waits for `Healthy` after each.

`--allow-private` stays a flag, since it guards one machine's network. `--log-retention` sizes one member's files.

Wrong turns:

- A worker that had not yet had a heartbeat answered 503 in place of 403. Two existing tests refused that. The ledger now admits the announce by its own setting, so the worker's knowledge does not matter.
- The ledger then replaced `open` in every query. But `catalog open` asks with `open` set to find all publishers that a restore lacks, and would have overlooked some in a closed index. A query is now only widened.
- It also replaced `open` in the announces by which `restore --until` keeps track of later chains. In a closed index, a provider that was allowed after the point then had to announce again. Those announces are now marked.
- Announces in a batch kept their worker's value, and `--until` undid a later `settings unset open`, which reopened an index whose workers' flags had closed it.

## Staying within a cgroup

The caches already followed the cgroup's limit, and Go follows its CPU quota, so the guess was that little was missing. Each process was put in a cgroup of its own, and `hushdex-lab run --hashes 16000000` loaded them on four cores. The peaks are of anonymous memory.

| MiB for a member, a worker and a node | Before | After |
|---|---|---|
| 384, 256, 384 | Three runs: a node was killed at its start, and twice a worker within 2 s. | Three runs: the worker peaked at 185 to 208 MiB. A node was killed after 4 to 7 s. |
| 512, 512, 512 | One run: a node was killed at its start. | Four runs finished, with peaks of up to 320, 371 and 481 MiB. |
| 768, 768, 768 | One run finished, with peaks of 536, 595 and 684 MiB. | Three runs finished, with up to 468, 563 and 645 MiB. They had the second variant below. |

There were two causes. Nothing told the collector of the limit, except in nodes. And a node reserves 768 MiB of heap to ask for huge pages, which was believed to take no memory: in 5 of 40 starts, Go cleared it, and the process reached 723 to 809 MiB. A server with under 1.5 GiB now asks for none.

A fixed limit has a cost: a large heap beside a large cache that is not full would be collected without pause, although memory is free. That follows from Go's rules, and was not measured. Three cures were tried at 512 MiB:

| Variant | Runs in which a node was killed |
|---|---|
| Lift the limit once live data comes near it (2f63aacc) | 2 of 2 |
| From then on, lend the heap all that the cache has not filled (7a1427b4) | 1 of 3. The cache fills faster than the heap shrinks. |
| **Always lend it that, but for 1 to 2 GiB** | A cache this small lends nothing, so this is the fixed limit of the table above. |

A node's live memory during a bulk load is still not scaled to its limit, which is why 384 MiB fails. So a node refuses to start with under 512 MiB.

The limit at first took a member's whole cache to be outside the heap. Without cgo, as in the image, Pebble's half of it is on the heap, and so counted twice. By arithmetic, a full cache of over 62% of the memory would have kept the collector running without pause.
