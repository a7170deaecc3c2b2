"""What lookups must show, as the manual has it. Nothing here talks to a cluster."""

import dataclasses

EXTENDED_ADDRS = ("/dns4/e.example/tcp/1",)


@dataclasses.dataclass(eq=False)
class Ad:
    provider: str
    publisher: str
    context: bytes
    addrs: list
    event: int
    hashes: list | None = None
    remove: bool = False
    metadata: bytes = b""
    extended: list | None = None  # peer IDs, without the provider's own
    override: bool = False
    bad: bool = False  # it must be rejected
    lost: str | None = None  # a chunk of its entries that is gone for good; `hashes` has what comes before that one
    postponed: bool = False  # under skip-missing, which applies all of it but the lost entries
    cid: bytes = b""
    link: str = ""

    def has_effect(self):
        return not self.bad and (not self.lost or bool(self.hashes) or self.postponed)


@dataclasses.dataclass
class Context:
    hashes: set = dataclasses.field(default_factory=set)
    ads: list = dataclasses.field(default_factory=list)
    metadata: bytes = b""
    extended: list = dataclasses.field(default_factory=list)
    override: bool = False


class Provider:
    """One provider, after the advertisements that were applied to it."""

    def __init__(self, id):
        self.id, self.addrs, self.extended, self.contexts, self.turned = id, [], [], {}, False
        self.applied, self.removed = [], {}  # for each advertisement whose context is gone, the removal
        self.given = []  # with or without effect

    def replayed(self):
        """Returns the provider that the same advertisements give, now that one has another effect."""
        again = Provider(self.id)
        again.turned = self.turned
        for ad in self.given:
            again.apply(ad)
        return again

    def apply(self, ad):
        self.given.append(ad)
        if not ad.has_effect():
            return
        self.applied.append(ad)
        self.addrs = ad.addrs or self.addrs
        if ad.extended is not None and not ad.context:
            self.extended = [(e, ad.metadata) for e in ad.extended]
        if ad.remove:
            self.removed |= dict.fromkeys(self.contexts.pop(ad.context, Context()).ads, ad)
            return
        c = self.contexts.setdefault(ad.context, Context())
        if ad.extended is not None and ad.context:
            c.extended, c.override = [(e, b"") for e in ad.extended], ad.override
        if ad.hashes or ad.lost or c.ads:
            c.ads.append(ad)
            c.hashes.update(ad.hashes or ())
            c.metadata = ad.metadata or c.metadata

    def records(self, h):
        """Yields (provider, context, metadata, addresses) for a hash, extended providers included."""
        for id, c in self.contexts.items():
            if h in c.hashes:
                yield self.id, id, c.metadata, tuple(self.addrs)
                for e, metadata in c.extended + ([] if c.override else self.extended):
                    yield e, id, metadata or c.metadata, EXTENDED_ADDRS

    def took_turns(self):
        """Says whether a publisher spoke again after another had."""
        turns = [ad.publisher for i, ad in enumerate(self.applied) if i == 0 or self.applied[i - 1].publisher != ad.publisher]
        return self.turned or len(turns) > len(set(turns))


class Bounds:
    """What holds of some hashes in every state that a provider goes through in one round, and in any."""

    def __init__(self, sample, provider):
        self.sample, self.always, self.ever = sample, None, set()
        self.see(provider)

    def see(self, provider):
        now = {(listed, context, h) for h in self.sample for listed, context, *_ in provider.records(h)}
        self.ever |= now
        pairs = {(listed, h) for listed, _, h in now}
        self.always = pairs if self.always is None else self.always & pairs


class Model:
    """The providers of one world. A plain reset, a reindex and a deletion for silence change nothing here."""

    def __init__(self, ids):
        self.live = {id: Provider(id) for id in ids}
        self.rebuilt = {}  # by `reset --forget`, until the swap
        self.rejected = {}  # for a provider whose publisher is revoked, its advertisements since
        self.rejected_before_fork = {}
        self.branch = []  # the advertisements of all present chains, oldest first
        self.bounds, self.before_round = {}, 0

    def begin_round(self, sample):
        self.bounds, self.before_round = {id: Bounds(sample, p) for id, p in self.live.items()}, len(self.branch)

    def versions(self, id):
        return [self.live[id]] + [self.rebuilt[id]] if id in self.rebuilt else [self.live[id]]

    def publish(self, ad):
        self.branch.append(ad)
        if ad.provider in self.rejected:
            self.rejected[ad.provider].append(ad)
        else:
            self.apply(ad)

    def apply(self, ad):
        for provider in self.versions(ad.provider):
            provider.apply(ad)
            self.bounds[ad.provider].see(provider)

    def abandon(self, ads):
        """A fork leaves what was applied, and drops what was only rejected."""
        self.before_round -= sum(ad in ads for ad in self.branch[: self.before_round])
        self.branch = [ad for ad in self.branch if ad not in ads]
        self.rejected_before_fork = self.rejected
        self.rejected = {id: [ad for ad in listed if ad not in ads] for id, listed in self.rejected.items()}

    def decline_fork(self):
        """A fork that is not followed leaves the lists as they were."""
        self.rejected = {id: self.rejected_before_fork.get(id, listed) for id, listed in self.rejected.items()}

    def revoke(self, id):
        self.rejected[id] = []

    def allow(self, id):
        """What was rejected is applied in chain order, before anything new."""
        listed = self.rejected.pop(id)
        self.before_round = min([self.before_round] + [self.branch.index(ad) for ad in listed if ad in self.branch])
        for ad in listed:
            self.apply(ad)

    def rebuild(self, id):
        """Applies the present chains in the order in which they were made. The swap may come at any advertisement of this round."""
        self.rebuilt[id] = provider = Provider(id)
        for i, ad in enumerate(self.branch):
            if i >= self.before_round:
                self.bounds[id].see(provider)
            if ad.provider == id:
                provider.apply(ad)
        self.bounds[id].see(provider)

    def whole_chains(self):
        """Returns the branch that reading the chains one after another gives."""
        spoke = list(dict.fromkeys(ad.publisher for ad in reversed(self.branch)))[::-1]
        return sorted(self.branch, key=lambda ad: spoke.index(ad.publisher))

    def rebuild_as(self, branch, ids):
        self.branch = branch
        for id in ids:
            self.rebuild(id)

    def swap(self, id):
        self.rebuilt[id].turned = self.live[id].took_turns()
        self.live[id] = self.rebuilt.pop(id)

    def settle_skip(self, ad, postponed):
        """Under skip-missing, the operator's skip may have come before the postponement, or after it in a rebuild."""
        if ad.postponed != postponed:
            ad.postponed = postponed
            self.live[ad.provider] = self.live[ad.provider].replayed()

    def is_removed(self, ad):
        return all(ad in provider.removed for provider in self.versions(ad.provider))

    def is_removed_by_its_publisher(self, ad):
        return self.is_removed(ad) and all(provider.removed[ad].publisher == ad.publisher for provider in self.versions(ad.provider))

    def answer(self, h):
        return {record for provider in self.live.values() for record in provider.records(h)}
