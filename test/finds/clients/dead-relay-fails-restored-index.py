#!/usr/bin/env python3
"""With one of its two relays dead, a gateway fails every lookup once the catalog has been restored, until the gateway is restarted (R13, C11).

Trigger: a gateway without a pin has two relays. One dies, and lookups go on through the other. The operator then restores with --reindex.
CONTROL=1: both relays stay up.

Promise: a dead relay is left after about 3 s. docs/relay.md says only that "nobody" needs over half of the relays.

Cause: relayClusters.compare (client/relay_clusters.go) counts a dead relay's last cluster for ever, unless over half of all are current,
which one of two never is. fetchPin then gives ErrMixedIndexes and no pin, so content that has providers fails too. 949f21bb holds.
"""

from ipni import *


def test() -> tuple[bool, str]:
    c, chain, content = Cluster(), Chain(), hashes("site", 5)
    chain.ad(b"site", content)
    c.publish(c.serve(chain))

    def serve(port: int, *argv: str) -> str:
        c.commands.append(spawn([HUSHDEX, *argv, "--listen", "127.0.0.1:%d" % port], "%s/%d.log" % (c.tmp, port)))
        url = "http://127.0.0.1:%d" % port
        wait(argv[0], lambda: fetch(url + "/ready")[0] == 200)
        return url

    sound, doomed = (serve(PORT + n, "relay", "--index", c.info["find"][0]) for n in (80, 81))
    lookup = "%s/routing/v1/providers/%s" % (serve(PORT + 82, "gateway", "--relay", sound, "--relay", doomed), Cid(b"\x01\x55" + content[0]))
    if not CONTROL:
        c.commands[1].kill()
    time.sleep(5)
    need(lambda: chain.id in fetch(lookup)[1], 0, "an answer before the restore")
    c.restore_reindex()
    c.open()
    need(lambda: c.run("find", "--relay", sound, lookup.rsplit("/", 1)[1], check=False).returncode == 0, 60, "an answer through the sound relay")
    began = time.time()
    answered = until(lambda: chain.id in fetch(lookup)[1], 60, 0.5)
    return not answered, "after %.0f s the gateway says %s" % (time.time() - began, str(fetch(lookup))[:200])


main(test)
