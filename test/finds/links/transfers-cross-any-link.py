#!/usr/bin/env python3
"""Each bulk transfer inside the cluster must end on a narrow link, carry its bytes about once, and cause no election.

Trigger: the transfer that MODE names (feeds, repair, move, table, backup, listings, steps or records) crosses a link of MBIT (20) Mbit/s with a round trip of DELAY (150) ms.
Another connection fills that link too, unless SHARED=0, and it passes nothing for STALL (1.1) s. The same transfer on the open link gives the bytes to expect.
Promises C9, C11 and C23. Needs root, tc, nft and /dev/net/tun.
"""

import collections
import fcntl
import glob
import multiprocessing
import select
import struct
from typing import Any

from kit import *

MODE, MBIT = os.environ.get("MODE", "feeds"), float(os.environ.get("MBIT", "20"))
DELAY, STALL, SHARED = (0, 0, 0) if CONTROL else (float(os.environ.get(name, usual)) for name, usual in [("DELAY", 150), ("STALL", 1.1), ("SHARED", 1)])
MB = float(os.environ.get("MB", 6 if MBIT < 10 else 18))
RIVAL_PORT, ENTRY_BYTES, TUNSETIFF, TUN_WITHOUT_HEADER = PORT - 1, 30, 0x400454CA, 0x1001


def hold_packets(devices: list[int], delay: Any) -> None:
    """Gives each packet back to its device after the delay. This kernel may lack netem."""
    held: collections.deque[tuple[float, int, bytes]] = collections.deque()
    while True:
        for device in select.select(devices, [], [], max(held[0][0] - time.monotonic(), 0) if held else None)[0]:
            held.append((time.monotonic() + delay.value, device, os.read(device, 2000)))
        while held and held[0][0] <= time.monotonic():
            os.write(*held.popleft()[1:])


class Link:
    """A link between some processes and the rest, with a device for each direction."""

    def __init__(self, c: Cluster, outward: str, inward: str = "") -> None:
        self.c, self.delay, devices = c, multiprocessing.RawValue("d", 0), []
        sh(*"ip link set lo mtu 1500".split())
        sh(*"ip rule add pref 9 lookup local".split())
        sh(*"ip rule del pref 0".split())
        for n in 1, 2:
            devices.append(os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(devices[-1], TUNSETIFF, struct.pack("16sH22x", b"way%d" % n, TUN_WITHOUT_HEADER))
            for setting in "route_localnet", "accept_local":
                with open("/proc/sys/net/ipv4/conf/way%d/%s" % (n, setting), "w") as file:
                    file.write("1")
            for command in "link set wayN up txqueuelen 10000", "route add 127.0.0.0/8 dev wayN table N", "rule add pref N fwmark N lookup N":
                sh("ip", *command.replace("N", str(n)).split())
        rules = ["%s ct mark set %d" % (match, n) for n, match in [(2, inward), (1, outward), (1, "tcp dport %d" % RIVAL_PORT)] if match]
        rules += ["ct mark %d ct direction %s meta mark set %d" % way for way in [(1, "original", 1), (1, "reply", 2), (2, "original", 2), (2, "reply", 1)]]
        counted = 'tcp sport %d accept; tcp dport %d accept; iifname "way*" counter' % (RIVAL_PORT, RIVAL_PORT)
        c.nft("table inet link { chain out { type route hook output priority 0; %s; }\nchain in { type filter hook input priority 0; %s; }\n}" % ("; ".join(rules), counted))
        multiprocessing.get_context("fork").Process(target=hold_packets, args=(devices, self.delay), daemon=True).start()

    def carried(self) -> float:
        """Returns the MB of the cluster's packets, with their headers, in both directions."""
        return int(re.search(r"bytes (\d+)", sh(*"nft list table inet link".split()))[1]) / 1e6

    def narrow(self, outward: bool) -> None:
        self.delay.value = DELAY / 2000
        for n in 1, 2:
            sh(*("tc qdisc replace dev way%d root tbf rate %dkbit burst %dk latency 100ms" % (n, MBIT * 1000, 3 + MBIT)).split())
        if SHARED:
            listener = socket.create_server(("127.0.0.1", RIVAL_PORT))
            ends = socket.create_connection(listener.getsockname()), listener.accept()[0]
            sender, receiver = ends if outward else ends[::-1]
            threading.Thread(target=lambda: until(lambda: sender.sendall(bytes(1 << 16)), 3600, 0), daemon=True).start()
            threading.Thread(target=lambda: until(lambda: not receiver.recv(1 << 20), 3600, 0), daemon=True).start()

    def stall(self) -> None:
        self.c.nft('table inet stall { chain in { type filter hook input priority -1; iifname "way*" drop; }; }')
        time.sleep(STALL)
        self.c.nft("delete table inet stall")


def announce(c: Cluster, mb: float, contexts: bool = False) -> Callable[[], bool]:
    """Announces entries, or with contexts their metadata. Returns a test of whether they are acknowledged."""
    chain = Chain()
    if contexts:
        entries = chain.chunks(hashes(chain.id, 100))
        for i in range(int(mb * 1000)):
            chain.ad(b"%d" % i, entries, metadata=b"\x80\x80\xc0\x01" + lp(os.urandom(1000)))
    for i in range(0 if contexts else int(mb / 1.5)):
        chain.ad(b"%d" % i, hashes(chain.id + str(i), 1_500_000 // ENTRY_BYTES))
    c.announce(c.serve(chain))
    return lambda: c.state(chain.head) == "acknowledged"


def load(c: Cluster, mb: float, contexts: bool = False) -> None:
    wait("the load", announce(c, mb, contexts), 240, 0.5)


def list_providers(c: Cluster) -> Callable[[], bool]:
    answers: list[int] = []

    def ask(times: int) -> None:
        answers.extend(request(c.workers[0].url + "/providers", timeout=300)[0] for _ in range(times))

    threading.Thread(target=ask, args=(int(MB / 1.2),), daemon=True).start()
    return lambda: answers == [200] * int(MB / 1.2)


def test() -> tuple[bool, str]:
    private_namespaces()
    trimmed = MODE in ("repair", "move", "table", "records")
    c = Cluster().plan(nodes=6 if MODE == "feeds" else 3, fronts=int(MODE == "records"), member_flags=["--log-retention", "2"] if trimmed else [], own_gids=True)
    spares = c.add_nodes(2) if MODE == "move" else []
    far = {"feeds": c.nodes[:6:3], "repair": c.nodes[:1], "move": spares[::-1], "table": c.members[:1], "backup": [], "records": c.fronts}.get(MODE, c.workers)
    near = [p for p in c.procs if p not in far or MODE == "move"]  # The second spare copies from the first too.
    operator = "meta skgid 0 tcp dport {%s}" % ",".join(str(m.mesh_port) for m in c.members)
    link = Link(c, dialled(far, near), dialled(near, far)) if far else Link(c, operator)
    c.start([p for p in c.procs if p not in spares]).await_healthy()
    if MODE == "listings":
        for server in [c.serve(Chain()) for _ in range(280)]:
            server.chain.ad(b"first", hashes(server.chain.id, 5), addrs=["/dns4/%s.%s.example/tcp/%d" % ("a" * 40, "b" * 40, port) for port in range(1, 41)])
            c.publish(server)
    elif MODE not in ("feeds", "steps"):
        load(c, MB, contexts=MODE in ("table", "backup", "records"))
    if trimmed:  # so that only a copy helps
        for node in c.nodes[:3]:
            node.stop()
            wait("the node", node.start().ready)
        wait("a trimmed log", lambda: load(c, 0.001, contexts=True) or all(m.metric("hushdex_catalog_log_bytes") < 4e6 for m in c.members), 120, 1)
        c.stop(c.members)  # They also have the last changes in memory.
        c.start(c.members).await_healthy()

    def prepare() -> None:
        if MODE in ("feeds", "repair", "table", "records"):
            for p in far:
                p.kill()
                if trimmed:
                    p.wipe()
        if MODE == "feeds":
            load(c, MB)

    def begin() -> Callable[[], Any]:
        if MODE == "steps":
            return announce(c, MB)
        if MODE == "listings":
            return list_providers(c)
        if MODE == "move":
            spare = spares.pop().start()
            wait("the spare", lambda: spare.name in {n["name"] for n in c.status()["nodes"]})
            command = c.spawn("group", "replace", c.nodes[c.nodes.index(spare) - 3].name, "--wait")
        elif MODE == "backup":
            command = c.spawn("catalog", "backup", c.path("backup-%f" % time.time()))
        else:
            for p in far:
                p.start()
            return lambda: all(p.ready() for p in far)
        return lambda: command.poll() == 0

    prepare()
    before, began = link.carried(), time.time()
    wait("the transfer on the open link", begin(), 120, 0.2)
    size, took = link.carried() - before, time.time() - began
    time.sleep(2)
    before = link.carried()
    time.sleep(4)
    idle = (link.carried() - before) / 4  # MB a second of heartbeats and probes
    size -= idle * took
    prepare()
    elections = lambda: sum(m.logged("the catalog has a leader") for m in c.members if m not in far)
    leader = c.leader()  # The one before may just have been killed.
    link.narrow(outward=MODE == "steps")
    before, elected, began = link.carried(), elections(), time.time()
    ended, limit = begin(), 60 + 4 * size * 8 / MBIT
    if MODE == "table":  # Its files have been merged since the first copy. Packets add a twentieth.
        wait("the copy to begin", lambda: link.carried() - before > 0.5)
        size = 1.05 * sum(map(os.path.getsize, glob.glob(leader.dir + "/table*/checkpoint-*/*"))) / 1e6
    if STALL and until(lambda: link.carried() - before > size / 4, limit, 0.02):
        link.stall()
    done, took = until(ended, began + limit - time.time(), 0.2), time.time() - began
    time.sleep(3)  # Replies that nobody awaits count too.
    carried_mb, elected = link.carried() - before - idle * (took + 3), elections() - elected
    if trimmed and not (far[0].logged("copying from another node") or far[0].logged("copied the table")):
        raise SetupFailed("the log was enough")
    if done and carried_mb < size / 2:
        raise SetupFailed("the data went another way")
    for m in c.members if elected else []:
        say(m.name, m.tail())
    seen = "%s after %d s; besides %d kB/s when idle, the link carried %.1f MB for %.1f (%.2f times); members saw %d new leaders"
    return not done or carried_mb > 1.2 * size or elected > 0, seen % ("ended" if done else "not ended", took, idle * 1000, carried_mb, size, carried_mb / size, elected)


main(test, join_threads=False)
