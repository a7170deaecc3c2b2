#!/usr/bin/env python3
"""Has an earlier release write a cluster, opens that with today's program, and judges every answer from then on.

Usage: releases.py PROGRAM WAY [FORMAT]. WAY is folders, backup or archive. Exits 1 if the checker finds a fault.
The old cluster is killed in the middle of ingestion. A publisher's folder of that release is carried on too.
"""

import base64

from rig import *

old, way, form = [*sys.argv[1:], "compact"][:3]
cid = lambda text: "b" + base64.b32encode(b"\x01\x55\x12\x20" + hashlib.sha256(text.encode()).digest()).decode().lower().rstrip("=")
CONTENT = {context: [cid(f"{context} {i}") for i in range(40)] for context in ("kept", "removed", "later")}


def run(program: str, *words: str) -> str:
    done = subprocess.run([program, *words], capture_output=True, text=True, timeout=120)
    load.note("   ", *words[:2], done.stderr * bool(done.returncode), fault="command-failed(O29)" * bool(done.returncode))
    return done.stdout


def publish_argv(*words: str) -> list[str]:
    return ["publish", "--ingest", c.workers[0].url, "--dir", c.dir + "/publisher", "--listen", f"{HUB}:{PORT + 5}", *words]


def add(program: str, context: str) -> None:
    run(program, *publish_argv("--context", context, "--addr", "/dns4/publisher.example.org/tcp/4001", *CONTENT[context]))


def expect_published(*contexts: str) -> None:
    """Only these contexts of the publisher's folder may show, and under one provider."""
    providers = set()
    for context, cids in CONTENT.items():
        text = subprocess.run([HUSHDEX, "find", "--json", f"--index={c.nodes[0].url}", *cids], capture_output=True, text=True).stdout
        answers = [json.loads(line) for line in text.splitlines()]
        providers |= {r["provider"] for a in answers for r in a.get("records") or []}
        got = [a.get("error") or [base64.b64decode(r["context_id"]).decode() for r in a.get("records") or []] for a in answers]
        if got != [[context] * (context in contexts)] * len(cids) or len(providers) > 1:
            load.note(context, got[:3], providers, fault="publisher-folder(O29)")


def write_the_past() -> None:
    add(old, "kept")
    add(old, "removed")
    run(old, *publish_argv("--context", "removed", "--remove"))
    for p in range(8):
        load.do("contexts", P=p, N=200)
        load.do("steps", P=p, N=150)
    load.do("add", P=6, C=20, N=200000)
    load.do("add", P=6, C=21, N=50000)
    load.do("remove", P=6, C=21)
    load.do("crowd", P=4, N=100)
    assert load.caught_up(120) is not None, "the release did not acknowledge its load"
    if takes(old, "content deny", "--reason"):
        load.order("content deny", 0, program=old)
        load.denied.add(0)
    load.order("provider deny", 1, program=old)
    time.sleep(3)  # The first release's command does not wait until the change shows.
    run(old, "catalog", "backup", c.dir + "/backup", *c.operator)
    if way == "archive":
        run(old, "archive", "snapshot", *c.operator)
    load.do("quiet", N=0)
    time.sleep(8)


def restore() -> None:
    for p in c.members + c.nodes + c.fronts:
        p.disk()
    orders = Path(c.dir, "credentials/admin/orders")
    keep = ["--keep", str(orders)] if orders.exists() else ["--accept-rollback"]
    source = ["--archive", c.archive, "--credentials", c.dir + "/credentials"] if way == "archive" else [c.dir + "/backup", *keep, "--reindex", "--same-index"]
    run(HUSHDEX, "catalog", "restore", *source, "--dir", c.members[0].dir, "--nodes-stopped")


fronts = int(takes(old, "front", "--zone"))
with Cluster(nodes=6, fronts=fronts, catalog_flags=["--format", form], archive=way == "archive", program=old) as c:
    load = Load(c)
    write_the_past()
    load.note("the release is killed")
    load.do("unwatched", N=int(way == "backup"))  # During a reindex, statuses rightly go back to the backup's.
    for p in c.servers():
        p.freeze()
    for p in c.servers():
        p.kill()
    c.program = None
    if way != "folders":
        restore()
    for p in c.servers():
        p.program = None
        p.start()
    if way == "backup":
        load.do("quiet", N=1)
        c.workers[0].ready(60)  # A folder that does not name its index must be able to ask it.
        c.loads.append(serving := subprocess.Popen([HUSHDEX, *publish_argv("--serve")]))
        deadline = time.time() + 150
        while (opened := c.cli("catalog", "open", timeout=40))[0] and time.time() < deadline:
            time.sleep(1)
        load.note("open", opened[1], fault="not-opened(O15)" * bool(opened[0]))
        serving.terminate()
        serving.wait()
    load.every_reader()
    load.do("crowd-share", N=10)
    load.do("rate", N=500)
    if late := [(p, get(p.url + "/ready")[1]) for p in c.servers() if not p.ready(90)]:
        load.note(late, fault="not-ready(O29)")
    load.note("today's program is ready")
    load.do("sweep", URLs=[c.nodes[0].url])
    expect_published("kept")
    add(HUSHDEX, "later")
    expect_published("kept", "later")
    for context in "kept", "later":
        run(HUSHDEX, *publish_argv("--context", context, "--remove"))
    expect_published()
    load.order("provider allow", 1)
    load.do("announce")
    load.do("unwatched", N=0)
    load.do("quiet", N=0)
    for p in range(8):
        load.do("drop", P=p, N=50)
        load.do("revive", P=p, N=100)
    time.sleep(5)
    load.finish()
    if c.healthy(90) is None or c.status().get("rules", 0) < 8:
        load.note(c.cli("status")[1].split("PROVIDER")[0], fault="not-healthy(O29)")
    load.audit(c.nodes + c.fronts)
    result = load.judge("-timeline")
print("FAULTS" if result["faults"] else "held", result["faults"] or result["counts"]["lookups"])
sys.exit(bool(result["faults"]))
