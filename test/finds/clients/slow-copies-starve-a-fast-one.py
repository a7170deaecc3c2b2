"""While a few copies download a base over slow links, a copy on a fast link gets next to nothing from an idle exporter.

Trigger: COPIES (3) new copies, each at its own address and on its own link of KBIT (1,000) kbit/s. Then a new copy beside the exporter.
Promise: docs/copy.md, a copy downloads the index unaided, and a CDN is only for "more than a few copies". 7273c2bc gives the fast copy its base at once.
Cause: exporter/serve.go, memoryForBases, lets a part wait while 102 MiB of others are unsent. A copy asks for 12 parts of 4 MiB at once, so two or three
fill that. A place that the fast copy gives up soon goes to a slow one, which keeps it for minutes.
With 1,000 kbit/s it takes 45 s in place of 2. The control has no slow copies.
The exporter needs a machine with 2 GiB or more, or fewer copies do the same.
"""

from rig import *

private_namespaces()
COPIES, KBIT = 0 if CONTROL else int(os.environ.get("COPIES", "3")), int(os.environ.get("KBIT", "1000"))


def metric(url: str, name: str) -> float:
    return float(re.search(r"(?m)^hushdex_copy_%s (\S+)" % name, fetch(url + "/metrics")[1])[1])


def test() -> tuple[bool, str]:
    c, chain = Cluster().plan().start().await_healthy(), Chain()
    for i in range(12):
        chain.ad(b"bulk %d" % i, hashes("bulk %d" % i, 300000))
    c.announce(c.serve(chain))
    c.await_state(chain.head, seconds=100)
    exporter = c.add("export")
    argv = [word.replace("127.0.0.1:%d" % exporter.port, "0.0.0.0:%d" % exporter.port) for word in exporter.command()]
    c.background([*argv, "--url", exporter.url], "export.log")
    wait("the exporter", exporter.ready)

    def start_copy(host: str) -> str:
        url = "http://127.0.0.1:%d" % c.take_port()
        flags = ["--from", f"http://{host}:{exporter.port}", "--dir", c.path(host), "--listen", url[7:], "--cache-mib", "16"]
        c.background([HUSHDEX, "copy", *flags], host + ".log")
        return url

    shell = lambda command: sh(*command.split())
    shell("ip link set lo mtu 1500 gso_max_size 1500")
    shell("tc qdisc add dev lo root handle 1: htb")
    for n in range(2, 2 + COPIES):
        shell(f"ip addr add 10.9.0.{n}/32 dev lo")
        shell(f"tc class add dev lo parent 1: classid 1:{n} htb rate 1gbit quantum 1500")
        shell(f"tc qdisc add dev lo parent 1:{n} handle {n}: tbf rate {KBIT}kbit burst 16k latency 100ms")
        shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip dst 10.9.0.{n}/32 match ip sport {exporter.port} 0xffff flowid 1:{n}")
        start_copy(f"10.9.0.{n}")
    time.sleep(10)
    fast, began = start_copy("127.0.0.1"), time.time()
    ready = until(lambda: fetch(fast + "/ready")[0] == 200, 25, 0.5)
    return not ready, "beside %d slow copies, a fast one has received %.0f MB after %.0f s, and lacks %.0f MB; /ready: %s" % (
        COPIES, metric(fast, "received_bytes_total") / 1e6, time.time() - began, metric(fast, "left_bytes") / 1e6, fetch(fast + "/ready")[1].strip())


main(test)
