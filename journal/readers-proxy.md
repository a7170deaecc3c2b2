# A reader's proxy is never bypassed

**Problem.** A reader that set `ALL_PROXY`, as for curl, connected to the index directly and was told nothing (`clients/all-proxy-is-ignored`). The standard library reads only `HTTP_PROXY` and `HTTPS_PROXY`, each for its own scheme, and ignores a value that it cannot parse. The WebSocket library knows neither `socks5h` nor `https` proxies, so those readers never got a stream.

| Option | Verdict |
|---|---|
| Refuse to start if `ALL_PROXY` is set | Safe, but many desktops set it for every program. |
| Follow curl: each scheme's variable, then `ALL_PROXY` | With only `HTTPS_PROXY` set, an `http` fallback or index would still see the reader's address. |
| Any of the three covers every URL, but for loopback and `NO_PROXY` | Chosen. A reader whose plain-HTTP index is inside its own network now needs `NO_PROXY`, and learns that from an error. The other mistake would be silent. |
| Replace `http.DefaultTransport` in `main` | It would miss the Go client, and would send the cluster's own traffic through the proxy. |

Package `platform/proxy` chooses the proxy for the client, the gateway's fallback and the relay, and dials it for streams. The client also applies it to an `*http.Transport` that it is given, since one that only names a certificate authority has no proxy. It cannot see into any other `RoundTripper`.

**Names.** Every kind of proxy is sent the host's name, so nothing is looked up locally.

Delegated Routing says that a router should resolve `/dnsaddr` before it filters. The gateway does not. An operator can list a provider with a name of its own for each hash, and its name server would then learn which hash was wanted, even by a reader that dials only providers it trusts. SOCKS cannot carry a query for a TXT record either. So such an address passes every filter that does not negate it, and no provider is lost.

**Tests.** `TestNoConnectionGoesRoundTheReadersProxy`, `TestAProxyThatCannotBeUsedIsAnError`, `TestAStreamGoesThroughEveryKindOfProxy`, and the script.

A model that did not write the code ran `find`, `find --relay`, `relay` and a gateway with streams, records and a fallback under strace, with each of three variables and four schemes. They connected only to the proxy, and sent no query to a name server.
