#!/usr/bin/env python3
"""When the server that it asks is cut off for a few seconds, go-libipni's reader says "nobody" for acknowledged content. Nothing has died.

Trigger: format ipni, two groups, and a provider that keeps changing its contexts' metadata. Nothing is ever removed. The reader is 100 ms away, and
has no timeout. The node that it asks is cut off from the other processes for 6 s, and the reader still reaches it. Lookups under way then say nobody.
CONTROL=1 cuts off another node of that group.

Promise (B6, R12): an error, never an empty answer. docs/protocol.md lists when this client still leaves out providers: its own timeout, a server
that dies, a group or the last worker that has just died, and workers that hang or cannot be reached.

Cause: stockLookup.refuse (front/stock.go) waits out a refusal of /metadata only while this server is Ready and the catalog does not list the group as
down. The client takes that 503 for a removal, and /encrypted/ has been answered already.
Needs root, Go, and SRC for its go.mod.
"""

import asyncio
import threading

from rig import *


def far_url(c: Cluster, server: Process) -> str:
    """Returns a URL of a server that is a round trip of 100 ms away."""
    loop, port = asyncio.new_event_loop(), c.take_port()

    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        while data := await source.read(1 << 20):
            loop.call_later(0.05, sink.write, data)
        loop.call_later(0.06, sink.close)

    async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        back, forth = await asyncio.open_connection("127.0.0.1", server.port)
        await asyncio.gather(carry(reader, forth), carry(back, writer), return_exceptions=True)

    loop.run_until_complete(asyncio.start_server(join, "127.0.0.1", port))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return "http://127.0.0.1:%d" % port


def scenario() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6, member_flags=["--format", "ipni"], cache=64, patience=90, own_gids=True)
    ingest, build = c.start().await_healthy().workers[0].url, c.root + "/stockflood"
    shutil.copytree(os.path.join(os.path.dirname(os.path.abspath(__file__)), "stockflood"), build)
    for name in "go.mod", "go.sum":
        shutil.copy(os.path.join(os.environ["SRC"], name), build)
    subprocess.run(["go", "build", "-o", "reader", *(name for name in os.listdir(build) if name.endswith(".go"))], cwd=build, check=True)
    chain, content, done = Chain(), [], threading.Event()
    for i in range(4):
        chain.ad(b"context-%d" % i, hs := hashes("context-%d" % i, 100))
        content += [str(Cid(b"\x01\x55" + h)) for h in hs]
    server = Server(chain, c.take_port())
    request(ingest + "/announce", *json_announce(chain.head, server.multiaddr()))
    wait("the acknowledgement", lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (ingest, chain.head))[1])

    def update() -> None:
        n = 0
        while not done.wait(0.02):
            n += 1
            chain.ad(b"context-%d" % (n % 4), metadata=b"\x80\x12\x81\x80\xc0\x01\x08%08d" % n)
            request(ingest + "/announce", *json_announce(chain.head, server.multiaddr()))

    threading.Thread(target=update, daemon=True).start()
    asked, victim, seen = c.nodes[0], c.nodes[1 if CONTROL else 0], []
    for _ in range(5):
        wait("a healthy cluster", c.healthy)
        c.children.append(
            reader := subprocess.Popen([build + "/reader", far_url(c, asked), ingest, "32", "8"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        reader.stdin.write("\n".join(content))
        reader.stdin.close()
        time.sleep(1.5)
        others = [p for p in c.procs if p is not victim]
        drop = "add rule inet hx out meta skgid %d tcp dport %d drop\n"
        c.nft(
            "table inet hx { chain out { type filter hook output priority 0; }\n}\n"
            + "".join(drop % (a.gid, b.mesh_port) for p in others for a, b in [(p, victim), (victim, p)])
        )
        time.sleep(6)
        c.nft("flush chain inet hx out\n")
        seen.append(json.loads(reader.stdout.read()))
        say(seen[-1])
    done.set()
    nobody = [counts.get("nobody", 0) for counts in seen]
    return any(nobody), "lookups that said nobody, in each of five cuts: %s; /metadata gave 503 %d times" % (
        nobody,
        sum(counts.get("metadata 503", 0) for counts in seen),
    )


private_namespaces()
main(scenario)
