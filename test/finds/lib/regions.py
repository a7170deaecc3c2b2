"""Distance between the processes of a cluster that was planned with own_gids."""

import asyncio
import threading

from rig import *


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, rtt: float) -> None:
    later = asyncio.get_running_loop().call_later
    try:
        while data := await source.read(1 << 20):
            later(rtt / 2, lambda piece: sink.is_closing() or sink.write(piece), data)
    except OSError:
        pass
    later(rtt / 2, sink.close)


def move_away(c: Cluster, far: list[Process], rtt: float) -> None:
    """Sends the mesh connections between some processes and the rest through a proxy that delays them."""
    loop = asyncio.new_event_loop()
    c.nft("table ip far { chain out { type nat hook output priority -100; }\n}\n")
    for p in c.procs:

        async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, port: int = p.mesh_port) -> None:
            try:
                back, forth = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                return writer.close()
            await asyncio.gather(carry(reader, forth, rtt), carry(back, writer, rtt))

        proxy, others = c.take_port(), ",".join(str(q.gid) for q in c.procs if (q in far) != (p in far))
        loop.run_until_complete(asyncio.start_server(join, "127.0.0.1", proxy))
        c.nft("add rule ip far out meta skgid { %s } tcp dport %d redirect to :%d\n" % (others, p.mesh_port, proxy))
    threading.Thread(target=loop.run_forever, daemon=True).start()
