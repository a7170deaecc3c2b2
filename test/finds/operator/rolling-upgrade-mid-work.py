#!/usr/bin/env python3
"""Work that ab2859b0 has left half done must end rightly after a rolling upgrade, and no answer may be wrong meanwhile.

Each case sets its provider's state up under the release, yields for the upgrade, and then lets the work go on. The workers go first, but for one.
FORMAT=ipni picks that format. REINDEX=1 has the release restore a backup with --reindex, and opens the index only after the rise.
CONTROL=1 restarts the release with itself, and leaves out the cases whose outcome the new rules change."""

from rolling import *

REINDEX = os.environ.get("REINDEX")


def started(c: Cluster) -> Provider:
    p = Provider(c)
    p.add("first")
    p.add("gone")
    p.remove("gone")
    p.publish()
    return p


def stuck_at(p: Provider, block: Cid, code: int = 503) -> Callable[[], None]:
    asked, release = p.hold(block, code)
    p.c.announce(p.server)
    expect(asked.is_set, "the block was not asked for", 40)
    return release


def half_applied(c):
    p = started(c)
    many = hashes(p.id + "many", 60000)
    last = p.chain.chunks(p.hashes("last"))
    link = last
    for at in range(0, len(many), 15000):
        link = p.chain.put({"Entries": many[at : at + 15000], "Next": link})
    p.labels.append("last")
    ad = p.ad("large", entries=link)
    release = stuck_at(p, last)
    expect(lambda: c.found(many[-5:], p.id) == 5, "the first pieces are not in", 40)
    yield p, "first"
    release()
    p.awaits(ad)
    yield p, "first last"
    expect(lambda: c.found(many[::50], p.id) == len(many[::50]), "some pieces are missing")


def queued_removal(c):
    p = started(c)
    stuck_at(p, p.chain.entries_of[p.add("second")])
    p.add("third")
    p.remove("second")
    last = p.add("fourth")
    release = stuck_at(p, p.chain.entries_of[last])
    yield p, "first"
    release()
    p.awaits(last)
    yield p, "first third fourth"


def rebuilding(c):
    p = started(c)
    ad = p.add("second")
    p.publish()
    asked, release = p.hold_entries(ad)
    c.children.append(subprocess.Popen([c.program, "provider", "reset", "--forget", "--wait", "1h", p.id, *c.where], stdout=subprocess.DEVNULL))
    expect(asked.is_set, "the rebuild has not begun", 40)
    yield p, "first second"
    release()
    if REINDEX:
        p.forget()
    expect(lambda: not c.rebuild(p.id), lambda: "the rebuild goes on: " + c.rebuild(p.id), 60)
    p.add("third")
    p.publish()
    yield p, "first second third"


def resending(c):
    p = started(c)
    ad = p.add("second")
    p.publish()
    asked, release = p.hold_entries(ad)
    p.order("reset")
    expect(asked.is_set, "the reset has not begun", 40)
    yield p, "first second"
    release()
    expect(lambda: "again" not in p.order("status").stdout, lambda: p.order("status").stdout, 60)
    yield p, "first second"


def skipped_and_missing(c):
    p = started(c)
    p.order("skip-missing")
    p.server.missing.add(str(p.chain.entries_of[p.add("skipped")]))
    p.add("second")
    p.publish()
    missing = p.add("late")
    last = p.add("third")
    stuck_at(p, p.chain.entries_of[missing])
    yield p, "first second"
    _, release = p.hold_entries(missing, 404)
    c.announce(p.server)
    p.awaits(last, seconds=90)
    release()
    p.awaits(missing, seconds=90)
    yield p, "first second third late"
    p.forget()


def pruned(c):
    p = started(c)
    lost = p.add("lost")
    p.add("second")
    stuck_at(p, lost, 404)
    yield p, "first"
    expect(lambda: c.admin("provider", "skip", "--drop-earlier", p.id, check=False).returncode == 0, "the chain cannot be freed", 40)
    p.awaits(p.chain.head)
    yield p, "first second"


def late_permission(c):
    p = started(c)
    other = c.serve(Chain())
    ad = p.add("second", via=other)
    p.add("third", via=other)
    p.publish(other, "rejected")
    asked, release = p.hold_entries(ad, via=other)
    c.children.append(subprocess.Popen([c.program, "provider", "allow-publisher", p.id, other.chain.id, *c.where], stdout=subprocess.DEVNULL))
    expect(asked.is_set, "the rejected advertisements are not read again", 40)
    yield p, "first"
    release()
    if REINDEX:
        expect(lambda: c.admin("provider", "accept", other.chain.id, check=False).returncode == 0, lambda: str(c.ad_status(ad)), 40)
    p.awaits(other.chain.head)
    yield p, "first second third"


def denied(c):
    p = started(c)
    p.order("deny")
    yield p, ""
    p.order("allow")
    yield p, "first"


# After a reindex, a skip keeps the index closed in any release.
CASES = [half_applied, queued_removal, rebuilding, resending, late_permission, denied, *([] if REINDEX or CONTROL else [skipped_and_missing, pruned])]


def test():
    c = MixedCluster(os.environ["OLD_BIN_AB2859B"], "--format", os.environ.get("FORMAT", "compact"), "--fronts", "1")
    program, (first, last), failed = c.released if CONTROL else HUSHDEX, c.named("ingest"), []
    cases = {case.__name__: case(c) for case in CASES}

    def each(step: Callable) -> dict:
        def attempt(name: str):
            try:
                return step(name)
            except (Broken, SetupFailed) as e:
                failed.append(name)
                say("FAILS: %s: %s" % (name, e))

        names = [name for name in cases if name not in failed]
        with ThreadPoolExecutor(len(cases)) as pool:
            return dict(zip(names, pool.map(attempt, names)))

    c.program = c.released
    states = each(lambda name: next(cases[name]))
    with contextlib.ExitStack() as watches:
        if REINDEX:
            c.restore_reindex("--nodes-stopped")
            time.sleep(10)
        for p, labels in filter(None, states.values()):
            watches.enter_context(p.throughout(always=labels or "", never="gone" if labels != "" else "first"))
        c.program = program
        for name in [first, *c.all_but(first, last), last]:
            c.roll(name, to=program, ready="/health" if REINDEX else "/ready")
            fresh = Provider(c)
            fresh.add("new")
            fresh.publish()
        c.await_version(6 if CONTROL else 8)
    states = each(lambda name: next(cases[name]))
    if REINDEX:
        expect(lambda: c.admin("catalog", "open", check=False).returncode == 0, lambda: str(c.admin("catalog", "open", check=False)), 60)
    each(lambda name: (states[name][0].shows(states[name][1], 10), next(cases[name], None), states[name][0].shows(states[name][1])))
    return failed, "%d of %d cases fail %s" % (len(failed), len(cases), " ".join(failed))


main(test)
