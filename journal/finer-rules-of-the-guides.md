# Finer rules of the guides

The README and the guides for readers and providers had grown to 28,000 words, and read as a list of exceptions. They were rewritten in half of that. The guides kept what a user must do or decide. The corner cases below left the manual.

They stand as they were at commit 299ca18c, each under a link to the entry that has its reasons. Nothing here is kept up to date.

## Readers

### Lists of CIDs ([reading-lists](reading-lists.md))

- lines that each hold a hash, alone or among other words;
- a table separated by commas, semicolons, tabs or bars, or aligned with spaces under a header. The column named `cid`, `multihash` or `hash` is read, or else the one in which the first row has its hash;
- the output of `ipfs add`, `pin ls`, `ls` or `refs`;
- JSON or JSON Lines, with hashes as strings, as keys, or in a field with one of those three names.

A header that names the column holds for every row. A row may leave out its last cells, but one with more cells than the header is an error, unless the column is the first and no other has a hash.

Nothing that looks like a hash is dropped silently: it is either read, or named in an error. The only exceptions are:

- comments, which begin at a `#` that starts a line or stands alone;
- the path that follows a URL's root CID;
- a table's other columns, if exactly one of those three names is in the header. The name `hash` is not enough if another column has a name such as `piece_cid`;
- file names in the output of `ipfs`;
- in a JSON row that has a field with one of those names: the row's name, and plain fields that it shares with other rows.

### Slow links ([narrow-links](narrow-links.md))

On a slow link, the answers to a burst of lookups queue behind each other. The client can tell this from a failure, because bytes keep arriving. It measures the *lag*: the longest time that any of its answers has been in transit since the lookup began. A lag under 250 ms is ignored.

- The default timeout grows by 2.5 times the lag, up to one minute. If nothing arrives at all, a lookup still fails after 5 s.
- A lookup is not retried while the lag explains its delay.

Through a relay, a late lookup may be sent again whatever the lag. `hushdex relay` drops such copies, so its answer crosses the link once.

With default options, a burst of twenty lookups succeeds in both the Go and the TypeScript client. It takes:

| Link | Direct, about 7 kB each | Through a relay, 16 KiB each |
|---|---|---|
| 400 kbit/s | 3 to 4.5 s | 7 to 15 s |
| 128 kbit/s | 10 to 19 s | 22 to 43 s |

`test/finds/run clients/burst-on-narrow-link KBIT=128` measures this with `hushdex find`, a gateway, Node, and Helia in Chromium. Its link is loopback with a rate limit and a queue, and no other delay. If a burst needs over a minute, its last lookups fail.

### Proxies ([readers-proxy](readers-proxy.md))

`find`, `gateway`, `relay` and the Go client follow `HTTPS_PROXY`, `HTTP_PROXY` and `ALL_PROXY`. If any is set, every connection goes through a proxy, except to loopback and to the hosts in `NO_PROXY`. A URL uses its own scheme's variable, or else `ALL_PROXY`, or else the third.

The proxy may be `http`, `https`, `socks5` or `socks5h`, and it looks up all names. Any other value is an error at the start. A `Transport` that is not an `*http.Transport` must use the proxy itself.

### The TypeScript client's requests ([narrow-links](narrow-links.md))

Each lookup is one HTTP request, and is tried up to four times, and once more for each relay past the second. At most 64 run at once. Requests carry no cookies or referrer, and follow no redirects.

With several URLs, a client picks any one and stays with it. It expects each URL to take as long as its slowest answer in a typical recent second. If an answer takes over twice what it expects of another URL, plus 20 ms, it probes that URL with a request that has no lookups. It switches if the probe really is that much quicker. So it leaves a front that is distant, overloaded or pausing, but stays if its own link is the slow part.

Outside a browser, Node would make a TLS handshake for every lookup in a burst. So a client's first burst over HTTPS starts with only four lookups. The rest follow once one is answered within half a second, or once a relay has passed a test of the link within 0.9 s. Otherwise the client keeps to four at a time.

### Providers and their addresses ([dialable-answers](dialable-answers.md))

Providers with a public address come first. Those with only a libp2p relay address follow, then those with a private one, and then those with none. Within each kind the order is random.

With `--public-addrs`, the gateway drops loopback, private and reserved addresses from all answers, including a fallback's. That keeps a provider from pointing your readers at their own network. It also drops names such as `localhost`, those under `.local` or `.internal`, and those without a dot. It resolves no name, so a public name may still lead to a private address. A provider with no address left stays in the answer, and the addresses in `--providers` are kept.

`filter-protocols` and `filter-addrs` follow IPIP-484, with these details:

- Under a protocol filter, a provider has only the addresses that it advertised for those protocols.
- Kubo tries no other address of a provider that has an HTTP address. So under a protocol filter, the gateway drops an HTTP address that was advertised only for Bitswap or Graphsync. It does so only if another address passes `filter-addrs` and is at least as public.
- A `/dnsaddr` address is not resolved, since its name server would learn of the lookup. It can stand for any transport, so only a negated term excludes it.

The gateway drops or reorders addresses that would make boxo or Helia discard the whole provider, such as `/unix/…`. It also fills in what an address only implies:

| Advertised | Returned | When |
|---|---|---|
| `/dns/a/https`, `/dns/a/wss` | `/dns/a/tcp/443/https`, `/dns/a/tcp/443/wss` | Always. Without TLS the port is 80. |
| `/ip4/…/tcp/443/tls/sni/a/http` | That, and `/dns/a/tcp/443/tls/http` | Always |
| `/dnsaddr/a/tcp/443/https` | That, and `/dns/a/tcp/443/https` | Always |
| `/dns/a/tcp/443`, `/dns/a/tcp/80`, `…/tls` | That, and the same with `/https` or `/http` | If the provider offers the content only as a trustless gateway, and none of its addresses says HTTP |

### Content that the index lacks ([fallback](fallback.md))

Takedowns are kept from the fallback because the index's answer marks them, even if nobody advertises the content. Denying a *provider* leaves no such mark. So content that only a denied provider had is looked up at the fallback, which may name that provider.

Repeat `--fallback` for several routers. They are asked in order, and the first that names anyone gives the whole answer, so later ones do not see the CID. Each but the last has 5 s to start its answer, so put a router that walks the DHT last. If none names anyone and one has failed, the request fails. An IPNS record goes to all of them, and counts as published if one takes it.

The gateway passes the fallback's answer on as it arrives, with its addresses unchanged unless you give `--public-addrs`. A router that lacks IPNI's paths either fails those requests, or says that nobody has the content. These limits apply:

- An answer may take a minute and 4 MiB. No redirect is followed.
- Up to 1,024 requests may wait for the fallback, and 512 from one address. Further ones get 429. A client that closes its side of the connection gives up its place.

### Retries through a relay ([repeated-posts](repeated-posts.md))

The Go client, `find` and the gateway use a stream if their TLS connection ends at `hushdex relay` itself. Otherwise they send a POST for each lookup, as the TypeScript client always does.

| Failure | What happens |
|---|---|
| A front is slow or has failed | The relay tries other fronts, up to four tries in all. |
| The connection is silent | After a second, the reader sends the same request on a new one. The relay passes it on unless it has had it. If it has, and the old connection stays silent, the lookup fails. |
| The connection is refused or closed | The reader tries again at once. If the relay has lately closed a connection to free memory, the lookup fails instead. |
| The relay is frozen | The reader turns to another after about 3 s, or 4 s while answers are slow, so a shorter timeout fails. |

A relay repeats the same bytes, and no front answers those twice. So if it has only one front, a lookup fails when their connection breaks before the answer, and the front counts each repeat as a refused request.

### Several relays ([one-index-for-life](one-index-for-life.md))

A reader stops using a relay that has not responded for about 3 s, and checks every few seconds whether it is back. A reader on a stream also stops using a relay that cannot reach the index. After a failure, a relay checks whether any of its find URLs is ready or gives the index's key. While none does, it refuses our clients' lookups without forwarding them, so that they go to another relay. Those that it had already forwarded fail. An update of the records also goes to another relay after 2 s of silence, or 4 s once it has begun to arrive.

| The reader has | Relays that must be up at its start | If a relay leads to another index |
|---|---|---|
| A named pin (`hdx2.…`), or `--expect` | One | Lookups through that relay fail. Without a pin, the reader leaves it. |
| A plain pin (`hdx1.…`) | One | Its key rules out all but a restored copy. The reader believes the first index that answers, and stops if a second does. |
| Neither | Over half | The reader stops. |

### A gateway's copy of the records ([shared-records](shared-records.md))

A gateway answers from its start, and asks as apps do until its copy has arrived. Its first lookup starts that download. After that the relay decides for all its gateways at once. They all go back to whole answers while the relay's copy is over 4 s old, or if the records outgrow it.

Lookups through a relay wait while the gateway has not heard from it for 3 s. They fail while the gateway's copy is over 10 s behind the relay's, which takes a link that cannot keep up with the changes. They also fail if the gateway is slower than 1 MiB/s at downloading the records again, as it must after a restore of the index.

### A relayed gateway's own copy ([shared-records](shared-records.md))

Such a gateway needs room for all the records. It never asks for whole records, because the index could then single it out by stalling or padding its updates. Its lookups fail as "unavailable" instead, and so does its `/ready`:

- if its first download outlasts their timeout. Wait for `/ready` before you send it readers;
- while its copy is over 10 s behind the index, as it is for about a second after an outage;
- if the records have outgrown `--records-mib`, for content whose records no longer fit. Restart the gateway with more, or without the flag;
- for 3 to 30 s after the index has been restored, or all its fronts have restarted;
- while it downloads the whole copy again, as it must after a long outage of its own, or after a rebuild of a provider with over 131,072 large contexts. The exception is a front's first 15 minutes. In that time the front sends whole records to everyone while any gateway is downloading, so no lookup fails for this reason.

### The relay's forwarding ([sealed-streams](sealed-streams.md))

The relay logs no request, and forwards no reader's address or header. Every 4 ms it shuffles the requests of all its readers, and sends them on streams that they all share. It uses POSTs if no stream gets through. Responses go back to all readers with streams together, at most once in 2 ms. It reads each response to the end before passing it on, so that the index cannot see how fast the reader is. It retries a POST only if the reader asks for that, as ours do.

| Limit | Value |
|---|---|
| One request | 8 KiB, and 15 s for the index to respond |
| Requests in progress | 8,192, and 4,096 from one address |
| Fair shares, from 2,048 requests in progress or while the index is overloaded | An address gets 429 if it has 8 or more in progress, and more than the average. |
| Streams to one find URL | 64. The relay opens another when each has 128 requests in progress. |

| Metric | Counts |
|---|---|
| `hushdex_relay_responses_total` | Responses, by `status` |
| `hushdex_relay_forwarded_total` | Requests sent to the index, by `way`: `stream` or `post`. Many POSTs mean that something in front of the index does not pass WebSockets. |
| `hushdex_relay_repeated_total` | Retries made in readers' place |
| `hushdex_relay_records_bytes`, `hushdex_relay_records_used` | The size of the relay's copy of the records, and 1 if gateways are using it |
| `hushdex_relay_records_failures_total` | Failed updates of that copy. If the records do not fit, that counts once, and the relay tries again in an hour. |

### What small contexts show ([small-contexts](small-contexts.md))

- **Which candidates are in small contexts.** An answer to a gateway normally refers to a large context's record by number, and always includes a small one's whole. Any reader can ask in that way.
- **More about the bucket, to whoever watches a gateway's link.** The gateway's answers vary more in size. Through a relay, the padding grows to cover that. Answers to apps are not affected, since they include every record anyway.
- **Old records, for longer.** A replaced or removed record stays on its nodes' disks until its entries are merged, and in an archive until that copy expires. Whoever could decrypt it before still can.

### Leaks through a relay ([relay-leaks](relay-leaks.md))

| It can | How |
|---|---|
| Tell kinds of readers apart | Requests differ if a reader has an old pin, its own options or other software. They also show whether it holds the records, and whether it wants all contexts, as a gateway does for IPNI's paths. For readers without a pin, the operator chooses the prefix length, up to their limit. |
| Count gateways that have `--records-mib`, and see when each runs | It can tell one gateway's updates of the records from another's. By default gateways take the relay's copy, and it sees none of theirs. |
| See a new gateway's lookups among the apps' | A gateway asks as apps do until it has the relay's copy, and again after a minute without word from the relay. Large answers can slow that download. |
| Time a reader | It sees when retries and follow-up lookups arrive. By filling the relay's memory, it learns roughly when a reader has received a large response. |
| Test whether two lookups are from one reader, if the relay is not `hushdex relay` | It gives one lookup an answer so large that it fills the reader's link. The reader's other lookup is then late, and the operator sees it repeated. `hushdex relay` hides such repeats, unless the reader has several relays and one is silent for 2 s, while nothing arrives from the others or one of them passes a test of the link. React Native sees a response only once it is whole. |
| Link a lookup to the updates of a gateway that has `--records-mib` | A large answer delays that gateway's next update of the records. The delay shows once it is about a second, or sooner while the gateway is downloading its copy. |
| Make a reader's lookups wait for each other | It stalls as many as the client sends at once: 2,000 on a stream, 512 POSTs in Go, 64 in TypeScript, 4 in Node on a slow link, and 6 in a browser whose relay lacks HTTP/2. |

| It can | How |
|---|---|
| Read the prefixes of a reader that has no pin | It gives the reader its own key in place of the index's. |
| Learn which group a lookup is for | It sends lookups of its own with the reader's, and sees which are answered together. With 4 groups and 32 such lookups, it was right 60% of the time, against 25% by chance. While a group is down, it can tell for certain. A group narrows the hash down to that group's share of the index. That says little of one lookup, but the groups of a series can confirm a guess at a file. |
| Learn a little about a request's group and bucket size | It replays the request, and times the response. Each server answers a request once, and again only after a restart or about 4 million other requests. The servers' metrics would show both exactly, so keep those from the relay. |
| See who asks for a chosen bucket | If it may also publish, it fills that bucket until its answer has a rare size. |

## Providers

### Backing up the chain ([staged-replacement](staged-replacement.md))

You may copy it during a run. A restored copy continues from the last head that it contains. If that head is uncertain, `publish` stops and says what to restore. If the index has since undone or forgotten the copy's last change, a run without a change says so: restore a newer copy, or publish a change.

A run without `--protocol` takes the context's protocol from the index. If the index is down, it saves nothing and asks for `--protocol`. It also does that if the folder has another protocol, and the index no longer knows that choice, as just after a reindex.

A folder that was copied before or during a replacement is handled as follows:

| The restored folder | What `publish` or a service's `Run` does |
|---|---|
| Is in the middle of a replacement that has since finished | It leaves the context as the index has it, and says so. An indexer other than Hushdex must answer `/providers/{id}` for this, or the replacement is repeated. |
| Is in the middle of a replacement, and lacks content that was added to the context meanwhile, or a second sending of stage 1 | It removes nothing. Every run fails and names the context, until you replace or remove that. |
| Is in the middle of a replacement, and the context was emptied again later | It advertises the new content again, and then finishes. |
| Lacks a replacement that was interrupted | It names the `replacing-…` context, which may be all that holds your content. That stays until you replace or remove your context. If that change is interrupted too, and the warning remains, repeat the change. |

### Replacing ([overridden-replacements](overridden-replacements.md))

Any later run continues an interrupted replacement. Another `--replace`, or a `--remove` of the context, overrides it. The interrupted one's content stays, and counts against your quota, until the index has acknowledged a later stage 1 or has passed over that content for good. If the new stage 1 waits for that room, it is sent again. After a fork of your chain, only an acknowledgement frees the room. At most 1,000 replacements of one context may be unfinished.

The index may be stuck at the old content, because that exceeds your quota or your folder has lost one of its blocks. So stage 1 ends with a *notice* that the context is being replaced. The notice is the removal of a context that does not exist, named `replacing-` plus the first 16 hex digits of the SHA-256 of your context's ID. When Hushdex sees it, it passes over those of your context's advertisements that it has never applied, if they exceed a limit or have a missing or wrong block. It keeps asking for such a block until the context is removed.

If the index is instead fetching the old entries again, it shows and acknowledges nothing of yours meanwhile. Stage 2 is then added as soon as stage 1 is committed.

### More than one index ([shared-bare-url](shared-bare-url.md))

A replacement's stages wait for one index only: that of the run which continues it. Another index that skips the first stage may drop content that was to stay. A service's `Run` continues only replacements that were begun for its own index, or for a URL that has never answered. It logs any other that lasts 30 s. If that one's index is gone, finish it with `Settle` or `hushdex publish`.

A new index at the same URL counts as another. A Hushdex index gives its name, which a restore keeps. That name is checked before each announce, and in each request for the head.

A folder created by release 202b94c or earlier is served at the URL itself. It answers a Hushdex index only if it has published to that index, or if the index already follows its chain. Other indexers do not identify themselves, so two such folders that publish to those need different URLs.

### The folder ([publisher-folder-damage](publisher-folder-damage.md))

A chain is stored in `v1/PEER_ID`. At first each block is a file named by its CID, and the file `head` names the newest advertisement. Once one process has saved over 64 advertisements, the folder switches to *packs*: `head` then says `packed`, and later blocks and heads are appended to files of up to 128 MiB in `packs`. Each process reads the last pack whole, so one that finds over 4 MiB there starts a new pack with its first change. Release 949f21bb cannot read today's packs. Its own keep their format until one is full, or a process of this release calls `Run` or saves over 64 advertisements. So upgrade a service together with the `hushdex publish` that shares its folder.

An upload of one hash takes under 1 kB, and nothing is ever deleted. You can copy the folder while the service runs, with any tool that reads each file from its start. A copy that lacks the newest changes says so in the log when it is opened. If it lacks the whole newest pack, it does not open, and the error says how to go on without that.

A write that a crash interrupted is ignored, and a pack's damaged index is rebuilt. Any other damage, or a missing pack, is an error that names the file to restore. `Open` checks the last pack. Older blocks are checked as they are read, and `Check` reads every advertisement.

## Ingestion

### The status API ([ipni-status](ipni-status.md))

| Request | Answer |
|---|---|
| `PUT /announce`, `/ingest/announce` | 204; 400 for a bad body; 403 if the policy forbids it; 429 past a limit |
| `GET /` | The public page |
| `GET /explain/{id}` | What that page shows for a peer ID or an advertisement's CID: `State`, `Lag`, `Cause` and `History`, and texts for people in `Summary`, `Reason`, `Delay`, `Estimate`, `Next` and `Details`. Each series in `History` has the highest lag in up to 60 periods of so many `Seconds`, oldest first. |
| `GET /stats` | `EntriesCount` and `EntriesEstimate`, as storetheindex gives them. Both are the entries that one copy of the index stores, which includes removed ones until nodes have merged them away. They may be a minute old at 1,000 nodes. 503 while a group has no complete node. |
| `GET /sync/status/ad/{cid}` | One advertisement's state, with `Provider` once all of it is committed. 400 unless the CID is DAG-JSON or DAG-CBOR. A repeated request waits up to 0.3 s for a change. |
| `POST /sync/status/ad` | For a body of `{"Ads":[…]}` with 1 to 128 CIDs, their `Statuses` in the same order. A bad CID gets an `Error` in its place. |
| `GET /sync/status`, `/sync/status/{publisher}` | Each chain's `State`, `Reason`, `Blocked`, `Committed`, `Head`, `Lag`, `Gap`, `Rejected`, `LastRejected` and `LastRejectedReason`. 204 if the publisher is unknown. For one publisher, the header `Hushdex-Index` identifies this index. |
| `GET /providers`, `/providers/{id}` | IPNI's fields, plus `State`, `Head`, `Forked`, `Contexts` and `PassedOver`. 404 if the provider is unknown or hidden. |
| `GET /providers/{id}/contexts` | Up to 1,000 `Contexts`, sorted by ID, each with `ContextID`, `Metadata` and `Hashes`. `Recounting` means that a reset has yet to count some of those. `?from=` takes an ID in hex, or the previous page's `Next`. The list may be ahead of lookups. |

`Distance` is the number of advertisements from this one to the head. `Lag` is the number that the chain has yet to commit or, in `/providers`, to have acknowledged. It counts what the worker has found so far under any signed head, so it is a lower bound during a walk. `Owed: true` means that `skipped` or `superseded` is not final, since entries of its context are still asked for.

A chain's state is `waiting`, `queued` or `in-progress` if its advertisements are. Otherwise it is `unfollowed` if its publisher serves an old head or a different one than it announced, `rejected` if its newest advertisement was rejected, and `idle` if all is well.

A provider's `LastAdvertisement` is its newest acknowledged advertisement. Earlier ones may have been rejected, skipped or superseded, so only an advertisement's own status proves that it took effect. `PassedOver` is present if any is worth asking for: it counts those that the provider's chains have rejected or skipped, including other providers'. `LastAdvertisementTime` strictly increases whenever `LastAdvertisement` changes, when addresses or extended providers change otherwise, and when an extended provider is denied or allowed, because go-libipni's reader uses it to refresh its cache.

### How workers share the work ([long-chains](long-chains.md))

If a worker's disk does not respond within 3 s, or 20 s for a sync, the worker fails `/ready`, stops filtering repeats, and hands over the chains that need a spool or must note a removal.

A worker lets 16 chains at a time do heavy work, and the others wait for a *turn*. A chain needs a turn only to hold more than 32 KiB of entries, or to send more than the first step of a backlog. So a few small advertisements never wait for another chain. A chain that has waited 20 ms for its publisher gives its turn to one that wants it.

With 210 busy chains of any length, a worker uses about 400 MiB. Whatever publishers send, fetching and decoding stay within one budget of about 1 GiB.

### Many busy chains ([bounded-steps](bounded-steps.md))

A *round* takes a chain up to its head. It costs the catalog two queries and a step, whether it finds one advertisement or a dozen. So a worker begins rounds only as fast as the catalog answers them, and a chain that has to wait takes all that it has gathered in one step. The more load there is, the less each advertisement costs. Nothing waits while the catalog keeps up.

| What waits | For | Metric |
|---|---|---|
| An announce | The batch before it, of up to 256. Those of over 512 bytes share 128 KiB, and wait for each other first. After 10 s it gets 503. | `hushdex_ingest_announces_waiting` |
| A chain | A place among 32 queries at the catalog, or more if that is far away. Chains that have rested for under a second also share 256 rounds, unless they are `waiting`. A round gives up that place after 5 s, and a chain goes without one after 16 times the length of its last round, or a second. | `hushdex_ingest_chains_queued` |

In both queues, every fourth place goes to the chain that has been quiet for longest. So a quiet chain does not wait behind busy ones, even in an overload. An accepted announce stays `queued` until its chain comes to it, unless its publisher has over 4,096 later ones waiting, or over 16 if it has yet to serve a head.

### How far a chain is read ([rebuilds-with-mirrors](rebuilds-with-mirrors.md))

Normally some address serves a head that leads through the live chain's last advertisement, and the rebuild reads up to that advertisement. A *mirror* (another publisher that serves the same advertisements) may have applied later ones, and then have left the chain or been revoked. So if any of the provider's publishers has forked, gone back or been revoked, the swap waits until the rebuild contains everything that lookups show under every other publisher's head. For a publisher that serves no head, its last known head counts. If such a publisher will not return, revoke it.

If no head leads there, the publisher has gone back or started a new chain. The rebuild then reads up to its head, provided that the address may replace the chain, and the swap moves the live chain to that head. An old head may come from a cache, so the publisher must also announce it again, and serve it past caches. Otherwise the rebuild waits for `provider accept`. If an address that used to serve the chain has just stopped responding, the rebuild first waits 30 s for it. It asks for the head again once it has read every chain, and starts over whenever the publisher serves a head that does not add to that one.

### Several publishers ([rebuilds-with-mirrors](rebuilds-with-mirrors.md))

A rebuild reads a provider's publishers one after another. It uses the order given by `provider import --earlier`, or else the order in which they last published. A chain that waits for its order comes before all, and the swap then needs `--accept`. It leaves out revoked publishers, empty chains, and any chain that is contained in another. A revoked chain keeps its progress, so if you allow it again, only another rebuild brings its earlier content back.

If the publishers alternated, reading each chain in one go reorders some advertisements, and an old removal could undo a later addition. So the catalog compares the rebuilt contexts, addresses and extended providers with the live ones. If any differ, the command lists the first 100 and fails, and you either accept or cancel. It also asks for acceptance if it reads one chain up to a head that was never applied, and another chain after that.

### After an upgrade ([one-way-to-read-again](one-way-to-read-again.md))

Earlier releases reread a chain by first dropping the provider's content. If an upgrade finds such a reread unfinished, it starts a rebuild by itself:

- A provider that was only partly back stays out of answers until the swap, and its rebuild cannot be cancelled.
- The rebuild follows no head older than the last one applied, and leaves out what the provider had removed.
- If it waits for a publisher that will not return, revoke that publisher.
- `provider reset --forget` turns it into an ordinary rebuild.
- It ends in `needs-acceptance` unless the catalog can show that each publisher had stopped before the next began, or it is finishing a `reset --forget` of release f9691e9. Run `provider reset --forget --accept`, or give the publishers' order with `provider import --earlier`.

Releases before f9691e9 did not always record how far a chain had been read. The upgrade then takes the last head that was followed, and rebuilds all of the chain's providers. These rebuilds cannot be cancelled. If that head was never applied, the chain waits for the rebuilds of the providers that lookups show. If the head turns out to be stale, the rebuilds wait for `provider reset --forget`.

### Trusted addresses ([addresses](addresses.md))

- **The primary address.** Initially this is the first address that served the publisher's head.
- **An authenticated address,** which is one that the publisher's key confirms. That is any libp2p address; an HTTP address that the head's advertisement lists among the publisher's own, with the same host, port, path and SNI; or the address that `hushdex publish` names for this index in a signed header.

Only a trusted address can report a block as missing, and only under a head that it has served itself. Even then the report only postpones.

A fork or a new chain *replaces* the chain: its head does not lead through the last one followed. It may be a stranger's replay, which would wipe or revive content. So none of it is applied until one of these holds:

- An authenticated address serves it.
- The primary address serves it, and no other address has ever served a head of this publisher. Workers first ask all announced addresses.
- Its advertisement lists any address on the same host, unless a path, an SNI or a relay shows that the host is shared. Each address in use, and each on that host that has served a head, must serve the same head, or have been silent for 30 s.
- You run the `provider accept PUBLISHER --ad HEAD` that the chain's status gives. Ask the provider first whether that head is its own.

In the first three cases, a head that is not at the primary address must also be the last one announced, or extend it.

The primary address changes in two ways:

- An authenticated address that has the chain's head becomes primary if the primary lacks that head. An authenticated HTTP address also does if the primary is not authenticated.
- Any other address can serve in the primary's place. After an hour of that, it becomes primary with its next new head. Until then `skip-missing` does not apply, but `skip` works.

Workers also remember and ask up to 8 other addresses that have served a head, whatever is announced later.

### Caches ([untidy-publishers](untidy-publishers.md))

A cache in front of a publisher may serve an old head. So a worker asks again with `?fresh=RANDOM`, unless it got the head that was last announced or followed. It always does during a rebuild, while a restored chain catches up, and before it believes that a publisher has gone back.

Some caches ignore the query. So in those three cases, if it is refused or gives the same head, the worker also asks with an empty POST, which caches pass on. A server may refuse that.

If the request with the query fails with a time-out or a 5xx status, the cache's server may be down, and a restored chain has not caught up. Nor has it if both the POST and an unknown block get a status from 502 up. After 10 s, a 500 or 501 counts as a refusal of the query if the POST does not get it, and an unknown block gets it with a query and a 4xx status without.

In every case, a restored chain must come as far as the backup, `admin/orders` and the workers' notes say it had.

### Superseded advertisements ([gaps](gaps.md))

This has one danger. Content may be moving from one context to another by way of the superseded one, and would disappear from answers in between. That is possible if, between the superseded advertisement and its removal, a stored context is removed and something is then added. In that case the worker commits that whole range as one step. If the step would exceed 2 MiB, or one of its blocks fails, the chain waits at the first advertisement, until its entries return or it is skipped. In a longer range, contexts that are both added and removed within it are superseded too.

A mirror may take over in the middle of such a range. If its head is before the end of the range, or if the publisher's own head goes back there, the index stores contexts that would have been superseded. The removal of a stored context is then committed in one step with the rest of the range. If the chain does not reach that far, or the step would exceed 2 MiB, the chain waits at the removal. `provider accept` applies the removal anyway, and content that was moving may then be missing for a while. No such wait is needed once every superseded context has been removed, through any publisher.

An advertisement that a chain has rejected or skipped stays so for every publisher, once that chain has applied a later advertisement of the provider. A skip also becomes final once another of the provider's chains has advanced.

### After a missing advertisement is skipped ([after-a-skip](after-a-skip.md))

- A mirror resumes by itself when it has caught up.
- A head that leads only to another missing advertisement may be a stale head from the unseen part. Ask the provider before you skip that one too.
- A new publisher with its own chain, a new chain, and a fork from before the skip all look like a lagging mirror. If you know that the chain is newer, run `provider accept PUBLISHER`. Later skips by other publishers do not stop it again.
- If the chain that skipped has ever removed anything, it follows no fork of its own from before the skip.

### Old heads ([heads-that-cannot-be-told](heads-that-cannot-be-told.md))

The catalog also remembers what a rebuild left out, such as an abandoned branch. A head that leads through any of that waits in the same way, whichever publisher serves it, unless it continues from the provider's latest advertisement. Once any advertisement of a rebuilt chain has been forgotten, a fork from before the swap looks like a replay too.

### When permission is given late ([long-lists](long-lists.md))

After `provider allow` or `allow-publisher`, the worker fetches the listed advertisements by CID, and applies them in order. The provider's new advertisements queue behind them, on all its chains. Other providers are not held up. The lists of several chains are applied in the order in which their advertisements arrived. If a listed advertisement cannot be fetched, the provider waits, until you use `provider skip` or `revoke-publisher`.

An advertisement leaves its list, and stays rejected, if:

- a later advertisement of its provider is applied, on any chain, before the permission is given;
- the chain forks from before it, unless the chain later returns to that branch; or
- the index forgets its publisher.

If the chain has skipped a missing advertisement before the permission is given, it may have forked there unseen. The provider then waits at the first advertisement that was rejected before that skip. Ask the provider: `provider accept PUBLISHER` applies them all, and `provider skip PUBLISHER` leaves one out.

### Restarted chains ([heads-that-cannot-be-told](heads-that-cannot-be-told.md))

A publisher that loses its state may create its first advertisements again, byte for byte. Such a repeated head cannot be told from a replay, so it has no effect.

Its status is `acknowledged` until a worker has seen the repeat. It then becomes `waiting` if it is the last head announced and a later advertisement has undone it, unless a mirror serves the newest head.

When the publisher goes on to a new advertisement, there are two cases:

- If a worker saw it serve the chain's first advertisement as its head, its whole new chain is applied on top of the old one. That is never so for `hushdex publish` and its package, whose advertisements have nonces.
- Otherwise the new advertisement counts as a fork, and the removals in the old chain stay in effect.

### Limits ([classes-and-limits](classes-and-limits.md))

A block that many of a provider's contexts share, such as an empty file, counts for less. It adds no crowding past 20,000, and in a bucket its entries after the first 12,000 or so count as 1/32 each. So the defaults admit one block in about 2 million contexts. Once all providers together have that many entries in a bucket, they count in full again there, and a provider with over about 150,000 waits until you raise its `--crowding`. A node needs about 90 ms and a few hundred MB to read a million such entries, whenever they have changed and their bucket is looked up.

| What | Limit |
|---|---|
| How close together a provider's keys lie | No 16 keys may be 64 times closer together than the rest of their step, or than the provider's last 64 keys. Only a deliberate search for such hashes causes that. |
| A provider's *classes*. Contexts are in one class if they have the same protocols and extended providers, with exactly the same addresses. | 16, because an answer keeps one context of each class. Contexts with extended providers may also use 48 KiB (about 150 contexts) without a class, and are then never left out of an answer. So may contexts with unknown protocols, once the provider has sent opaque metadata. |
| One chain's spool, on the worker's disk | 2 KiB for each advertisement in its quota, and at least 8 GiB, but never over twice what the disk still has free. A typical advertisement takes 200 bytes. |
| Prefetched advertisements | 32 MiB of memory for a chain, and 128 MiB for a worker, whose chains also share 1,024 such requests. Announces that turn out to be wrong may cost a publisher 4,096 requests, and then 4 a second. |
| Announces from one IPv4 address or IPv6 /64 | 500 a second at each worker, with bursts of 2,000. A large announce counts once for every 4 KiB. |
| Publishers that are not on the allow list | 10,000 |
| Addresses kept for a publisher | The newest 32, and those in use |
| A worker's concurrent fetches | 96 responses of over 64 KiB, of which 16 may be over 2 MiB; 1,024 requests to fallback addresses; and 2 runs of the general-purpose decoder on blocks of over 16 KiB. One publisher may use half of each, and further fetches wait. Addresses that are neither authenticated nor in use share 32 of the 96, and 4 of the 16. |
| Requests to a worker that are waiting for the catalog | 10,000 announces, 2,048 queries, and 32 listings, of which 16 may be from one address |

If a lookup meets a provider with withheld keys, or with over 65,536 entries in a bucket, `hushdex status` names that provider for an hour. Denying it fixes the bucket.

### Opaque metadata ([classes-and-limits](classes-and-limits.md))

Every answer keeps each protocol by which a provider offers the content. In well-formed metadata, every code counts as a protocol. In opaque metadata, only the known transports count, and the first code if it is in the range for transports or for private use.

Random bytes sometimes parse as an unknown protocol. So once a provider of opaque metadata has used 8 classes and its 48 KiB without one, further metadata is classed by its known transports alone. A default answer may then leave out a context with an unknown protocol for a newer one, and sets `more`. It never leaves out a known transport.
