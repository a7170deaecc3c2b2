# The gateway

**Partly superseded:** its server, by [one-server](one-server.md); its statuses, by [dialable-answers](dialable-answers.md).

**Problem.** 30,000 lookups a second on one core leaves 33 µs for a plaintext HTTP request and a private lookup.

`go test ./test -run XXX -bench Gateway -benchtime 100000x`: the gateway on one core of a shared AMD EPYC, 256
connections, 200,000 hashes. Half the lookups find nothing and the rest two providers.

| Lookups a second | Default | Exact |
|---|---|---|
| net/http (4d7b422), two runs | 12,900 to 14,100 | 16,800 to 18,700 |
| fasthttp (09b9d1f), two runs straight after | 27,400 to 27,900 | 27,900 to 28,000 |
| With peer IDs' text remembered (424badf), three runs | 32,700 to 37,900 | 53,400 to 59,100 |

The last row is from a quarter of an hour later, with a newer client and a quieter machine, and that is most of its
gain: in the profile, base58 was 5% of the CPU. System calls were 39%, mostly the one write for each answer, which
clients that send one request at a time make unavoidable.

## No cache

A cache would make hot CIDs nearly free, and 60 seconds of staleness are allowed. But answers cached at different times
can show one advertisement's effect and then not an earlier one's, which breaks the promise of chain order. So the
gateway keeps nothing and sends `no-store`.

## Two clients

A usual answer has a provider's newest 64 contexts, and IPNI's paths must have all. Asking again only when an answer
was cut would tell the index which candidate was wanted. So the IPNI paths always ask for everything, and Delegated
Routing, which names each provider once, never does.

## What other software needed

- boxo and go-libipni read 404 as "nobody has it". So an unknown path gets 501, and a mistyped base URL is an error. (Now 400: see [dialable-answers.md](dialable-answers.md).)
- boxo fails to decode a record with one address that it cannot parse, and only IPNI software knows `/httpath`.
  Delegated Routing answers spell it `/http-path`.
- The filters are ours, because boxo's need every address parsed for every request. A property test compares the two.
