#!/usr/bin/env python3
# Shows that one of three fronts, restarted while it cannot reach the cluster, makes readers that were given all three URLs fail.
# That front is not ready, but serves a layout that names only itself. A client that takes it asks nobody else, since a refusal
# rules out the given URLs. So about one run in three of `hushdex find` fails. A gateway with under a lookup a second takes every
# later layout from the same front, and fails every lookup until that front is mended.
# CONTROL=1 cuts the front off without restarting it. Needs root, unshare, ip and nft. It runs in a network namespace of its own.
from clients import *
from concurrent.futures import ThreadPoolExecutor
import collections


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "3")
    cids = [cid_of(str(i)) for i in range(20000)]
    publish_as(c, "alice", "site", cids)
    front, urls = c.fronts[0], ",".join(c.front_urls)
    time.sleep(12)  # so that the front has the shard map on its disk

    def restart():
        os.kill(front.pid, signal.SIGTERM)
        wait("the front to stop", lambda: request(c.front_urls[0] + "/health")[0] == 0)
        w.children.append(subprocess.Popen(front.argv, stdout=open(w.path("front.log"), "ab"), stderr=subprocess.STDOUT, group=GROUP))
        front.child = w.children[-1]
        wait("the front", lambda: request(c.front_urls[0] + "/health")[0] == 200)

    restart()
    wait(
        "all fronts",
        lambda: all(
            len(json.loads(request(f + "/hushdex/v1/layout")[1]).get("groups")) == 3 for f in c.front_urls if wait(f, lambda: request(f + "/ready")[0] == 200)
        ),
    )

    def ask(gateway, seconds):
        seen, end = collections.Counter(), time.time() + seconds
        while time.time() < end:
            seen[request(gateway + "/routing/v1/providers/" + cids[sum(seen.values())])[0]] += 1
            time.sleep(1.1)
        return seen

    def ask_all(gateways, seconds):
        return list(ThreadPoolExecutor(len(gateways)).map(lambda g: ask(g, seconds), gateways))

    cut_off(c, front)
    if not CONTROL:
        restart()
    wait("the front to know that it is cut off", lambda: request(c.front_urls[0] + "/ready")[0] == 503)
    time.sleep(5)
    print("its /ready:", request(c.front_urls[0] + "/ready")[1].decode().strip())
    print("its layout:", request(c.front_urls[0] + "/hushdex/v1/layout")[1].decode().strip()[:200])
    results = ask_all([start_proxy(w, "gateway", PORT + 60 + i, "--index", urls, "--records-mib", "4") for i in range(12)], 70)
    stuck = sum(seen[200] == 0 for seen in results)
    print("failed lookups of each gateway in 70 s:", ["%d/%d" % (sum(s.values()) - s[200], sum(s.values())) for s in results])
    runs = list(ThreadPoolExecutor(10).map(lambda i: w.run("find", "--index", urls, cids[i], check=False), range(30)))
    failed = [r for r in runs if r.returncode]
    print(*{r.stderr.split(": ", 2)[-1].strip() for r in failed})
    return stuck + len(failed) > 0, "with 2 of 3 fronts healthy, %d of 30 runs of find failed, and %d of 12 gateways failed every lookup for 70 s" % (
        len(failed),
        stuck,
    )


private_namespaces()
main(test)
