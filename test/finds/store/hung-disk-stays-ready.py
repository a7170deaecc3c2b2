#!/usr/bin/env python3
"""Shows that a node whose disk hangs stays /ready and unnamed by status, and that readers behind the documented balancer can fail.

Three cold nodes stand behind deploy/haproxy.cfg (less TLS). The block device of node-1 stops answering while nothing is being
ingested. Its /ready stays 200 and status shows it as plainly "serving". In some runs a reader that lands there gets "overloaded",
which nobody retries. If a round happens to open meanwhile, the node gives up its lease and the run passes.
CONTROL=1 stops the whole process of node-1 (SIGSTOP) instead: status names it, and no lookup fails.
Needs root, SRC, haproxy and bindfs (the device is a loop device on a FUSE file, whose server is stopped).
"""

import re
from concurrent.futures import ThreadPoolExecutor
from kit import *

private_namespaces()


def test():
    c = planned(cache=1)
    v, back, mnt = "node-1", c.path("backing"), c.path("fuse")
    os.makedirs(back), os.makedirs(mnt)
    with open(back + "/image", "wb") as f:
        f.truncate(256 << 20)
    sh("mkfs.ext4", "-q", back + "/image")
    fuse = subprocess.Popen(["bindfs", "-f", "--multithreaded", "-o", "direct_io", back, mnt])
    try:
        until(lambda: os.path.exists(mnt + "/image"), 5)
        sh("mount", "-o", "loop", mnt + "/image", c.path(v))
        return run(c, v, fuse)
    finally:
        fuse.send_signal(signal.SIGCONT)
        c[v].kill()
        sh("umount", c.path(v), check=False), sh("umount", "-l", mnt, check=False)
        fuse.kill(), fuse.wait()


def run(c, v, fuse):
    for node in c.nodes:
        node.flags += ["--trusted-proxy", "127.0.0.1"]
    c.start().await_ready()
    balancer = Process(c, "balancer", "balancer", c.path("balancer"), PORT + 30)
    with open(os.path.join(os.environ["SRC"], "deploy", "haproxy.cfg")) as f:
        config = re.sub(r"(?m)^ *(server |default-server ssl).*\n", "", f.read())
    config = re.sub(r"bind .*", "bind 127.0.0.1:%d" % balancer.port, config)
    with open(c.path("haproxy.cfg"), "w") as f:
        f.write(config + "".join("    server %s 127.0.0.1:%d check\n" % (n, c[n].port) for n in c.named("node")))
    c.children.append(subprocess.Popen(["haproxy", "-db", "-f", c.path("haproxy.cfg")], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    publish_as(c, "p", "c", hex_hashes("c", 400000))
    time.sleep(6)  # the nodes flush

    def readers(first):  # six runs of `hushdex find` at once, each with a connection of its own and 1,000 hashes
        with ThreadPoolExecutor(6) as pool:
            lists = [hex_hashes("c", first + 1000 * i + 1000, first + 1000 * i) for i in range(6)]
            return list(pool.map(lambda content: c.reasons(content, via=[balancer]), lists))

    if any(got["found"] != 1000 for got in readers(0)):
        raise SetupFailed("lookups fail without a fault")
    (c[v].child if CONTROL else fuse).send_signal(signal.SIGSTOP)
    began, first, runs = time.time(), 6000, []
    while time.time() < began + 40:
        at, got = time.time() - began, readers(first % 390000)
        first += 6000
        if at > 15:
            runs += got
        time.sleep(1)
    late = sum(runs, collections.Counter())
    say(
        "from 15 s after the fault on:",
        dict(late),
        " runs with a failure: %d of %d" % (sum(got["found"] < 1000 for got in runs), len(runs)),
        " /ready of node-1:",
        c[v].get("/ready", 2)[0],
    )
    code, text = c.admin("status", check=False).outcome
    say("status exits with %d:" % code, [line[:150] for line in text.splitlines() if re.match("Healthy|Problem|.*node-1", line)])
    failed = sum(late.values()) - late["found"]
    unseen = c[v].ready() and not any("node-1" in line and "slow" in line for line in text.splitlines())
    return failed > 0 or unseen, "node-1 is %s; %d of %d lookups through the balancer failed" % (
        "ready, and status does not name it" if unseen else "named or not ready",
        failed,
        sum(late.values()),
    )


main(test)
