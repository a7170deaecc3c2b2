#!/usr/bin/env python3
"""Through a relay, readers still take another index's "nobody has it" (A4, C7, a863957).

The relay is given production's two fronts. Front 2 is stopped, and a front of staging takes its address. Production is healthy.
Readers without a pin get staging's key from the relay, and believe its answers. CONTROL=1 gives staging's front an unused port."""

from clients import *
import collections


def test():
    w = Workspace()
    production = ready_index(w, "production", PORT, "--nodes", "3", "--fronts", "2")
    staging = ready_index(w, "staging", PORT + 40, "--nodes", "3", "--fronts", "1")
    ours = [cid_of("production %d" % i) for i in range(200)]
    publish_as(production, "alice", "site", ours)
    publish_as(staging, "bob", "trial", [cid_of("staging %d" % i) for i in range(200)])
    relay = start_proxy(w, "relay", PORT + 80, "--index", production.front_urls[0], "--index", production.front_urls[1])

    def ask(rounds):
        seen = collections.Counter()
        for _ in range(rounds):
            for line in w.run("find", "--relay", relay, "--json", *ours[:10], check=False).stdout.splitlines():
                answer = json.loads(line)
                seen["error" if "error" in answer else "found" if answer["records"] else "nobody"] += 1
            time.sleep(0.5)
        return seen

    if ask(2)["found"] != 20:
        raise SetupFailed("the relay does not find production's content")
    old = production.fronts[1]
    address = old.flag("--listen")
    os.kill(old.pid, signal.SIGTERM)
    wait("the front to stop", lambda: request("http://" + address + "/health")[0] == 0)
    if CONTROL:
        address = "127.0.0.1:%d" % (PORT + 82)
    argv = list(staging.fronts[0].argv)
    values = {"--name": "front-new", "--dir": w.path("front-new"), "--listen": address, "--url": "http://" + address, "--mesh": "127.0.0.1:%d" % (PORT + 81)}
    for name, value in values.items():
        if name in argv:
            argv[argv.index(name) + 1] = value
    w.background(argv, "front-new.log")
    wait("staging's new front", lambda: request("http://" + address + "/ready")[0] == 200)
    seen = ask(50)
    direct = w.run("find", "--index", production.front_urls[0], "--index", production.front_urls[1], ours[0], check=False)
    print("without the relay, the same two URLs give: exit %d %s" % (direct.returncode, direct.stderr.strip()[:150]))
    return seen["nobody"] > 0, "lookups of acknowledged content through the relay: %s" % dict(seen)


main(test)
