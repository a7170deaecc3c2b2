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
import hx

MIRROR = ["/dns4/mirror.example/tcp/4001"]


def scenario(w):
    index, gateway, mirror, c = w.up(), "127.0.0.1:%d" % (hx.PORT + 30), hx.Key(), hx.CONTROL
    w.start([hx.HUSHDEX, "gateway", "--index", index.index, "--listen", gateway, "--records-mib", "16"])
    publishers = (hx.Publisher(w, index, port) for port in range(hx.PORT + 31, hx.PORT + 40))

    def listed(p, name, protocol=""):
        p.announce()
        hx.need(hx.until(lambda: p.status().get("State") in ("acknowledged", "rejected"), 30), "no verdict")
        return [
            r["ID"]
            for r in json.loads(hx.http_call("http://%s/routing/v1/providers/%s?filter-protocols=%s" % (gateway, hx.cid(name), protocol))[1])["Providers"]
        ]

    wrong = {}
    p = next(publishers)
    p.add(b"a", ["one"])
    p.add(b"", metadata=b"", extended=[(p.key, [hx.ADDR], b""), (mirror, MIRROR, hx.BITSWAP)])
    p.add(b"a", extended=[(p.key, [hx.ADDR], b"")] if c else [], override=True)
    wrong["empty-override"] = listed(p, "one") != [p.key.id]

    p = next(publishers)
    p.add(b"a", ["two"], extended=[(p.key, [hx.ADDR], b"")] + ([] if c else [(mirror, [], hx.HTTP)]))
    wrong["no-addresses"] = listed(p, "two") != [p.key.id]

    p = next(publishers)
    p.add(b"a", ["three"], metadata=hx.HTTP)
    p.add(b"", metadata=hx.BITSWAP, extended=[(p.key, [hx.ADDR], b""), (mirror, MIRROR, hx.BITSWAP if c else b"")])
    wrong["ad-metadata"] = mirror.id not in listed(p, "three", "transport-bitswap")

    p = next(publishers)
    put = p.put

    def without_metadata(value):
        for entry in value.get("ExtendedProvider", {}).get("Providers", []):
            del entry["Metadata"]
        return put(value)

    p.put = put if c else without_metadata
    p.add(b"a", ["four"], extended=[(p.key, [hx.ADDR], b""), (mirror, MIRROR, b"")])
    wrong["omitted-field"] = p.key.id not in listed(p, "four")

    p = next(publishers)
    p.add(b"a", ["five"], metadata=hx.HTTP + hx.varint(0x0930) + b"\0" if c else hx.varint(0x0920) + hx.varint(0x0930))
    wrong["bare-protocols"] = listed(p, "five", "transport-filecoin-piece-http") != [p.key.id]
    shown = [name for name in wrong if wrong[name]]
    return bool(shown), "answers differ from the specification: " + ", ".join(shown) if shown else "all five answers are as specified"


hx.main(scenario)
