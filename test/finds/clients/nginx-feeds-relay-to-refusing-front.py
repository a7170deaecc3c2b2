#!/usr/bin/env python3
# Shows that behind the supplied deploy/nginx.conf 3 to 5% of relayed lookups fail, for as long as one of two fronts is cut
# off from the cluster. That front seals its refusal into an HTTP 200, so nginx, which has no check of /ready, neither retries nor
# leaves it, and now and then all four of a reader's tries go there. CONTROL=1 takes deploy/haproxy.cfg, which checks /ready.
# Needs root, unshare, ip, nft and the balancer. It runs in a network namespace of its own.
from clients import *
from concurrent.futures import ThreadPoolExecutor
import collections


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "2")
    cids = [cid_of(str(i)) for i in range(20000)]
    publish_as(c, "alice", "site", cids)
    front = c.fronts[0]
    os.kill(front.pid, signal.SIGTERM)
    wait("the front to stop", lambda: request(c.front_urls[0] + "/health")[0] == 0)
    w.children.append(subprocess.Popen(front.argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, group=GROUP))
    wait("the front", lambda: request(c.front_urls[0] + "/ready")[0] == 200)
    relay = start_proxy(w, "relay", PORT + 82, "--index", balancer(w, c.front_urls, "haproxy" if CONTROL else "nginx"))
    gateway = start_proxy(w, "gateway", PORT + 80, "--relay", relay)

    def ask(seconds):
        seen, end = collections.Counter(), time.time() + seconds

        def reader(i):
            while time.time() < end:
                i += 16
                seen[request(gateway + "/routing/v1/providers/" + cids[i % len(cids)])[0]] += 1
                time.sleep(0.05)

        list(ThreadPoolExecutor(16).map(reader, range(16)))
        return seen

    time.sleep(3)
    if set(ask(3)) != {200}:
        raise SetupFailed("lookups fail before the cut")
    cut_off(c, front)
    print("the first 10 s of the cut:", dict(ask(10)))
    seen = ask(30)
    failed, total = sum(seen.values()) - seen[200], sum(seen.values())
    return failed > total / 200, "from 10 s to 40 s after one of two fronts was cut off, %d of %d relayed lookups failed" % (failed, total)


private_namespaces()
main(test)
