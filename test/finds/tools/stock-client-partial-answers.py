#!/usr/bin/env python3
# Shows that go-libipni's unmodified DHashClient gives an empty or partial answer, with no error, from a cluster of format ipni:
#   removal: with no fault, for a CID that is added to a new context before its old one is removed (the reader is 40 ms away);
#   worker:  for a provider that it has not met yet, while the worker is restarted, and long after that;
#   catalog: the same while the catalog has no majority, when lookups are meant to go on;
#   node:    when its node is stopped with SIGTERM in the middle of a lookup.
# CONTROL=1 keeps the old contexts, and stops nothing. Needs Go, and SRC for its go.mod.
from rig import *
import collections
import socket


def distant(c, url):
    """Returns the URL of a TCP proxy that adds a round trip of 40 ms."""
    port = c.take_port()
    listener = socket.create_server(("127.0.0.1", port))

    def pump(source, sink):
        while data := source.recv(65536):
            time.sleep(0.02)
            sink.sendall(data)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1])))
            for pair in (near, far), (far, near):
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return "http://127.0.0.1:%d" % port


def test():
    c = Cluster().plan(member_flags=("--format", "ipni")).start().await_healthy()
    build = c.path("stockreader")
    shutil.copytree(os.path.join(os.path.dirname(os.path.abspath(__file__)), "stockreader"), build)
    for name in "go.mod", "go.sum":
        shutil.copy(os.path.join(os.environ["SRC"], name), build)
    if subprocess.run(["go", "build", "-o", "reader", "."], cwd=build).returncode:
        raise SetupFailed("go build")

    def reader(url=c.nodes[0].url):
        child = subprocess.Popen(
            [os.path.join(build, "reader"), url, c.workers[0].url],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
            bufsize=1,
        )
        c.children.append(child)
        if child.stdout.readline() != "ready\n":
            raise SetupFailed("the reader did not start")
        return lambda multihash: child.stdin.write(cids_of([multihash])[0] + "\n") and child.stdout.readline().strip()

    def during(ask, multihash, work):
        seen, thread = collections.Counter(), threading.Thread(target=work)
        thread.start()
        while thread.is_alive():
            seen[ask(multihash)] += 1
        return dict(seen)

    wrong = {}

    def judge(case, right, seen):
        say("%s: the right count of providers is %d; seen: %s" % (case, right, seen))
        wrong[case] = sum(n for answer, n in seen.items() if answer not in (str(right), "error"))

    stays, mover = hashes("stays", 1), Publisher(c, "mover")
    mover.publish("version 0", stays)

    def moves():
        for i in range(1, 41):
            mover.add("version %d" % i, stays)
            mover.publish("never used" if CONTROL else "version %d" % (i - 1), remove=True)
            time.sleep(0.1)

    judge("removal", 1, during(reader(distant(c, c.nodes[0].url)), stays[0], moves))

    for case, procs in ("worker", c.workers), ("catalog", c.members):
        content = hashes(case, 1)
        Publisher(c, case + " old").publish("site", content)
        ask = reader()
        ask(content[0])
        Publisher(c, case + " new").publish("site", content)
        c.stop([] if CONTROL else procs)
        judge(case + " down", 2, {ask(content[0]): 1})
        say("  hushdex find has %d providers" % len(c.providers_of(content)[0]))
        c.start().await_healthy()
        time.sleep(10)
        judge(case + " back for 10 s", 2, {ask(content[0]): 1})

    popular = hashes("popular", 1)
    for i in range(10):
        Publisher(c, "popular %d" % i).publish("site", popular)

    def restarts():
        for _ in range(5):
            time.sleep(0.5)
            c.stop([] if CONTROL else c.nodes[:1])
            c.start().await_healthy()

    judge("node", 10, during(reader(), popular[0], restarts))
    return any(wrong.values()), "empty or partial answers without an error: %s" % wrong


main(test)
