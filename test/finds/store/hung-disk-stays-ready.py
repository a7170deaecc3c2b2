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
from hx import *

private_namespaces()


def test(c):
    v, back, mnt = "node-1", c.dir("backing"), c.dir("fuse")
    os.makedirs(back), os.makedirs(mnt)
    with open(back + "/image", "wb") as f:
        f.truncate(256 << 20)
    sh("mkfs.ext4", "-q", back + "/image")
    fuse = subprocess.Popen(["bindfs", "-f", "--multithreaded", "-o", "direct_io", back, mnt])
    try:
        until(lambda: os.path.exists(mnt + "/image"), 5)
        sh("mount", "-o", "loop", mnt + "/image", c.dir(v))
        return run(c, v, fuse)
    finally:
        fuse.send_signal(signal.SIGCONT)
        if v in c.procs:
            c.stop(v)
        sh("umount", c.dir(v), check=False), sh("umount", "-l", mnt, check=False)
        fuse.kill(), fuse.wait()


def run(c, v, fuse):
    for n in c.nodes:
        c.argv[n] += ["--trusted-proxy", "127.0.0.1"]
    c.up()
    c.port["balancer"] = PORT + 30
    with open(os.path.join(os.environ["SRC"], "deploy", "haproxy.cfg")) as f:
        config = re.sub(r"(?m)^ *(server |default-server ssl).*\n", "", f.read())
    config = re.sub(r"bind .*", "bind 127.0.0.1:%d" % c.port["balancer"], config)
    with open(c.dir("haproxy.cfg"), "w") as f:
        f.write(config + "".join("    server %s 127.0.0.1:%d check\n" % (n, c.port[n]) for n in c.nodes))
    c.extra.append(subprocess.Popen(["haproxy", "-db", "-f", c.dir("haproxy.cfg")], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    c.must_publish("p", "c", hashes("c", 400000))
    time.sleep(6)  # the nodes flush

    def readers(first):  # six runs of `hushdex find` at once, each with a connection of its own and 1,000 hashes
        with ThreadPoolExecutor(6) as pool:
            lists = [hashes("c", first + 1000 * i + 1000, first + 1000 * i) for i in range(6)]
            return list(pool.map(lambda content: c.check(content, ["balancer"]), lists))

    if any(got["found"] != 1000 for got in readers(0)):
        raise SetupFailed("lookups fail without a fault")
    (c.procs[v] if CONTROL else fuse).send_signal(signal.SIGSTOP)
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
        c.get(v, "/ready")[0],
    )
    code, text = c.admin("status")
    say("status exits with %d:" % code, [line[:150] for line in text.splitlines() if re.match("Healthy|Problem|.*node-1", line)])
    failed = sum(late.values()) - late["found"]
    unseen = c.ready(v) and not any("node-1" in line and "slow" in line for line in text.splitlines())
    return failed > 0 or unseen, "node-1 is %s; %d of %d lookups through the balancer failed" % (
        "ready, and status does not name it" if unseen else "named or not ready",
        failed,
        sum(late.values()),
    )


main(test, cache=1)
