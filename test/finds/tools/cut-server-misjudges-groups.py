#!/usr/bin/env python3
"""A server that is cut off from a group, or from the catalog, makes go-libipni's reader say "nobody", or refuses it for no reason.

Trigger: format ipni, two groups. Lookups begin 10 s after the last fault.
MODE=group (the default): the server that is asked reaches no node of the other group, which is up.
MODE=catalog: it reaches no member, and the other group then dies.
MODE=stale: the other group is down when the server loses the members, and then comes back. All lookups go on failing.
VIA=node asks a node of the first group, and not a front.

Promise (B6, C7): an unreachable shard gives an error, never an empty answer. docs/protocol.md excuses only a group that died under 3 s ago.
For MODE=stale, C9: a front without the catalog otherwise serves this reader.

Cause: Replica.ReachesAllGroups takes no news for good news. A front probes a group only after a lookup has failed there, and a node never does.
It also believes the catalog's last list for ever, where Replica.Down checks heardUntil.

CONTROL=1 cuts no link. Needs root, Go, and SRC for its go.mod.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from rig import *

MODE = os.environ.get("MODE", "group")


def scenario() -> tuple[bool, str]:
    c = Cluster()
    front = c.plan(nodes=6, member_flags=["--format", "ipni"], cache=64, patience=90, own_gids=True).add("front", ["--cache-mib", "32"], name="front-1")
    ingest, build = c.start().await_healthy().workers[0].url, c.root + "/stockreader"
    shutil.copytree(os.path.join(os.path.dirname(os.path.abspath(__file__)), "stockreader"), build)
    for name in "go.mod", "go.sum":
        shutil.copy(os.path.join(os.environ["SRC"], name), build)
    subprocess.run(["go", "build", "-o", "reader", "."], cwd=build, check=True)
    chain, content = Chain(), []
    for i in range(40):
        chain.ad(b"context-%d" % i, hs := hashes("context-%d" % i, 10))
        content.append("%s\n" % Cid(b"\x01\x55" + hs[0]))
    request(ingest + "/announce", *json_announce(chain.head, Server(chain, c.take_port()).multiaddr()))
    wait("the acknowledgement", lambda: '"acknowledged"' in fetch("%s/sync/status/ad/%s" % (ingest, chain.head))[1])
    own, other = ([p for p in c.nodes if p.name in {n["name"] for n in g["nodes"]}] for g in c.status()["map"]["groups"])
    server = own[0] if os.environ.get("VIA") == "node" else front

    def ask(name: str) -> str:
        return subprocess.run([build + "/reader", server.url, ingest], input=name, capture_output=True, text=True).stdout.split()[-1]

    def answers() -> collections.Counter[str]:
        with ThreadPoolExecutor(len(content)) as pool:
            return collections.Counter(pool.map(ask, content))

    def kill_other_group() -> None:
        for node in other:
            node.kill()
        time.sleep(4)

    wait("right answers before the fault", lambda: answers() == {"1": len(content)}, 10)
    if MODE == "stale":
        kill_other_group()
    for peer in [] if CONTROL else other if MODE == "group" else c.members:
        c.cut(server, peer)
    time.sleep(5)  # Open connections still deliver one way, until the leader gives the server up.
    if MODE == "catalog":
        kill_other_group()
    elif MODE == "stale":
        for node in other:
            node.start()
        wait("the group", lambda: all(node.ready() for node in other))
    time.sleep(10)
    began, seen = time.time(), answers()
    say("the lookups took %.1f s; /ready: %s" % (time.time() - began, server.why()))
    time.sleep(3)
    say("a second round:", dict(answers()))
    wrong = seen["0"] + seen["error"] * (MODE == "stale")
    return wrong > 0, "of %d lookups, %d found the content, %d gave an error, and %d said nobody" % (len(content), seen["1"], seen["error"], seen["0"])


private_namespaces()
main(scenario)
