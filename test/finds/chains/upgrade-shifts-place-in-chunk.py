#!/usr/bin/env python3
"""ab2859b0 has committed part of a chunk that starts with digests of over 128 bytes, and waits at a quota. The new program ignores those,
so it goes on too far into the chunk, and acknowledges the advertisement without as many good hashes.
Needs OLD_BIN_AB2859B. CONTROL=1: the digests have 128 bytes."""

import re

from rig import *


def test() -> tuple[bool, str]:
    c, chain, content = Cluster().up(release=os.environ["OLD_BIN_AB2859B"]), Chain(), hashes("good", 100_000)
    inlined = [b"\x00" + lp(b"%0*d" % (128 if CONTROL else 129, n)) for n in range(20)]
    server = c.serve(chain)
    c.admin("provider", "quota", chain.id, "--hashes", "99000")
    ad = chain.ad(b"large", chain.chunks(inlined + content, 200_000))
    c.announce(server)
    c.await_state(ad, "waiting")
    committed = int(re.search(r"Hashes\s+([\d,]+)", c.admin("provider", "status", chain.id, check=False).stdout)[1].replace(",", ""))
    wait("a part of the chunk", lambda: committed > 100, 0)
    c.upgrade()
    for process in c.procs:
        process.start()
    wait("the new quota", lambda: c.admin("provider", "quota", chain.id, "--reset", check=False).returncode == 0, 90, 0.05)
    c.await_state(ad, seconds=90)
    found = c.found(content[committed - 100 : committed + 100], chain.id)
    return found != 200, "%d of the 200 hashes around the place where it waited are found" % found


main(test)
