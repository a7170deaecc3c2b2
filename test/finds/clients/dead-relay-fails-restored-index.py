#!/usr/bin/env python3
"""With one of its relays dead, a gateway fails every lookup once the catalog has been restored, until the gateway is restarted (R13, C11).

Trigger: a gateway without a pin has three relays. One dies, and lookups go on through the others. The operator then restores with --reindex --same-index.
MODE=pin: the gateway has a pin, and two relays. CONTROL=1: all relays stay up.

Promise (docs/relay.md): a reader outlives a reindex that keeps the name. With a pin, one relay is enough.

Cause: relayClusters.compare (client/relay_clusters.go) counted a dead relay's last cluster for too long.
"""

import re

from rig import *


def test() -> tuple[bool, str]:
    c, chain, content = Cluster().up(), Chain(), hashes("site", 5)
    chain.ad(b"site", content)
    c.publish(c.serve(chain))

    def serve(port: int, *argv: str) -> str:
        c.children.append(spawn([HUSHDEX, *argv, "--listen", "127.0.0.1:%d" % port], "%s/%d.log" % (c.root, port)))
        url = "http://127.0.0.1:%d" % port
        wait(argv[0], lambda: fetch(url + "/ready")[0] == 200)
        return url

    sound, doomed, third = (serve(PORT + n, "relay", "--index", c.find_urls[0]) for n in (80, 81, 83))
    more = ["--pin", re.search(r"hdx1\.\d+\.[\w-]+", c.admin("status").stdout)[0]] if os.environ.get("MODE") == "pin" else ["--relay", third]
    gateway = serve(PORT + 82, "gateway", "--relay", sound, "--relay", doomed, *more)
    lookup = "%s/routing/v1/providers/%s" % (gateway, Cid(b"\x01\x55" + content[0]))
    if not CONTROL:
        c.children[1].kill()
    time.sleep(5)
    wait("an answer before the restore", lambda: chain.id in fetch(lookup)[1], 0)
    c.restore_reindex("--same-index")
    c.open(60, 0.05, check=True)
    wait("an answer through the sound relay", lambda: c.run("find", "--relay", sound, lookup.rsplit("/", 1)[1], check=False).returncode == 0, 60, 0.05)
    began = time.time()
    answered = until(lambda: chain.id in fetch(lookup)[1], 60, 0.5)
    return not answered, "after %.0f s the gateway says %s" % (time.time() - began, str(fetch(lookup))[:200])


main(test)
