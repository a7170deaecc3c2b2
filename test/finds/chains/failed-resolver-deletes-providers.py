"""While the workers' name server is down, they blame the publishers that have a DNS name, and hide and delete their content.

Trigger: `hide-after` and `delete-after`, and both workers restart while their resolver fails. Without the restart, package dial remembers
addresses for 24 hours. One publisher has an IP address. Every publisher answers every request that reaches it.
Promise: docs/ingestion.md, "Silent providers": "The fault could be in the workers' own network", and then silence does not count.
Cause: liveRound.poll (ingest/chain/live.go) takes a resolver's failure for no head, and peers.Blame (ingest/worker/assignment.go) lets
a publisher that needed no resolver vouch for the workers' network. A deleted provider's publisher is then polled no more.
The control restarts the workers beside a sound name server.
"""

from rig import *

private_namespaces()
failing = threading.Event()


def name_server(s: socket.socket) -> None:
    """Gives every name the address 127.0.0.1, or answers SERVFAIL."""
    while True:
        packet, sender = s.recvfrom(4096)
        question, fails = packet[12 : packet.index(0, 12) + 5], failing.is_set()
        answer = bytes.fromhex("c00c 0001 0001 00000005 0004 7f000001") if question[-4:-2] == b"\0\1" and not fails else b""
        s.sendto(packet[:2] + bytes.fromhex("818%d 0001 %04x 0000 0000" % (2 * fails, bool(answer))) + question + answer, sender)


def test() -> tuple[bool, str]:
    c = Cluster().plan(workers=2, worker_flags=["--open", "--poll", "2s", "--hide-after", "10s", "--delete-after", "20s"])
    dns = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    dns.bind(("127.0.7.1", 53))
    threading.Thread(target=name_server, args=(dns,), daemon=True).start()
    with open(c.path("resolv.conf"), "w") as f:
        f.write("nameserver 127.0.7.1\n")
    subprocess.run(["mount", "--bind", f.name, "/etc/resolv.conf"], check=True)
    c.start().await_healthy()

    def publish(name: str | None) -> Chain:
        chain = Chain()
        chain.ad(b"site", hashes(chain.id, 1))
        server = c.serve(chain)
        if name:
            server.multiaddr = lambda: with_peer(varint(54) + lp(name.encode()) + http_addr(server.port)[5:], chain.key)
        c.publish(server)
        return chain

    publish(None)
    chains = [publish("p%d.example" % i) for i in range(10)]
    absent = lambda: sum(not records for records in c.records([hashes(chain.id, 1)[0] for chain in chains]))
    if not CONTROL:
        failing.set()
    c.stop(c.workers)
    c.start()
    time.sleep(35)
    during = absent()
    say("problems:", c.problems())
    failing.clear()
    until(lambda: not absent(), 20, 1)
    return during, "%d of 10 sound providers were out of answers, and %d still are 20 s after the name server is back" % (during, absent())


main(test)
