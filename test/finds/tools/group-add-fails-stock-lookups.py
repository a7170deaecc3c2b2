#!/usr/bin/env python3
"""`group add` makes every lookup by go-libipni's reader fail until the new group has copied something, though that group owns nothing.

Trigger: a healthy cluster of format ipni, and `group add`. MODE=plain (the default) has no fault at all.
MODE=stalled: the three spares die just before the order. The old group still owns and serves everything, and the errors last until `group cancel`.

Promise (O24, C9, R12): `group add` works while serving, and lookups go on while every shard's group has a majority.

Cause: Roster.Refresh (catalog) lists as Down every group without a leased node, even one that owns no shard, and a node asks for a lease only once
it holds slots. Replica.ReachesAllGroups takes any entry of that list for a group that may hold metadata, so /encrypted/ gives 503. 949f21bb holds.

CONTROL=1 leaves out the order. Needs Go, and SRC for its go.mod.
"""

import collections

from rig import *

STALLED = os.environ.get("MODE") == "stalled"


def test() -> tuple[bool, str]:
    c = Cluster().plan(member_flags=["--format", "ipni"]).start().await_healthy()
    build = c.path("stockreader")
    shutil.copytree(os.path.join(os.path.dirname(os.path.abspath(__file__)), "stockreader"), build)
    for name in "go.mod", "go.sum":
        shutil.copy(os.path.join(os.environ["SRC"], name), build)
    if subprocess.run(["go", "build", "-o", "reader", "."], cwd=build).returncode:
        raise SetupFailed("go build")
    content = hashes("content", 200000)
    Publisher(c, "provider").publish("content", content)
    spares = c.start_spares(3)
    reader = subprocess.Popen([build + "/reader", c.nodes[0].url, c.running_worker().url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    c.children.append(reader)
    reader.stdout.readline()
    names, failed_at = cids_of(content[:100]), []

    def ask(seconds: float) -> collections.Counter[str]:
        seen, end = collections.Counter(), time.time() + seconds
        while time.time() < end:
            reader.stdin.write(names[seen.total() % len(names)] + "\n")
            seen[answer := reader.stdout.readline().strip()] += 1
            if answer != "1":
                failed_at.append(time.time())
            time.sleep(0.005)
        return seen

    wait("right answers", lambda: set(ask(3)) == {"1"}, 15)
    failed_at.clear()
    if STALLED:
        c.stop(spares, signal.SIGKILL)
    if not CONTROL:
        c.spawn("group", "add")
    seen = ask(20 if STALLED else 8)
    if not CONTROL and len(c.status()["map"]["groups"]) != 2:
        raise SetupFailed("no group was added")
    say("the shards' owners:", {shard["owner"] for shard in c.status()["map"]["shards"]})
    say("`hushdex find` answers", sum(isinstance(answer, set) for answer in c.providers_of(content[:100])), "of 100")
    span = failed_at[-1] - failed_at[0] if failed_at else 0
    return bool(failed_at), "of %d lookups, %d gave an error and %d said nobody, over %.1f s" % (seen.total(), seen["error"], seen["0"], span)


main(test)
