#!/usr/bin/env python3
"""What a release had rejected, skipped or half read, also through several publishers, must be right after an upgrade.

Each case runs under the release up to its `yield`. The release is then killed, and the rest runs under the new program.
RELEASE names the commit, and needs OLD_BIN_F9691E9, OLD_BIN_202B94C, OLD_BIN_1F2B03A or OLD_BIN_92966D8. CASES picks some cases."""

from cases import *

RELEASE = os.environ.get("RELEASE", "f9691e9")
cases = []
case = cases.append
# The releases before it read a provider's publishers again in any order.
ordered_case = case if RELEASE == "f9691e9" else lambda _: None
# These kept no record of how far a chain had come when a wider policy made it start again.
guessed_case = case if RELEASE in ("1f2b03a", "202b94c") else lambda _: None


def guest(c):
    host = Provider(c)
    host.add("own"), host.publish()
    return host, Provider(c, host.server)


def delete(p, *servers):
    for server in servers:
        server.stop()
    p.c.await_deletion(p.id)


@case
def rejected_before_and_after(c):
    host, p = guest(c)
    p.add("gone"), p.add("kept"), host.add("more"), host.publish()
    yield
    p.remove("gone"), p.add("new"), p.publish(state="rejected")
    p.allow().awaits(p.chain.head)
    p.shows("kept new"), host.shows("own more")


@case
def denied_with_rejections(c):
    host, p = guest(c)
    p.allow().add("gone"), p.add("site"), p.publish(), p.order("deny")
    p.remove("gone"), p.remove("site"), p.add("again", into="site"), host.add("more"), host.publish()
    yield
    p.shows("")
    p.order("allow"), p.awaits(p.chain.head), p.shows("again", 15)


@case
def denied_and_reset(c):
    host, p = guest(c)
    p.allow().add("gone"), p.add("kept"), p.remove("gone"), p.publish()
    p.order("deny"), p.order("reset"), time.sleep(3)
    yield
    with p.throughout(never="gone"), host.throughout("own"):
        c.spawn("provider", "allow", p.id)
        p.shows("kept", 40)


@case
def rejected_removal_stays_so(c):
    p, signer = Provider(c), Key()
    p.add("site"), p.remove("site", signer=signer), p.add("last"), p.publish()
    yield
    with p.throughout("site last"):
        c.admin("provider", "allow-publisher", p.id, signer.id)
        time.sleep(3)


@case
def old_contexts_return_after_a_deletion(c):
    p = Provider(c)
    for i in range(40):
        p.add("part-%d" % i, into="site")
    trunk = p.add("first")
    p.add("abandoned"), p.publish()
    p.chain.head = trunk
    _, release = p.hold_entries(skipped := p.add("skipped"), 404)
    p.add("last"), c.announce(p.server), p.awaits(skipped, "waiting")
    p.order("skip"), p.awaits(p.chain.head)
    yield
    release()
    labels = " ".join(label for label in p.labels if label != "skipped")
    p.shows(labels)
    c.reset(p.id)
    delete(p, p.server)
    p.server.start(), c.announce(p.server)
    p.shows(labels, 30)


@case
def half_applied(c):
    p = Provider(c)
    p.labels += ["head", "tail"]
    link = tail = p.chain.put({"Entries": p.hashes("tail")})
    for i in range(4):
        link = p.chain.put({"Entries": hashes(p.id + "bulk%d" % i, 16000) + p.hashes("head") * (i == 3), "Next": link})
    ad = p.ad("large", entries=link)
    _, release = p.hold(tail)
    p.publish(state="waiting")
    yield
    release(), p.awaits(ad), p.shows("head tail")
    p.forget(), p.shows("head tail")


def handed_over(c):
    """Returns a provider that shows "first site last", its later publisher, and an addition of each chain."""
    p = Provider(c)
    later = p.another_publisher()
    p.add("site"), p.remove("site")
    first = p.add("first")
    p.add("gone"), p.publish()
    p.add("begin", via=later), p.remove("begin", via=later), p.add("site", via=later)
    last = p.add("last", via=later)
    p.remove("gone", via=later), p.publish(later)
    return p, later, first, last


@case
def rebuild_keeps_the_order_of_old_publishers(c):
    p, *_ = handed_over(c)
    yield
    with p.throughout("first site last", "gone"):
        p.forget()


@ordered_case
def forget_held_at_the_first_chain(c):
    p, _, first, _ = handed_over(c)
    asked, release = p.hold_entries(first)
    p.order("reset", "--forget"), expect(asked.is_set, "the entries are not asked for", 20)
    yield
    with p.throughout(never="gone"):
        time.sleep(3), release(), p.shows("first site last", 40)


@ordered_case
def forget_held_at_the_second_chain(c):
    p, later, _, last = handed_over(c)
    asked, release = p.hold_entries(last, via=later)
    p.order("reset", "--forget"), expect(asked.is_set, "the entries are not asked for", 20)
    yield
    release(), p.shows("first site last", 40)


@ordered_case
def forget_with_a_lagging_mirror(c):
    p = Provider(c)
    p.add("gone")
    m = p.mirror()
    p.publish(m)
    slow = p.add("kept")
    p.remove("gone"), p.publish()
    asked, release = p.hold_entries(slow)
    p.order("reset", "--forget"), expect(asked.is_set, "the entries are not asked for", 20)
    yield
    release(), p.shows("kept", 40)


@ordered_case
def only_the_later_publisher_had_returned(c):
    p, later, _, _ = handed_over(c)
    delete(p, p.server, later)
    later.start(), p.publish(later)
    yield
    with p.throughout("site last", "gone"):
        p.add("new", via=later), p.publish(later)
        p.server.start(), c.announce(p.server)
        p.shows("first site last new", 40)


@ordered_case
def neither_publisher_had_returned(c):
    p, later, _, _ = handed_over(c)
    delete(p, p.server, later)
    yield
    with p.throughout(never="gone"):
        later.start(), c.announce(later), time.sleep(4)
        p.server.start(), c.announce(p.server)
        p.shows("first site last", 40)


def deleted_after_turns(c):
    """Returns a provider that showed "site last", and its other publisher. Read whole and last, the provider's own chain removes "site"."""
    p = Provider(c)
    other = p.another_publisher()
    p.remove("site"), p.publish()
    p.add("site", via=other), p.publish(other)
    p.add("last"), p.publish()
    delete(p, p.server, other)
    return p, other


@ordered_case
def turns_before_a_deletion(c):
    p, other = deleted_after_turns(c)
    yield
    for server in p.server, other:
        server.start(), c.announce(server)
    p.rebuild_is("needs-acceptance"), p.shows("")
    p.forget("--accept"), p.shows("last")


@ordered_case
def turns_before_a_deletion_and_one_return(c):
    p, other = deleted_after_turns(c)
    p.server.start(), p.publish()
    yield
    other.start(), c.announce(other)
    p.rebuild_is("needs-acceptance"), p.shows("last")


@guessed_case
def judged_again_from_a_stale_head(c):
    host, p = guest(c)
    stale = p.add("gone")
    p.remove("gone"), p.add("kept")
    newest = host.add("more")
    host.publish()
    p.chain.head = stale
    _, release = p.hold_entries(stale)
    p.allow().publish(state="waiting")
    yield
    with p.throughout(never="gone"), host.throughout("own more"):
        p.chain.head = newest
        release(), time.sleep(8)
        p.forget(host.id), p.shows("kept")


@guessed_case
def judged_again_from_a_new_head(c):
    host, p = guest(c)
    own, slow = host.chain.head, p.add("kept")
    host.add("gone"), host.publish()
    asked, _ = p.hold_entries(slow)
    p.allow(), expect(asked.is_set, "the entries are not asked for", 20)
    host.remove("gone"), host.publish(state="waiting")
    expect(lambda: c.chain_status(host.chain)["Head"]["/"] == str(host.chain.head), "the new head is not followed", 30)
    host.server.hook = lambda name, handler: name in (str(p.chain.entries_of[ad]) for ad in (own, slow)) and handler.answer(503)
    yield
    last = host.add("last")
    c.announce(host.server)
    if until(lambda: c.state(last) == "acknowledged", 8, 0.2):
        host.shows("own last")
    c.admin("provider", "reset", "--cancel", host.id, check=False)
    host.server.hook = None
    host.publish(), host.shows("own last"), p.shows("kept", 30)


@guessed_case
def judged_again_long_after_a_reset(c):
    host, p = guest(c)
    host.order("reset"), time.sleep(2), host.publish()
    slow = p.add("kept")
    host.add("more"), host.publish()
    asked, release = p.hold_entries(slow)
    p.allow(), expect(asked.is_set, "the entries are not asked for", 20)
    yield
    with host.throughout("own more"):
        release(), p.shows("kept", 30)


def cluster():
    """Runs the first half of every case, and upgrades."""
    c = Cluster().up(release=os.environ["OLD_BIN_" + RELEASE.upper()])
    if RELEASE == "f9691e9":
        c.delete_after("6s")
    halves.update({first.__name__: first(c) for first in cases})
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(next, halves.values()))
    c.upgrade()
    for process in c.procs:
        process.start()
    if RELEASE != "f9691e9":
        c.delete_after("6s")
    wait("lookups", lambda: len(c.try_records(hashes("any", 1))), 60, 0.05)
    return c


def second_half(first):
    def run(c):
        next(halves[first.__name__], None)

    run.__name__ = first.__name__
    return run


halves = {}
run_cases([second_half(first) for first in cases], cluster)
