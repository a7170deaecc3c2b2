"""Readers in processes of their own, and a balancer to put before an index. A reader says "found", "nobody" or "error" for a CID."""

import contextlib
import itertools
import json
import queue
import socket
import subprocess
import threading
import time
from collections.abc import Callable

from clients import *

Reader = Callable[[str], str]

APP = """
import { createInterface } from 'node:readline'
import { Hushdex } from './dist/index.js'
const { asBrowser, apartMs = 0, ...options } = JSON.parse(process.argv[1])
if (asBrowser) {
  options.fetch = (url, init) => {
    const headers = new Headers(init.headers)
    headers.delete('Connection')
    return fetch(url, { ...init, headers })
  }
}
const index = new Hushdex(options)
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms))
const ask = (cid, i) => pause(i * apartMs).then(() => index.find(cid)).then((r) => (r.length ? 'found' : 'nobody'), () => 'error')
console.log('ready')
for await (const line of createInterface(process.stdin)) console.log((await Promise.all(line.split(' ').map(ask))).join(' '))
"""


def app(w: Workspace, js: str, options: dict[str, object]) -> Reader:
    """Starts the TypeScript client, which looks up a line's CIDs side by side, apartMs apart. With asBrowser, it cannot close connections."""
    argv = ["node", "--input-type=module", "--eval", APP, json.dumps(options)]
    node = subprocess.Popen(argv, cwd=js, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    w.children.append(node)
    node.stdout.readline()

    def ask(cids: str) -> str:
        node.stdin.write(cids + "\n")
        return node.stdout.readline().strip()

    return ask


def gateway(w: Workspace, port: int, *flags: str) -> Reader:
    url = start_proxy(w, "gateway", port, *flags)

    def ask(cid: str) -> str:
        status, body = request(url + "/routing/v1/providers/" + cid, timeout=70)
        return "error" if status != 200 else "found" if json.loads(body)["Providers"] else "nobody"

    return ask


class Balancer:
    """A balancer of TCP. What it passes on, in either direction, takes delay seconds."""

    delay = 0.0

    def __init__(self, port: int, *urls: str) -> None:
        self.url, self.listener, self.open = "http://127.0.0.1:%d" % port, socket.create_server(("127.0.0.1", port)), []
        self.lead_to(*urls)
        threading.Thread(target=self.serve, daemon=True).start()

    def lead_to(self, *urls: str) -> None:
        """Ends all connections, and gives new ones to the URLs in turn. With none, it closes them."""
        self.give_new_connections_to(*urls)
        while self.open:
            with contextlib.suppress(OSError):
                self.open.pop().shutdown(socket.SHUT_RDWR)

    def give_new_connections_to(self, *urls: str) -> None:
        self.ports = itertools.cycle(int(url.rsplit(":", 1)[1]) for url in urls)

    def serve(self) -> None:
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", next(self.ports)))
            except (StopIteration, OSError):
                near.close()
                continue
            self.open += [near, far]
            for ends in (near, far), (far, near):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source: socket.socket, to: socket.socket) -> None:
        parts = queue.SimpleQueue()
        threading.Thread(target=self.deliver, args=(parts, to), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                parts.put((time.time() + self.delay, data))
        parts.put(None)

    def deliver(self, parts: queue.SimpleQueue, to: socket.socket) -> None:
        with contextlib.suppress(OSError):
            for due, data in iter(parts.get, None):
                time.sleep(max(0, due - time.time()))
                to.sendall(data)
            to.shutdown(socket.SHUT_WR)
