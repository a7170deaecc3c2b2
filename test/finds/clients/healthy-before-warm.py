#!/usr/bin/env python3
# Shows that a rolling restart done as docs/operations.md says (SIGTERM, start, wait for status to say Healthy, next) leaves no node ready:
# status does not know that /ready waits for the cache. A balancer that goes by /ready, here the supplied haproxy.cfg without its
# "-unchecked" servers, refuses everything meanwhile. Disks read at 3 MB/s (RATE), so that a small store loads as slowly as a real one.
# CONTROL=1 also waits for /ready between the steps. Needs root, haproxy and bindfs.
from clients import *
import collections
import threading


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3")
    publish_as(c, "alice", "site", [cid_of(str(i)) for i in range(3000000)])
    text = re.sub(r"(?m)^.*-unchecked.*\n", "", open(os.path.join(os.environ["SRC"], "deploy", "haproxy.cfg")).read())
    text = re.sub(r"(?m)^.*server second .*\n", lambda m: m[0] + m[0].replace("second", "third").replace(".2:", ".3:"), text)
    os.makedirs(w.path("deploy"))
    open(w.path("deploy", "haproxy.cfg"), "w").write(text)
    os.environ["SRC"] = w.root
    url, seen, done = balancer(w, c.find_urls, "haproxy"), collections.Counter(), threading.Event()
    ready = lambda at: request(at + "/ready")[0] == 200

    def read():
        while not done.wait(0.1):
            seen[request(url + "/hushdex/v1/lookup", data=b"\1\1\x10\0\0")[0]] += 1

    time.sleep(10)
    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    for node in c.nodes:
        argv, at, slow = list(node.argv), "http://" + node.flag("--listen"), w.path("slow-" + node.flag("--name"))
        os.kill(node.pid, signal.SIGTERM)
        wait("the node to stop", lambda: not os.path.exists("/proc/%d" % node.pid))
        os.mkdir(slow)
        w.background(["bindfs", "-f", "--multithreaded", "--read-rate=" + os.environ.get("RATE", "3M"), node.flag("--dir"), slow], "bindfs.log")
        wait("the slow disk", lambda: os.path.ismount(slow), 5)
        argv[argv.index("--cache-mib") + 1], argv[argv.index("--dir") + 1], began = "512", slow, time.time()
        w.background(argv, "node.log")
        wait("Healthy", lambda: c.admin("status", check=False).returncode == 0)
        print("Healthy after %.1f s; the nodes' /ready:" % (time.time() - began), [request(u + "/ready")[0] for u in c.find_urls], flush=True)
        if CONTROL:
            wait("/ready", lambda: ready(at))
        time.sleep(1)
    wait("/ready", lambda: all(map(ready, c.find_urls)))
    done.set()
    reader.join()
    total = sum(seen.values())
    return seen[200] < total, "during a rolling restart, %d of %d lookups through the balancer failed: %s" % (total - seen[200], total, dict(seen))


main(test)
