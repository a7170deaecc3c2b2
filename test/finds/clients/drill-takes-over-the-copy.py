#!/usr/bin/env python3
"""A gateway with a named pin takes its copy of the records from a drill, and then fails its lookups through the right relay too.

Trigger: at the gateway's start, only a relay that leads to a drill is up. The drill has the same keys. Then the right relay starts.
Promise (docs/relay.md): only the lookups through the wrong relay fail. CONTROL=1: the gateway keeps no copy."""

from clients import *
from drills import archived, moment, start_copy
from readers import gateway


def test() -> tuple[bool, str]:
    w = Workspace()
    original, cid = archived(w, PORT), cid_of("a")
    publish_as(original, "alice", "site", [cid])
    pin = json.loads(original.admin("status", "--json", check=False).stdout)["named_pin"]
    drill = start_copy(w, original, moment(), 30)
    wait("the drill", lambda: w.run("find", "--index", drill[0], cid, check=False).returncode == 0, 90, 1)
    relays = ["--relay", start_proxy(w, "relay", PORT + 80, "--index", drill[0]), "--relay", "http://127.0.0.1:%d" % (PORT + 81)]
    ask = gateway(w, PORT + 82, *relays, "--pin", pin, "--records-mib", "0" if CONTROL else "16")
    time.sleep(3)
    start_proxy(w, "relay", PORT + 81, "--index", original.find_urls[0])
    time.sleep(5)
    found = sum(time.sleep(0.05) or ask(cid) == "found" for _ in range(200))
    return found < 70, "%d of 200 lookups were answered, of which about half took the right relay" % found


main(test)
