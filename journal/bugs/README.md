# Bugs

Each entry says who found the bug, how it showed, its cause, the fix and its test. [The known issues](../../README.md#known-issues) are those that remain.

| Entry | Bug |
|---|---|
| [acknowledged-reads-in-progress](acknowledged-reads-in-progress.md) | Acknowledged advertisements read `in-progress` again. |
| [add-stops-half-full-group](add-stops-half-full-group.md) | `group add` stopped all additions if two nodes of a group were full. |
| [add-waits-for-the-index](add-waits-for-the-index.md) | `Add` waited for the index, and past its deadline. |
| [addresses-end-search](addresses-end-search.md) | Some addresses kept Helia or Kubo from a provider that had the content. |
| [after-the-conversion](after-the-conversion.md) | An upgrade left a denial unsent, and restores mishandled the rebuilds that it starts. |
| [aged-block-vouches-for-server](aged-block-vouches-for-server.md) | Under `skip-missing`, a cache that ignores queries vouched for a misrouted server. |
| [aged-head-opens-reindex](aged-head-opens-reindex.md) | A reindex opened at a cached head that showed its age. |
| [allow-costs-copies-the-whole-index](allow-costs-copies-the-whole-index.md) | After `provider allow`, copies read the whole index from the nodes, and stored it twice. |
| [allow-leaves-provider-hidden](allow-leaves-provider-hidden.md) | `provider allow` left a provider hidden. |
| [allow-of-content-never-denied](allow-of-content-never-denied.md) | `content allow` of a CID that was never denied exited with 0. |
| [allow-rereads-everything](allow-rereads-everything.md) | Widening the policy for one provider read a whole chain anew. |
| [allow-stops-copy-on-full-disk](allow-stops-copy-on-full-disk.md) | An allow stopped a copy whose disk was full. |
| [allowed-list-stops-copies](allowed-list-stops-copies.md) | Allowing a few hundred hashes made copies refuse every lookup. |
| [announce-sets-status](announce-sets-status.md) | A stranger's announce changed the status of another's advertisement. |
| [announces-outrun-the-sweep](announces-outrun-the-sweep.md) | Strangers' announces filled the members' disks. |
| [another-index](another-index.md) | Readers took answers from another index. |
| [archive-forks-and-lost-ends](archive-forks-and-lost-ends.md) | Copied members could end the real archive, and a restore could miss a lost end or take an acknowledgement back. |
| [archive-log-omits-deletions](archive-log-omits-deletions.md) | `archive log` had no line for a provider that was deleted or hidden for silence. |
| [archive-restore-erases-worker-note](archive-restore-erases-worker-note.md) | A restore from the archive erased a worker's note of a lost takedown. |
| [attach-fails-while-it-succeeds](attach-fails-while-it-succeeds.md) | `archive attach` exited with 2 while its copy was being made. |
| [attach-hides-the-old-backup](attach-hides-the-old-backup.md) | Attaching an archive again hid its old backup before there was a new one. |
| [attach-stays-with-bad-leader](attach-stays-with-bad-leader.md) | During an attach, a leader that alone could not use the archive did not hand over. |
| [avoided-relay-is-never-probed](avoided-relay-is-never-probed.md) | A reader could leave a relay for good. |
| [backlog-eats-reserve](backlog-eats-reserve.md) | Advertisements that waited used up a full group's reserve before `group add` could relieve it. |
| [backlogs-outgrow-worker](backlogs-outgrow-worker.md) | Chains that waited for a turn kept their entries. |
| [backlogs-use-up-descriptors](backlogs-use-up-descriptors.md) | Backlogs used up a worker's descriptors. |
| [backup-crawls-after-delay-rises](backup-crawls-after-delay-rises.md) | A backup crawled once the round trip had risen. |
| [backup-drops-error](backup-drops-error.md) | A backup could take a refusal for its last page. |
| [backup-goes-astray](backup-goes-astray.md) | A backup was reported, and was not where it had been sent. |
| [backup-mixes-states](backup-mixes-states.md) | A backup mixed pages of several states. |
| [backup-replaced](backup-replaced.md) | A backup of another or an older catalog replaced the only good one. |
| [bare-line-feed](bare-line-feed.md) | A bare line feed could frame a request. |
| [binary-context-misleads-stock-reader](binary-context-misleads-stock-reader.md) | go-libipni's reader listed the wrong extended providers. |
| [blip-restarts-table-copy](blip-restarts-table-copy.md) | One stall restarted a member's copy of the table again and again. |
| [blocked-log](blocked-log.md) | A log that was not read stopped a worker, a node or an election. |
| [branch-cannot-be-restored](branch-cannot-be-restored.md) | An index made by `--until` could not always be restored itself. |
| [branch-reindex-awaits-originals-publisher](branch-reindex-awaits-originals-publisher.md) | The reindex of an index made by `--until` can wait for a publisher that only the original had, until `catalog open --force`. |
| [busy-chain-outruns-list](busy-chain-outruns-list.md) | After a late permission, a busy provider never started. |
| [busy-context-starves-replacement](busy-context-starves-replacement.md) | A replacement never ended while its context was being added to. |
| [busy-gateway-empties-fallback](busy-gateway-empties-fallback.md) | A gateway that was short of memory emptied a fallback's answer. |
| [busy-gossip-drops-announces](busy-gossip-drops-announces.md) | One publisher's gossip made workers drop the announces of others. |
| [busy-mirror-starves-rebuild](busy-mirror-starves-rebuild.md) | A rebuild never ended while two publishers kept advertising. |
| [busy-reader-downs-haproxy](busy-reader-downs-haproxy.md) | One busy reader made the supplied HAProxy refuse everyone. |
| [busy-replacement-starves-others](busy-replacement-starves-others.md) | A context that was replaced all the time kept `Run` from all other replacements. |
| [busy-restored-service-drops-upload](busy-restored-service-drops-upload.md) | A busy restored service removed an upload that its folder lacked. |
| [busy-service-gives-other-index-the-chain](busy-service-gives-other-index-the-chain.md) | A busy service gave its chain to another index at the same URL. |
| [cache-exceeds-real-memory](cache-exceeds-real-memory.md) | A server sized itself to more memory than it could have. |
| [cache-hides-misrouted-server](cache-hides-misrouted-server.md) | Behind a cache, `skip-missing` dropped a backlog while the server answered 404 to everything. |
| [cache-ignores-queries](cache-ignores-queries.md) | A cache that ignores queries let a reindex open at an old head. |
| [cached-head-undoes-removal](cached-head-undoes-removal.md) | A cached head made a reindex or a rebuild undo changes. |
| [cancel-deletes-moved-copy](cancel-deletes-moved-copy.md) | A cancel had a move's target delete the only copies. |
| [cancelled-mend-deletes-last-copy](cancelled-mend-deletes-last-copy.md) | A node deleted its group's last copy by a map that had been cancelled. |
| [cap-empties-stock-answers](cap-empties-stock-answers.md) | Past a cap, IPNI's reader said that nobody had content. |
| [caps-count-the-wrong-requests](caps-count-the-wrong-requests.md) | Caps missed retries and wide lookups, and counted a relay's downloads. |
| [car-ends](car-ends.md) | `publish` took a part of a CAR stream for the whole. |
| [catalog-learns-crowded-bucket](catalog-learns-crowded-bucket.md) | The catalog learnt that a crowded bucket had been asked for. |
| [chains-await-each-other](chains-await-each-other.md) | Chains that were read anew waited for each other, or for an empty one, for good. |
| [change-counts-the-dead](change-counts-the-dead.md) | A change of members could leave no working majority. |
| [check-outlasts-memory](check-outlasts-memory.md) | `publish` called applied removals skipped. |
| [checker-blind-spots](checker-blind-spots.md) | The lab's checker passed three kinds of wrong answer. |
| [class-hides-protocol](class-hides-protocol.md) | A default answer lost a protocol or a host that only an old context had. |
| [client-forgets-members](client-forgets-members.md) | Workers never learnt of new members. |
| [clients-stay-on-dead-fronts](clients-stay-on-dead-fronts.md) | Clients spent all their tries on dead fronts, again and again. |
| [command-serves-others-replacements](command-serves-others-replacements.md) | Beside a busy service, `publish` timed out although its content was listed. |
| [command-waits-for-hot-context](command-waits-for-hot-context.md) | `publish` times out beside a context that is replaced all the time. |
| [conversion-exports-denied-entries](conversion-exports-denied-entries.md) | An exporter gave out a denied provider's entries. |
| [conversion-misses-crowded-bucket](conversion-misses-crowded-bucket.md) | A conversion to small contexts could grow a crowded bucket to 80 MB. |
| [copy-beside-the-index](copy-beside-the-index.md) | A reader that was given a local copy also sent lookups to the index. |
| [copy-lacks-parts](copy-lacks-parts.md) | A copy that lacked parts replaced the only sound one. |
| [copy-of-records-fails-lookups](copy-of-records-fails-lookups.md) | A gateway's copy of the records failed where having none worked. |
| [copy-offers-http2](copy-offers-http2.md) | A local copy could not follow an exporter or cache over HTTPS. |
| [copy-remembers-answer-without-allowed-provider](copy-remembers-answer-without-allowed-provider.md) | A copy kept a remembered answer that lacked an allowed provider. |
| [copy-stays-with-refusing-exporter](copy-stays-with-refusing-exporter.md) | A copy stayed with an exporter that refused. |
| [crash-loses-note-of-removal](crash-loses-note-of-removal.md) | A worker's crash lost the note of an acknowledged removal. |
| [crowding-counts-removed](crowding-counts-removed.md) | The crowding quota counted removed entries, and stopped honest providers. |
| [crowding-counts-repeats](crowding-counts-repeats.md) | Repeats used up the crowding quota. |
| [cut-off-node-gives-old-estimate](cut-off-node-gives-old-estimate.md) | A node that was cut off talked a reader into a short prefix, and called that too large. |
| [cut-server-empties-stock-answers](cut-server-empties-stock-answers.md) | IPNI's own reader said "nobody" when its server was cut off for seconds. |
| [cut-worker-refuses-stock-reader](cut-worker-refuses-stock-reader.md) | One of two workers lost its outgoing HTTP, and go-libipni's reader was refused everywhere. |
| [damaged-copy-has-no-fallback](damaged-copy-has-no-fallback.md) | One damaged part blocked a restore, although an older copy was sound. |
| [damaged-copy-takes-other-index](damaged-copy-takes-other-index.md) | A damaged copy forgot which index it was of. |
| [damaged-list-replaces-content](damaged-list-replaces-content.md) | A damaged list was read in part. |
| [damaged-log-stays](damaged-log-stays.md) | While a group was degraded, a damaged segment could not be mended. |
| [damaged-pack-drops-changes](damaged-pack-drops-changes.md) | Damage to a publisher's folder silently dropped confirmed changes. |
| [dead-disk-never-replaced](dead-disk-never-replaced.md) | A node with a dead or hung disk was never replaced, and a spare without a store took a place. |
| [dead-group-empties-stock-answers](dead-group-empties-stock-answers.md) | With one group down, go-libipni's reader said "nobody" for other groups' content. |
| [dead-group-keeps-others-damaged](dead-group-keeps-others-damaged.md) | While one group was down, no front or other node replaced a store that did not open. |
| [dead-group-storms-nginx](dead-group-storms-nginx.md) | Behind the supplied nginx, one dead group slows the lookups of the others. |
| [dead-http2-connection](dead-http2-connection.md) | Clients stayed with a dead HTTP/2 connection. |
| [deaf-leader](deaf-leader.md) | A leader that could not hear put off the election for up to 2 s. |
| [declined-beside-backlog](declined-beside-backlog.md) | A head that extends the chain was never followed after a mirror had applied the backlog. |
| [deleted-provider-cannot-return](deleted-provider-cannot-return.md) | `publish` took an index that had deleted it for another index. |
| [denied-provider-shows-old-metadata](denied-provider-shows-old-metadata.md) | After a denial, `/metadata` gave metadata that had been replaced. |
| [deny-during-reindex](deny-during-reindex.md) | A provider that was denied during a reindex came back with removed content. |
| [denylist-wrong-content](denylist-wrong-content.md) | Denylists took down the wrong content. |
| [detached-archive-vouches-for-survivor](detached-archive-vouches-for-survivor.md) | An archive that was marked as detached vouched for a stale catalog. |
| [diluted-sample](diluted-sample.md) | A run of repeats was judged new by a sample that read nothing. |
| [disk-errors-classified-apart](disk-errors-classified-apart.md) | Three functions disagreed on what a disk's error shows. |
| [doubt-outlasts-one-fault](doubt-outlasts-one-fault.md) | One fault could keep changing answers in doubt for over a second. |
| [drain-ends-pair](drain-ends-pair.md) | A drain ended its group's pair. |
| [drained-group-stalls-metadata](drained-group-stalls-metadata.md) | `/metadata` gives no answer for unknown contexts if a drained group is stopped at once. |
| [drill-blocks-real-restore](drill-blocks-real-restore.md) | After a drill, a sound archive was refused. |
| [dropped-rows](dropped-rows.md) | Lists lost rows without a word. |
| [earlier-publish-empties-context](earlier-publish-empties-context.md) | ab2859b0's `publish` emptied a context from a restored folder. |
| [earlier-restore-loses-order](earlier-restore-loses-order.md) | After an earlier release's `--accept-rollback`, a second chain did not wait. |
| [election-restarts-table-copy](election-restarts-table-copy.md) | Writing the table's copy to the archive starts again at each election. |
| [elections-restart-reading](elections-restart-reading.md) | Frequent elections kept a large copy from ever counting. |
| [elections-restart-wait](elections-restart-wait.md) | Each election started the wait of 40 s for dead processes again. |
| [emptied-volume-is-called-unmounted](emptied-volume-is-called-unmounted.md) | An emptied volume was called unmounted. |
| [empty-fallback-ends-the-search](empty-fallback-ends-the-search.md) | A fallback that named nobody could end the search. |
| [empty-folders-answer-nobody](empty-folders-answer-nobody.md) | A restart on empty folders founded a new index that said nobody has anything. |
| [empty-lines-escape-header-limit](empty-lines-escape-header-limit.md) | Empty lines before a request escaped the limits on headers. |
| [empty-member-ends-terms](empty-member-ends-terms.md) | Lookups stop 35 s after the leader is lost if a majority of the members runs only with an empty one. |
| [empty-override](empty-override.md) | An `Override` without providers did not hide the provider's extended providers. |
| [empty-spare-counted](empty-spare-counted.md) | An empty spare counted as a complete node. |
| [endless-peer-leases](endless-peer-leases.md) | A pair or group that was cut off answered from the past without end. |
| [exports-slow-a-refill](exports-slow-a-refill.md) | Exports slowed a refill below its least rate. |
| [extended-metadata](extended-metadata.md) | An extended provider without metadata was not read as the IPNI specification says. |
| [failback-drops-addition](failback-drops-addition.md) | A replacement dropped what another copy of the folder had added. |
| [failed-add-is-published](failed-add-is-published.md) | An `Add` that failed was published all the same. |
| [failed-rename](failed-rename.md) | Each failed rename left a whole flush on the disk. |
| [failed-resolver-deletes-providers](failed-resolver-deletes-providers.md) | A failed resolver deleted providers that have a DNS name. |
| [failed-sync-outlives-restart](failed-sync-outlives-restart.md) | After a failed sync and a restart, a power cut took all that was confirmed since. |
| [failing-query-blocks-open](failing-query-blocks-open.md) | A server that fails every query kept a reindexed cluster closed. |
| [fallback-lists-fill-gateway](fallback-lists-fill-gateway.md) | A fallback's long IPNI answers filled a gateway's memory. |
| [fallback-success-becomes-502](fallback-success-becomes-502.md) | The gateway reported a published IPNS record as a failure. |
| [false-success](false-success.md) | Five commands exited with 0 without doing what they said. |
| [fetch-budget](fetch-budget.md) | One chain could take gigabytes of a worker's memory. |
| [firewall-silence](firewall-silence.md) | The workers' own firewall got healthy providers hidden and deleted. |
| [first-backup-undoes-removal](first-backup-undoes-removal.md) | Restoring a publisher's first backup undid a removal. |
| [first-key-unsalted](first-key-unsalted.md) | The first key of Oblivious HTTP could never be forgotten. |
| [first-leader-founds-bare-mount](first-leader-founds-bare-mount.md) | The leader at an attach could found the archive in a bare mount point. |
| [first-relay-calls-entries-missing](first-relay-calls-entries-missing.md) | A relay that came first could have a provider's entries skipped. |
| [first-release-reset-blocks-open](first-release-reset-blocks-open.md) | A reset by release 92966d8 made every later `catalog open` refuse. |
| [flood-fills-the-disk-ahead-of-others](flood-fills-the-disk-ahead-of-others.md) | A flood's first reads got other readers refused. |
| [flood-through-front](flood-through-front.md) | One address that flooded a front got others' lookups refused. |
| [followed-indexer-redirects-inward](followed-indexer-redirects-inward.md) | A followed indexer could redirect a worker into its own network. |
| [follower-leaves-provider-deleted](follower-leaves-provider-deleted.md) | A provider that the followed indexer listed stayed deleted or hidden. |
| [forced-open-erases-noted-removal](forced-open-erases-noted-removal.md) | After `catalog open --force` has left a provider out, a second reindex from the same backup can list its removed content. |
| [forced-open-trusts-lagging-mirror](forced-open-trusts-lagging-mirror.md) | A lagging mirror let a forced opening show removed content. |
| [foreign-blocks](foreign-blocks.md) | Blocks of another node's file passed their checksums, and read as absence. |
| [foreign-member](foreign-member.md) | A member of another catalog could be added, win an election and overwrite the others' tables. |
| [forgotten-removal-shows-old-metadata](forgotten-removal-shows-old-metadata.md) | After a rebuild and 32 MiB of removals within 70 s, `/metadata` can give a removed context's earlier metadata. |
| [fork-erases-the-noted-removal](fork-erases-the-noted-removal.md) | A fork after the backup hid a removal from a reindex. |
| [fork-in-long-outage](fork-in-long-outage.md) | In a provider's outage, a stranger could remove its content by replaying an earlier chain. |
| [fork-in-short-outage](fork-in-short-outage.md) | A short outage of home let another address replace the chain. |
| [former-members-renew-terms](former-members-renew-terms.md) | A majority of a former list of members renewed cut-off nodes' terms without end. |
| [frequent-bases-are-never-deleted](frequent-bases-are-never-deleted.md) | Frequent bases were never deleted. |
| [front-and-dead-node](front-and-dead-node.md) | A client of a front and a dead node got errors in place of "nobody has it". |
| [front-cut-from-one-group](front-cut-from-one-group.md) | A front that was cut off from one group kept its readers. |
| [front-ready-while-useless](front-ready-while-useless.md) | A front stayed ready with old keys, an old map, or no way to any node. |
| [frozen-relays-outlast-lookup](frozen-relays-outlast-lookup.md) | Two frozen relays of three failed a lookup. |
| [frozen-worker-disk](frozen-worker-disk.md) | A worker whose disk hung kept its chains, and ingested nothing. |
| [full-descriptors-delete-providers](full-descriptors-delete-providers.md) | A worker without descriptors deleted sound providers. |
| [full-disk-hides-acknowledged](full-disk-hides-acknowledged.md) | Nodes that could not flush acknowledged what they never stored, and lookups failed. |
| [full-group-has-no-cure](full-group-has-no-cure.md) | A group with full disks could not log the very orders that would relieve it. |
| [full-group-miscounts-updates](full-group-miscounts-updates.md) | While a group was full, some updates were not counted, and others many times. |
| [full-group-outruns-reserve](full-group-outruns-reserve.md) | With several groups, a full one could not be relieved. |
| [full-spare-takes-the-place](full-spare-takes-the-place.md) | A spare with a full disk was chosen over a sound one. |
| [full-worker-forgets-publishers](full-worker-forgets-publishers.md) | A worker with a full disk acknowledged publishers that it could not note. |
| [full-worker-holds-removal-unseen](full-worker-holds-removal-unseen.md) | A worker's full disk held up removals while status was Healthy. |
| [gaps-with-a-partial-mirror](gaps-with-a-partial-mirror.md) | Where a mirror spoke for only some providers, a chain waited for good at a removal, or hid content for a while. |
| [gateway-cut-looks-whole](gateway-cut-looks-whole.md) | A gateway's cut answer looked whole in HTTP/1.0. |
| [gateway-lends-private-copy](gateway-lends-private-copy.md) | A web page could read a keyed copy through a gateway that had no key. |
| [gateways-filters-trust-too-much](gateways-filters-trust-too-much.md) | `--public-addrs` kept local names, and `--providers` trusted a line that was commented out. |
| [going-back-drops-quota-reset](going-back-drops-quota-reset.md) | Going back in time dropped a reset that had lowered a quota. |
| [going-back-drops-unlist](going-back-drops-unlist.md) | Going back in time dropped the command that had stopped a thief. |
| [gossip-back-off](gossip-back-off.md) | Workers came back to a gossip peer up to five minutes after it did. |
| [gossip-queue-reorders](gossip-queue-reorders.md) | The queue of gossiped announces could deliver the newest one early. |
| [guarantee-outlives-its-key](guarantee-outlives-its-key.md) | A connection kept a key's floor after its revocation, and for a proxy's other readers. |
| [hamt-rate-limit](hamt-rate-limit.md) | A HAMT never got through a publisher's rate limit. |
| [hamt-restarts-at-each-refusal](hamt-restarts-at-each-refusal.md) | A HAMT never got past a rate limit that answers 403. |
| [hand-over-holds-up-changes](hand-over-holds-up-changes.md) | A hand-over whose groups had failed held up takedowns in every group. |
| [hand-over-to-lagging-member](hand-over-to-lagging-member.md) | A slow leader handed over to a member that was far behind. |
| [hanging-crowd-holds-up-others](hanging-crowd-holds-up-others.md) | Publishers that hung held up a sound one that was once late. |
| [healthy-with-dead-worker](healthy-with-dead-worker.md) | Status said Healthy with a dead worker, or with one or two members. |
| [helia-hides-errors](helia-hides-errors.md) | Through Helia, a failed lookup looked like content that nobody has. |
| [history-lacks-forget](history-lacks-forget.md) | The history lacked `front forget`. |
| [hot-hash-kills-relayed-gateway](hot-hash-kills-relayed-gateway.md) | One hot hash got a gateway behind a relay killed for memory. |
| [http2-header-limits](http2-header-limits.md) | HTTP/2 did not keep the stated limits on a request's header and time. |
| [huge-chain-rows](huge-chain-rows.md) | A publisher could store megabytes with its chain, and the sweep then ended every member. |
| [huge-hamt-node](huge-hamt-node.md) | A HAMT node far past its limit stopped its chain. |
| [hung-disk-stays-ready](hung-disk-stays-ready.md) | A node whose disk hung stayed ready, and status did not name it. |
| [hung-mount-stalls-copy](hung-mount-stalls-copy.md) | A mount that hung on one node stopped every copy, and status was Healthy. |
| [hung-worker-is-forgotten](hung-worker-is-forgotten.md) | A hanging worker's URL was forgotten, and IPNI's own reader said "nobody". |
| [idle-connections-pin-memory](idle-connections-pin-memory.md) | One reader's idle connections made others' large lookups fail. |
| [import-after-backup-is-forgotten](import-after-backup-is-forgotten.md) | A reindex forgets an unfinished import that began after the backup, and opens without that content. |
| [import-after-trial-answers-nobody](import-after-trial-answers-nobody.md) | An import left an empty index open if it had ever had a provider. |
| [import-answers-nobody](import-answers-nobody.md) | Content that an import had not read yet looked as if nobody had it. |
| [import-around-the-rise](import-around-the-rise.md) | An import closed an index that it could not fill, and undid an earlier `unlist`. |
| [import-denies-by-cached-404](import-denies-by-cached-404.md) | An import denied a provider because of a 404 that a CDN had kept. |
| [import-reads-out-of-order](import-reads-out-of-order.md) | An import read a provider's publishers out of order. |
| [import-ready-too-soon](import-ready-too-soon.md) | An import said that it was ready although content was missing. |
| [import-trusts-rejected-signature](import-trusts-rejected-signature.md) | An import let a host sign because of a forgery that the other index had rejected. |
| [import-undoes-decisions](import-undoes-decisions.md) | An import undid the operator's denials, unlistings and revocations. |
| [inline-root-skips-dag-check](inline-root-skips-dag-check.md) | A cut CAR with an inlined root was taken for whole. |
| [inlined-entries](inlined-entries.md) | Content hashes that were inlined in a link reached the catalog in the clear. |
| [inner-volume-takes-table](inner-volume-takes-table.md) | A leader wrote the archive's table to a bare mount point. |
| [interrupted-restore](interrupted-restore.md) | An interrupted restore ended in an empty index that was open. |
| [ipni-readers](ipni-readers.md) | Readers listed an extended provider without addresses, and lost a protocol behind a bare HTTP one. |
| [ipv6-address-stops-chain](ipv6-address-stops-chain.md) | An IPv6 address stopped its chain at a worker without IPv6. |
| [kept-log-outlasts-its-group](kept-log-outlasts-its-group.md) | The log kept for a degraded group stayed after its recovery, and so ingestion stayed stopped. |
| [killed-command-leaves-no-trace](killed-command-leaves-no-trace.md) | A killed command's order could go unlisted, or be undone unnoticed. |
| [lab-relay-takes-node-port](lab-relay-takes-node-port.md) | The lab's relay had the port of the first node that a scenario added. |
| [lagging-nodes-flood-their-link](lagging-nodes-flood-their-link.md) | Nodes that had missed some of the log flooded their link, and never caught up. |
| [large-announces-starve-far-worker](large-announces-starve-far-worker.md) | A stranger's large announces got a provider's refused. |
| [large-lookups-outlive-reader](large-lookups-outlive-reader.md) | Large lookups that waited took memory without bound, and outlived their reader. |
| [large-slot-deadlock](large-slot-deadlock.md) | Nodes waited for each other's slots for large lookups. |
| [large-steps-depose-every-leader](large-steps-depose-every-leader.md) | On narrow links, large steps deposed one leader after another. |
| [last-advertisement-vouches](last-advertisement-vouches.md) | `LastAdvertisement` seemed to vouch for advertisements that had no effect. |
| [late-chain-after-forced-open](late-chain-after-forced-open.md) | After a forced opening, a late chain can lose its additions, or bring back old addresses. |
| [late-instead-of-refused](late-instead-of-refused.md) | In overload, a request could outlast its reader's timeout with neither an answer nor a refusal. |
| [late-mirror-chokes-catalog](late-mirror-chokes-catalog.md) | Late permission for a mirror choked every catalog member. |
| [late-mirror-leaves-a-doubt](late-mirror-leaves-a-doubt.md) | A mirror that caught up after the opening kept the next reindex closed. |
| [late-node-prolongs-revoked-key](late-node-prolongs-revoked-key.md) | A node that came back let a front answer a revoked key for up to 2 s. |
| [late-pages](late-pages.md) | A copy over a slow link never ended. |
| [late-permission-applies-abandoned-ad](late-permission-applies-abandoned-ad.md) | A late permission applied a removal that a fork had abandoned. |
| [late-publisher-undoes-later](late-publisher-undoes-later.md) | An earlier publisher that was read again late undid what a later one had done. |
| [layout-without-keys](layout-without-keys.md) | A client whose first layout had no key estimate failed every lookup while one group was down. |
| [leader-cut-from-archive](leader-cut-from-archive.md) | A leader that alone could not write to the archive stopped all changes. |
| [leader-cut-from-one-node](leader-cut-from-one-node.md) | A leader that one needed node could not reach kept the lead. |
| [leader-that-cannot-commit-ends-outlast](leader-that-cannot-commit-ends-outlast.md) | A leader that could not commit yet let the outlast period run out. |
| [leader-without-progress](leader-without-progress.md) | A leader that could make no progress kept the lead. |
| [leaver-keeps-old-address](leaver-keeps-old-address.md) | A replaced node with its group's last copy was of no use at a new address. |
| [legal-http-ends-connection](legal-http-ends-connection.md) | Legal HTTP ended or stalled a sound connection. |
| [libp2p-move](libp2p-move.md) | A libp2p publisher that moved was not followed while its old process ran. |
| [link-check-halves-silence](link-check-halves-silence.md) | The check of the link halved the count of silence. |
| [link-to-bare-mount-takes-copy](link-to-bare-mount-takes-copy.md) | A copy went into a bare mount point that a top-level link led to. |
| [list-forgets-gap](list-forgets-gap.md) | Moving content vanished while a list was applied. |
| [list-repeats-what-it-passed](list-repeats-what-it-passed.md) | A mirror's list never skipped missing entries, and held up its provider. |
| [listing-reopens-files](listing-reopens-files.md) | Listing providers opened the table's files for every row. |
| [listings-flood-worker-link](listings-flood-worker-link.md) | One burst of listings stopped a far worker for good. |
| [lists-read-wrong-part](lists-read-wrong-part.md) | A title, a column named `piece_cid` or a defanged URL made a list mean other content. |
| [log-outgrows-retention](log-outgrows-retention.md) | One dead member made the others' logs grow to eight times the retention. |
| [lone-relay-ends-known-mix](lone-relay-ends-known-mix.md) | A reader forgot a mix of indexes when one of its two relays stopped. |
| [long-allow-list-stops-copies](long-allow-list-stops-copies.md) | A long allow list stopped every copy. |
| [long-bucket-read-by-each](long-bucket-read-by-each.md) | Each lookup of a long bucket that kept changing read it all, and waited for a round, in its slot. |
| [long-chain-never-checked](long-chain-never-checked.md) | `publish` never finished checking a long chain at a distant index. |
| [long-ids](long-ids.md) | A long CID, peer ID or address from outside took a worker's cores or memory, or stopped a chain unseen. |
| [lossy-worker-empties-stock-answers](lossy-worker-empties-stock-answers.md) | While a worker lost its large packets, go-libipni's reader said "nobody". |
| [lost-newest-pack-goes-unnoticed](lost-newest-pack-goes-unnoticed.md) | A publisher's folder went on without its newest pack. |
| [lost-region-refuses-changing-answers](lost-region-refuses-changing-answers.md) | Losing the leader's region refused the answers that were changing. |
| [lost-relay-overruns-timeout](lost-relay-overruns-timeout.md) | A lost relay made a lookup overrun its timeout. |
| [lost-takeover-stops-lookups](lost-takeover-stops-lookups.md) | A restored catalog took its predecessor for its successor, and stopped all lookups. |
| [malformed-block-starts-chain](malformed-block-starts-chain.md) | A malformed block was taken for the start of its chain. |
| [many-removals-drop-metadata](many-removals-drop-metadata.md) | Past 1,024 removals in a round, `/metadata` forgot them at once. |
| [mass-silence-stalls-others](mass-silence-stalls-others.md) | Thousands of silent providers delayed all acknowledgements. |
| [member-cannot-find-members](member-cannot-find-members.md) | A member whose disk knew other members than its list never joined. |
| [member-cannot-start-full](member-cannot-start-full.md) | A member could not start on a full disk. |
| [member-exits-for-lack-of-room](member-exits-for-lack-of-room.md) | A member exited if a sync at its start found no space, or under a limit on file sizes. |
| [member-scrub-reads-its-cache](member-scrub-reads-its-cache.md) | A member's scrub read its caches, so damage added up unseen. |
| [member-table-is-world-readable](member-table-is-world-readable.md) | Any local user could read a member's table. |
| [merges-eat-reserve](merges-eat-reserve.md) | Merges used up a full node's reserve, so `group add` never relieved it. |
| [metadata-outwaits-its-memory](metadata-outwaits-its-memory.md) | `/metadata` could wait for longer than it remembered a removal. |
| [mirror-puts-order-in-doubt](mirror-puts-order-in-doubt.md) | A reindex doubted the order of a publisher and its own mirror. |
| [mirror-repeats-forgotten](mirror-repeats-forgotten.md) | A mirror applied an old removal that the ledger had forgotten. |
| [missing-log-file](missing-log-file.md) | A missing log file stopped all trimming. |
| [more-false-success](more-false-success.md) | Four more commands reported a success that they had not had. |
| [moved-nodes-wait-with-changes](moved-nodes-wait-with-changes.md) | Nodes at new addresses got no lookups while changes waited. |
| [moved-shard-forgets-removals](moved-shard-forgets-removals.md) | After a move, a refill or a restart, `/metadata` forgot recent removals. |
| [moves-outlast-fault-scenarios](moves-outlast-fault-scenarios.md) | Two fault scenarios with a move ran out of time. |
| [narrow-uplink](narrow-uplink.md) | A publisher on a narrow link never got through. |
| [new-leader-forgets-hung-spare](new-leader-forgets-hung-spare.md) | `credentials retire` succeeds beside a spare that hung before the members restarted. |
| [new-leader-misses-spares](new-leader-misses-spares.md) | A new leader refused `group add` with "0 are up", while spares ran. |
| [new-member-counts-before-it-has-the-log](new-member-counts-before-it-has-the-log.md) | One death stopped the catalog while a new member was catching up. |
| [new-url-strands-replacement](new-url-strands-replacement.md) | A service with a new ingest URL never finished a replacement. |
| [new-worker-ends-trial](new-worker-ends-trial.md) | A new worker ended the trial of a release. |
| [new-worker-excuses-missing-one](new-worker-excuses-missing-one.md) | A new worker let a reindexed index open without an old worker's notes. |
| [newer-disk-cure-fails](newer-disk-cure-fails.md) | The cure that status named for rolled-back members did not work. |
| [next-copy-pin-is-logged-as-numbers](next-copy-pin-is-logged-as-numbers.md) | The exporter's next pin was logged as 32 numbers. |
| [no-hash-reads-as-nobody](no-hash-reads-as-nobody.md) | Input that was no hash read as "nobody has it". |
| [noted-head-is-swept](noted-head-is-swept.md) | A worker's note of a forgotten advertisement kept a reindexed cluster closed. |
| [object-store-habits](object-store-habits.md) | Slow links and ordinary habits of object stores stopped the archive. |
| [old-acceptance-hides-rollback](old-acceptance-hides-rollback.md) | One accepted rollback turned the workers' notes off for good. |
| [old-announce-counts-again](old-announce-counts-again.md) | An announce from long ago counted again, and kept the index closed. |
| [old-announce-hides-left-out-chain](old-announce-hides-left-out-chain.md) | An index made by `restore --until` lacks the later changes of a provider that has moved. |
| [old-backup-drops-settings](old-backup-drops-settings.md) | A restore dropped the settings that an older program had not saved. |
| [old-epoch-accepts-rollback](old-epoch-accepts-rollback.md) | After 16 leaders, every node accepted a catalog that was rolled back. |
| [old-gap-needs-the-operator](old-gap-needs-the-operator.md) | A removal waited for a gap that was long over. |
| [old-head-cuts-reading-short](old-head-cuts-reading-short.md) | An old head cut short the reading of a shared chain after `reset --forget`. |
| [old-head-overwrites-noted-removal](old-head-overwrites-noted-removal.md) | An old head overwrote the note of a removal. |
| [old-pin-splits-the-padding](old-pin-splits-the-padding.md) | With an outgrown pin, the relay saw two sizes of response. |
| [old-relay-fails-copied-lookup](old-relay-fails-copied-lookup.md) | An older relay failed lookups that a reader had repeated. |
| [old-restore-fails-verify](old-restore-fails-verify.md) | A sound archive was refused after a restore by an earlier release. |
| [old-site-answers-after-reattach](old-site-answers-after-reattach.md) | An old site answered again once its successor had detached and attached. |
| [older-backup-wins](older-backup-wins.md) | Of two backups to one file at once, the older could win. |
| [older-copy-waits-out-timeout](older-copy-waits-out-timeout.md) | `publish` from an older copy waited out its timeout. |
| [one-key-estimate](one-key-estimate.md) | A node that had begun to copy said that the index had one key. |
| [one-machine-holds-a-group](one-machine-holds-a-group.md) | Without zones, a group's three nodes were put on one machine. |
| [one-node-counts-as-two-copies](one-node-counts-as-two-copies.md) | One node could count as two of the copies that permit a deletion. |
| [one-url-two-indexes](one-url-two-indexes.md) | One URL with two indexes behind it was followed to either. |
| [only-member-cannot-be-replaced](only-member-cannot-be-replaced.md) | `catalog replace` failed in a catalog of one member. |
| [open-ignores-skip](open-ignores-skip.md) | `catalog open` succeeded after a skip by hand had lost acknowledged advertisements. |
| [open-list-misses-unseen-fork](open-list-misses-unseen-fork.md) | A list that was open at a skip applied a removal that the chain had abandoned. |
| [open-misses-late-publisher](open-misses-late-publisher.md) | `catalog open` missed that a later publisher's order was unknown. |
| [open-misses-new-publisher](open-misses-new-publisher.md) | `catalog open` succeeded without a publisher that had first announced after the last saved orders. |
| [open-proves-nothing](open-proves-nothing.md) | `catalog open` and `provider allow` succeeded after a reindex although content was not back. |
| [opening-past-timeout](opening-past-timeout.md) | Both clients went far past their timeout while they opened answers. |
| [orders-late-lost-or-twice](orders-late-lost-or-twice.md) | An order could arrive late, be given twice, or go unnoted. |
| [other-index-finishes-replacement](other-index-finishes-replacement.md) | A service finished a replacement that another index was waiting at. |
| [other-index-gets-chain](other-index-gets-chain.md) | One index could get the chain that was meant for another. |
| [other-index-gives-removed-content](other-index-gives-removed-content.md) | A direct reader listed another index's providers. |
| [other-worker-counts-as-other-index](other-worker-counts-as-other-index.md) | Another worker of the same index was taken for another index. |
| [outage-evicts-nodes](outage-evicts-nodes.md) | The end of a long outage cost sound nodes their places. |
| [outage-leaves-a-round-in-doubt](outage-leaves-a-round-in-doubt.md) | An outage of the catalog left most lookups refused. |
| [outvoted-witnesses](outvoted-witnesses.md) | Two rolled-back nodes outvoted four that contradicted the catalog. |
| [overload-empties-stock-answers](overload-empties-stock-answers.md) | Under heavy overload, go-libipni's reader said "nobody". |
| [overload-stalls-ingestion](overload-stalls-ingestion.md) | An overload of lookups made nodes give up their leases, and slowed ingestion. |
| [overridden-wait-keeps-old-content](overridden-wait-keeps-old-content.md) | Wait returned for a replacement while the old content was listed. |
| [overwrite-outlives-removal](overwrite-outlives-removal.md) | Content that was published during a replacement outlived its removal. |
| [panel-on-one-host](panel-on-one-host.md) | Without zones, one host could have the whole panel. |
| [panic-ends-process](panic-ends-process.md) | A panic on the lookup path ended the process. |
| [panic-in-a-queued-job](panic-in-a-queued-job.md) | A panic in a queued job ended the process. |
| [parted-logs-mix](parted-logs-mix.md) | Members whose disks were rolled back to different times mixed their logs. |
| [passed-over-applied-later](passed-over-applied-later.md) | What one chain had skipped was applied out of order, or ended another's walk. |
| [passing-404-ends-mirror-search](passing-404-ends-mirror-search.md) | One passing 404 hid the CAR mirror's entries for an hour. |
| [passing-error-ends-catalog](passing-error-ends-catalog.md) | Passing read errors on all members stopped the catalog for good. |
| [passing-read-error](passing-read-error.md) | A read error that passed made a group delete its only copies. |
| [pin-at-shard-boundary](pin-at-shard-boundary.md) | A short pin failed for the buckets that lie across two shards. |
| [popular-hash-leaks-gateway-files](popular-hash-leaks-gateway-files.md) | A burst of large answers left a gateway with hundreds of open files. |
| [power-cut-loses-reserve](power-cut-loses-reserve.md) | After a power cut, a full node's reserve could not be spent. |
| [private-exporter-serves-metrics](private-exporter-serves-metrics.md) | A private index's exporter gave anyone its metrics. |
| [protocol-reverts](protocol-reverts.md) | A run without `--protocol` could undo a context's last protocol. |
| [provider-lists-kill-worker](provider-lists-kill-worker.md) | Requests for long lists got a worker killed. |
| [provisional-judged-at-walk](provisional-judged-at-walk.md) | A provisional branch removed a context that was added after its walk. |
| [publish-copy-lacks-head](publish-copy-lacks-head.md) | A copy of a `publish` folder made during a run was unusable. |
| [publish-half-a-list](publish-half-a-list.md) | Ctrl-C could make `publish` commit half a list, and was ignored during a wait for input. |
| [quota-keeps-group-full](quota-keeps-group-full.md) | A group that was full by a disk quota could not be replaced. |
| [random-metadata-stops-chain](random-metadata-stops-chain.md) | Digests as metadata stopped a chain for good. |
| [read-errors-empty-moved-group](read-errors-empty-moved-group.md) | Passing read errors made nodes delete the only copies of shards that had moved. |
| [read-only-folder-does-not-open](read-only-folder-does-not-open.md) | A publisher's folder of 949f21bb did not open on a read-only mount. |
| [reader-keeps-relay-without-fronts](reader-keeps-relay-without-fronts.md) | Readers kept using a relay that had no working front. |
| [ready-before-cache](ready-before-cache.md) | A restarted process was ready while it still had a fifth of its capacity. |
| [ready-without-a-relay](ready-without-a-relay.md) | A gateway whose relay was frozen said that it was ready. |
| [rebuild-crawls](rebuild-crawls.md) | A rebuild of a busy chain could crawl. |
| [rebuild-from-stale-head](rebuild-from-stale-head.md) | A rebuild went back to a stale head while the present server hung. |
| [records-copy-never-ends](records-copy-never-ends.md) | A node whose records took longer to copy than the log was retained started again without end. |
| [refill-reorders-contexts](refill-reorders-contexts.md) | After a reset, a shortened answer keeps older contexts in place of the newest. |
| [refilled-nodes-accept-rollback](refilled-nodes-accept-rollback.md) | Nodes whose mark had no epoch accepted a catalog that was rolled back. |
| [refusing-front-keeps-readers](refusing-front-keeps-readers.md) | A front that could not serve kept its readers. |
| [reindex-cancels-replacement](reindex-cancels-replacement.md) | A reindex made a publisher withdraw its own replacement. |
| [reindex-changes-format](reindex-changes-format.md) | A reindex changed the index's format. |
| [reindex-ends-the-pause](reindex-ends-the-pause.md) | A reindex ended the pause of an index that had gone back in time. |
| [reindex-forgets-import](reindex-forgets-import.md) | A reindex forgot that an import was unfinished. |
| [reindex-forgets-retired-urls](reindex-forgets-retired-urls.md) | After a reindex, readers with URLs of replaced nodes got an error for every miss. |
| [reindex-forgets-returned-provider](reindex-forgets-returned-provider.md) | A reindex forgot a provider that had returned from silence since the backup. |
| [reindex-misses-unsaved-mark](reindex-misses-unsaved-mark.md) | A reindex can undo the takedown of a command that was killed, if the workers' folders are lost and `--keep` names several files. |
| [reindex-opens-at-old-address](reindex-opens-at-old-address.md) | A reindex opened with removed content, because a publisher's old server still answered. |
| [reindex-passes-denied-publisher](reindex-passes-denied-publisher.md) | A reindex undid what a publisher had advertised before it was denied. |
| [reindex-recalls-the-thief](reindex-recalls-the-thief.md) | A reindex repeated a theft that going back in time had undone. |
| [reindex-reverts-protocol](reindex-reverts-protocol.md) | After a reindex, a run took a context's protocol from the operator's backup. |
| [reindex-trusts-old-silence](reindex-trusts-old-silence.md) | A reindex trusted the backup's record of silence. |
| [relay-mixes-indexes](relay-mixes-indexes.md) | A relay with the URLs of two indexes made readers say "nobody has it". |
| [relay-overrides-local-copy](relay-overrides-local-copy.md) | Lookups went to the index although the reader was given a local copy. |
| [released-setups-are-refused](released-setups-are-refused.md) | New checks refused set-ups that were sound. |
| [relieved-group-stays-full](relieved-group-stays-full.md) | After `group add` on disks that mostly held other files, the old group served nothing. |
| [removal-drops-new-address](removal-drops-new-address.md) | After a skip, `--remove` silently dropped the new `--addr`. |
| [removal-held-behind-addition](removal-held-behind-addition.md) | An addition showed before the removal that preceded it. |
| [removal-pins-full-disks](removal-pins-full-disks.md) | Old views kept a full group's disks full. |
| [reopening-leaves-rejected](reopening-leaves-rejected.md) | Opening an index lost the advertisements that it had rejected while closed. |
| [repair-adopts-killed-run](repair-adopts-killed-run.md) | A copy of a `publish` folder could adopt the advertisement of a killed run. |
| [repair-publishes-refused-run](repair-publishes-refused-run.md) | Mending a copied `publish` folder carried out a refused command. |
| [repairing-copy-empties-stock-answers](repairing-copy-empties-stock-answers.md) | A repairing copy made go-libipni's reader say "nobody". |
| [repeated-allow](repeated-allow.md) | A repeated `provider allow` succeeded before lookups showed it. |
| [repeated-move-empties-write-ahead-log](repeated-move-empties-write-ahead-log.md) | After a cancel, a second move and a power cut, nodes emptied their write-ahead logs. |
| [repeated-order-fails](repeated-order-fails.md) | Repeating `forget`, `provider skip --ad` or `provider accept --ad` failed. |
| [repeated-queries](repeated-queries.md) | The leader ran every copy of a query that was sent again, so a short delay could stop ingestion for good. |
| [repeats-hold-up-others](repeats-hold-up-others.md) | A flood of repeats on cold nodes held up everyone's acknowledgements for 45 s. |
| [replace-cannot-mend-stuck-context](replace-cannot-mend-stuck-context.md) | `publish --replace` waited for ever behind the content that it replaced. |
| [replace-leader-fails](replace-leader-fails.md) | Replacing the leader often failed at once. |
| [replace-leaves-two-members](replace-leaves-two-members.md) | One death during `catalog replace` stopped the catalog. |
| [replace-receipt-hides-skip](replace-receipt-hides-skip.md) | `Wait` confirmed a replacement that the index had skipped. |
| [replace-withdraws](replace-withdraws.md) | `publish --replace` withdrew content that was to stay. |
| [replaced-node-holds-upgrade](replaced-node-holds-upgrade.md) | A replaced node held an upgrade for good. |
| [replaced-nodes-vouch](replaced-nodes-vouch.md) | Nodes that had been replaced vouched for a catalog that was rolled back. |
| [replacement-blocks-takedowns](replacement-blocks-takedowns.md) | A spare in a dead group stopped takedowns in every group. |
| [replacing-a-worker-forgets-the-hung-one](replacing-a-worker-forgets-the-hung-one.md) | go-libipni's private reader says "nobody" if a worker's URL hangs behind a firewall, or hangs while another worker is replaced under a new name. |
| [rereading-decides-anew](rereading-decides-anew.md) | A reset or a reindex decided a provider's history anew. |
| [rerun-success](rerun-success.md) | `publish` exited 0 although earlier content of its folder was not in force. |
| [reset-after-fork-rejudges](reset-after-fork-rejudges.md) | A reset after a fork decided rights and skips anew. |
| [restart-forgets-removals](restart-forgets-removals.md) | An orderly restart forgot the removals that had left no tombstone. |
| [restart-forgets-stray](restart-forgets-stray.md) | After a restart, `Wait` confirmed a withdrawal whose content stayed listed. |
| [restart-under-load-crashes-node](restart-under-load-crashes-node.md) | A node that started under load could crash with a nil pointer. |
| [restart-unwatches-hung-url](restart-unwatches-hung-url.md) | A worker's restart let go-libipni's reader through to a URL that was known to hang. |
| [restarted-chain-repeats](restarted-chain-repeats.md) | A restarted chain that repeated its old advertisements was acknowledged with no effect. |
| [restore-drops-rejudged](restore-drops-rejudged.md) | A restore lost what a wider policy had let in since the backup. |
| [restore-forgets-returned-group](restore-forgets-returned-group.md) | A restore takes back acknowledgements that a group's return had released. |
| [restore-lacks-log](restore-lacks-log.md) | A restore without a reindex promised nodes a log that it did not have. |
| [restore-misses-latecomers](restore-misses-latecomers.md) | A restore did not wait for nodes that joined after its backup. |
| [restore-refuses-briefly](restore-refuses-briefly.md) | Some lookups are refused for a moment after a restore from the archive. |
| [restore-revives-retired-credentials](restore-revives-retired-credentials.md) | A restore brought back retired credentials. |
| [restore-shows-unpublished-past](restore-shows-unpublished-past.md) | A restore without a reindex answered for a few seconds from before the last acknowledgements. |
| [restore-undoes-forget](restore-undoes-forget.md) | A restore undid `provider reset --forget` in silence. |
| [restore-undoes-orders](restore-undoes-orders.md) | A restore undid orders from a second machine in silence. |
| [restored-folder-drops-additions](restored-folder-drops-additions.md) | A restored folder finished a replacement, and dropped what had been added meanwhile. |
| [restored-folder-guesses](restored-folder-guesses.md) | A restored `publish` folder started its chain again, or repeated a replacement at other indexers. |
| [restored-folder-removes-last-copy](restored-folder-removes-last-copy.md) | A restored `publish` folder removed the only copy of acknowledged content. |
| [restored-folder-replays-replace](restored-folder-replays-replace.md) | A folder that was copied during a replacement did it again. |
| [restored-folder-reverts-protocol](restored-folder-reverts-protocol.md) | A restored folder brought back an old protocol after a fork. |
| [restored-folder-undoes-settings](restored-folder-undoes-settings.md) | A restored `publish` folder undid `--protocol` and `--addr`. |
| [restored-service-keeps-stray](restored-service-keeps-stray.md) | A restored service's removal was confirmed, and the content stayed listed. |
| [restored-table-opens-empty](restored-table-opens-empty.md) | A restored table with a damaged manifest was deleted, and a new index said "nobody". |
| [restored-third-stage-empties-context](restored-third-stage-empties-context.md) | A folder that was copied during a replacement removed the only copy of content. |
| [retire-leaves-gateway-old-signer](retire-leaves-gateway-old-signer.md) | After `key retire`, a relayed gateway could keep the old signer. |
| [retire-misses-processes](retire-misses-processes.md) | `credentials retire` missed exporters, detouring workers and replaced nodes. |
| [retries-link-lookups](retries-link-lookups.md) | By holding back answers, the index could sort relayed lookups by reader. |
| [retry-after-counts-as-silence](retry-after-counts-as-silence.md) | A publisher that asked for a pause was hidden as silent. |
| [retry-after-delays-hiding](retry-after-delays-hiding.md) | A dead server that sent `Retry-After` took 60 times as long to be hidden. |
| [returned-provider-stays-deleted](returned-provider-stays-deleted.md) | A deleted provider that returned without some entries stayed out, if its server answered 404 to every URL with a query. |
| [returning-worker-keeps-removal-to-itself](returning-worker-keeps-removal-to-itself.md) | A worker that returned after a forced opening told nobody of a removal. |
| [returning-worker-omits-sibling](returning-worker-omits-sibling.md) | A worker that missed a forced opening left out what another reindex of the same backup had removed. |
| [returning-worker-revives-removed](returning-worker-revives-removed.md) | A chain that turned up after a forced opening revived or removed content. |
| [reused-address-empties-stock-answers](reused-address-empties-stock-answers.md) | A reused address made go-libipni's reader say "nobody" while a group was down. |
| [revoked-key-outlives-its-check](revoked-key-outlives-its-check.md) | A request that an old list of keys had let in was answered after the revocation. |
| [revoked-mirror-catches-up](revoked-mirror-catches-up.md) | A revoked mirror counted as caught up for its provider. |
| [revoking-shows-silent-provider](revoking-shows-silent-provider.md) | Revoking a silent host brought its provider back into answers. |
| [rollback-before-publication](rollback-before-publication.md) | After a rollback of every member to just before a publication, nodes answered from the past. |
| [rollback-goes-unnoticed](rollback-goes-unnoticed.md) | Nodes that were down agreed with a rolled-back catalog, and a rollback or an old backup forgot a panel. Both now reach disks that a later leader must hear. |
| [rolling-moves-stall](rolling-moves-stall.md) | One death stopped acknowledgements for 36 s after the node's peers had been moved. |
| [room-shrinks-slowly](room-shrinks-slowly.md) | After the loss of a zone, the nodes that were left took 200 ms to ask for larger requests. |
| [scrub-never-wraps](scrub-never-wraps.md) | Under steady ingestion the scrub never came back to older files. |
| [second-denial-ends-wait](second-denial-ends-wait.md) | A denial succeeded early if another followed it closely. |
| [second-log-in-bare-mount](second-log-in-bare-mount.md) | A new leader started a second archive in a bare mount point. |
| [second-reindex-forgets-doubts](second-reindex-forgets-doubts.md) | Repeating a reindex lost the doubts that had kept the first one closed. |
| [second-replace-unlists-first](second-replace-unlists-first.md) | A second replacement unlisted content that an interrupted one had added. |
| [second-restore-revives-old-content](second-restore-revives-old-content.md) | A folder that was restored twice advertised withdrawn content again. |
| [second-restore-undoes-takedown](second-restore-undoes-takedown.md) | A second restore undid takedowns that admin/orders knew of. |
| [segment-outgrows-object](segment-outgrows-object.md) | With millions of denials, `content allow` stopped all changes. |
| [serve-gives-up](serve-gives-up.md) | `publish --serve` ended by itself. |
| [server-ends-sound-connections](server-ends-sound-connections.md) | An overloaded server ended sound connections under their requests. |
| [serving-host-adds-itself](serving-host-adds-itself.md) | A host that may only serve could list itself, or change its provider's port. |
| [serving-host-forges-removal](serving-host-forges-removal.md) | A host that may only serve could remove any context. |
| [settings-silently-misread](settings-silently-misread.md) | Settings were silently misread. |
| [shared-block-stops-chain](shared-block-stops-chain.md) | One block in 40,000 contexts stopped an honest provider. |
| [shared-work-panic-ends-process](shared-work-panic-ends-process.md) | A panic in the work that lookups share ended the process. |
| [short-backlogs-kill-worker](short-backlogs-kill-worker.md) | Thousands of short backlogs with long fields got a worker killed. |
| [sick-node-stalls-move](sick-node-stalls-move.md) | One node that could not write kept a move from ending. |
| [silent-provider-shows-again](silent-provider-shows-again.md) | A late permission brought a silent provider back into answers. |
| [silent-worker-empties-stock-answers](silent-worker-empties-stock-answers.md) | While one worker hung, IPNI's own reader said nobody. |
| [skip-drops-unseen-removals](skip-drops-unseen-removals.md) | `provider skip` silently dropped earlier removals. |
| [skip-loses-its-reason](skip-loses-its-reason.md) | Skipped entries had no reason in their status. |
| [skip-missing-without-grace](skip-missing-without-grace.md) | `skip-missing` dropped entries that were half a second late. |
| [skip-of-missing-ad-hangs-runs](skip-of-missing-ad-hangs-runs.md) | After `provider skip` of a missing advertisement, every `publish` run hung. |
| [skip-undone-after-handover](skip-undone-after-handover.md) | A skipped advertisement came back after another of its provider's chains had gone on. |
| [skipped-pieces-lost-at-reset](skipped-pieces-lost-at-reset.md) | The committed pieces of a skipped advertisement were lost at a reset or a reindex. |
| [slow-answers-keep-frozen-relay](slow-answers-keep-frozen-relay.md) | Slow answers kept lookups at a frozen relay. |
| [slow-backlogs-hold-up-others](slow-backlogs-hold-up-others.md) | Slow publishers' backlogs held up a sound one. |
| [slow-copies-evict-each-other](slow-copies-evict-each-other.md) | Slow copies cut off each other's downloads. |
| [slow-copies-starve-a-fast-one](slow-copies-starve-a-fast-one.md) | Three slow copies kept a fast one from its base. |
| [slow-follower-copies](slow-follower-copies.md) | A member whose link is slower than the log grows copied the table again and again. |
| [slow-leader-stays](slow-leader-stays.md) | A leader with a slow link or slow reads kept the lead. |
| [slow-link-hedges](slow-link-hedges.md) | On a slow link, clients crowded out their own answer. |
| [slow-member-refuses-takedowns](slow-member-refuses-takedowns.md) | While ingestion went at a slow member's pace, takedowns and announces were refused. |
| [slow-new-address-never-followed](slow-new-address-never-followed.md) | A slow new address was never followed while the old one answered. |
| [slow-readers-fill-relay](slow-readers-fill-relay.md) | Twenty addresses that read slowly could fill a relay. |
| [slow-relay-hides-second-index](slow-relay-hides-second-index.md) | A relayed reader said "nobody" when the right relays were slow or down. |
| [slow-stranger](slow-stranger.md) | A stranger who replayed old heads slowly stalled chains. |
| [slow-way-is-never-left](slow-way-is-never-left.md) | One slow link set the pace, although a fast way existed. |
| [slower-nodes-never-regain-lease](slower-nodes-never-regain-lease.md) | Slow or distant nodes got no lease for as long as advertisements kept coming. |
| [small-copy-fails-under-ready](small-copy-fails-under-ready.md) | A relayed gateway whose `--records-mib` is too small fails most lookups, while `/ready` succeeds. |
| [small-faults-of-until-and-verify](small-faults-of-until-and-verify.md) | Four small faults of `restore --until` and `archive verify`. |
| [small-index-bucket-filled](small-index-bucket-filled.md) | In a small index, one provider could fail every default lookup of a bucket. |
| [sni-vouching](sni-vouching.md) | A stranger's host passed for an address that the provider had listed. |
| [sound-folder-called-older-copy](sound-folder-called-older-copy.md) | A folder that was never restored was called an older copy. |
| [stale-backup](stale-backup.md) | A backup could lack confirmed orders, or be empty. |
| [stale-heads-stall-rejudging](stale-heads-stall-rejudging.md) | After `provider allow`, a chain went back and forth between two stale heads for good. |
| [stale-log-makes-its-own-witnesses](stale-log-makes-its-own-witnesses.md) | Spares or a new archive vouched for the stale catalog that had filled them. |
| [stale-notes-are-recalled](stale-notes-are-recalled.md) | Workers recalled notes that were long settled. |
| [stale-stand-in](stale-stand-in.md) | A copy of the last head could stand in for a publisher for good. |
| [stale-survivor-ignores-archive](stale-survivor-ignores-archive.md) | A catalog answered although its archive showed that it had lost changes. |
| [stall-alert-silent](stall-alert-silent.md) | The alert for stalled acknowledgements stayed silent while the members could not write. |
| [stalled-download-marks-a-gateway](stalled-download-marks-a-gateway.md) | The index could set a gateway apart by stalling its first download. |
| [starting-front-is-called-another-index](starting-front-is-called-another-index.md) | A front that was starting was called another index. |
| [status-hides-held-provider](status-hides-held-provider.md) | Status said Healthy while a provider was out of answers. |
| [status-hides-left-out-chain](status-hides-left-out-chain.md) | Status was Healthy although going back in time had left a chain out. |
| [status-of-what-is-in-force](status-of-what-is-in-force.md) | Some advertisements had a status that was not true of them. |
| [step-outgrows-small-reserve](step-outgrows-small-reserve.md) | On disks of tens of MiB, one step could take the reserve, so `group add` did not relieve them. |
| [stock-reader-keeps-old-address](stock-reader-keeps-old-address.md) | go-libipni's reader kept an old address. |
| [stock-reader-partial](stock-reader-partial.md) | IPNI's own private reader gave empty or partial answers without an error. |
| [stranger-replaces-chain](stranger-replaces-chain.md) | A stranger could wipe or revive a provider's content. |
| [stranger-speaks](stranger-speaks.md) | A stranger's address could reject or skip a provider's advertisements, or replace its chain. |
| [stray-404](stray-404.md) | One false 404 made the leader delete a copy or a segment. |
| [stray-404-strands-copies](stray-404-strands-copies.md) | A few seconds of 404 made copies download everything again. |
| [stray-cases](stray-cases.md) | A stray did not count as its target's content. |
| [stray-takes-acknowledged-addition](stray-takes-acknowledged-addition.md) | Clearing a stray removed the only copy of an acknowledged upload. |
| [superseding-opens-gap](superseding-opens-gap.md) | Content that moved through a superseded context read as absent. |
| [swapped-replace-succeeds](swapped-replace-succeeds.md) | `catalog replace` with its arguments swapped changes nothing, and exits with 0. |
| [sweep-restarts-walk](sweep-restarts-walk.md) | The sweep kept a provider's second publisher from finishing its walk. |
| [table-reads-other-columns](table-reads-other-columns.md) | A table's header named one column, and another was read. |
| [thawed-follower-revives-node](thawed-follower-revives-node.md) | A thawed follower made a dead node look alive. |
| [tiny-allow-restarts-copies](tiny-allow-restarts-copies.md) | Allowing a tiny provider made copies download everything. |
| [trim-outruns-member](trim-outruns-member.md) | The members trimmed entries that a running member still needed. |
| [trimmed-wipes-store](trimmed-wipes-store.md) | A node that was told that the log was trimmed deleted a store which nobody could replace. |
| [unbounded-handlers](unbounded-handlers.md) | One address could keep a worker busy outside its queue, and fill the log with refused announces. |
| [unfinished-replace-stalls-service](unfinished-replace-stalls-service.md) | An unfinished replacement slowed every later `Add`. |
| [unheard-relays-give-other-providers](unheard-relays-give-other-providers.md) | A relayed reader gave another index's providers. |
| [unit-cannot-bind-443](unit-cannot-bind-443.md) | The systemd unit could not run the manual's front. |
| [unlist-releases-held-provider](unlist-releases-held-provider.md) | Taking a right away brought a held provider's removed content back. |
| [unlisted-hash-function-is-refused](unlisted-hash-function-is-refused.md) | The Go client refused a few valid CIDs. |
| [unlisted-provider-returns](unlisted-provider-returns.md) | An extended provider that was taken off a list returned when a forked chain was read anew. |
| [unopened-index-notes-no-removal](unopened-index-notes-no-removal.md) | A removal came back after a reindex that never opened. |
| [unread-fork-keeps-abandoned-ad](unread-fork-keeps-abandoned-ad.md) | A late permission applied a removal that an unseen fork had abandoned. |
| [unreadable-log-stops-start](unreadable-log-stops-start.md) | A node or member whose log had one unreadable block never started again. |
| [unreadable-node-counts-as-emptied](unreadable-node-counts-as-emptied.md) | Nodes that could not read their data for a moment left the cluster waiting for an operator. |
| [unreadable-records-strand-copy](unreadable-records-strand-copy.md) | A copy with an unreadable file of records refused for good. |
| [unsynced-folder](unsynced-folder.md) | A power cut could take a whole new folder. |
| [until-follows-new-providers-thief](until-follows-new-providers-thief.md) | An index made by `--until` answered wrongly for a provider that began after the point. |
| [until-forgets-later-publishers](until-forgets-later-publishers.md) | An index that went back in time never caught up with later publishers. |
| [until-obeys-refused-allow](until-obeys-refused-allow.md) | `restore --until` obeyed an `allow` that the index had refused. |
| [until-refuses-old-releases-restore](until-refuses-old-releases-restore.md) | `restore --until` can refuse the sound archive of a catalog that 949f21bb restored, unless it is given `--accept-rollback`. |
| [updates-outrun-full-group](updates-outrun-full-group.md) | Changes of metadata outgrew a full group's reserves, so `group add` never ended. |
| [upgrade-never-starts-attached-archive](upgrade-never-starts-attached-archive.md) | If 949f21bb attached an archive and never wrote to it, changes wait after the upgrade until `archive detach`. |
| [upgrade-splits-members](upgrade-splits-members.md) | After an upgrade, members held different ledgers. |
| [upkeep-passes-backup](upkeep-passes-backup.md) | The leader's sweep moved the nodes past a backup. |
| [verify-calls-lost-log-unanswered](verify-calls-lost-log-unanswered.md) | `archive verify --archive` exits with 2, not 1, if the whole folder `log/` is gone. |
| [verify-passes-damaged-history](verify-passes-damaged-history.md) | Damage to the archive's history passed `verify`, and an election forgot any damage. |
| [wait-for-silent-node](wait-for-silent-node.md) | `--wait` ended when the new node was silent for a moment. |
| [walks-kill-worker-for-ever](walks-kill-worker-for-ever.md) | A crowd of long backlogs got a worker killed again and again. |
| [way-back-undoes-takedowns](way-back-undoes-takedowns.md) | Going back to an earlier release undid takedowns in silence. |
| [web-page-reads-private-copy](web-page-reads-private-copy.md) | A web page could read a private index through its visitor's copy or gateway. |
| [window-widens-slowly](window-widens-slowly.md) | A lookup behind 255 that wait was held up for 42 ms, and its test had been loosened. |
| [woken-node-ignores-the-catalog](woken-node-ignores-the-catalog.md) | A node that woke from a pause kept its lease after hearing that it had ended. |
| [workers-lose-large-packets](workers-lose-large-packets.md) | Nothing was acknowledged while large packets were lost between a worker and the leader. |
| [workers-undo-walks](workers-undo-walks.md) | Two workers undid each other's walks at a publisher that was often down. |
| [wrong-folder](wrong-folder.md) | A wrong --dir deleted other programs' files. |
| [x-gzip-stops-chain](x-gzip-stops-chain.md) | An answer compressed as `x-gzip` stopped its chain. |
| [zero-prefix-cap](zero-prefix-cap.md) | `--max-prefix-bits 0` sent 32 bits. |
| [zeroed-car-replaces-content](zeroed-car-replaces-content.md) | An unfinished CARv2 of full length passed as whole, and replaced content. |
