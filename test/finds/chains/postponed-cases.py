#!/usr/bin/env python3
"""Postponed entries meet removals, takedowns, denials, forks, quotas, resets, deletions and lost workers. CASES picks some cases.
MODE=ipni: in that format. MODE=upgrade: the cluster starts as ab2859b0 with `skip-missing` set, which needs OLD_BIN_AB2859B."""

from cases import *

MODE = os.environ.get("MODE")
cases = []
case = cases.append


def cluster():
    c = Cluster().up(*["--format", "ipni"] * (MODE == "ipni"), release=os.environ["OLD_BIN_AB2859B"] if MODE == "upgrade" else None)
    c.admin("provider", "skip-missing", "--all")
    c.admin("catalog", "small-contexts", "8")
    c.earlier = Provider(c)
    c.skipped = postpone(c.earlier, "skipped")
    if MODE == "upgrade":
        c.upgrade()
        for process in c.procs:
            process.start()
        wait("a healthy cluster", lambda: c.admin("status", check=False).returncode == 0, 90, 0.05)
    return c


def postpone(p, label, **fields):
    """Has an addition applied without its entries, and one with the label "next" acknowledged after it."""
    ad = p.add(label, **fields)
    p.server.missing.add(str(p.chain.entries_of[ad]))
    p.add("next")
    p.publish()
    p.awaits(ad, "skipped", 0)
    return ad


def serve(p):
    p.server.missing.clear()
    p.c.announce(p.server)


def paid(p, ad, labels):
    serve(p)
    p.awaits(ad)
    p.shows(labels)


@case
def removed_and_added_again(c):
    p = Provider(c)
    old = postpone(p, "old", into="deal")
    p.remove("deal")
    p.publish()
    new = postpone(p, "new", into="deal")
    with p.throughout("next", never="old"):
        paid(p, new, "new next")
    p.awaits(old, "superseded", 0)


@case
def taken_down(c):
    p = Provider(c)
    ad = postpone(p, "late")
    cids = [str(Cid(b"\x01\x55" + h)) for h in p.hashes("late")]
    c.admin("content", "deny", *cids)
    with p.throughout("next", never="late"):
        serve(p)
        p.awaits(ad)
    c.admin("content", "allow", *cids)
    p.shows("late next")


@case
def denied(c):
    p = Provider(c)
    ad = postpone(p, "late")
    p.order("deny")
    with p.throughout(never="late next"):
        p.server.missing.clear()
        time.sleep(3)
    p.order("allow")
    paid(p, ad, "late next")


@case
def forked(c):
    """A fork undoes nothing that was applied, and the new branch's removal counts."""
    p = Provider(c)
    start = p.add("first")
    kept, removed = postpone(p, "kept"), postpone(p, "removed")
    p.chain.head = start
    p.remove("removed")
    p.publish()
    paid(p, kept, "first kept next")
    p.awaits(removed, "superseded", 0)


@case
def small_and_large(c):
    """One context is born without entries and stays small, and the other grows large. Both have new metadata by then."""
    p, metadata = Provider(c), b"\xa0\x12\x00"
    p.add("first", into="grows")
    ads = [postpone(p, "small"), postpone(p, "second", into="grows")]
    for context in "small", "grows":
        p.ad(context, metadata=metadata)
    p.publish()
    with p.throughout("first next"):
        serve(p)
        for ad in ads:
            p.awaits(ad)
    found = c.records([h for label in ("small", "first", "second") for h in p.hashes(label)])
    expect(lambda: all([base64.b64decode(r["metadata"]) for r in records] == [metadata] for records in found), "the records are %s" % found)
    for context in "small", "grows":
        p.remove(context)
    p.publish()
    p.shows("next")


@case
def over_quota(c):
    p = Provider(c)
    p.order("quota", "--hashes", "7")
    ad = postpone(p, "late")
    serve(p)
    expect(lambda: "quota of 7" in c.ad_status(ad)["Reason"], lambda: "the status is %s" % c.ad_status(ad), 20)
    p.shows("next")
    p.order("quota", "--reset")
    paid(p, ad, "late next")


@case
def reset_and_rebuilt(c):
    p = Provider(c)
    ad = postpone(p, "late")
    with p.throughout("next", never="late"):
        c.reset(p.id)
        p.forget()
    p.awaits(ad, "skipped", 0)
    paid(p, ad, "late next")
    with p.throughout("late next"):
        p.forget()


@case
def later_chunk_is_served_wrongly(c):
    """Only a block that matches its link ends an advertisement."""
    p = Provider(c)
    p.labels += ["one", "two"]
    second = p.chain.chunks(p.hashes("two"))
    ad = p.ad("deal", entries=p.chain.put({"Entries": p.hashes("one"), "Next": second}))
    for body in b"", b"<html>", p.chain.blocks[str(second)][:-1], b"[" * (20 << 20):
        asked = threading.Event()
        p.server.hook = lambda name, handler: name == str(second) and (asked.set() or handler.answer(200, body))
        c.announce(p.server)
        expect(asked.is_set, "the chunk is not asked for", 30)
        time.sleep(2.5)
        p.awaits(ad, "waiting", 10)
    p.server.hook = None
    paid(p, ad, "one two")


@case
def later_chunk_is_malformed(c):
    """Neither the advertisement nor its repeat is acknowledged, also after a rebuild."""
    p = Provider(c)
    p.labels.append("one")
    link = p.chain.put({"Entries": p.hashes("one"), "Next": p.chain.put({"nonsense": 1})})
    ads = [p.ad("deal", entries=link), p.ad("deal", entries=link)]
    p.add("next")
    for again in p.publish, p.forget:
        again()
        for ad in ads:
            p.awaits(ad, "skipped", 0)
        p.shows("one next")


@case
def from_before(c):
    """What ab2859b0 has skipped stays so until a rebuild."""
    p = c.earlier
    if MODE == "upgrade":
        p.forget()
        p.awaits(c.skipped, "skipped", 0)
        p.server.missing.clear()
        p.forget()
    paid(p, c.skipped, "skipped next")


def workers_are_lost(c):
    p = Provider(c)
    for n, worker in enumerate(c.named("ingest")):
        ad = postpone(p, "late%d" % n)
        c[worker].kill()
        paid(p, ad, " ".join(p.labels))
        c[worker].start()


def deleted_for_silence(c):
    c.delete_after()
    p = Provider(c)
    p.add("first", into="both")
    ads = [postpone(p, "alone"), postpone(p, "second", into="both")]
    p.server.stop()
    c.await_deletion(p.id)
    p.server.start()
    c.announce(p.server)
    p.shows("first next", 30)
    serve(p)
    for ad in ads:
        p.awaits(ad)
    p.shows("first alone second next")


run_cases(cases, cluster, alone=[workers_are_lost, deleted_for_silence])
