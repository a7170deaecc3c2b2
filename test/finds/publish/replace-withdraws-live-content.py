#!/usr/bin/env python3
"""Shows that `publish --replace` withdraws the content that was to stay (I24).

The index gives up the temporary context ("superseded") when it passes a quota, or when its entries fail
for 2 s. It then applies the removal, and the new entries meet the same obstacle. Four triggers:
  fits     the new content fits the quota once but not twice: the run exits 0, and readers are told "nobody has it" meanwhile
  too-big  the new content is past the quota: the run fails, and the old content is gone for as long as that lasts
  proxy    no quota; a proxy before the publisher cuts large answers short for 20 s, and passes small ones
  twice    no quota and no errors; over a link of 100 kB/s a run is cut short, and its rerun too, within one chunk
CONTROL=1 leaves out the quota, the cuts and the slowness. CASES picks some of the four.
"""

import os
import socket
import threading
import time
from kit import *


class Watch:
    """Looks up content that is in both the old and the new list, over and over."""

    def __init__(self, index, names):
        self.rounds, self.bad, self.worst, self.first, self.last, self.on = 0, 0, 0, None, None, True
        self.thread = threading.Thread(target=self.watch, args=(index, names))
        self.thread.start()

    def watch(self, index, names):
        while self.on:
            n = count_absent(index, names)
            self.rounds += 1
            if n:
                self.bad, self.worst, self.first, self.last = self.bad + 1, max(self.worst, n), self.first or time.time(), time.time()

    def end(self):
        self.on = False
        self.thread.join()
        return "%d of %d looks missed content that stays (at worst %d of 100), over %.1f s" % (
            self.bad,
            self.rounds,
            self.worst,
            self.last - self.first if self.bad else 0,
        )


def slow_link(outer, inner, slow, stopped):
    def pump(source, sink):
        try:
            # What loopback's large buffers hold of an ended run would not have crossed a slow link.
            while (data := source.recv(16384)) and not stopped.is_set():
                time.sleep(len(data) / 100000 if slow.is_set() else 0)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            sink.close()

    def accept(listener):
        while True:
            near, far = listener.accept()[0], socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
            if far.connect_ex(("127.0.0.1", inner)):
                near.close()
                continue
            for pair in ((near, far), (far, near)):
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", outer)),), daemon=True).start()


def cut_twice(w, index):
    inner, outer, slow, old = PORT + 32, PORT + 33, threading.Event(), cids("twice", 1000, "-")
    stopped = threading.Event()
    slow_link(outer, inner, slow, stopped)
    reach = ["--listen", "127.0.0.1:%d" % inner, "--url", "http://127.0.0.1:%d" % outer]
    run_publish(index, "twice", "--context", "site", "--addr", ADDR, *old, *reach)
    if not CONTROL:
        slow.set()
    for args in (["--context", "site", "--replace", "--file", w.write("new", old + cids("more", 16384 * 3 - 1000, "-"))], []):
        r = run_publish(index, "twice", *args, *reach, "--timeout", "3s", check=False)
        stopped.set()
        time.sleep(8)
        stopped.clear()
        lost = count_absent(index, old)
        print("twice: publish exits %d; afterwards %d of 1000 are absent" % (r.returncode, lost))
    return lost > 0


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    for case in os.environ.get("CASES", "fits,too-big,proxy,twice").split(","):
        if case == "twice":
            shown += [case] * cut_twice(w, index)
            continue
        old = cids(case, 400000 if case == "fits" else 5000, "-")
        new = old + cids(case + "-new", 4000 if case == "too-big" else 10, "-")
        stays, reach, cutting = old[:: len(old) // 100], [], threading.Event()
        if case == "proxy":
            inner, outer = PORT + 30, PORT + 31
            reach = ["--listen", "127.0.0.1:%d" % inner, "--url", "http://127.0.0.1:%d" % outer]

            def forward(request):
                try:
                    status, body = http_call("http://127.0.0.1:%d%s" % (inner, request.path))
                except OSError:
                    status, body = 502, b""
                if cutting.is_set() and len(body) > 65536:
                    request.reply(status, body[:65536], {"Content-Length": len(body)})
                    request.close_connection = True
                else:
                    request.reply(status, body)

            serve_gets(outer, forward)
        first = run_publish(index, case, "--context", "site", "--addr", ADDR, "--file", w.write("old", old), *reach)
        require(count_absent(index, stays) == 0, "the first run does not show")
        if not CONTROL and case == "proxy":
            cutting.set()
            threading.Timer(20, cutting.clear).start()
        elif not CONTROL:
            r = index.admin("provider", "quota", provider_of(first), "--hashes", str(len(old) * 3 // 2), check=False)
            require(r.returncode == 0, r.stderr)
        watch = Watch(index, stays)
        r = run_publish(
            index,
            case,
            "--context",
            "site",
            "--replace",
            "--file",
            w.write("new", new),
            "--timeout",
            "60s" if case != "too-big" else "15s",
            *reach,
            check=False,
        )
        seen = watch.end()
        print("%s: publish exits %d; %s; afterwards %d of 100 are absent" % (case, r.returncode, seen, count_absent(index, stays)))
        if watch.bad:
            shown.append(case)
    return bool(shown), "--replace withdrew content that stays, in: " + ", ".join(shown) if shown else "content that stays was found throughout"


main(scenario)
