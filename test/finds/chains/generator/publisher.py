"""The providers' side of one world: random chains, and the servers that serve them badly."""

import collections
import random

from batches import Refusals, offer_batches
from rig import *
from model import EXTENDED_ADDRS, Ad

ALL = "multi mirror ext bad fork replay move handover turns reset forget cancel deny quota rights skip prune outage flaky silence reindex sweep batches"
F = set(os.environ.get("F", "").replace("all", ALL.replace(" ", ",")).split(","))
CONTEXTS = [b"", b"a", b"b", b"\xff\x00", b"x" * 64]
stats = collections.Counter()


def hamt(chain, hs, r, depth=0):
    """Stores hashes as a HAMT of random shape."""
    if len(hs) <= 12 or depth > 4:
        elements = [[[h, True] for h in hs[i : i + 3]] for i in range(0, len(hs), 3)]
    else:
        k = r.randint(0, 6)
        elements = [[[h, True] for h in hs[:k]]] if k else []
        hs, n = hs[k:], r.randint(2, 7)
        for i in range(n):
            elements.insert(r.randint(0, len(elements)), hamt(chain, hs[i::n], r, depth + 1))
    node = [b"\xff", elements]
    return chain.put({"hashAlg": 0x22, "bucketSize": 3, "hamt": node} if depth == 0 else node)


class Publishers:
    """One to three providers on one chain. Later publishers and a mirror share its blocks."""

    def __init__(self, c, seed, r, log):
        self.c, self.seed, self.r, self.log, self.model = c, seed, r, log, None
        first = Chain(Key("q%d" % seed))
        self.providers = [first.key] + [Key("p%d/%d" % (seed, i)) for i in range(r.choice([0, 1, 1, 2]) if "multi" in F else 0)]
        self.extended = [Key("e%d/%d" % (seed, i)) for i in range(2)]
        self.blocks, self.pool, self.unique, self.links = first.blocks, hashes("w%d" % seed, 2500), [], []
        self.made, self.by_link, self.base = [], collections.defaultdict(list), {}
        self.flaky, self.failing, self.prunable, self.restored = 0, {}, lambda ad: False, set()
        self.self_listed = set()
        self.server, self.earlier, self.old_addresses, self.mirror = self.serve(first), [], [], None
        self.skip_missing = False
        if "mirror" in F and r.random() < 0.6:
            self.mirror = self.serve(Chain(Key("m%d" % seed)))

    @property
    def chain(self):
        return self.server.chain

    def serve(self, chain):
        chain.blocks = self.blocks
        server = self.c.serve(chain)
        server.hook = self.misbehave
        if "batches" in F:
            offer_batches(server)
        return server

    def followed(self):
        """Returns the present server of each publisher."""
        return [self.server] + self.earlier + [self.mirror] * bool(self.mirror)

    def misbehave(self, name, handler):
        if "far" in F and not isinstance(handler, Refusals):
            time.sleep(0.04)
        if time.time() < self.failing.get(name, 0):
            return handler.answer(500)
        pruned = name in self.by_link and name not in self.restored and all(map(self.prunable, self.by_link[name]))
        if "prune" in F and pruned and handler.server is self.server.httpd:
            stats["pruned"] += 1
            return handler.answer(404)
        x = random.random()
        if x < self.flaky:
            return handler.answer(random.choice([500, 503, 429] + [404] * ("skip" not in F)))
        if x > 1 - self.flaky * 2:
            time.sleep(random.random() * 0.3)

    def filler(self, count, context=b"filler"):
        """Adds advertisements that change no answer."""
        return [self.chain.ad(context, addrs=[], signer=self.providers[0], provider=self.providers[0].id) for _ in range(count)]

    def advertise(self, tiny=False):
        """Adds one random advertisement to the chain and to the model."""
        r, n = self.r, len(self.made) + 1
        p, self.chain.as_json = r.choice(self.providers), r.random() < 0.3
        known = any(ad.provider == p.id and ad.has_effect() for ad in self.model.branch)
        addrs = r.choice([[], ["/dns4/h%d.example/tcp/1" % n]]) if known else ["/dns4/h.example/tcp/1"]
        ad, kind, link = Ad(p.id, self.chain.id, r.choice(CONTEXTS), addrs, len(self.log)), r.random(), None
        if 0.55 <= kind < 0.72:
            ad.remove = True
        elif kind < 0.85:
            ad.metadata = r.choice([BITSWAP, HTTP, b"\x80\x80\xc0\x01\x02" + r.randbytes(2)])
        if kind < 0.55:
            link, ad.hashes = r.choice(self.links[-6:]) if self.links and r.random() < 0.25 else self.new_entries(tiny)
            if "bad" in F and r.random() < 0.05:
                link, ad.bad = self.chain.put({"nonsense": n}), True
                # If it is superseded, its entries are never read, and what it says of the whole provider counts.
                ad.context, ad.addrs = ad.context or b"a", [] if known else addrs
        if "skip" in F and not tiny and ad.hashes and not ad.bad and known and r.random() < 0.12:
            link = self.lose(ad)
        elif "ext" in F and not ad.remove and r.random() < (0.5 if kind >= 0.85 else 0.08):
            ad.extended, ad.override = [e.id for e in self.extended if r.random() < 0.5], bool(ad.context) and r.random() < 0.4
        signer = p if self.mirror else r.choice([p, self.chain.key])
        if "bad" in F and r.random() < 0.02:
            signer, ad.bad = self.extended[0], True
        listing = ad.extended and [(p, [], b"")] + [(e, EXTENDED_ADDRS, b"") for e in self.extended if e.id in ad.extended]
        ad.link = str(link or NO_ENTRIES)
        if link:
            self.by_link[ad.link].append(ad)
        if "outage" in F and ad.hashes and not tiny and random.random() < 0.2:
            self.failing[ad.link] = time.time() + random.uniform(2, 6)
            stats["outage"] += 1
        ad.cid = self.chain.ad(ad.context, link, ad.remove, ad.metadata, ad.addrs, p.id, signer, listing, ad.override)
        self.made.append(ad)
        self.model.publish(ad)
        stats["ads"] += 1

    def list_address(self):
        """Names the server in an advertisement of the publisher's own, as one must that forks at a new address."""
        ad = Ad(self.chain.id, self.chain.id, b"filler", ["/ip4/127.0.0.1/tcp/%d/http" % self.server.port], len(self.log))
        ad.cid = self.chain.ad(ad.context, addrs=ad.addrs)
        self.self_listed.add(ad.provider)
        if ad.provider in self.model.live:
            self.made.append(ad)
            self.model.publish(ad)

    def new_entries(self, tiny):
        """Returns a link and its hashes: a stretch of the pool, and one hash of its own."""
        r = self.r
        count = r.choice([1, 2, 5] if tiny else [0, 1, 20, 260, 300, 600, 1200, 2400])
        start = r.randint(0, len(self.pool) - count)
        hs = self.pool[start : start + count] + [mh(b"u%d/%d" % (self.seed, len(self.made)))]
        if not tiny:
            self.unique.append(hs[-1])
        sent = hs + ([b"junk", b""] if r.random() < 0.1 else [])
        r.shuffle(sent)
        link = hamt(self.chain, sent, r) if r.random() < 0.1 and count < 700 else self.chain.chunks(sent, r.choice([100, 300, 500, 16384]))
        self.links.append((link, hs))
        return link, hs

    def lose(self, ad):
        """Gives an advertisement entries whose first, second or third chunk is gone for good. What comes before that chunk counts."""
        served = self.r.randrange(3)
        link = self.chain.put({"Entries": [mh(b"lost%d/%d" % (self.seed, len(self.made)))]})
        del self.blocks[str(link)]
        ad.lost, ad.addrs, ad.hashes = str(link), [], ad.hashes[-2 * served :] if served else None
        ad.postponed = self.skip_missing
        for i in range(served):
            link = self.chain.put({"Entries": ad.hashes[i::served], "Next": link})
        stats["lost"] += 1
        return link

    def announce(self):
        if self.mirror and self.r.random() < 0.5:
            if self.r.random() < 0.7:
                self.mirror.chain.head = self.chain.head
            if self.mirror.chain.head:
                self.c.announce(self.mirror)
        self.c.announce(self.server)
