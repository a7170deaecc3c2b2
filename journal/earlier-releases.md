# The releases' full notes

The changelog had 10,700 words, most of them about releases that nobody upgrades to any more. [It](../CHANGELOG.md) now keeps the steps that an upgrade still needs. These are the notes as they were published at commit 299ca18c, or for 7273c2bc at that commit, and they are not kept up to date.

## 7273c2bc

### Added

For operators:

- [Rolling upgrades](../docs/operations.md#upgrades), and [`can-stop`](../docs/operations.md#stopping-processes), which says whether some processes or a zone may stop. A node or front that gets SIGTERM goes on answering until its balancers have noticed.
- [Settings](../docs/settings.md) from a file or the environment, `--check`, JSON logs, and `hushdex settings` for those that the whole cluster shares. More commands take `--json`.
- [A Helm chart](../docs/kubernetes.md), [a production example](../docs/production.md) and [a runbook](../docs/runbook.md).
- [Machines of unequal size](../docs/operations.md#capacity). Every `group` command takes `--dry-run`, and refuses a change that would not fit. Status shows the days until a node is full.
- [Readers' keys](../docs/readers.md), for floors, caps and a private index.
- [Taking over from a running storetheindex](../docs/takeover.md), with its CAR mirror, its policy and its list of providers.
- `provider allow-publisher --serve-only`, for a host that serves a provider's advertisements without signing them.

For readers and providers:

- [A local copy](../docs/copy.md) of the whole index, which hides every lookup from the operator. A gateway can [keep one itself](../docs/gateway.md#with-a-local-copy).
- An index has [a name](../docs/client.md#one-index-for-life), which readers take as `--expect` or in a named pin. Older readers cannot read such a pin.
- A gateway takes [a list of trusted providers](../docs/gateway.md#only-the-providers-that-you-trust), `--public-addrs`, and several `--fallback` URLs.
- Each ingest URL serves [a page](../docs/providers.md#is-it-indexed) that says whether content is indexed, and why not. It also serves storetheindex's `/stats`, and the TypeScript client as `/hushdex.js`.

### Faster

[Performance](../docs/performance.md) has the figures.

- A relayed lookup costs a front about half the CPU on x86-64, and a gateway's takes an eighth of the bytes.
- Busy clients [hold the providers' records](../docs/client.md#the-providers-records), which about halves their answers.
- A node whose data does not fit in memory reads the disk about a seventh less often, but its cache takes longer to refill after a restart.
- A busy node with one core needs up to a tenth less CPU, but its lookups take 2 to 4 ms longer.
- Thousands of busy chains no longer overwhelm ingestion, or delay a quiet one. Workers need under half the CPU for repeated entries, and up to 64 MiB more memory.
- A quiet catalog member no longer rewrites up to 570 MiB of its table every eight minutes.
- A member's table takes 240 bytes a context, in place of 354. A member is at full speed within seconds of a restart, and a new one [copies the table as files](../docs/catalog.md#copying-the-table).

### Fixed

[The journal](bugs/README.md) has every fix. These lost content or gave wrong answers:

- Under `skip-missing`, a cache or a misrouted server could have entries or removals skipped for good.
- After a reindex or `restore --until`, a second publisher's old advertisements could remove acknowledged content, or bring back removed content.
- After the members were rolled back, replaced nodes could give stale answers, and the catalog could acknowledge advertisements that a newer disk then lacked.
- A reader could take a drill for the original, and say that nobody had acknowledged content.
- go-libipni's reader could say "nobody" if a server had too many connections, a worker lost large packets, or nodes restarted just after a removal.
- `publish` could unlist content if one replacement overrode another, or if it was given an unfinished download of a CAR file.

These cost privacy or availability:

- Readers ignored `ALL_PROXY`.
- Logs and errors showed the passwords of URLs. A password in `--url` also went to readers, and is now dropped.
- The manual said that an operator can name 43% of single lookups. One who knows the roots of files [names 88%](../docs/privacy.md#what-a-prefix-adds).
- Servers could be killed in a small container. They now [size themselves to their cgroup](../docs/settings.md#memory-and-cpu).
- In an overload most answers were late, and a node with an uneven disk refused most lookups.
- One silent name server could stop a cluster or a relay.
- A block that could not be decoded stopped its whole chain, and workers that disagreed on `--open` stalled new providers.

## After ab2859b0

### Added

- **Settings.** Any flag of a server can come from `--config FILE` or a `HUSHDEX_*` variable. `--check` checks them without starting, and `--log-format json` makes the log JSON. Operator commands take `HUSHDEX_CATALOG` and `HUSHDEX_CREDENTIALS`. The manual has a production example and every flag.
- `hushdex settings` keeps `open`, `poll`, `hide-after`, `delete-after`, `replace-after`, `log-budget` and `archive-history` in the log, and changes them without a restart. Until then the flags count, and status names processes that disagree.
- **A Helm chart,** in `deploy/helm/hushdex`.
- A cluster can take over from a running storetheindex: `ingest --car-mirror` reads its CAR mirror, `provider import-policy` its config file, and `ingest --follow-indexer` its list of providers.
- `gateway --public-addrs` drops private addresses from answers, and `--fallback` can be repeated.
- Readers' keys. `hushdex reader` gives a gateway or relay a floor that holds in an overload, or a cap, and can make an index private. Commands take the key from `HUSHDEX_TOKEN`, and the clients as `Token` and `token`.
- **`hushdex can-stop`** says whether it is safe to stop some processes or a zone, and can wait until it is. Members, workers and exporters take `--zone`, and status names a zone that has a majority of the members.
- **Unequal machines.** Groups get shares by their disks' sizes, or by `node --capacity-mib`. Every `group` command takes `--dry-run`, and refuses a change that would not fit. Spares are chosen by their room, `group drain` takes several groups, and `group cancel` also ends a replacement that is still being copied. Status shows free space and the days until it is gone.
- A node or front that is told to stop fails `/ready` and goes on answering until its balancers have noticed, for up to 20 s, or for `--stop-delay`. After a start, status waits until the name in its URL leads to it.
- `provider list`, `provider status`, `catalog history`, `catalog small-contexts`, `archive log`, `inspect` and the dry runs of imports take `--json`.
- An ingest URL serves a page that says whether a provider or an advertisement is indexed, and why not, and that looks content up privately. It also serves `/explain/{id}`, storetheindex's `/stats`, and the TypeScript client for direct lookups as one file, `/hushdex.js`. The package has the whole client in `dist/hushdex.bundle.js`.
- That page, `provider status` and the metrics name the cause of a chain's delay.
- Busy Go and TypeScript clients hold the providers' records once the cluster version has risen, which about halves their answers. This is protocol 6, and `hushdex_lookups_naming_providers_total` counts its answers.
- **A local copy.** `hushdex copy` keeps the whole sealed index and answers lookups itself, so the index learns nothing of them. It follows `hushdex export`, which `up --export` also runs. An exporter waits until the cluster version is 7.
- An index has a name, which `status` and `up` print, and which an upgrade does not change. Readers take it as `--expect`, or in a named pin (`hdx2.…`), which older readers cannot read.
- Status shows the cluster version, and each process's in a last column and under `upgrade` in `--json`. `hushdex catalog raise-version` ends an upgrade without the processes that are down.
- `gateway --copy-from` keeps a local copy in its own process. With any copy, `--fallback` needs `--allow-fallback-leak`, and `--index` may name only copies. The Go client has `Sources` and `AskSources`, and the lab `bench copy`.
- `gateway --providers FILE` returns only the providers that you list, at the addresses that you give.
- `provider allow-publisher --serve-only` lets a publisher serve a provider's advertisements without signing them.
- The lab repeats and reports void steps, and one stall no longer ends its search. It has the benchmark `lookup-real`, and `--real-records`.

### Faster

- Thousands of busy chains no longer overwhelm ingestion, and a quiet chain does not wait behind them. Announces share steps once the cluster version has risen, and one that is accepted stays `queued` while its chain lags. The lab has the benchmark `many-chains`.
- A catalog member saves its table's filter, so it ingests at full speed within seconds of a restart. It reads old rows ahead, and runs up to four compactions. `hushdex_catalog_table_filtered` and `hushdex_catalog_apply_seconds_total` are new.
- Once the cluster version has risen, a new member copies the table as files, without the limit of 100 MB/s. The lab's `big-catalog` measures both.
- A member's table takes 240 bytes a context, in place of 354 for the same uploads. Members no longer read all of it to find what they can delete.
- A node whose data does not fit in memory reads the disk about a seventh less often, because it caches the smallest buckets. Its cache takes longer to refill after a restart.
- A relayed lookup costs a front about half the CPU, and the Go client much less, on x86-64 with AVX2 or AVX-512 IFMA. A relay needs a third less for gateways.
- A busy server with one core works in longer passes. A node then needs up to a tenth less CPU, and its lookups take 2 to 4 ms longer. Nodes that share cores change their priority together, so that none starves another.
- Each gateway and front keeps a hot key at one replica, so that replicas get fewer messages for it.
- Beside lookups, workers need under half the CPU for large advertisements that repeat earlier ones, and up to 64 MiB more memory. Ingestion's bursts are lower.

### Fixed

- A catalog member that was restarted while its table had a compaction due took half a minute or more to come back.
- In a small container, garbage could get a worker killed, and a node or front could be killed at its start. Every server now sizes itself to its cgroup, and lowers a `--cache-mib` that does not fit.
- If only some workers had `--open`, new providers stalled while status said `Healthy`.
- A node with many cores stalled for a second or more when lookups rose after a lull.
- When a front with thousands of apps stopped, a busy server took their new handshakes too slowly, and some lookups timed out.
- In an overload, lookups waited unseen for the disk and in gateways, so that most answers were late. More are now in time.
- Privacy said that an operator names 43% of single lookups. One who knows the roots of files names 88%. `bench privacy` now plays that operator, and its `what` is a list of models.
- A reader could take a drill for the original, and say that nobody had acknowledged content.
- Nodes that had been replaced could give stale answers once the members were rolled back to their time.
- A catalog that was still waiting to learn whether it had been rolled back acknowledged advertisements, which a newer disk then lacked. No alert paged for that wait.
- One silent name server could stop a cluster whose processes go by names, or a relay.
- A node whose disk took an uneven time over its reads refused most lookups as overloaded.
- In a small container, a node's garbage could take it past the memory limit.
- A new cluster could ask for more nodes when enough were up.
- `deploy/haproxy.cfg` notices sooner that a server is back.
- Under `skip-missing`, a cache, a misrouted server or a stranger's relay could have entries or removals skipped for good.
- A long link in DAG-JSON, or a later block of entries that could not be decoded, stopped its whole chain. An extended provider without a peer ID rejected its whole advertisement.
- Repeating `provider skip --ad` or `accept --ad` failed.
- A short or repeated `provider import` could exit with 0 while nodes still refused lookups. During an import, `/ready` blamed changes that the catalog lacks.
- After a reindex or `restore --until`, a second publisher's old advertisements could remove acknowledged content, or bring back removed content or old addresses. A worker's late note of a removal could be ignored.
- A replacement that overrode an unfinished one could unlist content that both had, if the index was down or behind, or the folder had been restored.
- `hushdex publish` took longer as its folder grew, since each run listed every block and read up to 128 MiB of packs.
- An unfinished download of a CAR file could pass as whole, and so withdraw content.
- `hushdex publish` and `publisher` let caches keep blocks, and answer identity CIDs. `publish` no longer says that nobody has named an advertisement that it has announced.
- Readers ignored `ALL_PROXY`, and opened no stream through a `socks5h` or `https` proxy.
- A server with too many connections closed a slow client's new ones first, so go-libipni's reader could say "nobody".
- Both clients and the gateway's filters know `transport-filecoin-piece-acl` by name, where they showed `0x922`.
- Every response has `Date`, and the gateway's have `Vary`. A bad `Host` gets 400, an unknown version of HTTP 505, and a long target 414. A WebSocket says why it refuses a version or a text frame.
- `/metadata` forgot recent removals if nodes restarted, and stalled if a drained group was switched off at once. Removals now leave tombstones in the log, except while a group's disks are nearly full.
- While a worker lost its large packets, go-libipni's reader said "nobody", or was refused.

## ab2859b0

This release fixes bugs, among them some that lost data or gave wrong answers. If you ran 949f21bb, check your data.

### Upgrading from 949f21bb

Old and new processes cannot talk to each other, so **the whole cluster must restart, and lookups fail meanwhile.** Released clients keep working, and no command or flag has been removed.

1. With the old program, run `hushdex catalog backup FILE`, and copy `admin/orders`.
2. If you have an archive in a bucket, give the nodes permission to list it.
3. Stop every process, and start each with the new program on the same folders and addresses. Nothing is ingested, and commands about providers or content are refused, until every member runs it.
4. Do what `hushdex status` says until it is `Healthy`. It may ask for `group mend`.
5. Look in `provider list` for chains that name `provider accept`. Ask each provider whether that head is its newest, and then run the command.
6. Take a new backup, and run `hushdex archive verify` if you have an archive.

949f21bb cannot open upgraded folders or backups. To go back, restore the files from step 1 with `--reindex`, which undoes every later operator command. If the workers keep their folders, lookups are refused until you repeat those commands and run `catalog open --accept-rollback`.

### Breaking changes

#### For operators

| Change | What to do |
|---|---|
| A new cluster answers only once a worker has joined, and not while a node or worker has another index's data. | Start a worker before you wait for `/ready`. To start afresh, empty the workers' folders too. |
| If most members restart while too few nodes have kept their data, and no archive shows that the log is whole, lookups wait. Spares do not count. If nodes are missing, a worker may be needed too. | Start the other nodes and a worker, or run `catalog trust`. |
| `catalog add` and `replace` wait until the new member has caught up. | If one is interrupted, run it again. |
| `provider unlist`, `catalog remove` and `catalog replace` fail for a name that the index has never known. | Correct the name. A repeat still succeeds. |
| `catalog replace` fails if the new address is a member already. | Use `catalog remove`. |
| Every role makes all in its `--dir` private to its user. | Run backups of those folders as that user. |
| A worker syncs a note of each removal before it applies it. If no worker can write, removals wait. | Give workers a sound disk with some room. |
| A member whose reads have failed exits after 20 s without a leader. So does one that lacks the memory, descriptors or permission to read its files, which it now keeps. | Have a supervisor restart it. |
| `provider skip` refuses to skip an advertisement that cannot be read, since that loses the unapplied ones before it. | Add `--drop-earlier` if you mean that. |
| `provider reset --forget` goes back to an old head only if the publisher announces it again and serves it past caches. | Otherwise run `provider accept`. |
| `provider quota` keeps the limits that are left out, and refuses 0. | Add `--reset` to restore their defaults. |
| `provider revoke-publisher` fails for a right that was never given. | Give the provider's ID first. |
| `provider import` exits with 1 unless the index is ready for readers. An index that was empty refuses lookups until then. | Give `--earlier`, or `--earlier none`. `catalog open` opens it sooner. |
| `content deny` and `allow` fail after applying a denylist with rules that an index cannot apply. So does `allow` for a CID that was never denied, or that an earlier release has already allowed again. | Add `--accept-partial`. |
| `credentials retire` fails while an expected process is down, and for an hour after a spare has fallen silent. | Start it, or add `--force`. |
| `group cancel` is refused while the move's target may have the only copy of a shard. | Start the old group's nodes first. |
| After a reindex, a new worker no longer stands in for a missing one. | Start the old one, or run `ingest forget NAME`. |
| After `catalog open --force` without a worker, a provider leaves answers if that worker's notes, or a late chain, show that it may have removed content. | Do what `provider status` says. |
| After a late permission, advertisements that were rejected before a missing one was skipped wait, since the chain may have abandoned them. | Ask the provider, and run `provider accept` or `provider skip`. |
| After a reindex, `catalog open` refuses if an import was unfinished. Any restore from a backup stays closed if `admin/orders-unsaved` shows that a command was killed. | Finish the import, or add `--force`. Repeat the command, and add `--accept-rollback`. |
| After `restore --until`, `status` exits with 1 while it leaves a chain out. | Have the publisher announce its later head, or run `provider accept-rollback`. |
| A restore fails if another takes the archive over meanwhile. | Restore on one member only. |
| A new archive counts only once most members can read it. | Give every member the same `--archive`, and access to it. |
| `archive verify` exits with 2, not 1, if the store cannot be read. | Alert on both. |
| `archive verify` and `status` exit with 1 while some of `--archive-history` cannot be restored. | Put the object back, wait, or lower that flag. |
| After `archive attach`, changes wait for the first copy of the table. | Attach at a quiet time. |
| The leader reads each copy of the entries back from the archive, two or three times a week. | Allow for that traffic. |
| Only an archive's top-level folders may be symbolic links out of it. A link to an empty folder counts as not mounted. | Use mounts for deeper ones. Create a file `.keep` in a new target. |

#### For readers

| Change | What to do |
|---|---|
| A gateway with `--relay` keeps no copy of the records by default, since the index could mark it by stalling that download. Its answers take about eight times the bytes. | Give `--records-mib` to keep one. |
| With `--records-mib` or `RecordsBytes`, relayed lookups wait for the first download, and fail if they need records that do not fit. So does `/ready`. | Leave it out. Or give room for all the records, and wait for `/ready` after each start. |
| A reader with several relays and no pin accepts no answer until over half of them have answered. | Give it a pin, or a third relay. |
| A reader with several find URLs gives no answer until over half of them have answered, or are named by the index. So it cannot start with one of two balancers down. | Give it a third URL, or set the fronts' `--url` to the balancers'. |
| Relays now make a reader's retries, which hides them from the index. A frozen relay holds its lookups for 3 s, not 1. | Upgrade the relays first, and then the clients. With several relays, keep a timeout of at least 5 s. |
| The Go client refuses bytes that are no multihash. As text, the TypeScript client refuses a bare multihash with an unknown function, or a digest under 16 bytes. | In Go, pass `cid.Hash()`. In TypeScript, pass a CID. |
| In format `ipni`, `/encrypted/` answers 503 for content that has providers while any group is out of reach, or a worker's URL hangs. That includes a dead worker's, unless its successor has the same URL. | Restart them or mend the network, or run `ingest forget NAME`. |
| It answers 501 for a context that has its own extended providers and an ID that is not UTF-8. | Use the gateway for such content. |

#### For providers

| Change | What to do |
|---|---|
| A fork or a new chain waits for proof of its address, unless no other address has ever served the publisher's head. | List the address in the advertisement, or ask the operator to run `provider accept`. |
| Under `skip-missing`, an unconfirmed address's 404 counts only if every other address that has served a head agrees. No 404 counts from a server that gives one to a POST for a block that it has, or that a cache may be answering for. | List the address in the advertisement, answer a POST with 405, or ask for `provider skip`. |
| In a rebuild or reindex, a worker may also ask for the head with an empty POST. | Nothing. A server may refuse it. |
| A reindex waits for a cached head whose `Age` is from before the restore. | Purge it from the cache. |
| `Wait` reports a replacement as superseded if advertisements that the folder lacks have ended it. | Check the context, and replace it again. |
| While the index is down, `hushdex publish` adds or replaces nothing without `--protocol`, and `Publisher.Metadata` fails. | Give `--protocol`, or run it again. |
| A folder that was restored from before an interrupted replacement no longer advertises the old content again. It keeps and names the `replacing-…` context. | Replace or remove the context. |
| Packs have format 2, which 949f21bb cannot read. A folder turns to it when a service calls `Run`, a process saves over 64 advertisements, or a pack fills. | Upgrade a service together with the command that shares its folder. If an old program then says to restore a pack, upgrade it instead. Copy packs whole, and not with `rsync --append`. |
| A folder that lacks a pack or its `head` no longer opens. | Restore the file that the error names. If it is the newest pack, the error also says how to go on without it. |
| `Publish` may return `*UnknownOutcomeError` after a disk failure. | Publish again, or remove the context. |
| For a replacement, `Receipt.Ad` is the advertisement with the content, and `Wait` lasts until the old content is gone. | Allow for the longer wait. |
| If another index takes the ingest URL, `Publish` saves the change, and `Run`, `Wait` and `Settle` report the `*Disclosure`. | Give `ShareChain` or `--share-chain` for a new index, also one made by `import`. |
| In a list of hashes, a row with more cells than its header is refused, unless the hashes are in the first column. | Quote cells that have commas. Put `# ` before a title that reads like a header. |
| A CARv2 whose blocks end in zeros must hold its whole DAG. | Download it again, or add `--partial`. |
| What an interrupted replacement has listed counts against the quota until the next one's second stage. | Finish the first, or ask for a larger quota. |

### Added

`publisher.UnknownOutcomeError`, `ErrOlderCopy`, `ErrUnasked` and `Change.Prepare`; `PassedOver` in `/providers`, and `Recounting` in its lists of contexts; `client.ErrClientBusy`, `ErrNotMultihash` and `Client.ProbeAsync`; `provider accept --ad`.

### Fixed

The journal has the details, and the next section the bugs that did lasting harm.

- **Wrong answers that passed.**
  - go-libipni's reader said "nobody" while a group was down, a worker hung, its server was cut off or the index was overloaded, and after many removals. It also kept old addresses, and missed some extended providers.
  - Readers said "nobody" when the right relays were slow, for input that was no hash, during an import, and after a restart on unmounted folders.
  - An old site answered again once its successor had detached and attached the archive.
  - A reader with several relays or find URLs could get another index's answers.
  - A second `--replace` unlisted what an interrupted one had added, until its own entries were in.
  - A reindex could open at a cache's old head, or with an import unfinished. A second one forgot that the first had undone a takedown.
  - A restore could take back acknowledgements that had waited for a group. `--until` obeyed commands that the index had refused.
  - A node that woke from a pause answered after hearing of later changes. `/metadata` could give replaced metadata after a denial.
  - A publisher's `Retry-After` counted as silence, and moving content could vanish after a late permission.
- **Crashes and hangs.**
  - A node could crash as it started under load, and a log that was not read stopped any role.
  - Late permission for two publishers of a long chain choked the catalog, and passing read errors on all members stopped it.
  - All changes could wait behind a spare in a dead group, a leader that alone could not reach the archive, a large `content allow`, or the log that was kept for a group that had recovered.
  - A slow or distant node never regained its lease under steady ingestion. A node that could not write stalled a move, and a full group could not always be relieved.
  - An overload of lookups cost nodes their leases, and stalled ingestion. Lookups now pause for the log, so up to a third fewer are answered then.
  - A hand-over between failed groups, or a death during `catalog replace`, held up all changes. A slow leader, and a node with a dead or hung disk, were not replaced.
  - Lookups could be refused throughout an outage of the catalog, or end while a new leader waited for a follower. A panic in a queued request ended the process.
  - Slow, cut or damaged downloads ended a restore, and a hung mount stalled a copy. Renewed S3 credentials were not read.
  - Lookups did not follow nodes to new addresses while changes waited. `--until` refused an original that got a command meanwhile.
  - Repeating `front forget` or `ingest forget` failed, and an only member could not be replaced.
- **Providers and readers that did not get through.**
  - Repeats used up the crowding quota, and random metadata the classes. Run `provider reset` for a chain that repeats have stopped.
  - One block in over 40,000 contexts stopped a chain. The limit is now about 2 million. A conversion to small contexts could overfill a crowded bucket.
  - Mirrors could make a removal wait for the operator, or keep a provider out of a reindexed index. `x-gzip` stopped a chain.
  - One address could hold nearly all of a server's buffers, and some legal HTTP ended a connection.
  - Chains stalled on a narrow uplink, at a slow new address, and in a list or rebuild while the provider kept publishing. Gossiped announces were dropped in a burst or an outage.
  - `Add` waited for the index and for `hushdex publish`, and `Run` finished no replacement. `hushdex publish` timed out beside a busy service.
  - Readers kept a relay that had no working front, and a gateway's copy of the records failed on a narrow link.
- **Leaks.** Retries could show the index which relayed lookups were one reader's. An outgrown pin lost its padding, and a busy service gave its chain to another index at its URL.

### Did 949f21bb harm your data?

| If you | Do this |
|---|---|
| Restarted members after "cannot write the log" | Upgrade before their machines next reboot. The start writes again what the disk lacks. |
| Gave a member a `--dir` that other users could enter | Assume that they could read the sealing secret and the denied CIDs. |
| Ran `group cancel`, or had read errors as nodes started | If status names a group that has no complete node although its nodes are up, restore it from the archive, or reindex. |
| Have an archive | Run `archive verify`. The leader also finds a copy that lacks parts by itself, and makes another. Delete any `index/` that was left in a bare mount point. A `log/` there has confirmed changes that the archive lacks. |
| Ran two backups to one file at once | Take a new one, since the older may have won. |
| Made an index with `--until` | The first line of `archive log` says how far back its history goes. Repeat any later `unlist`, lower quota or `quota --reset`. |
| Ever restored, reindexed, rolled members back, started from one surviving member, or saw an operator command fail | Compare `content list` and `catalog history` with your own record of takedowns. Ask providers to announce again, and run `provider reset --forget` for one whose removed content shows. |
| Took content down from a table with two columns of CIDs | Check in `content list` that the right column was read. |
| See `forked` in `provider list` | Ask the provider whether it forked, since a stranger or a malformed block could cause that. `provider reset --forget` repairs it. |
| Ran `reset --forget` or a reindex for a publisher behind a cache | If its `Head` is older than the publisher's, run `provider reset --forget` again. |
| Used `provider skip` or `skip-missing` | Look for `Gap` in the chain's status, and for advertisements that read `skipped`. A rebuild tries them again. |
| Publish with the command or the package | Compare `hushdex publish --list` with your own records, above all if the folder was ever damaged or restored, or the index was reindexed during a replacement. A run without `--context` names skipped replacements, and removes stray `replacing-…` contexts. |

## 949f21bb

### Upgrading from f9691e9

Old and new processes cannot talk to each other, so **the whole cluster must restart, and lookups fail meanwhile.** Released clients keep working, and no command or flag has been removed.

1. Check that you have the disk and memory.
2. With the old program, run `hushdex catalog backup FILE`, and copy `admin/orders`.
3. Stop every process, in any order.
4. Start every process, or `hushdex up`, with the new program on the same folders and addresses.
5. Wait until `hushdex status` says `Healthy`.
   - **Nothing is ingested, and commands about providers or content are refused, until every member runs the new program.** So start any missing member, or remove it. If one of three is lost for good, the other two need `--gone` to start.
   - Changes also wait up to 40 s if any node has moved or been rebooted.
   - If the old release was in the middle of rereading a provider's chain, that provider stays out of answers until a rebuild has finished the job. `provider status` says if the rebuild needs you.
6. Take a new backup.
7. Update your copies of the files in `deploy/`:
   - Load `alerts.yml` again, and adjust your own queries.
   - Install `hushdex@.service` again. It now lets nodes raise their priority.
   - Add the new `hushdex-streams` upstream (nginx) or `streams` backend (HAProxy), and list your servers in it.

**To go back,** restore the files from step 2 with the old program and `--reindex`, since it cannot open upgraded folders or backups. **That undoes every later operator command, including takedowns,** so first save `content list`, `provider list` and the pin. If the workers keep their folders, f9691e9 refuses lookups until you have repeated those commands and run `catalog open --accept-rollback`. Earlier releases have no such safeguard.

### Breaking changes

#### Disk and memory

| Change | What to do |
|---|---|
| The upgrade converts contexts of up to 16 hashes to small contexts, in the background. Each of their entries takes about 145 bytes more, and each context takes 150 bytes less on every node. | Check the nodes' free space. The conversion waits while any node is down or short of room, and status shows its progress. If you have over 2 million contexts, run `catalog small-contexts auto` afterwards. |
| Members keep up to 8 GiB more log while a group is degraded. | **Give each member 8 GiB more disk,** or lower `--log-budget`. |
| A member uses up to a quarter of its machine's memory as cache. | Set `catalog --cache-mib` if it shares the machine. |
| Providers' changes wait once most members have under 1 GiB, and under a sixteenth of their disk, free. | Keep more than that free. |
| A chain's default quota rises from 100 million advertisements to 1 billion, not counting those dropped after a removal. A worker may spool 2 KiB for each, in place of 8 GiB in all, but never more than twice what its disk still has free. | If any provider may publish to your index, lower that quota. |
| A node uses up to two Linux AIO contexts of 256 events for each core, plus one. | Raise `fs.aio-max-nr` if many nodes share a machine. |

#### Operator commands

| Change | What to do |
|---|---|
| **`provider reset` no longer drops or hides anything.** It only fetches the entries again and recounts them, and it returns at once. | To drop an abandoned branch, or content that the publisher no longer serves, use `reset --forget`. |
| **`provider reset --forget` serves the old content until it has finished.** It rebuilds the provider in a hidden copy, and then swaps that in. If the command times out after `--wait`, the rebuild continues. | To hide the old content, run `provider deny` first. Leave room for both copies. `reset --cancel` stops a rebuild. |
| A rebuild ignores `skip-missing`, and waits if publishers that alternated would now give other answers. | Use `provider skip PUBLISHER --ad CID` for what is missing, and `--accept` for the differences that it lists. |
| Moving a shared chain back to an older head affects all its providers. | Name them all in one `reset --forget`. |
| **`skip-missing` skips only a provider's first missing advertisement.** It skips missing entries as before. | Run `provider skip` for further ones. |
| After a missing advertisement is skipped, a new publisher or chain of that provider waits, since it could be a lagging mirror. Rarely, so does a mirror that takes over after a superseded advertisement. | Run `provider accept`. |
| `provider allow` and `allow-publisher` no longer reread chains. They fetch only the rejected advertisements, unless a later one was applied. The provider's new advertisements wait behind those. | If one cannot be fetched, run `provider skip` or `revoke-publisher`. |
| **`--delete-after` deletes only entries.** The provider keeps its contexts and skips, and stays in `provider list` as `hidden`. If it returns, all its content appears at once, and entries that are gone are marked `skipped` and retried. | Expect such providers in scripts that read the list. |
| **`catalog open --force` leaves out any provider whose chain has not caught up,** since it could show removed content. Its chain is `waiting` meanwhile. | Wait, or run `provider accept-rollback`, which replaces `provider skip` for this. |
| `catalog open` refuses until every known worker has reported. | Run `ingest forget NAME` for a worker that will not return. |

#### Behaviour in failures

| Change | What to do |
|---|---|
| Without the catalog, a node needs a majority of a panel of up to nine nodes, in place of its own whole group. With six nodes, that is four. A group that is cut off from both stops answering within 2.5 s. | Restart no node while the catalog is down. |
| If most panel nodes stop responding at once, changes wait for `--outlast` plus 10%, and so do `catalog replace`, `add` and `remove`. In a cluster of three nodes, losing two is now enough to cause this. | If those processes have surely ended, run `catalog ended`. |
| After most members and nodes restart together, lookups wait for a majority of the nodes in half of the groups. One group used to be enough. A cluster of two groups needs both. | If one of two groups cannot be started, run `catalog trust`. |
| If two or more members restart together while a group is down, the other groups refuse lookups of whatever was changing at that moment. | Start that group. |
| A group whose disks all refuse writes stops answering after 10 s. While a group's disks are full, additions wait, but removals and takedowns do not. | Repair the disks, or add a group. |
| The leader can take 1 s longer to stop. | Allow for that in your stop timeout. |

#### Monitoring

| Change | What to do |
|---|---|
| `published` in `status --json`, and `hushdex_catalog_published_position`, can be ahead of what is acknowledged. | To track acknowledgements, use `acknowledged` and `hushdex_catalog_acknowledged_position`. |
| `hushdex_node_paired` is gone. No other metric has been removed or renamed. | Use the alert `HushdexNoPanel`, which fires if lookups would not outlast the catalog. |
| `hushdex_node_contexts` and `hushdex inspect` count only large contexts. | Take the counts of contexts from `provider list`. |
| A node's `go_memstats_sys_bytes` starts at 768 MiB, none of which is resident. | Alert on `process_resident_memory_bytes`. |
| The text of status, help and error messages is reworded, and status has new lines. | In scripts, use `--json` and exit codes. |

#### Readers

| Change | What to do |
|---|---|
| **A gateway behind a relay now keeps a copy of the records.** That takes the memory of `--records-mib`, and lookups fail while the copy is over 10 s out of date, or if their records no longer fit. | For the old behaviour, set `--records-mib 0`, or `RecordsBytes: 0` in Go. |
| **The default timeout of 5 s now grows, up to a minute, while answers are arriving slowly.** The POSTs of a relayed lookup stay open for up to a minute after it has timed out. | For a hard limit, set `--timeout`, `Timeout` or `timeout`. Close the client to end its POSTs. |
| A reader with a pin uses the pin's prefix length even beyond 32 bits. | For the old limit, set `--max-prefix-bits 32`. |
| `--relay` splits its value at commas. | Write a comma in a URL as `%2C`. |
| Once a TypeScript client has seen two indexes behind one URL, it throws `mixed-indexes` in place of returning an empty list. | Fix the URL, and create a new client. |
| With over 128 groups, released Go clients prefer other replicas than the servers do, which costs cache hits. | Upgrade the clients and gateways. |

These need no action:

- A relayed lookup takes about 5 ms longer, because the relay gathers requests to shuffle them.
- Lookups of buckets with over 2,048 entries give way to others while the CPU is busy.
- After a catalog is rolled back, a running Go client or gateway gets errors for up to 6 s.

#### Providers

| Change | What to do |
|---|---|
| A distant publisher that responds quickly gets up to 256 requests at once, in place of 32. While its head is changing, it is asked for the head up to 40 times a second. | Allow for that in any rate limit. |
| A chain stops after about 15,000 live contexts if their metadata all differs and starts with no protocol code. | Start such metadata with a code from the private range. |
| An advertisement that is over a million deep in a backlog is `unknown`, in place of `queued`. `Lag` also counts advertisements under newer heads. | Keep polling after `unknown`. |
| A `publish` folder from 202b94c or earlier answers a Hushdex index only if it has published to that index, or the index already follows its chain. | Run `publish` once against any other index. |

#### The lab

Do not compare results of `no-catalog` with earlier ones, since its last outage is now longer and also loses a zone. The former `replay` is now `replay --only shared`. `privacy` has new JSON fields. A seed of `faults` gives a different schedule.

### Added

For operators:

- **An archive** in a folder or an S3 bucket (`--archive`, `hushdex archive`). It restores a group, the catalog or the whole cluster without any provider, and can rebuild the index as it was before a mistake.
- **Small contexts,** whose records are stored with their entries. No node, front or gateway has to keep them all, so an index can hold far more contexts.
- **Degraded groups.** In a cluster of several groups, one that has lost its majority no longer stops all changes.
- **`catalog --outlast`** sets how long lookups continue without the catalog. They now also survive the loss of a zone meanwhile.
- **Several regions.** Fronts and gateways avoid distant servers, `--prefer-own-zone` keeps lookups in their zone, and the most central member leads.
- `credentials rotate` and `retire` replace a running cluster's credentials.
- Metrics and alerts for the archive, the panel, degraded groups, and chains that fall behind. Relays have more metrics too.
- Benchmarks for these features, and for distant and numerous providers.

For readers:

- `hushdex relay` shuffles its readers' requests, and sends them on shared WebSockets. A reader can have several relays.
- `gateway --fallback URL` asks another router for content that the index lacks. The gateway also has `/ready` and `/metrics`.
- Lookup protocol 4 guards against stale answers from a node whose machine was paused.
- The TypeScript client runs on older phones, and leaves a slow find URL for a quicker one. Its bundle grows from 29 to 43 kB, gzipped.
- The gateway and the Helia router fill in a port, scheme or host name that a provider's address only implies.

For providers:

- The Go package `publisher`, for services that publish many advertisements.
- Batches, which let a publisher send many advertisements in one response. `hushdex publish` serves them, and the package `ipnibatch` adds them to go-libipni's publisher.
- IPNI's status API under `/ipni` on every ingest URL, and `POST /sync/status/ad` for up to 128 advertisements at once.

### Faster

Performance has the figures.

- On Linux, an idle connection takes half the memory, and a busy server answers more apps in time.
- A node uses all its cores for lookups that read from disk.
- A node or front raises its priority while its cores have idle time, so bursts of ingestion delay lookups less.
- A gateway's lookup through a relay takes about an eighth of the bytes.
- A hot key, and the arrival of a new group, disturb lookups less.
- Workers keep up with busy, distant publishers, and small advertisements no longer wait behind other chains.

### Fixed

The journal has the details.

- **Lost content.**
  - `allow-publisher` could wipe another provider's content.
  - A plain `provider reset` destroyed what the provider could no longer serve.
  - An old head that a stranger replayed could remove a newer context.
  - A mirror could undo later advertisements, or make content disappear for a while.
  - `catalog open` could succeed with a publisher missing.
- **Removed content could return** after a reset, the deletion of a silent provider, `catalog open --force`, or a fork by a provider that had moved. It could also stay because a genuine head was never followed.
- **Stale answers** came from nodes that were cut off while the catalog's members changed, and after every member was rolled back to just before a change became visible.
- **Answers that leave out older contexts** could keep old ones in place of the newest, after entries were fetched again. They could also lack a protocol when metadata was unreadable. In format `ipni`, a context that was removed twice within 10 s could give its earlier metadata.
- **Readers.**
  - With two indexes behind a TCP load balancer, a reader could wrongly report that nobody has the content.
  - A burst of lookups failed on a slow link.
  - A dead spare's URL in a reader's list turned "nobody has it" into an error.
  - A Go client or gateway that was given only spares' URLs failed when those spares did.
  - The shipped balancers sent all apps to a front that had no streams, even if it had stalled.
- **`publish`.**
  - Two old folders with the same key and URL answered each other's index.
  - A copied folder with an empty `heads` file started its chain over.
  - With other indexers, a folder that was copied during `--replace` repeated the replacement, and every run timed out if the indexer reported IPNI's states.
- **Servers.**
  - A member panicked if a write to its table failed, or a full disk was first reported by a sync, and a node with a full disk exited at start-up.
  - An overloaded leader could stop ingestion for good, because it ran every retry of a delayed query.
  - A mirror that served only some of a chain's providers could leave that chain waiting for good at a removal.
  - A leader without a majority kept leading while another member restarted repeatedly.
  - A worker could take stray bytes on an idle connection for a publisher's next response.
  - Status queries were slow when two clients polled at once.
  - A WebSocket frame that was sent together with its handshake was lost. It now gets 400.
  - A read of a fragmented file could stall a whole node.

## f9691e9

This release mainly fixed bugs, among them some that lost data or gave stale answers. If you ran an earlier one, check your data.

### Upgrading from 202b94c

Follow the steps above, with these additions:

- **Check that the old program's backup is not empty.** One of 61 bytes is.
- **Leave no old node running,** since it could give stale answers for ever.
- Allow for work in the background. Each node rewrites its store once. The catalog also classifies every context again, and operator commands wait until it has finished.
- If the cluster still has its first Oblivious HTTP key, rotate it. Whoever has the node credential can always compute that key.
- Take the new `nginx.conf` or `haproxy.cfg` from `deploy/`. List large relays in the latter.

If you go back from f9691e9 itself after any operator command, the older workers exit with `keys: not a directory`. Delete the file `keys` in each worker's folder, and repeat the commands before `catalog open`. 92966d8 has no such safeguard, and 1f2b03a has no takedowns.

### Breaking changes

For operators:

| Change | What to do |
|---|---|
| **With most members down, lookups stop after 35 s.** | Set `catalog --outlast`, which the next release added. |
| A node that holds changes which the catalog lacks stops all lookups. | Decide which of the two is right. |
| A process refuses a `--dir` that holds other files and none of its own. | Give it an empty folder. |
| **`provider reset` and a reindex keep all earlier decisions,** such as skips. | To retry what was skipped or rejected, or to drop a revoked publisher's content, use `provider reset --forget`. |
| `provider import` refuses `--earlier` once the current chain has been read. | Do what its message says. |
| **`catalog restore` first waits for old nodes to stop answering,** and `catalog open` refuses in more cases. | Follow the current steps. In particular, keep the workers' folders. |
| `catalog backup` exits with 2 in place of overwriting a backup of another cluster, or a newer one. Commands that conflict with `admin/orders` are saved in a file beside it. | After a restore onto new node addresses, move both old files away once. |
| After a start, `/ready` and `Healthy` wait up to 30 s for the cache to fill. | Allow for that in start-up probes. |
| `hushdex status` also connects to the nodes' mesh addresses. | Open those ports to operators. |
| Status is not `Healthy` with a dead worker, or with fewer than three members. | Run `ingest forget NAME`, or add members. |
| A replaced node stays in status as `leaving` until its successor has its shards. | Stop it only then. If 202b94c left several `group replace` commands stuck, run `group cancel`. |
| Ingestion slows to the pace of a member that is 1 GiB behind, down to 0.8 MB/s, and the log can exceed `--log-retention` for it. | Repair the member that status names. |
| A node whose disk is filling reserves up to 256 MiB, and a disk of under 2 GiB slows ingestion. | Use larger disks. |
| `hushdex_node_corruptions_total` counts files, and `hushdex_node_disk_failing` is also 1 while a file is only suspected of damage. | Adjust your own alerts. |

Also, no publisher expires while all of them are unreachable, the counts for the crowding quota start afresh, a worker's `keys/` becomes `key-files/`, and a new cluster's pin no longer follows from its credentials alone.

For readers, providers and scripts:

| Change | What to do |
|---|---|
| A client reports "nobody has it", and a relay forwards requests, only once over half of its URLs are known to lead to one index. A URL that alternates between two indexes fails lookups for 30 s. | Upgrade the index before its relays. With f9691e9 itself, give a reader only fronts' URLs, or only nodes'. |
| In format `ipni`, `/encrypted/` answers 503 for content that has providers while the catalog or every worker is down. | Give go-libipni's reader every ingest URL. |
| `--max-prefix-bits`, `--candidates` and `--timeout` refuse 0. | Leave the flag out. |
| Timeouts include decrypting the answer. | Raise them for answers with tens of thousands of contexts. |
| A list of CIDs is an error if it has a hash that would not be read. | Fix the line that the error names. In a table, name the column to read `cid`. |
| `publish --replace` needs quota for the old content, plus twice the new. | Raise the quota. If it is interrupted, run `publish` again. |
| `publish` fails while one of its live advertisements is rejected or skipped. | Replace or remove that context. |
| A padded CAR file that lacks blocks is an error. | Add `--partial`. |
| A new `publish` folder is served at a path below `--url`. | Make any proxy pass that path on. Never run an older `publish` on a folder that a newer one has used. |
| A new chain at a new HTTP address is followed only once the old server has stopped, and only while it removes nothing. | List the new address in an advertisement, or use the new `publish`. |
| A chain waits if its live contexts would have over 16 sets of protocols, or about 150 sets of extended providers' addresses. | Use fewer. |
| A chain waits at a block of over 1 GiB, or an oversized one that takes over 50 s. It can also wait at an advertisement whose entries are gone, if its removal is over 2 MiB of advertisements later. | Run `provider skip`. |
| A request with bare line feeds gets 400. Each 4 KiB of an announce counts against the rate limit, and only the first 32 KiB of its addresses are read. | Send CRLF, and shorter announces. |

Also, `/providers` lists only the publisher's addresses that are in use. An extended provider without metadata takes its advertisement's, if the list then fits in 4 KiB, and readers leave out one without addresses.

### Did 202b94c harm your data?

| If you | Do this |
|---|---|
| Ever restored the catalog, even in a drill, or rolled its disks back | Compare `content list`, `provider list`, the pin and the format with your own notes. A file `admin/orders.<hex>` shows that operator commands were undone. |
| Started members from disks of different ages, after running on without one of them | Reindex, since their logs may have been mixed. |
| Saw nodes log "contradicts", and later become ready | Reindex. They accepted a catalog that had lost changes, and the upgrade cannot detect that. |
| Denied content from files | Run `content deny` again on the same files, and compare `content list`. A URL such as `CID.ipfs.dweb[.]link/page` may have taken down its root CID. |
| Used `publish` | Run it without `--context`, and read `publish --list`. Replace any context that is missing, incomplete or has the wrong protocol, and remove any leftover `replacing-…`. |
| Accept announces from anybody | Look for an unexpected `Forked` in `/providers`, and for unexpected skips and rejections in `provider list`. `provider reset --forget` reads such a chain afresh. |
| Reindexed or reset a provider that had a skip, a revoked publisher or two publishers; allowed a provider on a chain of over 10,000 advertisements; or let `--delete-after` delete one with two publishers | Compare `/providers/ID/contexts` with the provider's own list. If they differ, run `provider reset --forget`. A reindex would only restore what the backup has. |
| Have providers that inline their entries in advertisements | Treat the catalog's old logs and backups as holding those content hashes. |

## 202b94c

This release added streams for the Go client and the gateway, takedowns, `catalog history`, `key size`, reports of slow machines, limits on every listener, and `hushdex-lab site`.

### Upgrading from 1f2b03a

Follow the steps of the later releases. These are the breaking changes:

| Change | What to do |
|---|---|
| Nodes and fronts take most of a machine's memory as cache. | Where they share a machine, give each `--cache-mib`. |
| Nodes, fronts and relays serve `/metrics` only to loopback. | Add `--metrics-allow CIDR` for Prometheus and the status page. |
| Silent providers are no longer hidden or deleted, and hidden ones return. Deleted ones must announce again. | For the old behaviour, give every worker `--hide-after 168h --delete-after 336h`. |
| A new group needs three zones, and status is not `Healthy` while a group has two nodes in one. | Use `group add --share-zones` or `group mend`, or drop `--zone`. |
| Status is not `Healthy` while a front is dead or catching up. | Run `front forget NAME` for one that will not return. |
| `catalog restore` needs `--keep FILE` or `--accept-rollback`. | Make the `admin` credential's folder writable, since commands save that file there. |
| The default `--crowding` quota falls from 260,000 to 40,000. Stored content stays. | If a chain waits for it, raise it with `provider quota`. |
| `provider import` prints `Ready for readers` only with `--earlier`. It denies providers that the other indexer blocks, which 1f2b03a allowed. | Import again with `--dry-run`, and deny those listed under `Check`. |
| A chain that 92966d8 reset or expired, and that has not been read again, may wait. While it is reread, the extended providers of a removed context may show. | If `provider list` says so, ask the provider for its newest head, and run `provider reset --forget`. |
| The files in `deploy/` reach fronts by TLS, pass WebSockets, and scrape all five members. | Update your copies. HAProxy needs `option http-ignore-probes`. |
| `hushdex_lookups_passed_total` and `hushdex_reader_connections_parked` are gone. | Load the new alerts and dashboard. |
| A flag that takes one value is an error if it is given twice. So is an empty `--dir`, `--key`, `--context`, `--relay` or `--pin`, and `publish --protocol` without `--context`. | Fix your scripts. `publish --car` may be repeated. |
| `publish` refuses to send a chain to a second index. | Give `--share-chain`, once for each index that lacks part of the chain. |
| A denied or hidden provider and its advertisements have the state `hidden`, with `Indexed: false`. `publish` waits in that state. | Handle it in scripts. |
| A provider that listed itself as an extended provider under an earlier release, and has since moved, also shows with the addresses in that list. | Have it advertise a new list. |
| Both hops of a relay need HTTPS, except on loopback. | Use TLS, or give the relay and its readers `--allow-plain-http`. |
| A repeated Oblivious HTTP request gets 409. | Encrypt each try afresh. |
| Clients no longer fetch a bucket in parts. | Set `MaxPrefixBits` high enough to leave at most 16,384 candidates. |
| An answer may withhold a hash, or mark it as denied. Clients of 1f2b03a report both as a damaged answer. | Upgrade the clients. |
| The gateway answers an unknown path with 400 in place of 501, and a write with 501 in place of 405. | Adjust any checks. |
| The events of `hushdex-lab bench` run cold, and `lookup-cold`, `overload`, `neighbours` and `failover` have other fields. | For the old set-up, give `--cached 1 --cores 6`. |

## 1f2b03a

This release added relays and pins, the TypeScript client, fronts, HTTP/2, lookup protocol 2, lookups without the catalog, `provider import` and `publish --replace`.

### Upgrading from 92966d8

Follow the steps of the later releases. **First let any `restore --reindex` finish,** since a chain that it has not read is not protected from a replayed head. After the upgrade, the catalog classifies old contexts and drops unusable addresses in the background.

These are the breaking changes:

| Change | What to do |
|---|---|
| `provider deny` refuses an ID that the index has never seen. It also waits until lookups show the change, and fails after `--wait`. | Add `--unseen` for such an ID. |
| New advertisements have lower limits. Stored content stays until its chain is read again. | Tell providers that exceed them. |
| After a reset or an expiry, older heads are not followed, and removed contexts stay removed. | To get exactly the current chain, run `provider reset --forget`. That also retries advertisements that 92966d8 rejected for a bad address. |
| Chains and providers can be `rejected` or `unfollowed`. `/sync/status/ad/` answers 400 for a CID that cannot be an advertisement's. | Make scripts that wait for `idle` or `acknowledged` stop at those states too. |
| Nodes keep answering without the catalog. | Stop every node and front before `catalog restore`. An alert on `hushdex_node_leased == 0` should also require `hushdex_node_reading_from_peers == 0`. |
| Workers keep 12 bytes on disk for each entry, to drop repeats. `hushdex_node_repeats_total` counts only the repeats that they miss. | Give workers that space, and watch `hushdex_ingest_repeats_dropped_total`. |
| A bare `proxy_pass` is no longer enough for a load balancer. | Start from a configuration in `deploy/`. |
| `publish --car` refuses a CARv1 that lacks blocks, and `--remove` exits with 2 for an unknown context. | Add `--partial` for such a file. |
| `publish` and `find` stop at a row without a CID. | Put `# ` before the line. |
| SIGHUP no longer stops a server. | Use SIGTERM. |
| `hushdex-lab bench` has a larger workload, so its figures cannot be compared with earlier ones. | Use a new `--dir`. Replace `lookup-forwarded` with `lookup-apps --fronts 0`, and the old `contexts` with `lookup --contexts N`. |

## 92966d8

The first release had the catalog, nodes and workers, private lookups in both formats, the Go client, the gateway, `publish` and the lab.
