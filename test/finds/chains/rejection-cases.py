#!/usr/bin/env python3
"""What was rejected for want of a right is applied once, in chain order, when the right is given, and undoes nothing later. CASES picks some cases."""

from cases import *

cases = []
case = cases.append


def guest(c):
    """Returns a provider with a chain, and one that advertises on it without the right."""
    host = Provider(c)
    host.add("own"), host.publish()
    return host, Provider(c, host.server)


@case
def in_order_and_before_new_ones(c):
    host, p = guest(c)
    p.add("gone")
    slow = p.add("old", into="site")
    p.remove("gone"), p.publish(state="rejected")
    asked, release = p.hold_entries(slow)
    p.allow()
    expect(asked.is_set, "the entries are not asked for", 20)
    p.remove("site")
    last = p.add("new", into="site")
    host.add("more"), host.publish()
    release(), p.awaits(last)
    p.shows("new"), host.shows("own more")


@case
def queued_is_not_acknowledged(c):
    host, p = guest(c)
    slow = p.add("slow")
    p.publish(state="rejected")
    _, release = p.hold_entries(slow)
    p.allow()
    behind = p.add("behind")
    host.add("more"), host.publish()
    expect(lambda: c.state(behind) in ("queued", "waiting"), lambda: "behind the list: %s" % c.ad_status(behind))
    host.order("skip")
    p.awaits(behind), p.awaits(slow, "skipped")
    p.shows("behind")


@case
def later_advertisement_empties_the_list(c):
    p, signer = Provider(c), Key()
    p.add("site"), p.remove("site", signer=signer), p.add("more", into="site"), p.publish()
    with p.throughout("site more"):
        c.admin("provider", "allow-publisher", p.id, signer.id)
        time.sleep(3)


@case
def later_advertisement_of_another_chain(c):
    host, p = guest(c)
    p.remove("site"), p.publish(state="rejected")
    later = p.another_publisher()
    p.add("site", via=later), p.publish(later)
    with p.throughout("site"):
        p.allow(), time.sleep(4)


@case
def lists_of_two_chains_keep_their_order(c):
    host, p = guest(c)
    later = p.allow().another_publisher()
    p.add("first"), p.publish(), p.order("deny")
    slow = p.add("gone")
    p.publish(state="rejected")
    p.remove("gone", via=later), p.add("last", via=later), p.publish(later, "rejected")
    _, release = p.hold_entries(slow)
    c.spawn("provider", "allow", p.id)
    time.sleep(3), release(), p.awaits(later.chain.head), time.sleep(3)
    p.shows("first last")


@case
def another_chain_goes_on_while_the_list_is_stuck(c):
    host, p = guest(c)
    slow = p.add("slow")
    p.remove("site"), p.publish(state="rejected")
    asked, release = p.hold_entries(slow)
    p.allow()
    expect(asked.is_set, "the entries are not asked for", 20)
    later = p.another_publisher()
    p.add("site", via=later), c.announce(later)
    time.sleep(3), release(), p.awaits(later.chain.head), time.sleep(3)
    expect(lambda: "site" in p.look()[0], "the listed removal has undone a later addition")


@case
def fork_drops_what_it_abandons(c):
    host, p = guest(c)
    trunk = p.add("kept")
    p.add("abandoned"), p.remove("kept"), p.publish(state="rejected")
    p.chain.head = trunk
    host.add("branch"), host.publish()
    with p.throughout(never="abandoned"):
        p.allow(), p.awaits(trunk), time.sleep(2)
    p.shows("kept")


@case
def fork_from_what_a_mirror_applied(c):
    host, p = guest(c)
    m = host.mirror()
    p.add("kept"), p.publish(state="rejected")
    host.server.frozen_head = host.chain.signed_head()
    m.chain.head = trunk = host.add("trunk")
    host.publish(m)
    host.server.frozen_head = None
    host.add("abandoned"), host.publish()
    host.chain.head = trunk
    host.add("branch"), host.publish()
    p.allow().shows("kept", 15)


@case
def fork_after_a_rebuild_of_the_host(c):
    host, p = guest(c)
    p.add("kept")
    trunk = host.add("trunk")
    p.remove("kept"), p.add("abandoned"), host.add("more"), host.publish()
    host.forget()
    host.chain.head = trunk
    host.add("branch"), host.publish()
    p.allow(), time.sleep(3)
    p.shows("kept", 15)


@case
def fork_back_to_the_first_branch(c):
    host, p = guest(c)
    trunk = host.chain.head
    p.add("first")
    first = host.add("first")
    host.publish()
    host.chain.head = trunk
    host.add("second"), host.publish()
    host.chain.head = first
    p.add("last"), p.publish(state="rejected")
    p.allow().shows("first last", 15)


@case
def rebuild_of_the_host_keeps_the_list(c):
    host, p = guest(c)
    p.add("gone"), p.add("kept"), host.add("more"), host.publish()
    host.forget()
    p.remove("gone"), p.publish(state="rejected")
    p.allow().awaits(p.chain.head)
    p.shows("kept")


@case
def rebuild_while_the_list_is_stuck(c):
    host, p = guest(c)
    p.add("gone")
    slow = p.add("slow")
    p.remove("gone"), p.publish(state="rejected")
    asked, release = p.hold_entries(slow)
    p.allow()
    expect(asked.is_set, "the entries are not asked for", 20)
    order = c.forget(p.id)
    p.add("new"), host.add("more"), host.publish()
    release(), p.ends(order)
    p.shows("slow new", 10)
    p.remove("new"), p.publish()
    p.shows("slow")


@case
def new_chain_drops_all(c):
    host, p = guest(c)
    p.add("abandoned"), p.publish(state="rejected")
    p.chain.head = None
    host.add("anew"), p.add("new"), p.publish(state="rejected")
    p.allow(), p.awaits(p.chain.head)
    p.shows("new")


@case
def fork_while_the_list_is_stuck(c):
    host, p = guest(c)
    trunk, slow = p.add("kept"), p.add("abandoned")
    p.publish(state="rejected")
    asked, _ = p.hold_entries(slow)
    p.allow()
    expect(asked.is_set, "the entries are not asked for", 20)
    p.add("queued"), host.add("more"), host.publish()
    p.chain.head = trunk
    p.add("branch"), p.publish()
    p.shows("kept branch")


@case
def mirror_has_applied_it(c):
    host, p = guest(c)
    m = p.mirror()
    host.allow(m)
    p.add("gone"), p.remove("site"), p.publish(state="rejected")
    p.add("site")
    m.chain.head = p.remove("gone")
    host.server.frozen_head = host.chain.signed_head(host.add("more"))
    p.publish(m)
    with p.throughout("site", "gone"):
        p.allow(), time.sleep(3)


@case
def mirror_has_applied_a_part(c):
    host, p = guest(c)
    m = p.mirror()
    host.allow(m)
    m.chain.head = p.add("first")
    last = p.add("second")
    p.publish(state="rejected")
    p.publish(m)
    p.allow(), p.awaits(last)
    p.shows("first second")


@case
def mirror_overtakes_a_stuck_list(c):
    host, p = guest(c)
    slow = p.add("gone")
    p.publish(state="rejected")
    asked, release = p.hold_entries(slow)
    p.allow()
    expect(asked.is_set, "the entries are not asked for", 20)
    m = p.mirror()
    host.allow(m)
    p.server.frozen_head = p.chain.signed_head()
    p.add("kept")
    m.chain.head = p.remove("gone")
    p.publish(m)
    with p.throughout("kept", "gone"):
        release(), time.sleep(4)


@case
def both_mirrors_get_the_right(c):
    host, p = guest(c)
    p.remove("site"), p.add("gone"), p.add("site"), p.remove("gone"), p.publish(state="rejected")
    m = host.mirror()
    c.announce(m), time.sleep(2)
    p.allow(), p.awaits(p.chain.head)
    with p.throughout("site", "gone"):
        p.allow(m), time.sleep(3)


@case
def only_the_mirror_gets_the_right(c):
    host, p = guest(c)
    p.add("site"), p.publish(state="rejected")
    host.add("more"), host.publish()
    m = host.mirror()
    c.announce(m), time.sleep(2)
    p.allow(m)
    p.shows("site", 20)


@case
def revoked_again_meanwhile(c):
    host, p = guest(c)
    p.add("first")
    slow = p.add("second")
    p.add("third"), p.publish(state="rejected")
    asked, release = p.hold_entries(slow)
    p.allow()
    expect(asked.is_set, "the entries are not asked for", 20)
    p.revoke()
    with p.throughout(never="second third"):
        release(), time.sleep(3)
    p.allow(), p.awaits(p.chain.head)
    p.shows("first second third")


@case
def pruned_entries_are_superseded(c):
    host, p = guest(c)
    p.hold_entries(p.add("gone"), 404)
    p.add("kept"), p.remove("gone"), p.publish(state="rejected")
    p.allow(), p.awaits(p.chain.head)
    p.shows("kept")


@case
def content_that_moves_never_vanishes(c):
    host, p = guest(c)
    p.allow().add("site", into="a"), p.publish(), p.revoke()
    pruned = p.ad("b", entries=p.hashes("site") + p.hashes("b"))
    p.remove("a")
    slow = p.ad("c", entries=p.hashes("site") + p.hashes("c"))
    p.remove("b"), p.publish(state="rejected")
    back = time.time() + 8
    codes = lambda: {str(p.chain.entries_of[pruned]): 404, str(p.chain.entries_of[slow]): 503 * (time.time() < back)}
    p.server.hook = lambda name, handler: codes().get(name) and handler.answer(codes()[name])
    with p.throughout("site"):
        p.allow(), time.sleep(8), p.publish()


@case
def old_head_after_the_list(c):
    host, p = guest(c)
    old = p.add("gone")
    p.add("kept"), p.remove("gone"), p.publish(state="rejected")
    p.allow(), p.awaits(p.chain.head)
    with p.throughout("kept", "gone"):
        p.server.frozen_head = p.chain.signed_head(old)
        c.announce(p.server, old), time.sleep(3)


@case
def extended_providers_signer(c):
    p, e, signer = Provider(c), Key(), Key()
    e.envelope = signer.envelope
    ad = p.add("site", extended=[(p.key, [], b""), (e, ["/dns4/e.example/tcp/1"], BITSWAP)])
    p.publish(state="rejected")
    c.admin("provider", "allow-publisher", e.id, signer.id)
    p.awaits(ad)
    p.shows("site", who=e.id)


@case
def first_of_the_list_stays_without_a_right(c):
    host, p = guest(c)
    forged = p.add("forged", signer=Key())
    p.add("site"), p.publish(state="rejected")
    p.allow(), p.awaits(p.chain.head)
    p.shows("site"), p.awaits(forged, "rejected")


@case
def denied_provider_shows_no_removed_content(c):
    host, p = guest(c)
    p.allow().add("gone"), p.publish()
    p.order("deny")
    p.remove("gone"), p.add("new"), p.publish(state="rejected")
    p.order("allow"), p.awaits(p.chain.head)
    p.shows("new")


@case
def long_list(c):
    host, p = guest(c)
    for i in range(700):
        p.add("moving", into="c%d" % i), p.remove("c%d" % (i - 1))
    p.publish(state="rejected")
    p.allow(), p.awaits(p.chain.head, seconds=90)
    expect(lambda: [r["context_id"] for r in c.records(p.hashes("moving"))[0]] == [b64(b"c699")], "the list was not applied whole")


def list_survives_a_reindex(c):
    host, p = guest(c)
    p.add("gone"), p.add("kept"), p.remove("gone"), p.publish(state="rejected")
    c.restore_reindex("--nodes-stopped")
    until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 30, 1) or c.admin("catalog", "open", "--force")
    p.allow(), p.awaits(p.chain.head, seconds=90)
    p.shows("kept", 10)


run_cases(cases, alone=[list_survives_a_reindex])
