#!/usr/bin/env python3
"""A gateway says that its only front "answered for another index", while that is starting again.

The front starts with an empty folder, and the catalog is paused so that the moment lasts. CONTROL=1 leaves the front down."""

from common import *


def test(w: World) -> tuple[bool, str]:
    c = w.up("cluster", PORT, "--nodes", "3", "--fronts", "1")
    argv, address = list(c.role("front")[0]["argv"]), "127.0.0.1:%d" % (PORT + 81)
    values = {"--name": "own", "--dir": w.path("own"), "--listen": address, "--url": "http://" + address, "--mesh": "127.0.0.1:%d" % (PORT + 82)}
    argv = [values.get(before, word) for before, word in zip(["", *argv], argv)]
    os.kill(c.role("front")[0]["pid"], signal.SIGTERM)
    front = w.start(argv, "front.log")
    wait("the front to be alone", lambda: (got := get("http://%s/hushdex/v1/layout" % address))[0] == 200 and c.front[0].encode() not in got[1])
    url = w.serve("gateway", PORT + 80, "--index", "http://" + address) + "/routing/v1/providers/" + cid_of("content")
    wait("an answer", lambda: get(url)[0] == 200)
    front.kill()
    front.wait()
    shutil.rmtree(w.path("own"), ignore_errors=True)
    for member in c.role("catalog"):
        os.kill(member["pid"], signal.SIGSTOP)
    if not CONTROL:
        w.start(argv, "front-again.log")
    said = {time.sleep(0.1) or get(url)[1].decode().strip() for _ in range(15)}
    for member in c.role("catalog"):
        os.kill(member["pid"], signal.SIGCONT)
    return any("another index" in text for text in said), "the gateway said: %s" % sorted(said)


main(test)
