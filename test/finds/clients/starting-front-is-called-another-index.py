#!/usr/bin/env python3
"""A gateway says that its only front "answered for another index", while that is starting again.

The front starts with an empty folder, and the catalog is paused so that the moment lasts. CONTROL=1 leaves the front down."""

from clients import *


def test() -> tuple[bool, str]:
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "1")
    argv, address = list(c.fronts[0].argv), "127.0.0.1:%d" % (PORT + 81)
    values = {"--name": "own", "--dir": w.path("own"), "--listen": address, "--url": "http://" + address, "--mesh": "127.0.0.1:%d" % (PORT + 82)}
    argv = [values.get(before, word) for before, word in zip(["", *argv], argv)]
    os.kill(c.fronts[0].pid, signal.SIGTERM)
    front = w.background(argv, "front.log")
    wait("the front to be alone", lambda: (got := request("http://%s/hushdex/v1/layout" % address))[0] == 200 and c.front_urls[0].encode() not in got[1])
    url = start_proxy(w, "gateway", PORT + 80, "--index", "http://" + address) + "/routing/v1/providers/" + cid_of("content")
    wait("an answer", lambda: request(url)[0] == 200)
    front.kill()
    front.wait()
    shutil.rmtree(w.path("own"), ignore_errors=True)
    for member in c.members:
        os.kill(member.pid, signal.SIGSTOP)
    if not CONTROL:
        w.background(argv, "front-again.log")
    said = {time.sleep(0.1) or request(url)[1].decode().strip() for _ in range(15)}
    for member in c.members:
        os.kill(member.pid, signal.SIGCONT)
    return any("another index" in text for text in said), "the gateway said: %s" % sorted(said)


main(test)
