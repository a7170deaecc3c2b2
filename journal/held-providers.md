# Apps hold the providers' records, and say only how old they are

## The problem

With [records of real sizes](real-records.md) an app's lookup took 14.7 kB, and half of that was the same 420 providers again and again. A node also wrote each such answer twice: as a bucket, which it decoded, and as a frame of protocol 1.

## What a request may say

| Option | Why not, or why |
|---|---|
| Protocol 2, with a mark and no contexts | It needs no new server, but the mark tells apps apart on any connection. |
| A numbered edition that all apps share | The index chooses the number, and can give one app its own. |
| Providers named by hash, and fetched when one is missing | The index can test any lookup for one app's copy, as often as it likes. |
| Protocol 5's single bit, with an update each second | 10,000 apps would send about as many updates as lookups. |
| **The copy's age by the app's own clock, in two classes** | The server names what has not changed for longer than that. An answer brings the changes when asked, so there are no further requests. |

We began with one class of a minute. A short one loses the copy whenever a user reads a page, and a long one sends every changed provider whole for minutes. A server that has run for less than a class's time cannot know what such a copy has, and names nothing.

The age is only a claim, so each reply has a span, and the app checks its version against it. If that fails it drops the copy and asks again. An index can use that to test for an app that it has given a special copy. The app that passes keeps its copy, and can be tested again, but any other loses its own. Failing the lookup instead would show as much, through the application's own retry.

**At first a test could be free.** A server too young to name providers still sent a span and a renewal, to keep copies fresh, and a mismatch then cost nothing. But an app that took the renewal went on claiming seconds, and any other soon claimed minutes. So an index could have searched among all its apps, one bit every few seconds. Clients now ignore a span that names nothing, and lookups that were under way when a copy was dropped are all asked again. The price is that a server renews nothing in its first 20 s, and no copy that is minutes old in its first 5 minutes.

**Apps behind a relay hold nothing.** Their copy would have to [come from the relay](shared-records.md), and a browser cannot check that its connection ends there. They are also the crowd in which a new gateway hides.

## The bytes

An entry of protocol 1 has 26 bytes of framing, with its key and its record's length. Protocol 2's bucket would have about 9 and the key once. The flat bucket has 2 or fewer, or 4 where a record's length differs from the last. It is written in one pass, in 1.2 µs where protocol 2's takes 1.6.

What is left is sealed: 183 bytes of context record and 16 of value for each of about 33 entries, or 6.6 kB. Keys add 0.16, and HTTP and TLS about 0.45. Only a new format of the records could take off more: 12 bytes of each with one SIV for nonce and tag.

## Measured

`--quick --hashes 2097152 --contexts 200000 --apps 5000 --rate 12000`, on 2 server cores of a busy machine, in turn. "Whole" is the same lab with apps that keep to protocol 1.

| | Bytes a lookup | Candidates | A front's µs |
|---|---|---|---|
| `lookup-real`, whole | 14,502, 14,844 | 16.6, 17.3 | 57, 58 |
| `lookup-real`, holding | 7,089, 7,255 | 17.0, 17.8 | 53, 52 |
| `lookup-apps`, ab2859b0 | 7,290, 7,353, 7,446 | 16.8 to 17.5 | 52, 54, 53 |
| `lookup-apps`, whole | 7,327, 7,483 | 16.8, 17.5 | 52, 50 |
| `lookup-apps`, holding | 4,862, 4,942 | 17.1, 18.0 | 49, 53 |

**We expected fronts to gain more.** Behind them the nodes took 44 to 54 µs with holding apps, and 40 to 46 without. Their work is the same, and we did not find the cause. So at this rate the cluster as a whole gained nothing.

Where apps ask a node itself, as in `lookup-cold`, the second pass is gone. With `--nodes 3 --fronts 0 --idle`, 2^20 hashes and 14,000 lookups a second on one core, a lookup went from 53.7, 51.7 and 51.4 µs to 43.9, 42.3 and 44.3.

This was a front's profile at 20,000 a second, of about 45 µs:

| | µs |
|---|---|
| Writing the response: TLS and the kernel, with the reader's side of loopback | 13 |
| Finding and reading 33 context records, which are cache misses | 5 |
| Decoding the node's bucket. A loop for the usual entry then halved this in a benchmark, from 1.3 µs to 0.7. | 3.5 |
| Writing the flat bucket | 2 |
| The rest: reading the request, the hop to a node, and waking | 21 |

So the answer itself is under a quarter of a front's time, and a tenth of the cluster's. A smaller or cheaper answer cannot bring `lookup-apps` to 1.5 times its old rate. That takes fewer and fuller messages to nodes.
