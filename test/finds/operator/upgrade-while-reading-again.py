#!/usr/bin/env python3
"""A release is killed in the middle of every kind of reset that it has. Its folders, or its backup, must open whole in the new program.

Each scene is a chain of two providers: A, which is reset, and B, which is not. The kinds are a plain reset, one of a forked chain, `--forget`,
deletion for silence, and judging B's advertisements again after `allow-publisher`. Each is held up at entries, in its walk, or by a server
that is down, or is done. After the upgrade some servers first replay a head from before a removal. No removed content may show at any moment,
B's must stay, and in the end all answers must be exact, also after one more reset of each kind.
RELEASE names the commit, and needs OLD_BIN_F9691E9, OLD_BIN_202B94C, OLD_BIN_1F2B03A or OLD_BIN_92966D8.
HOW=backup restores the release's backup with --reindex, in place of starting on its folders.
KIND=reindex has the release in the middle of a reindex instead. CONTROL=1 lets the release finish first."""

from rig import *

RELEASE, BACKUP, REINDEX = os.environ.get("RELEASE", "f9691e9"), os.environ.get("HOW") == "backup", os.environ.get("KIND") == "reindex"
FIRST = RELEASE == "92966d8"  # it has no --forget, and keeps no record of removals
KINDS = ["reindex", "forked reindex"] if REINDEX else ["plain", "forked", "silence", "forked silence", "rejudge"] + ["forget", "forked forget"] * (not FIRST)
STALLS = ["entries", "walk", "down", "replay", "done"]


class Scene:
    def __init__(self, c, kind, stall):
        self.c, self.kind, self.stall, self.name, self.stalled = c, kind, stall, kind + "/" + stall, False
        self.chain, self.b, self.e, self.f = Chain(), Key(), Key(), Key()
        self.a, self.server = self.chain.key, c.serve(self.chain)
        self.server.hook = self.hook
        # For each set of hashes, the records that it must have in the end. Those in `either` may also have none.
        self.want, self.either, self.passing = {}, set(), set()
        if kind != "rejudge":
            c.admin("provider", "allow-publisher", self.b.id, self.a.id)
        self.add(self.a, "early", extended=self.listing(self.e))
        self.add(self.b, "b-early")
        self.add(self.a, "gone")
        self.old_head = self.add(self.b, "b-gone")
        self.remove(self.a, "gone")
        self.add(self.a, "again", label="again-1")
        self.remove(self.a, "again", label="again-1")
        self.middle = [self.add(self.a, "middle"), self.add(self.b, "b-middle")]
        self.remove(self.b, "b-gone")
        self.add(self.a, "again", label="again-2")
        self.chain.ad(b"early", metadata=HTTP, extended=self.listing(self.f))
        self.want["early"] = {(self.a.id, b"early", HTTP), (self.f.id, b"early", BITSWAP)}
        self.add(self.b, "b-late")
        self.add(self.a, "late")
        c.publish(self.server)
        if "forked" in kind:
            self.fork()
        if kind == "rejudge":
            self.passing.add("b-gone")

    def listing(self, key):
        return [(self.a, [], b""), (key, ["/dns4/e.example/tcp/1"], BITSWAP)]

    def hashes(self, label):
        return hashes(self.name + label, 4)

    def add(self, key, context, label=None, **more):
        self.want[label or context] = {(key.id, context.encode(), BITSWAP)}
        return self.chain.ad(context.encode(), self.hashes(label or context), provider=key.id, signer=key, **more)

    def remove(self, key, context, label=None):
        self.want[label or context] = set()
        return self.chain.ad(context.encode(), remove=True, provider=key.id, signer=key)

    def fork(self):
        """The abandoned branch adds one context and removes another."""
        self.add(self.a, "taken-back")
        trunk, kept = self.chain.head, self.want["taken-back"]
        self.add(self.a, "abandoned")
        self.remove(self.a, "taken-back")
        self.c.publish(self.server)
        self.chain.head = trunk
        self.add(self.a, "branch")
        self.c.publish(self.server)
        # The releases read only the present branch, but for f9691e9's reindex.
        if not (REINDEX and RELEASE == "f9691e9"):
            self.want["abandoned"] = set()
        if "forget" in self.kind or FIRST:
            self.want["taken-back"] = kept
        if FIRST:
            self.either.add("taken-back")

    def hook(self, name, handler):
        held = {"entries": [self.chain.entries_of[ad] for ad in self.middle], "walk": self.middle + [self.chain.entries_of[self.middle[0]]]}
        if self.stalled and name in map(str, held.get(self.stall, ())):
            return handler.answer(503)

    def hold_up(self):
        self.stalled = not CONTROL
        if self.stalled and self.stall in ("down", "replay"):
            self.server.stop()
        elif not self.server.httpd:
            self.server.start()
            self.c.announce(self.server)

    def give_order(self):
        if self.kind == "rejudge":
            self.c.admin("provider", "allow-publisher", self.b.id, self.a.id)
        elif "silence" not in self.kind:
            self.c.admin("provider", "reset", *["--forget"] * ("forget" in self.kind), self.a.id)

    def replay(self):
        # `--forget` accepts any head, and the first release cannot know an old one.
        if self.stall == "replay" and self.stalled and "forget" not in self.kind and not FIRST:
            self.server.frozen_head = self.chain.signed_head(self.old_head)
            self.server.start()
            self.c.announce(self.server, self.old_head)

    def go_on(self):
        self.stalled, self.server.frozen_head = False, None
        self.passing |= {"late", "b-late"}
        self.add(self.a, "new")
        self.remove(self.a, "late")
        self.remove(self.b, "b-late")
        self.add(self.b, "b-new")
        if not self.server.httpd:
            self.server.start()
        self.c.announce(self.server)

    def confirm_head(self):
        """The first release kept no record of removals, so status may ask for the operator's word on a head."""
        if self.stall != "done" and until(lambda: "--forget" in self.c.admin("provider", "status", self.a.id, check=False).stdout, 1):
            self.c.forget(self.a.id, self.b.id)

    def differences(self, answers, final):
        """Names what is wrong. Before the end, that is removed content, and what B lacks though nobody dropped it."""
        for label, want in self.want.items():
            got = [
                {(r["provider"], base64.b64decode(r["context_id"]), base64.b64decode(r["metadata"])) for r in answers[h]}
                for h in self.hashes(label)
                if h in answers
            ]
            if final:
                wrong = len(got) < 4 or any(g != want for g in got) and not (label in self.either and not any(got))
            elif label in self.passing:
                wrong = False
            elif want:
                stays = label.startswith("b-") and label != "b-new" and not (BACKUP or REINDEX or "silence" in self.kind) and self.kind != "rejudge"
                stays |= self.kind == "rejudge" and not label.startswith("b-") and label != "new" and not BACKUP
                wrong = stays and any(g != want for g in got)
            else:
                # The first release itself shows removed content while it reads a chain again.
                wrong = any(got) and not (FIRST and self.kind != "rejudge")
            if wrong:
                yield "%s: %s is %s" % (self.name, label, "missing" if not all(got) or not got else "listed" if not want else "changed")


def compare(c, scenes, final):
    answers = c.try_records([h for s in scenes for label in s.want for h in s.hashes(label)])
    return {d for s in scenes for d in s.differences(answers, final)}


def watch(c, scenes, seconds, done=lambda: False):
    wrong = set()
    until(lambda: wrong.update(compare(c, scenes, False)) or done(), seconds, 0.2)
    return {d + " for a while" for d in wrong}


def restart_workers(c, *flags):
    for worker in c.workers:
        worker.kill()
        worker.start("--poll", "1s", *flags)
    wait("the workers", lambda: c.ask_worker("/providers")[0] == 200, 30, 0.05)


def restore(c, backup):
    for p in c.procs:
        p.kill()
        if p.role != "ingest":
            shutil.rmtree(p.dir)
    known = c.run("catalog", "restore", "--help").stdout
    flags = [flag for flag in ("--reindex", "--accept-rollback", "--nodes-stopped") if flag in known]
    c.run("catalog", "restore", backup, "--dir", c["catalog-1"].dir, *flags)


def start_all(c):
    for p in c.procs:
        p.start(*["--poll", "2s"] * (p.role == "ingest"))
    wait("the cluster", lambda: c.ask_worker("/providers")[0] == 200, 90, 0.05)


def interrupt(c, scenes):
    """Has the release begin each reset."""
    if REINDEX:
        c.admin("catalog", "backup", c.root + "/first")
        restore(c, c.root + "/first")
        for s in scenes:
            s.hold_up()
        return start_all(c)
    silent = [s for s in scenes if "silence" in s.kind]
    restart_workers(c, "--hide-after", "2s", "--delete-after", "4s")
    for s in silent:
        s.server.stop()
    deleted = lambda s: c.ask_worker("/sync/status/" + s.a.id)[0] == 204 and c.ask_worker("/providers/" + s.a.id)[0] == 404
    wait("the deletions", lambda: all(map(deleted, silent)), 90, 0.05)
    restart_workers(c)
    for s in scenes:
        s.hold_up()
        s.give_order()


def test():
    c = Cluster().up(release=os.environ["OLD_BIN_" + RELEASE.upper()])
    scenes = [Scene(c, kind, stall) for kind in KINDS for stall in STALLS]
    interrupt(c, scenes)
    for s in [s for s in scenes if CONTROL or s.stall == "done"]:
        c.await_state(s.chain.head, seconds=90)
    time.sleep(5)
    if BACKUP:
        c.admin("catalog", "backup", c.root + "/backup")
    c.upgrade()
    if BACKUP:
        restore(c, c.root + "/backup")
    start_all(c)
    for s in scenes:
        s.replay()
    wrong = watch(c, scenes, 12)
    closed = BACKUP or REINDEX
    if closed and not CONTROL and c.admin("catalog", "open", check=False).returncode == 0:
        return True, "the index opened while chains were not back"
    for s in scenes:
        s.go_on()
    for s in scenes if FIRST else []:
        s.confirm_head()
    if closed and not until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 90, 1):
        refusal = c.admin("catalog", "open", check=False)
        print(refusal.stdout, refusal.stderr)
        wrong.add("`catalog open` refuses")
        c.admin("catalog", "open", "--force")
    wrong |= watch(c, scenes, 90, lambda: not compare(c, scenes, True))
    wrong |= compare(c, scenes, True)
    wrong |= {"%s: the head is %s" % (s.name, c.state(s.chain.head)) for s in scenes if not until(lambda: c.state(s.chain.head) == "acknowledged", 2)}
    for s in [s for s in scenes if any(d.startswith(s.name) for d in wrong)]:
        print(s.name, c.chain_status(s.chain), *[c.admin("provider", "status", k.id, check=False).stdout for k in (s.a, s.b)], sep="\n")
    for flags in [] if wrong else [(), ("--forget",)]:
        again = [s for s in scenes if not (flags and "forked" in s.kind)]
        for s in again:
            c.admin("provider", "reset", *flags, s.a.id)
        wrong |= {"after `reset %s`, %s" % ("".join(flags), d) for d in compare(c, scenes, True)}
    print(*sorted(wrong), sep="\n")
    return wrong, "%d differences in %d scenes of %s%s" % (len(wrong), len(scenes), RELEASE, "".join("; " + d for d in sorted(wrong)[:4]))


main(test)
