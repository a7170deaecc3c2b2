#!/usr/bin/env python3
# Shows that a gateway with ONE find URL, of a healthy index, answers "nobody has it" for that index's content, and lists
# another index's providers, once the address of a front that was stopped is taken by a front of another index.
# It then takes its next layout from that server, and stays with the other index for good, also after that server is gone.
# Here the gateway is given production's front 1. Production's front 2 is stopped, and staging starts a front on its port.
# CONTROL=1 starts staging's new front on an unused port.
from clients import *
import collections


def with_flags(argv, values):
    argv = list(argv)
    for name, value in values.items():
        if name in argv:
            argv[argv.index(name) + 1] = value
    return argv


def test():
    w = Workspace()
    production = ready_index(w, "production", PORT, "--nodes", "3", "--fronts", "2")
    staging = ready_index(w, "staging", PORT + 40, "--nodes", "3", "--fronts", "1")
    names = ["production %d" % i for i in range(5000)]
    ours, theirs = [cid_of(name) for name in names], [cid_of("staging %d" % i) for i in range(5000)]
    publish_as(production, "alice", "site", ours)
    publish_as(staging, "bob", "trial", theirs)
    given = production.front_urls[0]
    gateway = start_proxy(w, "gateway", PORT + 80, "--index", given, "--records-mib", "16")

    def ask(cids, pause=0):
        seen = collections.Counter()
        for cid in cids:
            status, body = request(gateway + "/routing/v1/providers/" + cid)
            seen["error" if status != 200 else "found" if json.loads(body)["Providers"] else "nobody"] += 1
            time.sleep(pause)
        return seen

    if ask(ours[:200])["found"] != 200:
        raise SetupFailed("the gateway does not find production's content")

    old = production.fronts[1]
    address = old.flag("--listen")
    if address in given:
        raise SetupFailed("the wrong front")
    os.kill(old.pid, signal.SIGTERM)
    wait("the front to stop", lambda: request("http://" + address + "/health")[0] == 0)
    wait("production to drop it", lambda: address.encode() not in request(given + "/hushdex/v1/layout")[1])
    if CONTROL:
        address = "127.0.0.1:%d" % (PORT + 82)
    new = w.background(
        with_flags(
            staging.fronts[0].argv,
            {"--name": "front-new", "--dir": w.path("front-new"), "--listen": address, "--url": "http://" + address, "--mesh": "127.0.0.1:%d" % (PORT + 81)},
        ),
        "front-new.log",
    )
    wait("staging's new front", lambda: request("http://" + address + "/ready")[0] == 200)

    first = ask(ours[:200], 0.05)
    print("production's content, while the address is reused:", dict(first))
    # A layout comes from whichever server is the first to answer after 30 s. Under mixed traffic that is the
    # stranger half of the time. To repeat surely, this asks only for content that prefers the second front.
    second = [cid_of(name) for name in names if slot(name) >= 32768 and slot(name) // 64 % 2 == 0]
    ask(second[:120], 0.25)
    new.terminate()
    new.wait()
    ask(ours[:70], 0.5)
    later, foreign = ask(ours[:200]), ask(theirs[:200])
    direct = w.run("find", "--index", given, *ours[:200], check=False).returncode
    print("35 s after that front has stopped again: production's content", dict(later), "staging's content", dict(foreign))
    print("hushdex find at the gateway's own URL exits with", direct)
    if direct:
        raise SetupFailed("production is not healthy")
    return first["nobody"] + later["nobody"] + foreign["found"] > 0, (
        "of 200 acknowledged CIDs, %d were nobody's while the address was reused, and %d after it no longer was; %d of 200 of the other index's had a provider"
        % (first["nobody"], later["nobody"], foreign["found"])
    )


main(test)
