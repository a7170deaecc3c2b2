#!/usr/bin/env python3
"""An index that went back in time must not bring removed content back by reading two chains of one provider in the wrong order.

Trigger: a provider and its publishing service both have chains at the point. Later the service adds a context, and the provider removes it.
The service is down until the new index has read the removal. Its chain must then wait, and the answers must be right once it is taken for older.
MODE=permission: the service is allowed only after the point, and the operator repeats that command.
MODE=upgrade: release ab2859b0 goes back in time, and the cluster is upgraded before the service returns. MODE=upgrade-reindex: that release reindexes.
MODE=rollback: the archive has lost its end, and is restored with --accept-rollback, without a reindex.
CONTROL=1: the service has advertised nothing since the point. Promises B4, B5 and O10.
"""

from rig import *

MODE = os.environ.get("MODE", "")


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--poll", "2s"], program=os.environ["OLD_BIN_AB2859B"] + "/hushdex" if "upgrade" in MODE else None)
    first, second = ("file://" + c.path(name) for name in ("archive", "archive-2"))
    for process in c.members + c.nodes if MODE != "upgrade-reindex" else []:
        process.flags += ["--archive", first]
    c.start().await_healthy()
    p, service, kept, added, removed = Publisher(c, "provider"), Publisher(c, "service"), hashes("kept", 20), hashes("added", 20), hashes("removed", 20)
    allow = lambda: c.admin("provider", "allow-publisher", p.id, service.id)
    c.admin("provider", "allow", p.id, service.id)
    if MODE != "permission":
        allow()
    service.publish("own", hashes("own", 1))
    p.publish("kept", kept)
    c.admin(*(("catalog", "backup", c.path("backup")) if MODE == "upgrade-reindex" else ("archive", "snapshot")))
    point = c.status()["acknowledged"]
    if MODE == "permission":
        allow()
    if MODE == "rollback":
        c.stop(c.procs)
        shutil.copytree(c.path("archive"), c.path("earlier"))
        c.start().await_healthy().admin("content", "deny", *cids_of(hashes("denied", 1)))
    if not CONTROL:
        service.publish("added", added, provider=p.key)
        service.publish("removed", removed, provider=p.key)
    removal = p.publish("removed", remove=True)
    service.down = True
    c.stop(c.procs)
    if MODE == "upgrade-reindex":
        c.workers[0].wipe()
        c.restore(c.path("backup"), "--reindex", "--nodes-stopped", "--keep", c.orders())
    elif MODE == "rollback":
        shutil.rmtree(c.path("archive"))
        os.rename(c.path("earlier"), c.path("archive"))
        for process in c.members + c.nodes:
            process.wipe()
        r = c.run(
            "catalog",
            "restore",
            "--archive",
            first,
            "--accept-rollback",
            "--nodes-stopped",
            "--dir",
            c.members[0].dir,
            "--credentials",
            c.credentials,
            check=False,
        )
        if r.returncode:
            raise SetupFailed("restore: " + r.stderr)
        c.start()
        wait("the content to be back", lambda: c.count(kept, p) == {"found": 20}, 90, 1)
    else:
        for process in c.procs:
            process.dir += "-2"
            process.flags = [second if flag == first else flag for flag in process.flags]
        r = c.run(
            "catalog",
            "restore",
            "--archive",
            first,
            "--until",
            str(point),
            "--into",
            second,
            "--dir",
            c.members[0].dir,
            "--credentials",
            c.credentials,
            check=False,
        )
        if r.returncode:
            raise SetupFailed("restore: " + r.stderr)
        c.start()
        wait("the content to be back", lambda: c.count(kept, p) == {"found": 20}, 90, 1)
        c.admin("ingest", "resume")
    wait("the provider's announce", lambda: p.announce()[0] == 204)
    c.await_state(removal, seconds=60)
    if MODE == "upgrade-reindex":
        wait("the opening", lambda: c.admin("catalog", "open", "--force", check=False).returncode == 0, 60, 1)
        c.admin("provider", "accept-rollback", p.id, check=False)
    if "upgrade" in MODE:
        c.stop(c.procs)
        c.program = HUSHDEX
        c.start()
        wait("the content after the upgrade", lambda: c.count(kept, p) == {"found": 20}, 90, 1)
    if MODE == "permission":
        allow()
    service.down = False
    wait("the service's announce", lambda: service.announce()[0] == 204)
    wrong = "" if CONTROL else service.await_unordered(p)
    got = c.count(removed, p)
    if wrong or CONTROL or "found" in got:
        return bool(wrong) or "found" in got, "20 removed hashes: %s; %s" % (got, wrong[:200])
    service.take_for_older(p, service)
    after = c.count(removed, p), c.count(kept + added, p)
    return after != ({"absent": 20}, {"found": 40}), "the chain waited; after the operator's word, the removed hashes are %s, and the others %s" % after


main(test)
