#!/usr/bin/env python3
# Shows that a server whose disk hangs stays ready and goes on taking a retired key after `key retire` has returned, and refuses the
# present pin. WHO is node-4 (a spare, the default), front-1 or node-1. FAULT is hang (fsfreeze, the default) or full.
# CONTROL=1 leaves the disk alone. Imports store/hx.py. Needs root.
import os
import sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "store"))
from hx import *

private_namespaces()
WHO, FAULT = os.environ.get("WHO", "node-4"), os.environ.get("FAULT", "hang")


def test(c):
    c.disk(WHO, 128)
    for m in c.members:
        c.argv[m][c.argv[m].index("--nodes") + 1] = "3"
    for name in c.argv:
        if name != "node-4":
            c.start(name)
    until(lambda: all(c.ready(n) for n in c.nodes[:3]), 30)
    c.up()
    content = hashes("a", 1000)
    c.must_publish("alice", "site", content)
    relay = "http://127.0.0.1:%d" % (PORT + 80)
    c.extra.append(subprocess.Popen([HUSHDEX, "relay", "--listen", relay[7:], "--index", c.url(WHO)], stderr=subprocess.DEVNULL))

    def key(*words):
        began = time.time()
        try:
            code, text = c.admin("key", *words, timeout=40)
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
        sh("fsfreeze", "-f", c.dir(WHO))
    elif not CONTROL:
        sh("dd", "if=/dev/zero", "of=" + c.dir(WHO) + "/filler", "bs=64k", check=False)
    for i in range(8):
        c.must_publish("alice", "more %d" % i, hashes(str(i), 1000))
        time.sleep(2)
    new = key("rotate")
    retired = key("retire")
    time.sleep(5)
    seen = ask(old), ask(new)
    say("/ready:", c.get(WHO, "/ready"), "status:", c.admin("status")[1].splitlines()[0])
    return seen[0] == "answered" or seen[1] != "answered" and c.ready(WHO), "`key retire` %s; the old pin: %s; the new: %s" % ("returned" if retired else "hung", *seen)


main(test, nodes=4, fronts=int(WHO == "front-1"))
