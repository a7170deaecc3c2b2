#!/usr/bin/env python3
"""Shows five places where an advertisement that follows the IPNI specification (IPNI.md) gets another answer than it defines.

  empty-override   Override with no providers should hide the chain's extended providers for that context. They stay listed.
  no-addresses     An extended provider without addresses "will be skipped". It is listed.
  ad-metadata      An extended provider without metadata takes its advertisement's. It gets each context's, and a filter loses it.
  omitted-field    An extended provider's Metadata is optional. Without it the advertisement is rejected, entries and all.
  bare-protocols   0x0920 has "no following metadata". The protocol after it is lost, and a filter loses the provider.
CONTROL=1 spells each the way that go-libipni's users do.
"""

import json
from kit import *

MIRROR = ["/dns4/mirror.example/tcp/4001"]


def scenario():
    w = Workspace(patience=PATIENCE)
    index, gateway, mirror, c = start_index(w), "127.0.0.1:%d" % (PORT + 30), Key(), CONTROL
    w.background([HUSHDEX, "gateway", "--index", ",".join(index.find_urls), "--listen", gateway, "--records-mib", "16"])
    servers = (index.serve(Chain()) for _ in range(9))

    def add(context, names=(), metadata=BITSWAP, **more):
        p.ad(context, [mh(name.encode()) for name in names] or None, metadata=metadata, addrs=[ADDR], **more)

    def listed(name, protocol=""):
        index.announce(server)
        require(until(lambda: index.state(p.head) in ("acknowledged", "rejected"), 30), "no verdict")
        return [
            r["ID"] for r in json.loads(http_call("http://%s/routing/v1/providers/%s?filter-protocols=%s" % (gateway, cid_of(name), protocol))[1])["Providers"]
        ]

    wrong = {}
    p = (server := next(servers)).chain
    add(b"a", ["one"])
    add(b"", metadata=b"", extended=[(p.key, [ADDR], b""), (mirror, MIRROR, BITSWAP)])
    add(b"a", extended=[(p.key, [ADDR], b"")] if c else [], override=True)
    wrong["empty-override"] = listed("one") != [p.key.id]

    p = (server := next(servers)).chain
    add(b"a", ["two"], extended=[(p.key, [ADDR], b"")] + ([] if c else [(mirror, [], HTTP)]))
    wrong["no-addresses"] = listed("two") != [p.key.id]

    p = (server := next(servers)).chain
    add(b"a", ["three"], metadata=HTTP)
    add(b"", metadata=BITSWAP, extended=[(p.key, [ADDR], b""), (mirror, MIRROR, BITSWAP if c else b"")])
    wrong["ad-metadata"] = mirror.id not in listed("three", "transport-bitswap")

    p = (server := next(servers)).chain
    put = p.put

    def without_metadata(value):
        for entry in value.get("ExtendedProvider", {}).get("Providers", []):
            del entry["Metadata"]
        return put(value)

    p.put = put if c else without_metadata
    add(b"a", ["four"], extended=[(p.key, [ADDR], b""), (mirror, MIRROR, b"")])
    wrong["omitted-field"] = p.key.id not in listed("four")

    p = (server := next(servers)).chain
    add(b"a", ["five"], metadata=HTTP + varint(0x0930) + b"\0" if c else varint(0x0920) + varint(0x0930))
    wrong["bare-protocols"] = listed("five", "transport-filecoin-piece-http") != [p.key.id]
    shown = [name for name in wrong if wrong[name]]
    return bool(shown), "answers differ from the specification: " + ", ".join(shown) if shown else "all five answers are as specified"


main(scenario)
