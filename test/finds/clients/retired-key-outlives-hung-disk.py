#!/usr/bin/env python3
# Shows that a server whose disk hangs stays ready and goes on taking a retired key after `key retire` has returned, and refuses the
# present pin. WHO is node-4 (a spare, the default), front-1 or node-1. FAULT is hang (fsfreeze, the default) or full.
# CONTROL=1 leaves the disk alone. Needs root.
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "store"))
from kit import *

private_namespaces()
WHO, FAULT = os.environ.get("WHO", "node-4"), os.environ.get("FAULT", "hang")


def test():
    c = planned(nodes=4, fronts=int(WHO == "front-1"))
    c.loop_disk(c[WHO], 128)
    for member in c.members:
        member.flags[member.flags.index("--nodes") + 1] = "3"
    for name in c.named():
        if name != "node-4":
            c[name].start()
    until(lambda: all(c[n].ready() for n in c.named("node")[:3]), 30)
    c.start().await_ready()
    content = hex_hashes("a", 1000)
    publish_as(c, "alice", "site", content)
    relay = "http://127.0.0.1:%d" % (PORT + 80)
    c.children.append(subprocess.Popen([HUSHDEX, "relay", "--listen", relay[7:], "--index", c[WHO].url], stderr=subprocess.DEVNULL))

    def key(*words):
        began = time.time()
        try:
            code, text = c.admin("key", *words, timeout=40, check=False).outcome
        except subprocess.TimeoutExpired:
            code, text = None, "no end in 40 s"
        say("key", *words, "took %.1f s:" % (time.time() - began), code)
        return next((word for word in text.split() if word.startswith("hdx1.")), None)

    def ask(pin):
        r = subprocess.run([HUSHDEX, "find", "--relay", relay, "--pin", pin, content[0]], capture_output=True, text=True)
        return r.stderr.strip()[-90:] if r.returncode else "answered"

    old = key("size", "1000")
    time.sleep(2)
    if ask(old) != "answered":
        raise SetupFailed("the first pin does not work")
    if not CONTROL and FAULT == "hang":
        sh("fsfreeze", "-f", c.path(WHO))
    elif not CONTROL:
        sh("dd", "if=/dev/zero", "of=" + c.path(WHO) + "/filler", "bs=64k", check=False)
    for i in range(8):
        publish_as(c, "alice", "more %d" % i, hex_hashes(str(i), 1000))
        time.sleep(2)
    new = key("rotate")
    retired = key("retire")
    time.sleep(5)
    seen = ask(old), ask(new)
    say("/ready:", c[WHO].get("/ready", 2), "status:", c.admin("status", check=False).text.splitlines()[0])
    return seen[0] == "answered" or seen[1] != "answered" and c[WHO].ready(), "`key retire` %s; the old pin: %s; the new: %s" % (
        "returned" if retired else "hung",
        *seen,
    )


main(test)
