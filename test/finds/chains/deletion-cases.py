#!/usr/bin/env python3
"""A deletion for silence drops only entries, so a provider that returns has what it had. A plain reset drops nothing. CASES picks some cases."""

from cases import *

cases = []
case = cases.append


def cluster():
    c = Cluster().up()
    c.delete_after()
    return c


def usual(c):
    """Returns a provider that shows "first last", and the advertisements of "gone" and "last"."""
    p = Provider(c)
    p.add("first")
    gone = p.add("gone")
    p.remove("gone")
    last = p.add("last")
    p.publish()
    return p, gone, last


def delete(p, *more):
    for server in p.server, *more:
        server.stop()
    p.c.await_deletion(p.id)
    p.shows("")


def come_back(p, via=None):
    (via or p.server).start()
    p.c.announce(via or p.server)


@case
def returns_all_at_once(c):
    p, _, last = usual(c)
    delete(p)
    expect(lambda: c.state(last) != "acknowledged", "deleted content is acknowledged")
    asked, release = p.hold_entries(last)
    with p.throughout(never="first gone last"):
        come_back(p)
        expect(asked.is_set, "the entries are not asked for", 20)
        time.sleep(1)
    release(), p.awaits(last)
    p.shows("first last")


@case
def returns_with_news(c):
    p, _, last = usual(c)
    delete(p)
    p.hold_entries(last, 404)
    p.remove("last"), p.add("more", into="first"), p.add("again", into="last")
    come_back(p), p.awaits(p.chain.head)
    p.shows("first more again")


@case
def returns_with_a_new_chain(c):
    p, _, _ = usual(c)
    delete(p)
    p.chain.head = None
    p.add("new"), p.remove("first")
    come_back(p), p.awaits(p.chain.head)
    p.shows("last new", 5)


@case
def stranger_replays_an_old_head(c):
    p, gone, _ = usual(c)
    delete(p)
    stranger = c.serve(p.chain)
    stranger.frozen_head = p.chain.signed_head(gone)
    with p.throughout(never="gone"):
        c.announce(stranger, gone), time.sleep(4)
        come_back(p)
        p.shows("first last", 30)


@case
def stranger_cannot_get_entries_given_up(c):
    p, _, last = usual(c)
    delete(p)
    stranger = c.serve(p.chain)
    stranger.missing = {str(p.chain.entries_of[last])}
    c.announce(stranger), time.sleep(6)
    come_back(p)
    p.shows("first last", 30)


@case
def stranger_replays_an_earlier_chain(c):
    p = Provider(c)
    stranger = c.serve(Chain(p.key))
    p.add("stale", via=stranger), p.remove("first", via=stranger)
    p.add("first"), p.publish()
    delete(p)
    c.announce(stranger), time.sleep(5)
    come_back(p), time.sleep(5)
    expect(lambda: "first" in p.look()[0], "the stranger's removal has wiped a context", 30)


@case
def returns_at_a_new_address(c):
    p, _, _ = usual(c)
    delete(p)
    c.announce(c.serve(p.chain))
    p.shows("first last", 45)


@case
def missing_is_skipped_and_retried(c):
    p, _, last = usual(c)
    delete(p)
    _, release = p.hold_entries(last, 404)
    come_back(p), p.awaits(last, "skipped")
    p.shows("first", 5)
    release(), p.order("reset")
    p.shows("first last", 30), p.awaits(last)


@case
def silent_again_while_it_returns(c):
    p, _, last = usual(c)
    delete(p)
    asked, release = p.hold_entries(last)
    come_back(p)
    expect(asked.is_set, "the entries are not asked for", 20)
    p.server.stop(), time.sleep(10)
    p.server.start(), release()
    p.shows("first last", 30)


@case
def denied_while_deleted(c):
    p, _, _ = usual(c)
    delete(p)
    p.order("deny")
    p.server.start()
    with p.throughout(never="first last"):
        time.sleep(3)
    c.admin("provider", "allow", p.id, "--wait", "1s", check=False), c.announce(p.server)
    p.shows("first last", 30)


@case
def allow_does_not_show_an_empty_provider(c):
    p, _, last = usual(c)
    delete(p)
    for words in ("allow",), ("reset",), ("deny",), ("allow",):
        c.admin("provider", *words, p.id, "--wait", "1s", check=False)
        expect(lambda: c.state(last) != "acknowledged", "after `%s`, deleted content is acknowledged" % words[0])
    come_back(p)
    p.shows("first last", 30)


@case
def forget_while_deleted(c):
    p, _, _ = usual(c)
    delete(p)
    p.chain.head = None
    p.add("new")
    order = c.forget(p.id)
    time.sleep(1), come_back(p)
    succeeds(order, 20) or p.forget()
    p.shows("new", 10)


@case
def deletion_discards_a_rebuild(c):
    p, _, last = usual(c)
    p.hold_entries(last)
    order = c.forget(p.id)
    p.rebuild_is("waiting")
    delete(p)
    expect(lambda: order.poll(), "the command does not fail", 10)
    p.server.hook = None
    come_back(p)
    p.shows("first last", 30)


@case
def deletion_during_a_plain_reset(c):
    p, _, last = usual(c)
    asked, _ = p.hold_entries(last)
    p.order("reset")
    expect(asked.is_set, "the entries are not asked for", 20)
    delete(p)
    p.server.hook = None
    come_back(p)
    p.shows("first last", 30)


@case
def half_applied_advertisement(c):
    p, _, _ = usual(c)
    p.labels += ["head", "tail"]
    link = tail = p.chain.put({"Entries": p.hashes("tail")})
    for i in range(4):
        link = p.chain.put({"Entries": hashes(p.id + "bulk%d" % i, 16000) + p.hashes("head") * (i == 3), "Next": link})
    ad = p.ad("large", entries=link)
    p.hold(tail)
    p.publish(state="waiting")
    delete(p)
    p.server.hook = None
    come_back(p), p.awaits(ad)
    p.shows("first last head tail")


@case
def repeats_are_sent_again(c):
    p = Provider(c)
    p.labels += ["site"]
    bulk = hashes(p.id + "bulk", 20000) + p.hashes("site")
    first = p.ad("site", entries=bulk)
    p.publish(), delete(p)
    p.hold_entries(first, 404)
    p.ad("site", entries=bulk[::-1])
    come_back(p)
    p.shows("site", 30)


@case
def one_of_two_publishers_returns(c):
    p, _, _ = usual(c)
    later = p.another_publisher()
    p.add("later", via=later), p.publish(later)
    delete(p, later)
    come_back(p, later)
    expect(lambda: "later" in p.look()[0], "the provider stays hidden", 40)
    come_back(p)
    p.shows("first last later", 30)


@case
def shared_chain_and_its_list(c):
    host, _, _ = usual(c)
    p, waiting = Provider(c, host.server).allow(), Provider(c, host.server)
    waiting.add("site"), p.add("site"), p.publish()
    delete(host), delete(p)
    come_back(host)
    host.shows("first last", 30), p.shows("site", 30)
    waiting.allow().shows("site", 30)


@case
def newest_contexts_stay_newest(c):
    p = Provider(c)
    for name in ["z-old%d" % i for i in range(70)] + ["a-new%d" % i for i in range(70)]:
        p.add("shared", into=name)
    p.publish()
    argv = "find", "--json", "--index", c.find_urls[0], str(Cid(b"\x01\x55" + p.hashes("shared")[0]))
    kept = lambda: sorted(r["context_id"] for r in json.loads(c.run(*argv).stdout)["records"])
    before = kept()
    delete(p), come_back(p), p.awaits(p.chain.head)
    expect(lambda: kept() == before, "a default answer keeps other contexts than before")


@case
def plain_reset_bypasses_quotas(c):
    p, _, _ = usual(c)
    p.order("quota", "--hashes", "1", "--contexts", "1")
    with p.throughout("first last", "gone"):
        c.reset(p.id)
    delete(p), come_back(p)
    p.shows("first last", 30)


@case
def removal_during_a_plain_reset(c):
    p, _, last = usual(c)
    go, asked = threading.Event(), threading.Event()
    p.server.hook = lambda name, handler: name == str(p.chain.entries_of[last]) and (asked.set() or go.wait(20) and None)
    p.order("reset")
    expect(asked.is_set, "the entries are not asked for", 20)
    p.remove("last"), p.add("again", into="last"), p.publish()
    with p.throughout("first again", "last"):
        go.set(), time.sleep(3)


def reindex_while_deleted(c):
    p, _, _ = usual(c)
    delete(p)
    c.restore_reindex("--nodes-stopped")
    wait("the cluster", lambda: c.ask_worker("/providers")[0] == 200, 60, 0.05)
    until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 20, 1) or c.admin("catalog", "open", "--force")
    come_back(p)
    p.shows("first last", 60)


def reindex_after_a_return(c):
    p, _, last = usual(c)
    delete(p), come_back(p), p.awaits(last)
    p.hold_entries(last, 404)
    c.restore_reindex("--nodes-stopped")
    wait("the cluster", lambda: c.ask_worker("/providers")[0] == 200, 60, 0.05)
    time.sleep(15)
    said = c.admin("catalog", "open", check=False)
    expect(lambda: p.id in said.stdout + said.stderr and said.returncode, "`open` does not refuse for entries that are missing: " + said.stdout + said.stderr)
    c.admin("catalog", "open", "--force")


run_cases(cases, cluster, alone=[reindex_after_a_return, reindex_while_deleted])
