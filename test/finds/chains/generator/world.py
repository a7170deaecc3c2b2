"""One world's rounds: random events, and the checks during and after them."""

import contextlib
import random
import re

from rig import *
from model import Model
from publisher import F, Publishers, stats

PATIENCE = 60  # seconds without progress


class Mismatch(Exception):
    """The cluster and the model disagree."""


class Reader(threading.Thread):
    """Looks up some hashes again and again, and keeps the first time at which each distinct answer came."""

    def __init__(self, c, sample, log, model):
        super().__init__(daemon=True)
        self.c, self.sample, self.log, self.done, self.seen = c, sample, log, threading.Event(), {}
        self.model, self.statuses = model, {}  # of each provider, when it was first found missing

    def run(self):
        # A round that waits for the sweep, or for other worlds, would otherwise cost most of a run's time.
        began = time.time()
        while not self.done.wait(max(0.25, (time.time() - began) / 60)):
            for h, records in self.c.try_records(self.sample).items():
                self.seen.setdefault((h, frozenset(record[:2] for record in map(as_record, records))), len(self.log))
                stats["lookups in flight"] += 1
                for id, bounds in self.model.bounds.items():
                    if (id, h) in bounds.always and id not in self.statuses and all(r["provider"] != id for r in records):
                        self.statuses[id] = self.c.admin("provider", "status", id, check=False).stdout


def as_record(r):
    return r["provider"], base64.b64decode(r.get("context_id") or ""), base64.b64decode(r.get("metadata") or ""), tuple(r.get("addrs") or ())


class World:
    def __init__(self, c, seed, reindexing):
        self.c, self.seed, self.r, self.reindexing, self.log = c, seed, random.Random(seed), reindexing, []
        self.pub = pub = Publishers(c, seed, self.r, self.log)
        self.ids = [p.id for p in pub.providers]
        self.model = pub.model = Model(self.ids)
        self.names = {id: "P%d" % i for i, id in enumerate(self.ids)} | {e.id: "E%d" % i for i, e in enumerate(pub.extended)}
        self.heads, self.forked, self.swept, self.may_be_hidden = [], False, False, set()
        self.refilling = set()  # providers that have had a plain reset
        self.rebuild = None  # the running `reset --forget`, and its providers
        self.had_head: set[str] = set()  # publishers whose status has shown one
        self.must_swap = self.accepted_turns = False  # for a rebuild without which the chain cannot go on
        self.mirrored = [id for id in self.ids if pub.mirror and self.r.random() < 0.8]
        self.skip_missing = pub.skip_missing = "skip" in F and self.r.random() < 0.5
        # Under skip-missing, entries that are pruned before their removal is read would be postponed, and content that moves through them absent.
        pub.prunable = lambda ad: self.model.is_removed_by_its_publisher(ad) and (not self.skip_missing or ad in self.removed_before)
        self.removed_before, self.skips = set(), set()
        for id in self.ids[1:]:
            self.order("allow-publisher", id, pub.chain.id)
        for id in self.mirrored:
            self.order("allow-publisher", id, pub.mirror.chain.id)
        for id in self.ids * self.skip_missing:
            self.order("skip-missing", id)
        pub.filler(1010 * ("long" in F))

    def note(self, event, *details):
        self.log.append(" ".join([event, *(str(self.names.get(d, d)) for d in details)]))
        stats[event] += 1

    def chance(self, feature, share):
        return feature in F and self.r.random() < share

    def order(self, *words):
        for _ in range(20):
            done = self.c.admin("provider", *words, check=False)
            if done.returncode == 0 or "nothing is stored" in done.stderr:
                return
            time.sleep(1)
        raise Mismatch("`provider %s` fails: %s" % (" ".join(words), done.stderr))

    def stored(self):
        return [id for id, p in self.model.live.items() if p.applied]

    # Events of the publishers

    def outlast_sweep(self):
        """Puts over 10,000 advertisements on top, and waits until the catalog has forgotten one of the first.
        A pass that begins before the rows are old enough keeps them, and only more rows bring the next."""
        self.pub.flaky, filler = 0, self.pub.filler(10_300)
        for _ in range(6):
            self.pub.announce()
            self.settle()
            if until(lambda: any(self.c.state(ad) == "unknown" for ad in filler[:5]), 70, 1):
                self.swept = True
                return self.note("sweep")
            self.pub.filler(4000)
        raise SetupFailed("no sweep")

    def hand_over(self):
        """A publisher with another key and a new chain takes over. The old one goes on serving its own."""
        pub = self.pub
        pub.earlier.append(pub.server)
        pub.server = pub.serve(Chain(Key("n%d/%d" % (self.seed, len(pub.earlier)))))
        for id in self.ids:
            self.order("allow-publisher", id, pub.chain.id)
        pub.filler(1, b"publisher %d" % len(pub.earlier))  # or it might repeat the old chain
        self.heads = []
        self.note("handover")

    def take_turn(self):
        """An earlier publisher speaks again."""
        pub, i = self.pub, self.r.randrange(len(self.pub.earlier))
        pub.server, pub.earlier[i], self.heads = pub.earlier[i], pub.server, []
        self.note("turn")

    def fork(self):
        pub = self.pub
        own = [ad for ad in self.model.branch if ad.publisher == pub.chain.id]
        count = min(self.r.choice([1, 1, 2, 5]), len(own)) if self.r.random() < 0.85 else len(own)
        self.model.abandon(set(own[len(own) - count :]))
        pub.chain.head = own[-count - 1].cid if count < len(own) else None
        if pub.mirror:
            pub.mirror.chain.head = None
        self.forked = True
        self.note("fork", count)
        if not pub.chain.head:
            pub.filler(1, b"chain %d" % len(pub.made))
        pub.advertise()
        pub.advertise()
        if pub.old_addresses:
            pub.list_address()
        self.c.announce(pub.server)
        self.settle()

    def replay_head(self):
        server, head = self.pub.server, self.r.choice(self.heads)
        server.frozen_head = server.chain.signed_head(head)
        self.c.announce(server, head)
        time.sleep(0.7)
        server.frozen_head = None
        self.note("replay")

    def move(self):
        pub, old, fate = self.pub, self.pub.server, self.r.choice(["stop", "stale", "stale", "404"])
        pub.server = pub.serve(pub.chain)
        pub.old_addresses.append(old)
        if fate == "stop":
            old.stop()
        elif fate == "404":
            old.hook = lambda name, handler: handler.answer(404)
        else:
            stale = Chain(pub.chain.key)
            stale.blocks, stale.head = dict(pub.blocks), pub.chain.head
            old.chain = stale
        self.note("move", fate)

    def fall_silent(self, seconds):
        pub, self.may_be_hidden = self.pub, set(self.ids)
        servers = [s for s in pub.followed() + pub.old_addresses if s.httpd]
        self.note("silence", seconds)
        for s in servers:
            s.stop()
        time.sleep(seconds)
        for s in servers:
            s.start()
        for s in self.r.sample(pub.earlier + [pub.server], len(pub.earlier) + 1):
            if s.chain.head:
                self.c.announce(s)
                time.sleep(self.r.random())

    # Orders of the operator

    def revoke(self):
        """Takes a provider's right from the publisher, perhaps for several rounds. A mirror would apply in its place."""
        if ids := [id for id in self.ids[1:] if id not in self.mirrored and id not in self.model.rejected]:
            self.order("revoke-publisher", id := self.r.choice(ids), self.pub.chain.id)
            self.model.revoke(id)
            self.note("revoke", id)

    def allow(self, ids):
        for id in [id for id in ids if id in self.model.rejected]:
            self.model.allow(id)
            self.order("allow-publisher", id, self.pub.chain.id)
            self.note("allow", id)

    def begin_rebuild(self, ids):
        """Starts `reset --forget`, and leaves it to settle to wait for it."""
        pub = self.pub
        self.allow(ids)
        if pub.mirror and self.forked:  # or its abandoned branch would be a chain of its own
            pub.mirror.chain.head = pub.chain.head
            self.c.announce(pub.mirror)
        for id in ids:
            self.model.rebuild(id)
        self.note("forget", *ids)
        self.rebuild = self.c.forget(*ids), ids

    def widen_rebuild(self):
        """Names the chain's other providers too, as status advises."""
        command, ids = self.rebuild
        if others := [id for id in self.stored() if id not in ids]:
            command.kill()
            command.wait()
            self.begin_rebuild(ids + others)

    def name_publishers(self, orders):
        """A later publisher that has listed its address is a provider too, though not the model's. Status may want it named."""
        command, ids = self.rebuild
        wanted = " ".join(re.findall(r"has content of \[(.*?)\]", " ".join(orders))).split()
        if publishers := [id for id in self.pub.self_listed if id in wanted and id not in self.ids]:
            command.kill()
            command.wait()
            self.rebuild = self.c.forget(*ids, *publishers), ids

    def rebuild_has_ended(self):
        command, ids = self.rebuild
        if command.poll() is None:
            return False
        said = command.stdout.read()
        if command.returncode == 0:
            self.swap(ids)
        elif "Differs:" in said and self.pub.mirror and not self.pub.earlier:
            # A mirror takes turns with its publisher. They have one chain, so the rebuild must be right all the same.
            self.rebuild = self.c.forget("--accept", *ids), ids
            self.note("accepted")
            return False
        elif "Differs:" in said and (self.pub.mirror or any(self.model.live[id].took_turns() for id in ids)):
            if self.must_swap:
                self.rebuild, self.accepted_turns = (self.c.forget("--accept", *ids), ids), True
                self.note("accepted turns")
                return False
            for id in ids:
                self.c.admin("provider", "reset", "--cancel", id, check=False)
            self.model.rebuilt.clear()
            self.note("declined")
        elif "it has read a waiting chain first" in said and stats["reindex"] and self.pub.earlier and self.log.count("reordered") < 3:
            # The order came while a new chain waited for its place. That chain is the newer one, and settle has said so since.
            for id in ids:
                self.c.admin("provider", "reset", "--cancel", id, check=False)
            self.rebuild = self.c.forget(*ids), ids
            self.note("reordered")
            return False
        elif F & {"faults", "silence", "reindex"} and self.log.count("again") < 30:
            # A deletion or a reindex discards a rebuild, and a fault may end the command.
            self.log.append("again")
            stats["again: " + re.sub(r"12D3\w+|\d+", "_", said.strip().splitlines()[-1] if said.strip() else "")[:90]] += 1
            time.sleep(1)
            self.rebuild = self.c.forget(*ids), ids
            return False
        else:
            raise Mismatch("`reset --forget` fails: " + said)
        self.rebuild = None
        return True

    def swap(self, ids):
        """Once turns are accepted, the result must be that of whole chains, in the order in which they last spoke."""
        if self.accepted_turns:
            self.model.rebuild_as(self.model.whole_chains(), ids)
        self.must_swap = self.accepted_turns = False
        for id in ids:
            self.model.swap(id)

    def cancel_rebuild(self):
        """A rebuild that cannot read its chain changes no answer, and is cancelled."""
        pub = self.pub
        own = [ad for id in self.stored() if id not in self.model.rejected for ad in self.model.live[id].applied[-1:] if ad in self.model.branch]
        if not own:
            return
        ad = self.r.choice(own)
        self.note("cancel", ad.provider)
        pub.failing[str(ad.cid)] = time.time() + 3600
        if self.c.admin("provider", "reset", "--forget", "--wait", "2s", ad.provider, check=False).returncode == 0:
            raise Mismatch("`reset --forget` succeeded without an advertisement of its chain")
        self.c.admin("provider", "reset", "--cancel", ad.provider, check=False)
        del pub.failing[str(ad.cid)]

    # Checks

    def explains(self, peer: str, doubt: str) -> bool:
        """Says whether this world has given a restored index cause for a doubt about a peer. Earlier rounds had settled before the backup."""
        pub, log = self.pub, self.log
        if peer not in [s.chain.id for s in pub.followed()] + self.ids:
            return False
        recent = {event.split()[0] for event in log[len(log) - log[::-1].index("| round") :]}
        is_mirror = pub.mirror and peer == pub.mirror.chain.id
        if "no chain of it is known" in doubt:
            return peer not in self.had_head and peer not in self.stored() and bool(is_mirror or peer in self.ids)
        if "says that its chain is empty" in doubt:
            return bool(is_mirror) and not pub.mirror.chain.head
        causes = {
            "is now skipped": any(ad.lost and str(ad.cid) in doubt for ad in pub.made),
            "undoes a rebuild": "forget" in recent,
            "has forked since the backup": "fork" in recent or is_mirror and (self.forked or pub.earlier),
        }
        return "reindex" in recent and any(cause for text, cause in causes.items() if text in doubt)

    def free_what_waits(self, chains, providers, orders):
        """Does what status advises for the advertisement that a chain, a list or a rebuild waits at."""
        live = [status.get("Reason", "") for status in chains.values()] + [status.get("LastError", "") for status in providers.values()]
        by_cid = {str(ad.cid): ad for ad in self.pub.made}
        for reason in live + orders:
            ad = by_cid.get((re.findall(r"advertisement (ba\w+)", reason) or [""])[0])
            if ad and ad.link != ad.lost and (not ad.lost or ad.link in reason) and "passed over only in one step" in reason:
                # A skip would lose its addresses too, so the publisher serves its entries again.
                stats["restored"] += ad.link not in self.pub.restored
                self.pub.restored.add(ad.link)
            elif ad and ad.lost and ad.lost in reason and (reason in orders or not self.skip_missing or self.pub.old_addresses):
                for id in [id for id, status in chains.items() if status.get("Reason") == reason or reason in orders and "publisher " + id in reason]:
                    if self.c.admin("provider", "skip", id, "--ad", str(ad.cid), check=False).returncode == 0:
                        stats["skip"] += 1
                        self.skips.add(ad)

    def accept_newer_chains(self, chains):
        """Each round settles before the next, so a chain that waits for its order is the newer one. A chain and its faithful mirror never wait."""
        said = [status.get("Reason", "") for status in chains.values()]
        for id in set(re.findall(r"their order is not known; if this one is newer, run `hushdex provider accept (\w+)", str(said))):
            if not stats["reindex"] or not (self.pub.earlier or self.pub.mirror and self.forked):
                raise Mismatch("publisher %s waits for its order without cause: %s" % (id, said))
            stats["accept"] += self.c.admin("provider", "accept", id, check=False).returncode == 0

    def unfinished_orders(self):
        """Returns what `provider status` says of resets that have yet to end."""
        ids = self.refilling | set(self.rebuild[1] if self.rebuild else ())
        lines = [line for id in ids for line in self.c.admin("provider", "status", id, check=False).stdout.splitlines()]
        return [line for line in lines if line.startswith(("Rebuild", "To be sent again"))]

    def settle(self):
        """Waits until the head is decided, and no chain, provider or rebuild has more to do."""
        c, pub, seen, requests = self.c, self.pub, set(), 0
        while True:
            chains = {s.chain.id: c.chain_status(s.chain) for s in pub.followed()}
            providers = {"provider " + id: c.worker_json("/providers/" + id) for id in self.stored()}
            self.had_head |= {id for id, status in chains.items() if status.get("Head")}
            own = chains[pub.chain.id]
            orders = self.unfinished_orders()
            place = json.dumps([(st.get("Lag"), st.get("Committed")) for st in chains.values()] + [line for line in orders if "waiting" not in line])
            fetched = sum(s.requests for s in pub.followed())  # a long walk shows only in these
            if place not in seen or fetched > requests + 3000:
                end, requests = time.time() + PATIENCE, fetched
                seen.add(place)
            self.free_what_waits(chains, providers, orders)
            self.accept_newer_chains(chains)
            # The backup is from just before the reindex, so whatever is in doubt has lost nothing.
            for publisher, doubt, id in set(re.findall(r"publisher (\w+) is in doubt: (.*?)provider accept-rollback (\w+)", json.dumps([providers, chains]))):
                if not self.explains(publisher, doubt):
                    raise Mismatch("publisher %s is in doubt without cause: %s" % (publisher, doubt))
                stats["accept-rollback"] += c.admin("provider", "accept-rollback", id, check=False).returncode == 0
            if self.rebuild and self.rebuild_has_ended():
                continue
            if not self.rebuild and not orders and self.is_idle(chains, providers):
                self.refilling.clear()
                return
            # A real fork from far back may look like a replay. A wait for the order names that command too, but has just been accepted.
            reason = own.get("Reason", "")
            if "--forget" in reason and "their order is not known" not in reason and self.forked and self.swept and not self.rebuild:
                self.must_swap = True
                self.model.decline_fork()
                self.begin_rebuild(self.stored())
            # A mirror that has gone over to another chain or branch no longer serves the one that it applied.
            if self.rebuild and pub.mirror and (pub.earlier or self.forked) and any(pub.mirror.chain.id + " no longer serves" in line for line in orders):
                self.widen_rebuild()
            if self.rebuild:
                self.name_publishers(orders)
            if time.time() > end:
                states = {id: (st.get("State"), st.get("LastError")) for id, st in providers.items()}
                listed = c.admin("provider", "list", check=False).stdout
                raise Mismatch("stuck: %s\n head %s\n chains %s\n providers %s\n%s" % (orders, c.ad_status(pub.chain.head), chains, states, listed))
            time.sleep(0.4 if orders else 0.15)

    def is_decided(self, ad):
        return self.c.state(ad) in ("acknowledged", "superseded", "rejected", "skipped")

    def is_idle(self, chains, providers):
        pub, own = self.pub, chains[self.pub.chain.id]
        busy = lambda id: ("queued", "in-progress") + ("waiting",) * (not pub.mirror or id != pub.mirror.chain.id)
        return (
            own.get("State") in ("idle", "rejected", "unfollowed")
            and self.is_decided(pub.chain.head)
            and ("move" in F or (own.get("Head") or {}).get("/") == str(pub.chain.head))
            # A mirror without the right may reject the head before its publisher has read it.
            and (
                self.c.state(pub.chain.head) != "rejected"
                or (own.get("Committed") or {}).get("/") == str(pub.chain.head)
                or self.c.ad_status(pub.chain.head).get("Publisher") == pub.chain.id
            )
            and not any(ad.lost in st.get("Reason", "") for ad in pub.made if ad.lost for st in chains.values())  # a mirror skips it too
            and not any(st.get("State") in busy(id) for id, st in chains.items())
            and all(st and st.get("State") not in ("in-progress", *["waiting"] * (not pub.mirror)) for st in providers.values())
        )

    def describe(self, h, records):
        """Names records, and the last advertisements of any branch that bear on the first."""
        records = sorted(records)
        lines = [str([(self.names[r[0]], r[1][:3], *r[2:]) for r in records[:3]])]
        context, of_extended = records[0][1], records[0][0] not in self.ids
        lists = lambda ad: of_extended and ad.extended is not None and ad.context in (context, b"")
        for ad in [ad for ad in self.pub.made if lists(ad) or ad.context == context and (ad.remove or h in (ad.hashes or ()))][-12:]:
            marks = [k for k in ("remove", "bad", "lost") if getattr(ad, k)] + ["abandoned"] * (ad not in self.model.branch)
            marks += ["lists", [self.names[e] for e in ad.extended], "for", ad.context[:3]] + ["override"] * ad.override if lists(ad) else []
            lines.append(" ".join(map(str, ["   after event", ad.event, self.names[ad.provider], ad.cid, self.c.state(ad.cid), *marks])))
        return "\n".join(lines)

    def learn_skips(self):
        """Under skip-missing, either may come first: the operator's skip or the postponement. Only an applied advertisement's status names its provider."""
        for ad in self.skips if self.skip_missing else ():
            self.model.settle_skip(ad, "Provider" in wait("a status", lambda: self.c.ad_status(ad.cid), PATIENCE, 0.05))

    def check_answers(self):
        hs = self.pub.pool + self.pub.unique[-200:]
        for h, records in zip(hs, self.c.records(hs)):
            want, got = self.model.answer(h), set(map(as_record, records))
            if got != want:
                found = [kind + self.describe(h, records) for kind, records in (("missing ", want - got), ("extra ", got - want)) if records]
                statuses = [self.c.ad_status(ad.cid) for ad in self.pub.made[-450:] if not ad.bad and not ad.lost]
                found += ["   " + str(status) for status in statuses if status.get("State") in ("skipped", "rejected")][-4:]
                raise Mismatch("\n".join(found))
        stats["lookups"] += len(hs)
        stats["checks"] += 1

    def check_statuses(self):
        for ad in self.r.sample(self.model.branch[-40:], min(8, len(self.model.branch))):
            status, needless = self.c.ad_status(ad.cid), not ad.hashes or self.model.is_removed(ad)
            if ad in self.model.rejected.get(ad.provider, ()):
                allowed = {"rejected"}
            else:
                allowed = {"rejected"} if ad.bad else {"skipped"} if ad.lost else {"acknowledged"}
                allowed |= {"rejected"} if ad.lost and self.pub.mirror else set()  # by the mirror, once the chain has gone on
                allowed |= {"superseded"} if ad.bad or needless else set()
            allowed |= {"unknown"} if self.swept and (ad.bad or needless) else set()
            if status and status["State"] not in allowed:
                raise Mismatch("the status is %s, and not %s" % (status, allowed))

    def check_moments(self, reader):
        """What every state of the round has was in every answer, and what none has was in none."""
        for (h, got), event in reader.seen.items():
            listed = {id for id, _ in got}
            for id, bounds in self.model.bounds.items():
                gone = {who for who in self.names if (who, h) in bounds.always} - listed
                if gone and id not in self.may_be_hidden:
                    lacked = [self.names[who] for who in gone]
                    raise Mismatch("after event %d, an answer lacked %s of %s\n%s" % (event, lacked, self.names[id], reader.statuses.get(id, "")))
                if extra := {record for record in got if record[0] == id and (*record, h) not in bounds.ever}:
                    raise Mismatch("after event %d, an answer had %s" % (event, self.describe(h, extra)))

    # A round

    def round(self, number):
        sample, self.may_be_hidden = self.pub.pool[::40] + self.pub.unique[-30:], set()
        self.model.begin_round(set(sample))
        self.log.append("| round")
        self.removed_before = {ad for p in self.model.live.values() for ad in p.removed}
        reader = Reader(self.c, sample, self.log, self.model)
        reader.start()
        try:
            self.before_advertising(number)
            with self.hindrances() as can_announce:
                self.advertise(can_announce)
            self.after_advertising(number)
            self.settle()
        finally:
            reader.done.set()
        reader.join()
        self.learn_skips()
        self.check_answers()
        self.check_statuses()
        self.check_moments(reader)
        self.heads.append(self.pub.chain.head)

    def limit_flakiness(self, share):
        """Each error starts a walk again, so a long one needs few of them."""
        self.pub.flaky = min(self.pub.flaky, share if len(self.model.branch) <= 200 and not self.swept and "long" not in F else 0.0005)

    def before_advertising(self, number):
        pub = self.pub
        pub.flaky = self.r.choice([0, 0, 0.03, 0.15]) if "flaky" in F else 0
        self.limit_flakiness(1)
        if number == 0:
            return
        if "sweep" in F and self.seed % 5 == 1 and number == 4:
            self.outlast_sweep()
        if self.chance("cancel", 0.12):
            self.cancel_rebuild()
        if not self.model.rejected:
            if len(pub.earlier) < 2 and self.chance("handover", 0.2):
                self.hand_over()
            elif pub.earlier and self.chance("turns", 0.25):
                self.take_turn()
        if sum(ad.publisher == pub.chain.id for ad in self.model.branch) > 3 and self.chance("fork", 0.25):
            self.fork()
        if self.heads and self.chance("replay", 0.3):
            self.replay_head()
        if self.chance("move", 0.25):
            self.move()
        if "absence" in F and number in (5, 9):
            self.fall_silent(85)
        elif self.chance("silence", 0.2):
            self.fall_silent(self.r.choice([3, 5, 9]))
        if self.chance("rights", 0.25):
            self.revoke()

    @contextlib.contextmanager
    def hindrances(self):
        """Lowers a quota or denies a provider, and then undoes that. Yields whether the publisher may still announce."""
        undo = []
        if self.chance("quota", 0.15):
            self.order("quota", id := self.r.choice(self.ids), *self.r.choice([("--hashes", "3000"), ("--contexts", "2")]))
            undo.append(("quota", id, "--reset"))
            self.note("quota", id)
        if self.stored() and self.chance("deny", 0.15):
            self.may_be_hidden.add(id := self.r.choice(self.ids))
            self.order("deny", "--unseen", id)
            undo.append(("allow", id))
            self.note("deny", id)
        yield ("allow", self.pub.chain.id) not in undo
        if undo:
            time.sleep(self.r.random() * 2)
        for words in undo:
            self.order(*words)

    def advertise(self, can_announce):
        """Publishes some advertisements. An order may come before any of them."""
        r, pub = self.r, self.pub
        count = r.choice([1, 3, 8, 20]) if r.random() < 0.9 else 400
        self.log.append("ads %d" % count)
        self.limit_flakiness(0.005 if count == 400 else 1)
        orders = [(r.randint(0, count), kind) for kind, share in (("reset", 0.2), ("forget", 0.15), ("rights", 0.5)) if self.chance(kind, share)]
        stored = self.stored()
        for i in range(count + 1):
            for kind in [kind for at, kind in orders if at == i]:
                self.limit_flakiness(0.01)
                if kind == "rights":
                    self.allow(self.ids)
                elif kind == "reset" and stored:
                    self.order("reset", id := r.choice(stored))
                    self.refilling.add(id)
                    self.note("reset", id)
                elif stored:
                    self.begin_rebuild(r.sample(stored, r.choice([1, 1, len(stored)])))
            if i < count:
                pub.advertise(tiny=count == 400)
            if can_announce and pub.chain.head and (i == count or r.random() < (0.3 if count < 400 else 0.01)):
                self.c.announce(pub.server) if self.may_be_hidden else pub.announce()
                time.sleep(r.random() * 0.1)

    def after_advertising(self, number):
        self.pub.announce()
        if self.chance("reindex", 0.03) or "reindex" in F and self.seed % 1000 == 0 and number == 3 or self.reindexing.wanted:
            self.reindexing.wanted = True
            self.limit_flakiness(0.01)
            self.log.append("reindex")
            self.reindexing.meet()
            self.settle()
            self.reindexing.meet()
            # A forced opening leaves out the providers that it holds in doubt, until they are accepted.
            for id in self.ids:
                if "Left out of answers: " + id in self.reindexing.left_out:
                    self.may_be_hidden.add(id)
                    self.note("left out", id)
