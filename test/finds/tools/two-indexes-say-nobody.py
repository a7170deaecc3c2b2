#!/usr/bin/env python3
# Shows that clients with the find URLs of two indexes say "nobody has it" for acknowledged content, in place of the error
# "mixed indexes". Three cases, each with the gateway (the Go client) and the TypeScript client:
#   slow:      production's URL takes 1.2 s over its first answers, and is sound from then on;
#   down:      production's URL refuses connections at the start, and is sound from then on;
#   repointed: both URLs are production's at first, and one is later pointed at staging (a TCP proxy stands for DNS).
#              Then the other URL is away for a moment. Lookups go on for 40 s, past the next layout.
# CONTROL=1 gives two URLs of production in all three. Needs node 20 and, unless SRC/js/node_modules exists, npm.
from clients import *
import collections
import concurrent.futures
import socket
import threading

SCRIPT = """
import { createInterface } from 'node:readline'
import { Hushdex } from './dist/index.js'
const client = new Hushdex({ index: process.argv.slice(2) })
console.log('ready')
for await (const cid of createInterface({ input: process.stdin })) {
  console.log(await client.find(cid).then((records) => records.length ? 'found' : 'nobody', (error) => error.code))
}
"""


class Name:
    """A TCP proxy whose target can be changed, delayed or taken away."""

    def __init__(self, port, target):
        self.url, self.target, self.slow_until, self.open = "http://127.0.0.1:%d" % port, target, 0, []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def point(self, target):
        self.target, old, self.open = target, self.open, []
        for s in old:
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            if not self.target:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", int(self.target.rsplit(":", 1)[1])))
            self.open += [near, far]
            for pair in (near, far), (far, near):
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, sink):
        try:
            while data := source.recv(65536):
                time.sleep(max(0, self.slow_until - time.time()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def test():
    w = Workspace()
    js = js_client(w)
    open(os.path.join(js, "ask.mjs"), "w").write(SCRIPT)
    production, staging = ready_index(w, "production", PORT, "--nodes", "3"), ready_index(w, "staging", PORT + 40, "--nodes", "3")
    ours = [cid_of("production %d" % i) for i in range(2000)]
    publish_as(production, "alice", "site", ours)
    publish_as(staging, "bob", "trial", [cid_of("staging %d" % i) for i in range(2000)])
    other = production.find_urls[1] if CONTROL else staging.find_urls[0]

    def run(number, case, kind):
        port = PORT + 80 + 3 * number
        a = Name(port, None if case == "down" else production.find_urls[0])
        b = Name(port + 1, production.find_urls[1] if case == "repointed" else other)
        if kind == "go":
            a.slow_until = time.time() + 1.3 * (case == "slow")
            gateway = start_proxy(w, "gateway", port + 2, "--index", a.url, "--index", b.url, "--records-mib", "16")

            def ask(cid):
                status, body = request(gateway + "/routing/v1/providers/" + cid)
                return ("mixed-indexes" if status == 502 else "HTTP %d" % status) if status != 200 else "found" if json.loads(body)["Providers"] else "nobody"
        else:
            node = subprocess.Popen(["node", "ask.mjs", a.url, b.url], cwd=js, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
            w.children.append(node)
            node.stdout.readline()
            a.slow_until = time.time() + 1.2 * (case == "slow")

            def ask(cid):
                node.stdin.write(cid + "\n")
                return node.stdout.readline().strip()

        first = ask(ours[0])
        if case == "repointed":
            if first != "found":
                raise SetupFailed("the first lookup gave " + first)
            b.point(other)
            a.point(None)
            ask(ours[1])
        a.point(production.find_urls[0])
        start, seen, last = time.time(), collections.Counter(), None
        for cid in ours[2:]:
            answer = ask(cid)
            seen[answer] += 1
            last = time.time() - start if answer == "nobody" else last
            if time.time() - start > 40:
                break
            time.sleep(0.1)
        print('%-9s %s: first %s; then %s; the last "nobody" after %s s' % (case, kind, first, dict(seen), last and round(last)), flush=True)
        return "%s/%s %d of %d" % (case, kind, seen["nobody"], sum(seen.values())), seen["nobody"] + (first == "nobody")

    cases = [(case, kind) for case in ("slow", "down", "repointed") for kind in ("go", "ts")]
    with concurrent.futures.ThreadPoolExecutor(len(cases)) as pool:
        results = list(pool.map(lambda i: run(i, *cases[i]), range(len(cases))))
    return any(n for _, n in results), "acknowledged CIDs that were nobody's: " + ", ".join(text for text, _ in results)


main(test)
