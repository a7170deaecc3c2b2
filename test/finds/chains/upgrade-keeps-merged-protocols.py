#!/usr/bin/env python3
"""After the upgrade from 202b94c, a default answer still lacks a protocol that only an old context has.

The oldest context has HTTP without a length, as the IPNI specification writes it, and then Filecoin's piece retrieval. 70 newer ones have
HTTP alone. 202b94c gave all one class, and the upgrade classes again only providers with over four.
Needs OLD_BIN_202B94C. CONTROL=1 starts with the new program."""

from rig import *


def old_cluster(folder):
    c = Cluster()
    c.program = c.reader = os.path.join(folder, "hushdex")
    c.up()

    def upgrade():
        c.reader = HUSHDEX
        c.upgrade(signal.SIGTERM)
        c.start().await_healthy(90)

    return c, upgrade


def default_answer(c, h):
    r = c.run("find", "--json", "--index", c.find_urls[0], str(Cid(b"\x01\x55" + h)))
    return json.loads(r.stdout)["records"]


def test():
    c, upgrade = old_cluster(os.environ["BIN"] if CONTROL else os.environ["OLD_BIN_202B94C"])
    ch, hs = Chain(), hashes("h", 1)
    s = c.serve(ch)
    ch.ad(b"both", hs, metadata=b"\xa0\x12\xb0\x12")
    for n in range(70):
        ch.ad(b"http%d" % n, hs, metadata=b"\xa0\x12")
    c.publish(s)
    upgrade()
    ch.ad(b"later", hashes("later", 1))
    c.publish(s)
    time.sleep(10)
    kinds = lambda records: sorted({str(r.get("protocols")) for r in records})
    default, every = kinds(default_answer(c, hs[0])), kinds(c.records(hs)[0])
    if len(every) != 2:
        raise SetupFailed(str(c.records(hs)[0][:2]))
    return default != every, "the default answer has %s, and --all has %s" % (default, every)


main(test)
