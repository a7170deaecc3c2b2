#!/usr/bin/env python3
# Shows that a spare which was down during `key retire` takes the retired key for some milliseconds when it starts again.
# WHO is node-4 (a spare, the default) or front-1. FAULT is kill (the default) or pause, which needs BACKLOG=3.
# CONTROL=1 stops the server only after `key retire`.
import os
import sys
import threading
import urllib.error
import urllib.request

sys.path.insert(0, os.path.join(os.environ.get("SRC", "."), "test", "finds", "store"))
from kit import *

WHO, FAULT, BACKLOG = os.environ.get("WHO", "node-4"), os.environ.get("FAULT", "kill"), int(os.environ.get("BACKLOG", "0"))


def test():
    c = planned(nodes=4, fronts=int(WHO == "front-1"))
    for member in c.members:
        member.flags[member.flags.index("--nodes") + 1] = "3"
    for name in c.named():
        if name != "node-4":
            c[name].start()
    until(lambda: all(c[n].ready() for n in c.named("node")[:3]), 30)
    c.start().await_ready()
    content, relay, taken = hex_hashes("a", 1000), "http://127.0.0.1:%d" % (PORT + 80), []
    publish_as(c, "alice", "site", content)
    c.children.append(subprocess.Popen([HUSHDEX, "relay", "--listen", relay[7:], "--index", c[WHO].url], stderr=subprocess.DEVNULL))

    def key(*words):
        code, text = c.admin("key", *words, check=False).outcome
        if code:
            raise SetupFailed(text)
        return next(word for word in text.split() if word.startswith("hdx1."))

    def stop():
        c[WHO].kill() if FAULT == "kill" else c[WHO].signal(signal.SIGSTOP)

    pin = key("size", "1000")
    for i in range(4):
        gateway = "127.0.0.1:%d" % (PORT + 81 + i)
        c.children.append(subprocess.Popen([HUSHDEX, "gateway", "--listen", gateway, "--relay", relay, "--pin", pin], stderr=subprocess.DEVNULL))

        def answered():
            try:
                return urllib.request.urlopen("http://%s/routing/v1/providers/%s" % (gateway, content[0])).status == 200
            except OSError:
                return False

        def ask(end):
            while time.time() < end:
                if answered():
                    taken.append(i)

        if not until(answered, 15):
            raise SetupFailed("the pin does not work")
        if not CONTROL:
            stop()
        for j in range(BACKLOG):
            publish_as(c, "alice", "more %d %d" % (i, j), hex_hashes("%d %d" % (i, j), 200000))
        pin = key("rotate")
        key("retire")
        time.sleep(3)
        if CONTROL:
            stop()
        readers = [threading.Thread(target=ask, args=(time.time() + 3,)) for _ in range(3)]
        for reader in readers:
            reader.start()
        c[WHO].start() if FAULT == "kill" else c[WHO].signal(signal.SIGCONT)
        for reader in readers:
            reader.join()
    return bool(taken), "%d lookups with a retired pin were answered, after %d of 4 returns" % (len(taken), len(set(taken)))


main(test)
