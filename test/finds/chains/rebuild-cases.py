#!/usr/bin/env python3
"""`provider reset --forget` serves the old content until one swap, and loses nothing that was acknowledged meanwhile. CASES picks some cases."""

from cases import *

cases = []
case = cases.append


def forked(c, p=None):
    """Returns a provider that shows "kept abandoned branch", and after a rebuild "kept taken-back branch"; and the advertisement of "kept"."""
    p = p or Provider(c)
    kept, trunk = p.add("kept"), p.add("taken-back")
    p.add("abandoned"), p.remove("taken-back")
    p.publish()
    p.chain.head = trunk
    p.add("branch")
    p.publish()
    return p, kept


def stalled(c, p, ad, via=None):
    """Starts a rebuild, and holds it up at an advertisement's entries. Returns the command, and a function that lets it go on."""
    asked, release = p.hold_entries(ad, via=via)
    order = c.forget(p.id)
    expect(asked.is_set, lambda: "the entries are not asked for: " + c.rebuild(p.id), 30)
    return order, release


@case
def old_content_until_the_swap(c):
    p, kept = forked(c)
    with p.throughout("kept branch"):
        order, release = stalled(c, p, kept)
        p.rebuild_is("waiting")
        p.shows("kept abandoned branch")
        p.awaits(kept, seconds=0)
        p.add("new"), p.publish()
        release(), p.ends(order)
        p.shows("kept taken-back branch new")
    p.remove("kept"), p.publish()
    p.shows("taken-back branch new")


@case
def cancel_and_repeat(c):
    p, kept = forked(c)
    with p.throughout("kept abandoned branch", "taken-back"):
        order, release = stalled(c, p, kept)
        p.order("reset", "--cancel")
        expect(lambda: order.poll() is not None, "the command still waits", 10)
        expect(lambda: order.returncode, "a cancelled rebuild's command exits with 0")
        release(), time.sleep(3)
    p.forget(), p.forget()
    p.shows("kept taken-back branch")


@case
def new_publisher_meanwhile(c):
    p, kept = forked(c)
    order, release = stalled(c, p, kept)
    later = p.another_publisher()
    p.add("later", via=later), p.remove("branch", via=later), p.publish(later)
    with p.throughout("kept later", "branch"):
        release(), p.ends(order)
    p.shows("kept taken-back later")


@case
def earlier_publisher_speaks_meanwhile(c):
    p = Provider(c)
    p.add("first"), p.publish()
    later = p.another_publisher()
    p.add("site", via=later)
    last = p.add("last", via=later)
    p.publish(later)
    order, release = stalled(c, p, last, later)
    p.remove("site"), p.publish()
    with p.throughout("first last", "site"):
        release()
        expect(lambda: order.poll() is not None, "the command neither ends nor asks", 40)


@case
def publisher_overtakes_its_mirror(c):
    p = Provider(c)
    first, m = p.add("first"), p.mirror()
    p.publish()
    old, m.chain.head = p.chain.head, p.add("second")
    p.server.frozen_head = p.chain.signed_head(old)
    p.publish(m)
    _, release_mirror = p.hold(p.chain.entries_of[first], via=m)
    _, release = p.hold_entries(first)
    order = c.forget(p.id)
    p.rebuild_is("waiting")
    p.add("third"), p.remove("second")
    p.server.frozen_head = None
    p.publish()
    with p.throughout("first third", "second"):
        release(), release_mirror(), p.ends(order)


@case
def mirror_overtakes_the_publisher(c):
    p = Provider(c)
    first, m = p.add("first"), p.mirror()
    p.publish(m)
    p.add("second"), p.publish()
    _, release_mirror = p.hold(p.chain.entries_of[first], via=m)
    order, release = stalled(c, p, first)
    p.server.frozen_head = p.chain.signed_head()
    p.add("third")
    m.chain.head = p.remove("second")
    p.publish(m)
    with p.throughout("first third", "second"):
        p.server.hook = None
        release_mirror(), p.ends(order)


@case
def lagging_mirror_returns_after_the_swap(c):
    p = Provider(c)
    p.add("site"), p.add("gone")
    m = p.mirror()
    p.publish(m)
    lagging = p.remove("site")
    p.remove("gone"), p.add("site"), p.add("last"), p.publish()
    p.forget()
    with p.throughout("site last", "gone"):
        for m.chain.head in lagging, p.chain.head:
            c.announce(m), time.sleep(2)


@case
def fork_meanwhile(c):
    p = Provider(c)
    trunk = p.add("first")
    p.add("abandoned")
    last = p.add("last")
    p.publish()
    order, release = stalled(c, p, last)
    p.chain.head = trunk
    p.add("branch"), p.publish()
    with p.throughout("first branch"):
        release(), p.ends(order)
    p.shows("first branch")


@case
def old_head_after_the_swap(c):
    p = Provider(c)
    old = p.add("gone")
    p.add("kept"), p.remove("gone"), p.publish()
    p.forget()
    with p.throughout("kept", "gone"):
        p.server.frozen_head = p.chain.signed_head(old)
        c.announce(p.server, old), time.sleep(3)


@case
def old_heads_of_a_shared_chain_after_the_swap(c):
    p = Provider(c)
    q = Provider(c, p.server).allow()
    heads = [p.add("gone"), q.add("gone"), p.remove("gone"), p.add("kept"), q.remove("gone"), q.add("kept")]
    p.add("last"), p.publish()
    p.forget()
    with p.throughout("kept last", "gone"), q.throughout("kept", "gone"):
        for head in heads:
            p.server.frozen_head = p.chain.signed_head(head)
            c.announce(p.server, head), time.sleep(1)
        p.server.frozen_head = None
        q.add("new"), p.publish()


@case
def abandoned_head_after_the_swap(c):
    p = Provider(c)
    trunk = p.add("site")
    abandoned = p.remove("site")
    p.publish()
    p.chain.head = trunk
    p.add("branch"), p.publish(), p.forget()
    stranger = c.serve(p.chain)
    stranger.frozen_head = p.chain.signed_head(abandoned)
    with p.throughout("site branch"):
        c.announce(stranger, abandoned), time.sleep(3)


@case
def stale_home_while_the_new_address_fails(c):
    p = Provider(c)
    p.add("gone"), p.publish()
    p.server.frozen_head = p.chain.signed_head()
    p.server = c.serve(p.chain)
    p.add("kept"), p.remove("gone"), p.publish()
    _, release = p.hold("head")
    with p.throughout("kept", "gone"):
        order = c.forget(p.id)
        time.sleep(2), release(), p.ends(order)


@case
def earlier_chain_that_the_later_one_left(c):
    p = Provider(c)
    p.add("site"), p.publish()
    later = p.mirror()
    p.add("abandoned", via=later), p.publish(later)
    later.chain.head = None
    p.add("new", via=later), p.remove("site", via=later), p.publish(later)
    p.forget()
    p.shows("new")


@case
def mirror_follows_a_handover(c):
    p = Provider(c)
    p.add("first")
    m = p.mirror()
    p.publish(m)
    p.add("site"), p.publish()
    later = p.another_publisher()
    later.chain.blocks = m.chain.blocks
    p.add("last", via=later), p.remove("site", via=later), p.publish(later)
    m.chain.head = later.chain.head
    c.announce(m), time.sleep(2)
    p.forget()
    p.shows("first last")


@case
def mirror_of_a_forked_chain_needs_no_word(c):
    p = Provider(c)
    m = p.mirror()
    for i in range(6):
        p.server.frozen_head = p.chain.signed_head()
        m.chain.head = p.add("first", into="turn %d" % i)
        p.publish(m)
        p.server.frozen_head = None
        p.add("first", into="own %d" % i), p.publish()
    forked(c, p)
    m.chain.head = p.chain.head
    c.announce(m), time.sleep(1)
    p.forget()
    p.shows("first kept taken-back branch")


@case
def newcomer_is_named_first(c):
    p = Provider(c)
    p.add("first"), p.add("gone"), p.publish()
    later = p.another_publisher()
    newcomer = Provider(c, later).allow()
    newcomer.add("site"), p.remove("gone", via=later), p.publish(later)
    newcomer.forget(p.id)
    p.shows("first")


@case
def mirror_without_every_right(c):
    p = Provider(c)
    q = Provider(c, p.server).allow()
    p.add("first"), q.add("first"), p.publish()
    m = p.mirror()
    p.server.frozen_head = p.chain.signed_head()
    q.add("second")
    m.chain.head = p.add("second")
    p.publish(m)
    with p.throughout("first second"), q.throughout("first"):
        p.forget(q.id)
        p.server.frozen_head = None
        p.publish(), q.shows("first second", 10)


@case
def stranger_replays_while_home_is_down(c):
    p = Provider(c)
    old = p.add("gone")
    p.add("kept"), p.remove("gone"), p.publish()
    stranger = c.serve(p.chain)
    stranger.frozen_head = p.chain.signed_head(old)
    p.server.stop()
    with p.throughout("kept", "gone"):
        order = c.forget(p.id)
        for _ in range(8):
            c.announce(stranger, old), time.sleep(1)
        p.server.start(), c.announce(p.server), p.ends(order)


@case
def publisher_has_gone_back(c):
    p = Provider(c)
    q = Provider(c, p.server).allow()
    p.add("gone")
    old = q.add("gone")
    p.remove("gone"), q.remove("gone"), p.add("lost"), q.add("lost"), p.publish()
    p.chain.head = old
    c.announce(p.server)
    c.forget(p.id)
    p.rebuild_is("waiting")
    p.shows("lost"), q.shows("lost")
    p.forget(q.id)
    p.shows("gone"), q.shows("gone")
    p.add("new"), q.add("new"), p.publish()
    p.shows("gone new"), q.shows("gone new")


@case
def publisher_repeats_what_it_went_back_on(c):
    p = Provider(c)
    old = p.add("first")
    p.add("second")
    tip = p.remove("first")
    p.publish()
    p.chain.head = old
    c.announce(p.server), p.forget()
    p.shows("first")
    p.chain.head = tip
    p.add("third"), p.publish()
    p.shows("second third")


@case
def two_rebuilds_of_one_chain(c):
    p, kept = forked(c)
    q, _ = forked(c, Provider(c, p.server).allow())
    with p.throughout("kept branch"), q.throughout("kept branch"):
        order, release = stalled(c, p, kept)
        q.forget()
        q.shows("kept taken-back branch"), p.shows("kept abandoned branch")
        release(), p.ends(order)
    p.shows("kept taken-back branch")


@case
def denied_stays_hidden(c):
    p, _ = forked(c)
    p.order("deny")
    with p.throughout(never="kept abandoned taken-back branch"):
        p.forget()
    p.order("allow")
    p.shows("kept taken-back branch")
    p.order("deny")
    p.shows("")


@case
def rejected_while_denied_is_not_applied_twice(c):
    p = Provider(c, Provider(c).server).allow()
    p.add("site"), p.publish()
    p.order("deny")
    p.remove("site"), p.add("gone")
    slow = p.add("site")
    p.remove("gone"), p.publish(state="rejected")
    p.forget()
    _, release = p.hold_entries(slow)
    p.order("allow")
    with p.throughout("site", "gone"):
        time.sleep(3), release()
        p.add("new"), p.publish()


@case
def missing_waits_despite_skip_missing(c):
    p, kept = forked(c)
    p.order("skip-missing")
    p.hold_entries(kept, 404)
    order = c.forget(p.id)
    with p.throughout("kept abandoned branch"):
        time.sleep(7)
        p.rebuild_is("waiting")
    p.order("skip"), p.ends(order)
    p.shows("taken-back branch")
    p.awaits(kept, "skipped", 0)


@case
def skip_for_the_rebuild_spares_the_live_chain(c):
    p, kept = forked(c)
    order, _ = stalled(c, p, kept)
    p.rebuild_is("waiting")
    live = p.add("live")
    held = [str(p.chain.entries_of[ad]) for ad in (kept, live)]
    p.server.hook = lambda name, handler: name in held and handler.answer(503)
    p.publish(state="waiting")
    p.order("skip", "--ad", str(kept))
    held.pop(), p.publish(), p.ends(order)
    p.shows("taken-back branch live")


@case
def skipped_is_tried_again(c):
    p = Provider(c)
    p.order("skip-missing")
    p.add("first")
    ad = p.add("skipped")
    _, release = p.hold_entries(ad, 404)
    p.add("last"), p.publish()
    release(), p.forget()
    p.shows("first skipped last")
    p.awaits(ad, seconds=0)


@case
def quota_waits_and_is_its_own(c):
    p, _ = forked(c)
    p.order("quota", "--contexts", "2")
    order = c.forget(p.id)
    p.rebuild_is("waiting")
    p.shows("kept abandoned branch")
    p.order("quota", "--contexts", "3"), p.ends(order)
    p.add("over"), p.publish(state="waiting")


@case
def live_chain_is_stuck(c):
    p, _ = forked(c)
    _, release = p.hold_entries(p.add("stuck"))
    p.publish(state="waiting")
    p.forget()
    p.shows("kept taken-back branch")
    release(), p.publish()
    p.shows("kept taken-back branch stuck")


@case
def live_advertisement_is_half_applied(c):
    p, _ = forked(c)
    p.labels += ["head", "tail"]
    tail = p.chain.put({"Entries": p.hashes("tail")})
    link = tail
    for i in range(4):
        link = p.chain.put({"Entries": hashes(p.id + "bulk%d" % i, 16000) + p.hashes("head") * (i == 3), "Next": link})
    p.ad("large", entries=link)
    _, release = p.hold(tail)
    p.publish(state="waiting")
    with p.throughout("kept branch" + " head" * ("head" in p.look()[0])):
        order = c.forget(p.id)
        until(lambda: order.poll() is not None, 8)
        release(), p.ends(order), p.publish()
    p.shows("kept taken-back branch head tail")


@case
def busy_chain(c):
    p, _ = forked(c)
    p.server.hook = lambda name, handler: time.sleep(0.01)
    order, n = c.forget(p.id), 0
    with p.throughout("kept branch"):
        while order.poll() is None and n < 800:
            p.add("moving", into="busy %d" % n), p.remove("busy %d" % (n - 1)), c.announce(p.server)
            n += 1
            time.sleep(0.05)
    p.ends(order, 0), p.publish()
    expect(lambda: len(c.records(p.hashes("moving"))[0]) == 1, "a removal was lost")


def took_turns(c):
    """Reading each chain whole would put "site" before its removal."""
    p = Provider(c)
    other = p.another_publisher()
    p.remove("site"), p.add("first"), p.publish()
    p.add("site", via=other), p.publish(other)
    p.add("last"), p.publish()
    return p


@case
def turns_need_the_operators_word(c):
    p = took_turns(c)
    with p.throughout("first site last"):
        said = c.admin("provider", "reset", "--forget", p.id, check=False)
        expect(lambda: said.returncode and '"site"' in said.stdout + said.stderr, "the command does not name the difference: %s" % said)
        p.add("new"), p.publish()
    p.forget("--accept")
    p.shows("first last new")


@case
def turns_are_remembered_after_a_harmless_rebuild(c):
    p = Provider(c)
    other = p.another_publisher()
    p.add("first"), p.publish()
    p.add("site", via=other), p.publish(other)
    p.remove("site"), p.publish()
    p.forget()
    p.add("site", via=other), p.publish(other)
    c.admin("provider", "reset", "--forget", p.id, check=False)
    p.shows("first site")


@case
def revoked_publishers_content_goes(c):
    p = Provider(c)
    rogue = p.another_publisher()
    p.add("own"), p.publish()
    p.add("forged", via=rogue), p.remove("own", via=rogue), p.publish(rogue)
    p.revoke(rogue), p.forget()
    p.shows("own")
    with p.throughout("own", "forged"):
        c.announce(rogue), time.sleep(2)


@case
def extended_providers_follow_the_policy(c):
    p, e, denied = Provider(c), Provider(c), Key()
    listing = lambda owner, *keys: [(owner.key, [], b"")] + [(k, ["/dns4/e.example/tcp/1"], BITSWAP) for k in keys]
    p.add("site", extended=listing(p, e.key, denied)), p.publish()
    e.add("site", extended=listing(e, p.key)), e.publish()
    c.admin("provider", "deny", "--unseen", denied.id)
    p.forget()
    p.shows("site", who=e.id), p.shows("", who=denied.id), e.shows("site", who=p.id)
    c.admin("provider", "allow", denied.id), e.order("deny")
    p.shows("site", who=denied.id), p.shows("", who=e.id)


@case
def policy_changes_meanwhile(c):
    p, e = Provider(c), Key()
    p.add("site", extended=[(p.key, [], b""), (e, ["/dns4/e.example/tcp/1"], BITSWAP)])
    last = p.add("last")
    p.publish()
    order, release = stalled(c, p, last)
    c.admin("provider", "deny", "--unseen", e.id)
    release(), p.ends(order)
    p.shows("site last"), p.shows("", who=e.id)


@case
def plain_reset_meanwhile(c):
    p, kept = forked(c)
    with p.throughout("kept branch"):
        _, release = p.hold_entries(kept)
        p.order("reset")
        order = c.forget(p.id)
        p.rebuild_is("waiting")
        p.order("reset")
        release(), p.ends(order)
        expect(lambda: "To be sent again" not in p.order("status").stdout, "the plain reset never ends", 30)
    p.shows("kept taken-back branch")


@case
def statuses_follow_the_swap(c):
    p = Provider(c)
    trunk, abandoned = p.add("first"), p.add("abandoned")
    p.publish()
    p.chain.head = trunk
    head = p.add("branch")
    p.publish()
    before = c.worker_json("/providers/" + p.id)
    p.forget()
    after, contexts = c.worker_json("/providers/" + p.id), c.worker_json("/providers/%s/contexts" % p.id)["Contexts"]
    expect(lambda: c.state(abandoned) != "acknowledged", "an advertisement whose content was dropped is acknowledged")
    expect(lambda: after["LastAdvertisement"] == {"/": str(head)} and after["Contexts"] == len(contexts) == 2, "/providers gives %s" % after)
    expect(lambda: after["LastAdvertisementTime"] > before["LastAdvertisementTime"], "readers that cache by LastAdvertisementTime miss the swap")


def reindex_meanwhile(c):
    p, kept = forked(c)
    _, release = stalled(c, p, kept)
    c.restore_reindex("--nodes-stopped")
    release()
    said = lambda: (lambda r: r.stdout + r.stderr)(c.admin("catalog", "open", check=False))
    expect(lambda: "rebuild" in (text := said()) and p.id in text or "--forget" in text, lambda: "`open` does not report the rebuild: " + said(), 60)
    c.admin("catalog", "open", "--force")
    p.shows("kept abandoned branch", 60)


run_cases(cases, alone=[reindex_meanwhile])
