#!/usr/bin/env python3
"""A backup slows to 8 KiB for each round trip, and stays so, once its link's delay has risen by 200 ms.

Trigger: the round trip between `catalog backup` and the members goes from nothing to 300 ms, after the first megabyte. Bandwidth is not limited.
Promise: "A table of 600 GB should take two to four hours" (docs/catalog.md). Release 7273c2bc gets 1 MiB for each round trip.
Cause: Pages.resize (internal/proto/control/pages.go) takes the quickest page so far for the round trip, and blames all further time on a page's size.
CONTROL=1 has the 300 ms from the start. MODE=released uses the old program. Needs root, nft and OLD_BIN_7273C2B."""

import asyncio

from rig import *

RTT, LIMIT = 0.3, 40


def delay_commands(c: Cluster) -> None:
    """Sends what the operator's commands exchange with the members through a proxy."""
    loop, carried = asyncio.new_event_loop(), 0

    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        nonlocal carried
        while data := await source.read(1 << 20):
            carried += len(data)
            loop.call_later(RTT / 2 if CONTROL or carried > 1_000_000 else 0, lambda piece: sink.is_closing() or sink.write(piece), data)
        loop.call_later(RTT, sink.close)

    c.nft("table ip far { chain out { type nat hook output priority -100; }\n}\n")
    for member in c.members:

        async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, port: int = member.mesh_port) -> None:
            back, forth = await asyncio.open_connection("127.0.0.1", port, local_addr=("127.0.0.2", 0))
            await asyncio.gather(carry(reader, forth), carry(back, writer), return_exceptions=True)

        proxy = c.take_port()
        loop.run_until_complete(asyncio.start_server(join, "127.0.0.1", proxy))
        c.nft("add rule ip far out meta skgid %d ip saddr 127.0.0.1 tcp dport %d redirect to :%d\n" % (os.getgid(), member.mesh_port, proxy))
    threading.Thread(target=loop.run_forever, daemon=True).start()


def test() -> tuple[bool, str]:
    private_namespaces()
    program = os.path.join(os.environ["OLD_BIN_7273C2B"], "hushdex") if os.environ.get("MODE") == "released" else HUSHDEX
    c, chain = Cluster().plan(own_gids=True, program=program).start().await_healthy(), Chain()
    for i in range(6000):
        chain.ad(b"%d" % i, hashes(str(i), 1), metadata=b"\x80\x80\xc0\x01" + lp(os.urandom(1000)))
    c.announce(c.serve(chain))
    c.await_state(chain.head, seconds=120)
    c.back_up()
    size = os.path.getsize(c.path("backup"))
    delay_commands(c)
    began = time.time()
    backup = c.admin("catalog", "backup", c.path("backup"), check=False, timeout=LIMIT, may_hang=True)
    return backup.returncode != 0, "a backup of %.1f MB exits with %d after %.0f s" % (size / 1e6, backup.returncode, time.time() - began)


main(test)
