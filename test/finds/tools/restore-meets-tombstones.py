#!/usr/bin/env python3
"""An index that is restored while it has tombstones must not show removed content, nor keep its metadata for ever.

Trigger: format ipni. A provider removes a small and a large context, and a rebuild drops one of another provider. At once all disks are lost,
and the index is restored from its archive. /metadata must still answer. Then the small context returns with other metadata.
MODE=until: it is restored with --until. MODE=reindex: with --reindex, after which no lookup is under way and /metadata need not answer.
"""

from rig import *

MODE = os.environ.get("MODE", "archive")


def test():
    top = tempfile.TemporaryDirectory()
    first, second = "file://%s/first" % top.name, "file://%s/second" % top.name
    c, remover, rebuilt = Cluster().up("--format", "ipni", "--archive", first), Chain(), Chain()
    servers = [c.serve(remover), c.serve(rebuilt)]
    content = {name: hashes(name, 5000 if name == "large" else 1) for name in ("small", "large", "abandoned", "trunk", "branch", "again")}
    owners = {"small": remover, "large": remover, "abandoned": rebuilt}

    def metadata(name: str) -> set[tuple[int, bytes]]:
        return {request(url + "/metadata/" + b58(hashlib.sha256(owners[name].key.raw_id + name.encode()).digest())) for url in c.find_urls}

    def shown() -> set[str]:
        return {name for name, records in zip(content, c.records([hs[0] for hs in content.values()]), strict=True) if records}

    trunk = rebuilt.ad(b"trunk", content["trunk"])
    for name, chain in owners.items():
        chain.ad(name.encode(), content[name])
    for server in servers:
        c.publish(server)
    before = {name: metadata(name) for name in owners}
    rebuilt.head = trunk
    rebuilt.ad(b"branch", content["branch"])
    c.publish(servers[1])
    wait("the rebuild", lambda: succeeds(c.forget(rebuilt.id)), 0)
    remover.ad(b"small", remove=True)
    remover.ad(b"large", remove=True)
    c.publish(servers[0])
    c.admin("archive", "snapshot")
    point = json.loads(c.admin("status", "--json", check=False).stdout)["published"]

    for p in c.procs:
        p.kill()
        shutil.rmtree(p.dir)
        p.argv = [second if word == first and MODE != "archive" else word for word in p.argv]
    flags = {"archive": ["--nodes-stopped"], "until": ["--until", str(point), "--into", second], "reindex": ["--reindex", "--same-index"]}[MODE]
    c.run("catalog", "restore", "--archive", first, "--credentials", c.dir + "/credentials", "--dir", c["catalog-1"].dir, *flags)
    for process in c.procs:
        process.start()
    if MODE == "reindex":
        c.open(90, 0.05, check=True)
    wait("the nodes", lambda: all(request(url + "/ready")[0] == 200 for url in c.find_urls), 90, 0.05)
    if shown() != {"trunk", "branch"}:
        return True, "after the restore, lookups show %s" % shown()
    if MODE != "reindex" and (now := {name: metadata(name) for name in owners}) != before:
        return True, "after the restore, /metadata gives %s" % now
    if MODE == "until":
        wait("ingest resume", lambda: c.admin("ingest", "resume", check=False).returncode == 0, 60, 0.05)
    remover.ad(b"small", content["again"], metadata=b"\xa0\x12\x00")
    c.publish(servers[0])
    again = metadata("small")
    if again & before["small"] or {code for code, _ in again} != {200}:
        return True, "the context that has returned gives %s" % again
    if not until(lambda: {code for name in ("large", "abandoned") for code, _ in metadata(name)} == {404}, 120, 1):
        return True, "/metadata still answers 120 s after the restore"
    return shown() != {"trunk", "branch", "again"} or metadata("small") != again, "once the tombstones have gone, lookups show %s" % sorted(shown())


main(test)
