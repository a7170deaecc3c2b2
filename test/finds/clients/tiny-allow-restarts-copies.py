"""After `provider allow` of a provider with three hashes, every copy deletes its store and downloads the whole index again, and refuses meanwhile.

Trigger: the provider is denied when the copy's base is written, and is allowed later. The index has 134 MB, and the copy's link 20 Mbit/s.
Promise: docs/copy.md, "Takedowns": a copy "fetches a few slots through the exporter", and needs a base only "for a provider with entries in over a sixteenth
of them". This one has entries in 3 of 65,536. 7273c2bc fetches three pieces again, and answers for the others all the while.
Cause: exporter/part.go, apply, notes a part's whole span for one entry of a provider, and localcopy/state.go, reviewWithheld, holds those spans against
the sixteenth. A base has at most about 2,048 pieces up to 2 TB, so 140 hashes are enough at any such size.
The control denies and allows the three hashes in place of their provider.
"""

from rig import *

private_namespaces()


def test() -> tuple[bool, str]:
    c, tiny, chain = Cluster().plan().start().await_healthy(), Chain(), Chain()
    content, others = hashes("tiny", 3), cids_of(hashes("bulk 0", 100))
    tiny.ad(b"site", content)
    c.publish(c.serve(tiny))
    for i in range(16):
        chain.ad(b"bulk %d" % i, hashes("bulk %d" % i, 300000))
    c.announce(c.serve(chain))
    c.await_state(chain.head, seconds=120)
    kind, subjects = ("content", cids_of(content)) if CONTROL else ("provider", [tiny.id])
    c.admin(kind, "deny", *subjects)
    exporter = c.add("export").start()
    url = "http://127.0.0.1:%d" % c.take_port()
    c.background([HUSHDEX, "copy", "--from", exporter.url, "--dir", c.path("copy"), "--listen", url[7:], "--cache-mib", "16"], "copy.log")
    wait("the copy", lambda: fetch(url + "/ready")[0] == 200)
    for command in (
        "ip link set lo mtu 1500 gso_max_size 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 1500",
        "tc qdisc add dev lo parent 1:2 handle 2: tbf rate 20mbit burst 16k latency 100ms",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {exporter.port} 0xffff flowid 1:2",
    ):
        sh(*command.split())

    def found(cids: list[str]) -> int:
        lines = c.run("find", "--json", "--index", url, *cids, check=False, may_hang=True, timeout=3).stdout.splitlines()
        return sum(bool(json.loads(line).get("records")) for line in lines)

    def received() -> float:
        return float(re.search(r"(?m)^hushdex_copy_received_bytes_total (\S+)", fetch(url + "/metrics")[1])[1]) / 1e6

    size, began, fewest = received(), time.time(), 100
    c.admin(kind, "allow", *subjects)
    while found(cids_of(content)) < 3 and time.time() - began < 150:
        fewest = min(fewest, found(others))
        time.sleep(1)
    again = received() - size
    return again > size * 0.9, "the 3 hashes cost %.0f MB of an index of %.0f MB, and %.0f s, in which as few as %d of 100 other lookups were answered" % (
        again, size, time.time() - began, fewest)


main(test)
