# Taking over from a running storetheindex

## The problem

`provider import` took only a list of providers. Content that publishers had lost did not arrive, although the old indexer had it in its CAR mirror. The policy had to be typed again, and a provider that turned up later announced only to the old indexer.

## What the source says

Formats were read in storetheindex cc1435b9. Its commit f66194e7 was built without its relayx store and load commands, and `TestTakingOverFromTheRealStoretheindex` runs against that, if `$STORETHEINDEX` names it. That covers its folder, its HTTP server, its config file and its list. `SignersForProvider` is newer, so it was checked only against the source.

Four things were not as I had assumed:

- **A mirror is not a copy of a chain.** It has no removals, no advertisements without entries, and none whose context was already removed. So it cannot replace a publisher, and a chain that is pruned at a removal stays pruned.
- **Files are named by advertisement, not by block.** A chunk is found only by reading its advertisement's gzip stream from the start.
- **A folder spreads its files over subfolders, and its HTTP server does not.** `.filestore-config.json` says how. Workers ask every kind of mirror for that file, so a folder behind any web server works too.
- **`Allow` and `Publish` are true if they are left out.**

## Choosing between the publisher and the mirror

| Option | Outcome |
|---|---|
| The mirror only after the publisher has failed | Gains nothing from a slow publisher. Not built. |
| The mirror first | A slow or hung mirror would delay every new advertisement. Not built. |
| Both, always | Doubles the requests, and each cancelled one costs a connection. Not built. |
| The last winner first, and the other after twice its own last time | Chosen. Advertisements and entries each have their own winner. |

A loser that is cancelled has no time of its own, so the time that it was given counts as a lower bound. Without that, a publisher that was once quick would be asked for every block.

The table has the time from announce to acknowledgement for 100 advertisements of three chunks each. A proxy added the latency to go-libipni's publisher. The clusters had three nodes, on four cores of a busy machine, and ran in turn.

| Added latency | No mirror | A folder with every file | An empty folder |
|---|---|---|---|
| 80 ms | 9.17, 9.09, 9.16 s | 0.17, 0.15, 0.22 s | 9.17, 9.13, 9.17 s |
| None | 0.09, 0.08, 0.16 s | 0.22, 0.09, 0.18 s | 0.19, 0.09, 0.19 s |

The last row is within one round of publication, 125 ms, so it shows no more than that any cost is small. No distant mirror was measured.

## Reading a file

A download is kept open between an advertisement's chunks, or an advertisement of n chunks would cost n²/2 of them. It also outlives a caller that gives up, so a mirror that starts late in a large file catches up. go-car's reader allocates each block before its CID can be seen, so the worker passes over sections itself, and reads only the wanted one, within the budget for publishers' answers.

## When the mirror cannot be read

A publisher's 404 can postpone entries, or mark a chain as pruned. If the mirror is down, that 404 becomes a plain failure, and the chain waits. A damaged file counts as absent instead, since asking again would not mend it.

At first a 403 counted as absent too, because a public bucket that cannot be listed gives it for a missing file. But a server whose access rules had changed then made every chain give up its mirrored entries, and an empty mount point did the same. Neither says anything of the file, so both now make the chain wait. The price is that behind such a bucket a chain also waits at entries that are really gone. A wrong URL that answers 404 to everything still cannot be told from an empty mirror.

## Entries without their advertisement

For postponed entries and refetches the catalog keeps only the link to the entries. Adding the advertisement's CID would grow a row that exists once for each context, to serve a passing need. So the worker searches the chain once the publisher has failed, and keeps a bounded map.

The first search stopped at the newest advertisement with those entries. A provider that had advertised them again, after the mirror was last written, was then stuck in a reindex. So the search now goes on while the mirror lacks the file, and of several advertisements it keeps one that the mirror has. Entries that nobody has therefore cost one walk of the whole chain.

## The policy

An imported policy must permit nothing that the file forbids. storetheindex can let a key sign without serving, and Hushdex cannot, so such a signer is reported. A named signer under the default `Publish: true` is imported, since the file permits both for that pair.

## Following the list

The list becomes announces in the worker, and not commands with the admin credential. So it can grant nothing. An advertisement is announced only if this index does not know it, or waits at it. The other indexer is often behind, and an announce of an old head tells the index that the publisher has gone back.

The follower remembers what it has announced, so a publisher that the index forgot, after a day without a head, was at first never announced again. Repeating each announce hourly would mend that, but would also keep marking a chain as `unfollowed` while the list names an abandoned branch. So each pass asks which publishers the index knows, and repeats only the others.

## The gateway

Several fallbacks are asked in order, not at once, since each sees the CID. That needs the gateway to tell an empty answer from a full one, which it does from the first 512 bytes. Private addresses are dropped from fallbacks' answers too, a token at a time, so a stream stays a stream.
