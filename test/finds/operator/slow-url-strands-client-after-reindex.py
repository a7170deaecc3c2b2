#!/usr/bin/env python3
"""After a reindex, a running TypeScript client fails every lookup for good, if one of its two URLs is slow (R5, O9, a863957).

Both URLs are proxies to the same healthy index. The second adds 300 ms, and the readers' timeout is 1 s. A client that is moving to
another cluster gives each URL a quarter of its timeout, and never the longer try that a new reader makes. Gateways recover.
CONTROL=1 leaves the delay out."""

from clients import *
import collections
import socket


JS = """
import { Hushdex } from './dist/index.js'
import { createInterface } from 'node:readline'
const client = new Hushdex({ index: process.argv.slice(2), timeout: 1000 })
for await (const cid of createInterface({ input: process.stdin }))
  console.log(await client.find(cid).then((r) => (r.length ? 'found' : 'nobody'), (e) => e.code ?? String(e)))
"""


def proxy(port, target, delay):
    def pipe(a, b, delay):
        try:
            while data := a.recv(65536):
                time.sleep(delay)
                b.sendall(data)
        except OSError:
            pass
        for s in a, b:
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def serve(listener):
        while True:
            a = listener.accept()[0]
            try:
                b = socket.create_connection(("127.0.0.1", int(target.rsplit(":", 1)[1])))
            except OSError:
                a.close()
                continue
            for args in (a, b, delay), (b, a, 0):
                threading.Thread(target=pipe, args=args, daemon=True).start()

    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()
    return "http://127.0.0.1:%d" % port


def test():
    c = Cluster().plan().start().await_healthy()
    there = hashes("a", 100)
    Publisher(c, "alice").publish("site", there)
    urls = [proxy(c.take_port(), c.nodes[0].url, 0), proxy(c.take_port(), c.nodes[1].url, 0 if CONTROL else 0.3)]
    w = Workspace()
    try:
        folder = js_client(w)
        open(folder + "/ask.mjs", "w").write(JS)
        js = subprocess.Popen(["node", "ask.mjs", *urls], cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        c.children.append(js)

        def gateway():
            return start_proxy(w, "gateway", c.take_port(), "--index", urls[0], "--index", urls[1], "--timeout", "1s", "--records-mib", "8")

        def ask(url, n):
            seen = collections.Counter()
            for cid in cids_of(there[:n]):
                if url:
                    status, body = fetch(url + "/routing/v1/providers/" + cid)
                    seen["HTTP %d" % status if status != 200 else "found" if json.loads(body)["Providers"] else "nobody"] += 1
                else:
                    js.stdin.write(cid + "\n")
                    seen[js.stdout.readline().strip()] += 1
                time.sleep(0.2)
            return dict(seen)

        old = gateway()
        ask(old, 3), ask(None, 3)
        if (before := [ask(old, 15), ask(None, 15)]) != [{"found": 15}] * 2:
            raise SetupFailed("before the reindex: %s" % before)
        c.admin("catalog", "backup", c.path("backup"))
        c.restore(c.path("backup"), "--reindex", "--same-index", "--keep", c.orders())
        if not c.open():
            raise SetupFailed("the index did not open")
        c.await_healthy()
        ask(old, 40), ask(None, 40)
        after = [ask(old, 20), ask(None, 20)]
        say(fetch(old + "/routing/v1/providers/" + cids_of(there)[0])[1][:200])
        fresh = ask(gateway(), 20)
    finally:
        w.close()
    if fresh != {"found": 20}:
        raise SetupFailed("a new gateway: %s" % fresh)
    return after != [fresh] * 2, "well after the reindex: the running gateway %s, the TypeScript client %s, a new gateway %s" % (*after, fresh)


main(test)
