#!/usr/bin/env python3
# Shows that one of two fronts that loses only its way to the catalog stays ready, yet refuses every stock lookup that finds providers,
# after 2.5 s. Behind the supplied deploy/nginx.conf that is a 504, which nginx neither repeats nor counts, though the other front
# would answer. The catalog, the workers and all nodes are sound. CONTROL=1 cuts nothing. BALANCER=haproxy takes deploy/haproxy.cfg.
# Needs root, unshare, ip, nft and the balancer.
from clients import *
from concurrent.futures import ThreadPoolExecutor
import collections


def stock_path(text):
    return "/encrypted/multihash/5620" + hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + mh(text.encode())).hexdigest()


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "2", "--format", "ipni")
    publish_as(c, "alice", "site", [cid_of(str(i)) for i in range(1000)])
    front = c.fronts[0]
    os.kill(front.pid, signal.SIGTERM)
    wait("the front to stop", lambda: request(c.front_urls[0] + "/health")[0] == 0)
    w.children.append(subprocess.Popen(front.argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, group=GROUP))
    wait("the front", lambda: request(c.front_urls[0] + "/ready")[0] == 200)
    url = balancer(w, c.front_urls, os.environ.get("BALANCER", "nginx"))

    def ask(seconds):
        """Five lookups a second. The stock reader does not repeat one."""
        with ThreadPoolExecutor(64) as pool:
            asked = [time.sleep(0.2) or pool.submit(request, url + stock_path(str(i))) for i in range(5 * seconds)]
        return collections.Counter(a.result()[0] for a in asked)

    time.sleep(3)
    if set(before := ask(3)) != {200}:
        raise SetupFailed("lookups fail before the cut: %s" % before)
    members = ",".join(p.flag("--mesh").split(":")[1] for p in c.members)
    if not CONTROL:
        rule = "meta skgid %d tcp dport { %s } drop;" % (GROUP, members)
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet cut { chain out { type filter hook output priority 0; %s }; }" % rule)
    print("the first 10 s of the cut:", dict(ask(10)))
    seen = ask(30)
    for name, at in zip(("the cut front", "the other front"), c.front_urls):
        print(
            name,
            "/ready:",
            request(at + "/ready")[0],
            "stock:",
            request(at + stock_path("1"))[0],
            "native:",
            request(at + "/hushdex/v1/lookup", data=b"\1\1\x0c\0\0")[0],
        )
    total = sum(seen.values())
    return seen[200] < total, "from 10 s to 40 s after one of two fronts lost the catalog, %d of %d stock lookups failed: %s" % (
        total - seen[200],
        total,
        dict(seen),
    )


private_namespaces()
main(test)
