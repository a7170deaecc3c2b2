#!/usr/bin/env python3
# Shows that healthy, idle nodes deadlock on each other's slots for large lookups. A node keeps its own Bulk or Large slot
# while it waits for another group's node, which needs such a slot too. So when readers reach nodes of two groups without
# following the shard map (a balancer, a relay, the TypeScript client, --only-given-urls), a few lookups at once stand still
# for seconds and are then refused as overloaded or unavailable.
#   1. 16,384 hashes, each in 180 contexts. Eight readers ask a gateway for /cid/, one lookup each at a time.
#   2. A new index of ten hashes, whose one bucket spans both groups. `hushdex find --relay` with default options and a list.
# CONTROL=1 gives the gateway and the relay the nodes of one group only. As many lookups are forwarded, but all one way.
# Every process gets GOMAXPROCS=4 (two Bulk and eight Large slots), so that the machine's size does not matter.
from clients import *
from concurrent.futures import ThreadPoolExecutor
import collections
import http.client
import random

os.environ["GOMAXPROCS"] = "4"


def entrances(cluster):
    groups = json.loads(request(cluster.find_urls[0] + "/hushdex/v1/layout")[1])["groups"]
    return ",".join(groups[0] if CONTROL else groups[0] + groups[1])


def through_gateway(w):
    c = ready_index(w, "many-contexts", PORT)
    cids = [cid_of(str(i)) for i in range(16384)]
    list(ThreadPoolExecutor(10).map(lambda p: [publish_as(c, "p%d" % p, "day-%d" % d, cids) for d in range(18)], range(10)))
    gateway = start_proxy(w, "gateway", PORT + 80, "--only-given-urls", "--index", entrances(c), "--records-mib", "16")
    time.sleep(3)
    results, end = [], time.time() + 15

    def reader(_):
        conn = http.client.HTTPConnection(gateway[len("http://") :], timeout=20)
        while time.time() < end:
            began = time.time()
            conn.request("GET", "/cid/" + random.choice(cids))
            response = conn.getresponse()
            response.read()
            results.append((response.status, time.time() - began))

    list(ThreadPoolExecutor(8).map(reader, range(8)))
    c.launcher.terminate()
    c.launcher.wait()
    stalled = sum(took > 1.5 for _, took in results)
    print("1. statuses %s, %d took over 1.5 s, the slowest %.2f s" % (dict(collections.Counter(s for s, _ in results)), stalled, max(t for _, t in results)))
    return len(results), stalled, sum(s != 200 for s, _ in results)


def through_relay(w):
    c = ready_index(w, "small", PORT + 40)
    cids = [cid_of(str(i)) for i in range(10)]
    publish_as(c, "alice", "site", cids)
    relay = start_proxy(w, "relay", PORT + 81, "--index", entrances(c))
    time.sleep(1)
    began = time.time()
    lines = w.run("find", "--relay", relay, "--json", stdin="\n".join(cids * 200), check=False).stdout.splitlines()
    seen, took = collections.Counter(json.loads(line).get("reason", "found") for line in lines), time.time() - began
    print("2. %s in %.1f s" % (dict(seen), took))
    return 2000 - seen["found"], took


def test():
    w = Workspace()
    asked, stalled, refused = through_gateway(w)
    failed, took = through_relay(w)
    return stalled >= 3 or refused + failed > 0, (
        "8 readers made %d lookups in 15 s, of which %d stood still for over 1.5 s and %d were refused; of 2,000 default lookups in a small index %d failed, in %.1f s"
        % (asked, stalled, refused, failed, took)
    )


main(test)
