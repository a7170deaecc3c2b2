#!/usr/bin/env python3
"""go-libipni's unmodified DHashClient says "nobody" for acknowledged content, if a group is down and another group's node has taken one of its addresses (B6, C7).

Trigger: format ipni, two groups. All nodes of one are killed. One node of the other restarts, with its own name and folder, at the
address that a dead one had, as happens where addresses come from a pool. Lookups begin 10 s later, so no server dies during one.
CONTROL=1: it restarts at an address that nobody had. The reader then gets errors.

Cause: Coverage.OnReply (node/replica/probe) credits a group with any reply from one of its addresses in the map, and onReadyProbe
replies for any node that is ready. So /encrypted/ is answered, /metadata is refused, and the reader hides that.
Needs Go, and SRC for its go.mod and the reader.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(nodes=6, member_flags=["--format", "ipni"]).start().await_healthy()
    build = c.path("stockreader")
    shutil.copytree(os.environ["SRC"] + "/test/finds/tools/stockreader", build)
    for name in "go.mod", "go.sum":
        shutil.copy(os.path.join(os.environ["SRC"], name), build)
    # The reader's own timeout must not be the cause: the server gives up after a minute.
    subprocess.run("sed -i 's/20\\*time.Second/10*time.Minute/' *.go && grep -q time.Minute *.go", shell=True, cwd=build, check=True)
    subprocess.run(["go", "build", "-o", "reader", "."], cwd=build, check=True)
    p, content = Publisher(c, "provider"), []
    for i in range(40):
        (p.add if i < 39 else p.publish)("context-%d" % i, hs := hashes("context-%d" % i, 10))
        content.append(hs[0])
    named = {n.name: n for n in c.nodes}
    down, up = ([named[n["name"]] for n in g["nodes"]] for g in c.status()["map"]["groups"])

    def ask(name: str) -> str:
        return subprocess.run([build + "/reader", up[0].url, c.running_worker().url], input=name + "\n", capture_output=True, text=True).stdout.split()[-1]

    def answers() -> collections.Counter:
        with ThreadPoolExecutor(len(content)) as pool:
            return collections.Counter(pool.map(ask, cids_of(content)))

    wait("right answers before the fault", lambda: answers() == {"1": len(content)}, 20)
    c.stop(down, signal.SIGKILL)
    time.sleep(6)
    c.stop([up[2]])
    up[2].listen_at(c.take_port(2) if CONTROL else down[0].port)
    up[2].start()
    time.sleep(10)
    say(c.status().get("problems"))
    began = time.time()
    seen = answers()
    return seen["0"] > 0, "of %d lookups of acknowledged content, %d found it, %d gave an error, and %d said nobody (%.0f s)" % (
        len(content),
        seen["1"],
        seen["error"],
        seen["0"],
        time.time() - began,
    )


private_namespaces()
main(test)
