#!/usr/bin/env python3
"""/metadata gives 404 seconds after a removal, if every node is killed and started again. It must answer for 70 s, and not for ever.

Trigger: format ipni. A provider removes a small and a large context, and a rebuild drops one of another provider. All nodes flush, and are killed.
CONTROL=1: no node is killed.
Cause: nodes kept removed contexts only in memory.
"""

from rig import *


def test():
    c, remover, rebuilt = Cluster().up("--format", "ipni"), Chain(), Chain()
    servers = [c.serve(remover), c.serve(rebuilt)]
    remover.ad(b"small", hashes("small", 1))
    remover.ad(b"large", hashes("large", 5000))
    trunk = rebuilt.ad(b"trunk", hashes("trunk", 1))
    rebuilt.ad(b"abandoned", hashes("abandoned", 1))
    for server in servers:
        c.publish(server)

    def metadata():
        contexts = [(remover, b"small"), (remover, b"large"), (rebuilt, b"abandoned")]
        return [request(url + "/metadata/" + b58(hashlib.sha256(chain.key.raw_id + name).digest())) for url in c.find_urls for chain, name in contexts]

    before, began = metadata(), time.time()
    if {answer[0] for answer in before} != {200}:
        raise SetupFailed("a live context has no metadata")
    rebuilt.head = trunk
    rebuilt.ad(b"branch", hashes("branch", 1))
    c.publish(servers[1])
    wait("the rebuild", lambda: succeeds(c.forget(rebuilt.id)), 0)
    remover.ad(b"small", remove=True)
    remover.ad(b"large", remove=True)
    c.publish(servers[0])
    time.sleep(8)  # until the nodes have flushed
    for act in [] if CONTROL else [Process.kill, Process.start]:
        for node in c.nodes:
            act(node)
    wait("the nodes", lambda: all(request(url + "/ready")[0] == 200 for url in c.find_urls), 30, 0.05)
    while time.time() - began < 68:
        if (now := metadata()) != before:
            return True, "after %.0f s, /metadata answers %s" % (time.time() - began, [answer[0] for answer in now])
        time.sleep(1)
    gone = until(lambda: {answer[0] for answer in metadata()} == {404}, 120)
    return not gone, "/metadata answered for 68 s, and %s after %.0f s" % ("gave 404" if gone else "still did", time.time() - began)


main(test)
