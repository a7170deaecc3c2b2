"""Runs a script's short cases side by side on one cluster. Each names its content by labels, and says which must show."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from rig import *


class Broken(Exception):
    """A promise did not hold."""


def expect(test, what, seconds=0):
    if not until(test, seconds, 0.2):
        raise Broken(what() if callable(what) else what)


class Provider:
    """A provider, by default with a chain of its own. Unless `into` says otherwise, each label is a context of five hashes."""

    def __init__(self, c, server=None):
        self.c, self.server, self.labels = c, server or c.serve(Chain()), []
        self.key = Key() if server else self.server.chain.key
        self.id = self.key.id

    @property
    def chain(self):
        return self.server.chain

    def allow(self, server=None):
        self.c.admin("provider", "allow-publisher", self.id, (server or self.server).chain.id)
        return self

    def revoke(self, server=None):
        self.c.admin("provider", "revoke-publisher", self.id, (server or self.server).chain.id)

    def order(self, *words):
        return self.c.admin("provider", *words, self.id)

    def another_publisher(self):
        server = self.c.serve(Chain())
        self.allow(server)
        return server

    def mirror(self):
        """Returns an allowed publisher that has the same blocks, and a head of its own."""
        server = self.another_publisher()
        server.chain.blocks, server.chain.head = self.chain.blocks, self.chain.head
        return server

    def hashes(self, label):
        return hashes(self.id + label, 5)

    def ad(self, context, via=None, **fields):
        return (via or self.server).chain.ad(context.encode(), **dict(provider=self.id, signer=self.key) | fields)

    def add(self, label, into=None, **fields):
        self.labels += [label] * (label not in self.labels)
        return self.ad(into or label, entries=self.hashes(label), **fields)

    def remove(self, context, **fields):
        return self.ad(context, remove=True, **fields)

    def publish(self, via=None, state="acknowledged"):
        server = via or self.server
        head = server.chain.head
        self.c.announce(server)
        self.awaits(head, state)

    def awaits(self, ad, state="acknowledged", seconds=40):
        expect(lambda: self.c.state(ad) == state, lambda: "not %s: %s" % (state, self.c.ad_status(ad)), seconds)

    def hold(self, block, code=503, via=None):
        """Has a server fail for a block. Returns an event that is set once it was asked for, and a function that ends the fault."""
        server, asked = via or self.server, threading.Event()
        server.hook = lambda name, handler: name == str(block) and (asked.set() or handler.answer(code))

        def release():
            server.hook = None
            if server.chain.head:
                self.c.announce(server)

        return asked, release

    def hold_entries(self, ad, code=503, via=None):
        return self.hold((via or self.server).chain.entries_of[ad], code, via)

    def look(self, who=None):
        """Returns the labels that have a hash in answers, and those that lack one. A lookup that fails counts for neither."""
        labels = list(self.labels)
        answers = self.c.try_records([h for label in labels for h in self.hashes(label)])
        seen = {(label, any(r["provider"] == (who or self.id) for r in answers[h])) for label in labels for h in self.hashes(label) if h in answers}
        return {label for label, found in seen if found}, {label for label, found in seen if not found}

    def shows(self, labels, seconds=0, who=None):
        """Expects exactly these labels, with spaces between."""
        want, seen = set(labels.split()), []
        exact = lambda: seen.append(self.look(who)) or seen[-1] == (want, set(self.labels) - want)
        expect(exact, lambda: "%s show, and not %s" % (sorted(seen[-1][0]), sorted(want)), seconds)

    @contextlib.contextmanager
    def throughout(self, always="", never=""):
        """Expects some labels in every answer, and others in none, while the block runs."""
        done, wrong = threading.Event(), set()

        def read():
            while not done.wait(0.1):
                found, absent = self.look()
                wrong.update(
                    {label + " was missing" for label in absent & set(always.split())} | {label + " was listed" for label in found & set(never.split())}
                )

        reader = threading.Thread(target=read, daemon=True)
        reader.start()
        try:
            yield
            time.sleep(1)
        finally:
            done.set()
        reader.join()
        expect(lambda: not wrong, "for a while, " + ", ".join(sorted(wrong)))

    def rebuild_is(self, state):
        expect(lambda: self.c.rebuild(self.id).startswith(state), lambda: "the rebuild is not %s: %s" % (state, self.c.rebuild(self.id)), 30)

    def ends(self, command, seconds=60):
        expect(lambda: succeeds(command, seconds), lambda: "the command has not succeeded: " + self.c.rebuild(self.id))

    def forget(self, *more):
        self.ends(self.c.forget(self.id, *more))


def describe(c):
    """Prints the state of a cluster, which tells one fault of the whole cluster from many of the cases."""
    print("`hushdex up`", "runs" if c.launcher.poll() is None else "ended with %d" % c.launcher.returncode)
    for p in c.procs:
        print(p.name, "runs" if p.running() else "has ended", "and its log ends:\n" + p.tail(), flush=True)


def run_cases(cases, make_cluster=lambda: Cluster().up(), alone=()):
    """Each case takes the cluster. Those in `alone` run afterwards, one at a time. CASES picks some by name, with commas between."""
    picked = lambda some: [case for case in some if "CASES" not in os.environ or case.__name__ in os.environ["CASES"].split(",")]

    def test():
        c, failed = make_cluster(), []

        def attempt(case):
            try:
                case(c)
                print("holds:", case.__name__, flush=True)
            except (Broken, SetupFailed) as e:
                failed.append(case.__name__)
                line = [frame.lineno for frame in traceback.extract_tb(e.__traceback__) if frame.name == case.__name__][-1]
                print("FAILS: %s, line %d: %s" % (case.__name__, line, e), flush=True)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(attempt, picked(cases)))
        for case in picked(alone):
            attempt(case)
        if failed:
            describe(c)
        return failed, "%d of %d cases fail %s" % (len(failed), len(picked([*cases, *alone])), " ".join(failed))

    main(test)
