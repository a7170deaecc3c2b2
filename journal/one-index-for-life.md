# A reader keeps one index for life

## The problem

A reader had to follow its URLs to a new cluster after a reindex, and to refuse any other index. Nothing told the two apart, so it guessed: from how many URLs had moved, from whether one moved back within 30 s, from 16 probes, and from the URLs that an index listed as its own. Each guess had a way round it. The last was a drill: it inherits the original's list of URLs, so it vouched for the two that were down, and said "nobody" for acknowledged content (`clients/drill-vouches-for-originals-urls`). A pin did not help, since a drill keeps the keys.

## The rule

An index has a name, which is at first its cluster's ID. A reindex or `--until` keeps it only with `--same-index`. A reader that is told the name accepts no other. One that is not takes the name that over half of its URLs have themselves given, and stops for good if any gives another.

## Where the rule as first written failed

These were found on paper, but for the last.

| Attack | Mend |
|---|---|
| "Stop if a URL ever gives another name" lets the index link a relayed reader's lookups: it puts a false name in one sealed answer, and sees which traffic ends. | A sealed name changes only results. It is checked after the last try, and never causes another. A reader without a pin is stopped only by a relay's offer, which all its readers share. One with a plain pin goes on sending after it has stopped. |
| Servers of ab2859b0 put no name inside a sealed response. Refusing those breaks a rolling upgrade, and accepting them lets an old drill in. | The reader takes the relay's word. Without a pin it has the relay's offer. With a named pin it asks `OPTIONS`, which the index never sees. A `GET` would reach the index when the relay's pin has expired, and mark the reader. An old relay before an old server is refused. |
| Putting the name in `Hushdex-Cluster` would hide a reindex from released clients, which reset their position by it, and from fronts, which refuse another cluster's nodes by it. | That header keeps its meaning. `Hushdex-Index` is added only where the two differ. So an upgrade changes no name and stores nothing, and a direct answer has no byte more. |
| An old relay passes on only the cluster, so after `--same-index` its offer seems to contradict the sealed name. | Two identities match if they share the name or the cluster. |
| A majority of relays would end "with a pin, one relay is enough", and other relay software answers no `GET`. | With a plain pin the first sealed name counts. The key already rules out all but copies. |
| Released clients cannot read a new form of pin, and scripts take the pin from `status` and `key`. | `hdx1` stays where it was, and `hdx2` is printed beside it. |
| A server that is starting names nothing, and would count as a second index. | An answer without a name is refused, and has no vote. |
| A name that reached a node after its cluster's ID would stop readers at a `--same-index` restore. | The name is in the shard map, from the cluster's first. A server names nothing until it has a map. |
| In the first version a failed request for a pin made its relay suspect, and a suspect that was up was asked for its pin. The TypeScript tests spun for ever. | Only a lookup's own request for a pin raises suspicion. |

## Options that lost

- **Remember the first name.** A quick wrong URL would win for ever.
- **Wait up to a second for every URL,** as before. Since no layout vouches for a URL now, one frozen node would delay every `find`. A majority decides at once, and slower URLs can still stop the reader afterwards. So one wrong URL among three may go unnoticed by a short run, which then has the majority's answers.
- **Encode the name in the new cluster's ID,** so that nothing is stored. 64 bits have no room for both, unless every name is shortened at the upgrade.

## Costs

- A sealed response has 33 bytes more, or 64 with an inherited name, inside padding of at least 2 KiB. A direct answer's check is one comparison of strings, as before, and each lookup has two atomic loads in place of one.
- An unnamed reader asks each of its URLs for the layout once, and cannot start with half of them down.
- Forgetting `--same-index` stops running readers and relays. That gives errors, and no wrong answer.

## What a second tester found

| Find | Mend |
|---|---|
| `--same-index` took the name in `--keep`. After a first try without the flag and one takedown, that was a name which no reader had, and the command said that readers would accept it (`operator/same-index-takes-wrong-name`). | Two names are refused, until `--expect` says which. |
| Updates of a relayed copy of the records were not checked. A drill's relay kept the copy on the drill, and 0 of 200 lookups were answered, through either relay (`clients/drill-takes-over-the-copy`). | A reader with the name checks them. One with a plain pin must not: its stop would show in its updates. |
| A named TypeScript client tried only four of eight URLs, and 23 of 40 first lookups failed. It also kept a connection to another index for as long as it was busy (`clients/wrong-url-fails-named-readers`). | It probes all once if it has over four, and sends `Connection: close` after a wrong answer. |
| A named relay took another index's URL for sound, since its `/ready` was. With three such URLs of four, 1 lookup of 40 spent all its tries on them (`TestANamedRelayCountsAnotherIndexsURLAsDown`). | Such a URL is down until it gives the right name. |
| A relay passed on any name that came with its own cluster. So the index could give the readers of each 3 s another name, and later stop all the others (`TestARelayOffersOneNameForLife`). | It offers the name that it keeps. |
| A gateway that one sealed answer had stopped made 8 lookups for each `/ready` in place of 1, for good. Neither it nor a relay logged its stop. | One lookup, and one line. |

These held: every mix of released and new clients, relays and servers but the one that the manual names; nine gateways with copies of the records across `--until --same-index`, with contexts' numbers used again; and the name in 18,866 layouts while a copy's nodes caught up. Of 14 planted bugs the Go tests caught 13, and `operator/copy-of-a-copy-has-wrong-name` is for the last.

Still so: with a named pin, half of the lookups fail while one of two relays leads to a drill. A named relay behind a balancer with two indexes can spend its four tries on the wrong one: 1 lookup of 120 failed.

A reader that reaches both the original and a `--same-index` copy gives the answers of each: through two relays, about half of 80 were the copy's. Refusing a cluster that a reader has left was considered. It picks the wrong one if the copy is seen first, and lets one false answer or one stale front fail a named reader or relay for good. So the operator's word stands.

A direct lookup costs the client what it did in ab2859b0: 3.07 allocations, and 5.1 to 5.5 µs against 5.1 to 5.6, in four alternating runs on a busy machine. A relayed one has 208 allocations in place of 206, and takes 220 to 290 µs in both.

## What no reader can tell

An unnamed reader whose majority is the wrong index gets the same bytes as one that meant it. No reader can tell its index from a cluster that was started from copied folders, restored without `--reindex`, or given `--same-index` while the original runs.

## Two later fixes

**A copy beside a tunnel.** With all URLs on loopback, a reader could not wait for each, since one dead server would keep it from starting. So lookups reached the index until the copy had answered. Now the first lookup waits until each has answered or refused, for up to 1 s. A server that hangs costs that second once.

**A balancer of TCP that alternates between two indexes.** Go keeps its streams and prefers those that answer. `fetch` gives no such choice. The TypeScript client put `Connection: close` on its next try, but Node often sent that on another connection, so it closed good ones and kept the bad. Now a request of its own ends the connection. Each run below had 960 lookups, from 24 apps that ask one at a time, or 12 that ask eight at once.

| Client | Errors, one at a time | Eight at once |
|---|---|---|
| The header on the next try | 25, 26, 26 | 54, 59, 53 |
| The header only once after each wrong answer | 23 | |
| A request of its own, with a turn of the event loop before it | 28, 8, 23 | |
| The same, with a turn after it too (chosen) | 0 in five runs | 23, 13, 19 |

Without the second turn, the closing request held the pool's first place each time, so every try took the wrong connection in the second place.
