#!/usr/bin/env python3
# Shows that a gateway whose two given URLs are healthy, and list only healthy fronts, answers 503 for some content for as long
# as it is asked, after 4 of 9 fronts that are neighbours by name (one zone, or a scale-down) have stopped. Its four tries all go to
# the dead fronts, never to a given URL. It forgets a failure after a second, which is also its Retry-After, and it fetches
# a new layout only after some lookup has been answered. CONTROL=1 stops three fronts.
from clients import *
import collections


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "9")
    names = [str(i) for i in range(20000)]
    publish_as(c, "alice", "site", map(cid_of, names))

    def layout():
        return json.loads(request(c.front_urls[0] + "/hushdex/v1/layout")[1])

    wait("the layout", lambda: len(layout()["groups"]) == 9 and layout()["keys"] > 10000)
    gateway = start_proxy(w, "gateway", PORT + 80, "--index", ",".join(c.front_urls[:2]), "--records-mib", "16")
    if any(request(gateway + "/cid/" + cid_of(name))[0] != 200 for name in names[:100]):
        raise SetupFailed("the gateway does not answer")

    stopped = c.fronts[5 : 8 if CONTROL else 9]
    for p in stopped:
        os.kill(p.pid, signal.SIGTERM)
    wait("the fronts to leave", lambda: len(layout()["groups"]) == 9 - len(stopped))
    time.sleep(3)
    cid = cid_of(next(name for name in names if 5.2 < slot(name) * 9 / 65536 < 5.8))  # in the span of the sixth front
    seen, end = collections.Counter(), time.time() + 50
    while time.time() < end:
        status, body = request(gateway + "/routing/v1/providers/" + cid)
        seen[status] += 1
        time.sleep(1.1)
    print("last answer:", status, body.decode().strip()[:150])
    w.run("find", "--index", ",".join(c.front_urls[:2]), cid)
    failed = sum(seen.values()) - seen[200]
    return failed > 0, "%d of %d lookups in 50 s failed, while `hushdex find` at the same URLs finds the content" % (failed, sum(seen.values()))


main(test)
