#!/usr/bin/env python3
"""A reader with a pin is told "nobody" by a copy that has gone back in time, since that has the same keys.

Trigger: `catalog restore --until` makes a second index, from before some content was published. A relay leads to it.
Promise (docs/client.md): a reader that has the name, or a named pin, accepts no other index.
MODE=same: the restore has --same-index, and the original stops. Running readers must then take the copy for their index,
also when it has started at the original's addresses. Needs node 20."""

from clients import *
from drills import archived, moment, moved, start_copy
from readers import app, gateway

SAME = os.environ.get("MODE") == "same"
SHIFT = 0 if SAME else 30


def test() -> tuple[bool, str]:
    w = Workspace()
    original, early, later = archived(w, PORT), cid_of("early"), cid_of("later")
    publish_as(original, "alice", "early", [early])
    then = moment()
    publish_as(original, "alice", "later", [later])
    status, js = json.loads(original.admin("status", "--json", check=False).stdout), js_client(w)
    urls = [moved(url, SHIFT) for url in original.find_urls]
    relay = start_proxy(w, "relay", PORT + 80, "--index", urls[0])
    readers = {
        "gateway with the name": gateway(w, PORT + 81, "--index", urls[0], "--expect", status["name"]),
        "gateway with the pin": gateway(w, PORT + 82, "--relay", relay, "--pin", status["named_pin"]),
        "app with the pin": app(w, js, {"relay": relay, "pin": status["named_pin"]}),
    }
    if SAME:
        readers |= {"unnamed gateway": gateway(w, PORT + 83, "--index", ",".join(urls)), "unnamed app": app(w, js, {"index": urls})}
        wait("the original to answer", lambda: {ask(later) for ask in readers.values()} == {"found"})
        original.launcher.terminate()
        original.launcher.wait()

    start_copy(w, original, then, SHIFT, *(["--same-index"] if SAME else []))

    def seen() -> dict[str, tuple[str, str]]:
        return {name: (ask(early), ask(later)) for name, ask in readers.items()}

    if SAME:  # they keep asking while the copy starts
        return not until(lambda: set(seen().values()) == {("found", "nobody")}, 90, 0.05), "after the restore: %s" % seen()
    wait("the copy", lambda: w.run("find", "--relay", relay, "--pin", status["pin"], early, check=False).returncode == 0, 90, 1)
    return set((got := seen()).values()) != {("error", "error")}, "through the copy: %s" % got


main(test)
