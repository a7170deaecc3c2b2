#!/usr/bin/env python3
"""Behind a balancer of TCP with two indexes, a relay and the TypeScript client say "nobody has it" again 30 s after they have seen both.

Only the first index has the content. The readers are made to meet both, and then keep their connections, which lead to the second.
Later the balancer is mended, and they must recover. CONTROL=1 leaves the second index out. Needs node 20."""

import contextlib
import itertools
import socket
import threading

from common import *

READER = """
import { createInterface } from 'node:readline'
import { Hushdex } from './dist/index.js'
const index = new Hushdex({ [process.argv[2]]: process.argv[3] })
for await (const cid of createInterface(process.stdin)) console.log(await index.find(cid).then((r) => (r.length ? 'found' : 'nobody'), () => 'error'))
"""


class Balancer:
    def __init__(self, port):
        self.url, self.listener, self.open = "http://127.0.0.1:%d" % port, socket.create_server(("127.0.0.1", port)), []
        threading.Thread(target=self.serve, daemon=True).start()

    def lead_to(self, *urls):
        """Ends all connections, and gives new ones to the URLs in turn."""
        self.ports = itertools.cycle(int(url.rsplit(":", 1)[1]) for url in urls)
        while self.open:
            with contextlib.suppress(OSError):
                self.open.pop().shutdown(socket.SHUT_RDWR)

    def serve(self):
        while True:
            near = self.listener.accept()[0]
            far = socket.create_connection(("127.0.0.1", next(self.ports)))
            self.open += [near, far]
            for ends in (near, far), (far, near):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, to):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                to.sendall(data)
            to.shutdown(socket.SHUT_WR)


def test(w):
    js, cid = w.js_client(), cid_of("content")
    open(js + "/reader.mjs", "w").write(READER)
    right, other = w.up("right", PORT, "--nodes", "3"), w.up("other", PORT + 100, "--nodes", "3")
    right.publish("alice", "site", [cid])
    a, b = right.find[0], (right if CONTROL else other).find[0]
    balancers = [Balancer(PORT + 81), Balancer(PORT + 82)]

    def lead_to(*urls):
        for balancer in balancers:
            balancer.lead_to(*urls)

    lead_to(a)
    readers = {}
    for way, url in ("index", balancers[0].url), ("relay", w.serve("relay", PORT + 80, "--index", balancers[1].url)):
        readers[way] = subprocess.Popen(["node", "reader.mjs", way, url], cwd=js, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        w.children.append(readers[way])

    def ask():
        time.sleep(0.5)
        return {way: reader.stdin.write(cid + "\n") and reader.stdout.readline().strip() for way, reader in readers.items()}

    if set(ask().values()) != {"found"}:
        raise SetupFailed("the index does not serve")
    for first in b, a:
        lead_to(first)
        ask()
    lead_to(*[b] * 6, a, a)
    wrong = sorted({way for _ in range(90) for way, got in ask().items() if got == "nobody"})
    lead_to(a)
    recovered = any(set(ask().values()) == {"found"} for _ in range(90))
    return bool(wrong) or not recovered, 'said "nobody" in 45 s: %s; recovered once mended: %s' % (wrong, recovered)


main(test)
