#!/usr/bin/env python3
"""A reader that knows its two relays to lead to different indexes answers from the wrong one as soon as the right relay stops.

Trigger: a gateway without a pin has two relays to the real index. One is restarted with a staging index's URL, and the gateway reports the mix.
The other relay then stops, as in a restart. CONTROL=1 leaves it running. MODE=js uses the TypeScript client.
Promise (R7, C7, B4): a reader "remembers what a relay said before it went down" (docs/relay.md), and follows another index only once over half lead there.
Cause: relayClusters.compare (client/relay_clusters.go) now forgets a silent relay's cluster if half of all are current, which one of two is.
Only empty answers pass admitAbsence, so the other index's providers are returned as the whole answer. js/src/relay-clusters.ts has the same rule.
"""

import collections

from clients import *

READER = """
import { createInterface } from 'node:readline'
import { Hushdex } from './dist/index.js'
const index = new Hushdex({ relay: process.argv.slice(2) })
for await (const cid of createInterface({ input: process.stdin })) console.log(await index.find(cid).then(JSON.stringify, (error) => error.code))
"""


def typescript(c: Cluster, *relays: str) -> subprocess.Popen:
    with open(js_client(c) + "/reader.mjs", "w") as f:
        f.write(READER)
    c.children.append(subprocess.Popen(["node", f.name, *relays], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    return c.children[-1]


def test() -> tuple[bool, str]:
    real, staging, content = Cluster().up(), Cluster().up(port=PORT + 100), hashes("site", 1)
    holder, leaver = Chain(), Chain()
    holder.ad(b"site", content)
    leaver.ad(b"site", content)
    real.publish(real.serve(holder))
    staging.publish(copy := staging.serve(leaver))
    copy.stop()
    real.publish(server := real.serve(leaver))
    leaver.ad(b"site", remove=True)
    real.publish(server)

    def serve(port: int, *argv: str) -> str:
        real.children.append(spawn([HUSHDEX, *argv, "--listen", "127.0.0.1:%d" % port], "%s/%d.log" % (real.root, port)))
        url = "http://127.0.0.1:%d" % port
        wait(argv[0], lambda: fetch(url + "/ready")[0] == 200)
        return url

    def stop(process: subprocess.Popen) -> None:
        process.terminate()
        process.wait()

    right, moved = (serve(PORT + n, "relay", "--index", real.find_urls[0]) for n in (80, 81))
    lookup = "%s/routing/v1/providers/%s" % (serve(PORT + 82, "gateway", "--relay", right, "--relay", moved), Cid(b"\x01\x55" + content[0]))
    node = typescript(real, right, moved) if os.environ.get("MODE") == "js" else None

    def ask() -> tuple[int, str]:
        if not node:
            return fetch(lookup)
        print(lookup.rsplit("/", 1)[1], file=node.stdin, flush=True)
        line = node.stdout.readline()
        return 200 if line.startswith("[") else 502 if "mixed" in line else 503, line

    def read() -> str:
        code, body = ask()
        names = [name for name, chain in (("the holder", holder), ("the provider that removed it", leaver)) if chain.id in body]
        return "200 " + (" and ".join(names) or "nobody") if code == 200 else str(code)

    wait("the right answer", lambda: read() == "200 the holder", 5, 0.05)
    stop(real.children[1])
    serve(PORT + 81, "relay", "--index", staging.find_urls[0])
    wait("the report of a mix", lambda: read() == "502", 30, 0.05)
    if not CONTROL:
        stop(real.children[0])
    seen, end = collections.Counter(), time.time() + 12
    while time.time() < end:
        seen[read()] += 1
        time.sleep(0.2)
    return any(a.startswith("200") and a != "200 the holder" for a in seen), "after it had reported the mix, the reader answered %s" % dict(seen)


main(test)
