# Operators' details from the manual

The operators' pages had 20,400 words, and read as a list of exceptions. They now lead with what an operator wants to do, and troubleshooting is in [the runbook](../docs/runbook.md), by status message. The corner cases below left them, since an operator either need not act on them, or is told by the command's own error. They stand as they were published at commit 299ca18c, and are not kept up to date.

## Fronts, moves and stops

- `DIR/cluster.json` lists the cluster's URLs under `find`, `front` and `ingest`. It also gives each process's `role`, `pid`, `dir` and `log`, and the `argv` with which you can restart it.
- A front is *ready* while all of these hold: It can reach a node that is ready. It hears from the catalog, or has the same shard map as that node. It can reach every group that is up, or else most other fronts cannot either. A front that is not ready closes its readers' streams. It answers 503 to requests for the layout and the Oblivious HTTP key, and to relayed requests. A node that is not ready does the same, except that it still serves the layout.
- A repeated Oblivious HTTP request may get 409, and our clients then encrypt and send it afresh.
- A lookup then leaves its zone only if the server there is down, or over 10 ms slower. The cost is more disk reads, unless the nodes cache everything.
- This also gives a replaced node its place back, if its successor is still copying and it has kept its shards.
- A member: A majority of the members. With an archive, also one that can write there, which the command has them try.
- A node: Two of its group's nodes. A replaced or drained node that may have a group's last copy counts as taken from that group.
- The last old worker in an upgrade: No other old process, since new workers wait for those
- A process that is catching up, filling its cache, in trouble or stopping does not count as working, nor does a member that is over 2 s behind the leader. The leader may not stop while it gives a new archive its first copy. A process without `--zone` counts as being in every zone, and an unknown name or zone gets a no.
- It learns the checks' period from whoever keeps asking for `/ready`, and does not wait if nobody does.
- If the name was late, it waits as long again. If it cannot reach its own URL, the wait ends after a minute.
- `content allow` fails for a CID that was never denied, once it has allowed the others, unless you add `--accept-partial`. Repeating it for one that it has allowed succeeds.
- In the header, only the description may contain a hash.

## Members

- New members that list only each other create a separate catalog, and the existing one refuses them.
- The leader's reads keep taking over 0.25 s, or its log queues behind a link of under 0.2 MB/s: Likewise, if another member does better.
- A worker cannot reach the leader, or only its small packets do: It goes through another member, after 2 s or 10 s respectively. If it reaches no member, its `/ready` fails, status names it, and other workers take its chains.
- A member restarts, even with an empty or older disk: It catches up before it counts toward a commit, if need be by copying the table. Until then it votes only for a member whose log is as new as all the others' were.
- A checksum fails, or a disk read fails: The member fetches the damaged log or table again, once another member leads. If a read failed, and no member has led for 20 s, it exits and keeps its files, so that its next start tries them again.
- The table opens with less than it held: The member counts it as damaged, and keeps its files until it has a replacement.
- So a new index answers only once a worker has joined it, and not while any node or worker has another index's data. `hushdex status` names that process.
- Once the index has had its first change, another index's process no longer stops it. If every folder is empty, only an archive can show the mistake.
- Each new or restored catalog gets a random identity, which is stored in every member's folder. Members ignore one that has a different identity. So a wrong `--dir` takes out only that member, and its `/ready` says why. Folders from earlier releases are identified by their cluster ID.
- With two groups, it also lets one answer without the other. If nobody is on call to run it, use an archive. Keep that out of the members' snapshots: one that is rolled back with them vouches for them.
- Some rows are never deleted: those written by release 92966d8, those of rejected and skipped advertisements, and those of removed advertisements that came after a change of signer or a second publisher, or among the 10,000 before a fork. The quota of advertisements bounds all but the first kind.
- A member saves the filter as `FILTER` in the table's folder, and adds to that every 2 s. Leave room on the disk for 2.25 times the filter. The file names the table's files whose keys it has, with their times of last change. A start loads it, and reads only the table's other files. So a filter that is old, damaged or from another table costs time, and cannot change an answer.
- A member whose table is larger than its cache reads a step's old rows ahead, 16 at a time. If `hushdex_catalog_apply_seconds_total` grows by nearly a second each second, applying the log is what limits ingestion.
- The leader keeps the files that it is sending, by hard links, so its disk also holds those that compactions replace meanwhile. If that fills its disk, it lets go of them, and the copy starts again by rows. It keeps the log for that long too. It tolerates a silence of up to a tenth of the time spent so far, and waits ten minutes for a member whose disk hangs. With under 256 MiB free, after a restore with `--reindex`, on a file system without hard links, or before the cluster version has risen, it sends rows at up to 100 MB/s.

## Restoring a backup

- If the backup and the file of `--keep` have different names, as after a first try without it, the command asks which one readers have: add `--expect NAME`.
- Once a catalog has started with that flag, only `hushdex archive detach` lets it do without. If you raised `--outlast` after the backup and have lost every worker's folder, give them that flag too. Check that `hushdex status` says that the index is being rebuilt after a restore. If it does not, the members have created a new, empty index: check their `--dir`.
- A backup made by an earlier release is refused at once if advertisements were awaiting acknowledgement.
- It ignores hidden and denied providers, and publishers that have been silent for longer than `--hide-after` or `--delete-after`. If a worker's note shows that such a publisher had gone further, its providers stay out of answers.
- Every entry that the index had at the backup is back. Postponed entries have been asked for again, since they may have come after the backup. Any that get 404 stay postponed, even if they had come.
- Every worker has reported which publishers it has read, and the restored catalog knows them all. A worker notes each publisher's address in its folder before it applies anything from there, and each removal before it applies that. It hands the chain on if it cannot. So publishers that appeared or moved after the last backup or command are followed again. For a worker that will not return, run `hushdex ingest forget NAME`. A publisher that was listed only in a lost folder goes unnoticed.
- No chain may have given a different result this time. That is possible if, since the backup, it has forked, been rebuilt with `provider reset --forget`, skipped an advertisement, or rejected one under a policy that has become stricter. Repeat every `reset --forget` that the restore has undone, even though on a chain with several providers the first one already satisfies this check.
- If a worker returns after the opening, with a note of an advertisement that a chain has not passed, that chain's providers leave answers until it has. The catalog forgets old advertisements, so a worker that returns much later can hide a provider that lacks nothing. Use `accept-rollback` for that too.
- An acceptance also ends if a worker then notes more of that chain, or if you accept another before this one is read to its head. An order that you gave with `provider import --earlier` needs none.
- The file also records each publisher's address, how far its chain has been read, and any unfinished `provider import`. It does not hold the sealing secret, or the advertisements that you skipped.
- A file is refused if it is from another cluster, if it is older than the backup, or if it differs from the backup and `--reindex` is not given. The backup of a catalog that was itself restored also accepts a file that the first restore should have been given, provided that no command has been run since.
- As a second safeguard, each such command leaves a note in the `--dir` of every running worker, even if the command is interrupted. If a worker has a note of a command that the `--keep` file lacks, `hushdex status` says when and from which machine that command was run, and `catalog open` refuses. Either restore again with that machine's file, or repeat the commands and run `catalog open --accept-rollback`. If the index is already open, as it is after a rollback or a restore without `--reindex`, lookups stop until you do one of these. An interrupted command also leaves the file `admin/orders-unsaved`, until the next command or backup on that machine. Keep it beside `admin/orders`: a restore with `--keep` treats it as such a note, even if another machine's file is newer. Another reindex, or `--until`, inherits a note until its command is restored or its loss is accepted. If every worker's folder is lost too, nothing can detect another machine's lost commands.
- `admin/orders` is protected from overwriting by the same rules as a backup. Where they forbid it, as in a drill or after a rollback, the command writes another file beside it and says so. Give a drill its own copy of the credentials all the same. A drill that uses copies of the members' folders, or the same node addresses, cannot be told from the real cluster.

## The archive

- While it lacks `log/`, as a bare mount point does, the archive counts as away. So does a top-level link, such as `index`, to an empty folder: create a file `.keep` in a new one.
- An archive counts only once most members have found what their leader has begun there, and status names those that have not. A bare mount point that most of them share looks like an empty archive.
- By itself, the leader looks for every part of every copy daily and after an election, but reads a copy only when it is new or is about to replace an older one. The position that it prints may be higher than status shows, since it also counts records that change no answer.
- If the store loses its newest objects, the leader notices within a second or at its next write. It writes them again if it can, with a new copy of the table, and starts any unfinished copy of the entries over. Otherwise changes wait until you detach and attach, and status names the object.
- The catalog tries again every second, and gives up on a request to S3 once no byte has moved for 10 s. An upload gets 2 s more for each MiB, and longer after each timeout. The catalog waits for a folder that hangs, and status says so after 15 s. A leader that alone cannot write to the archive hands over to another member, after changes have waited for 8 to 10 s. One that has begun an attach in a bare mount point does not: mount the volume, or stop that member.
- A node with partial or outdated data gives that up only if all three are up, none has sent it a page for 10 s, and it has read the archived replacement without an error. A node with damaged files keeps them, so empty its folder if all three are damaged.
- One that was archived is acknowledged once it is visible, even if a group has been lost since, because the old catalog may have acknowledged it.
- Do not start copies of the members' folders with the real `--archive`. They cannot add changes to it, mark it as detached or attach to it anew while the real catalog uses it, since members that have all just started give any running catalog 3 s to object. But if the real one is down or detached, they take its place. The real catalog's changes and lookups then stop: stop the copies, detach and attach.
- The restore asks for that, or for `--accept-rollback`, if the archive was detached, or if `admin/orders` has later changes or is of a cluster that was reindexed since. This creates a new cluster, which needs an empty `--archive`. So does `--reindex` from a backup.
- The restore also lists the publishers that appeared or moved later. The new index follows those of new providers by itself, unless a provider had several, or a chain has moved, forked or skipped something. Any other address may be a thief's, so **ask the honest ones to announce again** after step 5. Their later changes are missing meanwhile, removals too. Status lists each as a problem until it has announced, and its chain has passed the original's last head. If it never will, or has forked, end that with `hushdex provider accept-rollback PROVIDER`, deny the publisher, or revoke it if the new index allows it.
- It copies the table once the log since is over 256 MiB and twice the table's size, counting 32 KiB for each object, and at least daily. It deletes an old copy only after it has read a new one back.
- If a node stores nothing for 15 s, another writes its piece too. A copy goes on through elections and shard moves. The leader reads all of it before it counts, and again before an older copy is deleted. The next leader goes on with such a reading. Every node that is restored reads all the log since the copy, not only its own share.
- A damaged copy replaces no other. While the history may need a copy whose manifest is unreadable, nothing is deleted.

## Listeners, settings and a takeover

- Connections: The least of 32,768, three quarters of the limit on open files, and one for each 128 KiB of memory: The server closes the idlest connections of the addresses that have the most. It ends a request only if its address has over eight connections, and otherwise new connections wait. A `--trusted-proxy` counts as 32 addresses.
- Buffers for requests and unsent answers: 256 MiB, or an eighth of the memory if that is less: The server closes the connections of an address that holds over half, then those that have held the most for the longest without reading, and then those of the addresses that hold the most. A relay or gateway also makes room for a new answer by closing connections of an address that holds over twice what the new answer's address would.
- Large answers: Three quarters of those buffers. An address gets no more once it holds as much as is still free.: The server closes connections that have read nothing for 0.2 s. If that is not enough, the request gets 429.
- A request's header: 8 KiB: 431, or 414 for a long target. A header of over 64 KiB ends an HTTP/2 connection.
- Time: 10 s for a handshake or to send a request, 30 s without reading any of an answer, and 2 minutes idle: The connection is closed, or only the unread stream if others are in use. The server's own delays do not count.
- A spare is expected until you forget it, or for an hour if it has left a group.
- A value means what it would on the command line. So `zone: 010` is the zone `010`, a time needs its unit, a relative path starts at the working folder, and an empty variable is an empty flag.
- A restore with `--until` undoes later changes, except one that closed the index, or unset `open` while it was true.
- Loading 16 million hashes from 420 providers at full speed worked with 512 MiB for each process, of which a node used up to 481.
- When a reader's rate jumps, each server may grant it the whole floor or cap for about 5 s. That also carries it over the loss of a server. Without the catalog, servers go by the last counts that they heard, so a reader that was within its limits may have all of them at each.
- For those the worker first searches the chain back from its head, and it remembers 262,144 advertisements. If more are missing, rebuild the provider. The search cannot reach an abandoned branch, or pass an advertisement that both lack.
- If the list names an advertisement that its publisher has abandoned, the chain may show as `unfollowed`. Its content still comes from the head that the publisher serves.
