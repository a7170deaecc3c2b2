#!/usr/bin/env python3
# Shows that a gateway behind the supplied balancer answers 503 to every lookup, for as long as one of two fronts is cut off
# from the cluster, although the balancer knows that and sends every new connection to the healthy front.
# A restart of the other front has put all three of the gateway's WebSockets on the one that is later cut off. That one goes on
# refusing on them, and the client never replaces a stream that answers, nor tries a new connection after a refusal.
# CONTROL=1 leaves out the earlier restart. BALANCER=nginx takes deploy/nginx.conf in place of deploy/haproxy.cfg.
# Needs root, unshare, ip, nft and the balancer. It runs in a network namespace of its own.
from clients import *
from concurrent.futures import ThreadPoolExecutor
import collections


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "2")
    cids = [cid_of(str(i)) for i in range(20000)]
    publish_as(c, "alice", "site", cids)

    def restart(i, meanwhile=lambda: None, **how):
        p = c.fronts[i]
        os.kill(p.pid, signal.SIGTERM)
        wait("the front to stop", lambda: request(c.front_urls[i] + "/health")[0] == 0)
        meanwhile()
        w.children.append(subprocess.Popen(p.argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **how))
        wait("the front", lambda: request(c.front_urls[i] + "/ready")[0] == 200)
        time.sleep(3)

    restart(0, group=GROUP)
    url = balancer(w, c.front_urls, os.environ.get("BALANCER", "haproxy"))
    gateway = start_proxy(w, "gateway", PORT + 80, "--index", url, "--records-mib", "16")

    def ask(seconds):
        seen, end = collections.Counter(), time.time() + seconds

        def reader(i):
            while time.time() < end:
                i += 16
                seen[request(gateway + "/routing/v1/providers/" + cids[i % len(cids)])[0]] += 1
                time.sleep(0.05)

        list(ThreadPoolExecutor(16).map(reader, range(16)))
        return seen

    def streams():
        return [int(re.search(rb"(?m)^hushdex_reader_streams (\d+)", request(f + "/metrics")[1]).group(1)) for f in c.front_urls]

    ask(3)
    print("streams at each front:", streams())
    if not CONTROL:
        restart(1, lambda: print("while the second front restarts:", dict(ask(3))))
        print("after that:", dict(ask(3)), "and the streams:", streams())

    cut_off(c, c.fronts[0])
    print("the first 10 s of the cut:", dict(ask(10)))
    seen = ask(50)
    print("the next 50 s:", dict(seen), "/ready of the fronts:", [request(f + "/ready")[0] for f in c.front_urls])
    fresh = w.run("find", "--index", url, *cids[:100], check=False).returncode
    print("hushdex find through the balancer exits with", fresh)
    failed, total = sum(seen.values()) - seen[200], sum(seen.values())
    return failed > total / 10, "from 10 s to 60 s after one of two fronts was cut off, %d of the gateway's %d lookups failed" % (failed, total)


private_namespaces()
main(test)
