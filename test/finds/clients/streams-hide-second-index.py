#!/usr/bin/env python3
# Shows that a gateway (the Go client) whose one URL is a TCP balancer with two indexes behind it goes on saying "nobody has it" for
# acknowledged content, although it has seen the URL answer for both in turn: what a WebSocket's opening says is not counted.
# The balancer gives connections to staging and production in turn. One reader asks, a lookup at a time. Answers count only from 2 s after
# the gateway has been sent staging's mark, production's, and staging's again. If it is never sent the third mark, they count from 2 s
# after the second. CONTROL=1 has two nodes of production behind the balancer.
from clients import *
import collections
import itertools
import socket
import threading

SECONDS = int(os.environ.get("SECONDS", "40"))


class Balancer:
    """Passes bytes unchanged, and notes the index that each connection's first response names."""

    def __init__(self, port, urls):
        self.url, self.turns, self.marks = "http://127.0.0.1:%d" % port, itertools.cycle(urls), []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            far = socket.create_connection(("127.0.0.1", int(next(self.turns).rsplit(":", 1)[1])))
            for ends in (near, far, False), (far, near, True):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, note):
        try:
            while data := source.recv(65536):
                if note and (mark := re.search(rb"(?i)hushdex-cluster: (\S+)", data)):
                    note = self.marks.append((time.time(), data[9:12].decode(), mark[1].decode()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def changed_at(self, nth):
        changes = [next(same)[0] for _, same in itertools.groupby(list(self.marks), lambda m: m[2])]
        return changes[nth] if len(changes) > nth else None


def test():
    w = Workspace()
    production, staging = ready_index(w, "production", PORT, "--nodes", "3"), ready_index(w, "staging", PORT + 40, "--nodes", "3")
    ours = [cid_of("production %d" % i) for i in range(20000)]
    publish_as(production, "alice", "site", ours)
    publish_as(staging, "bob", "trial", [cid_of("staging %d" % i) for i in range(20000)])
    balancer = Balancer(PORT + 80, [production.find_urls[1] if CONTROL else staging.find_urls[0], production.find_urls[0]])
    gateway = start_proxy(w, "gateway", PORT + 81, "--index", balancer.url)
    start, seen, since_second, last = time.time(), collections.Counter(), collections.Counter(), 0
    for cid in itertools.cycle(ours):
        began, back = time.time(), start if CONTROL else balancer.changed_at(2)
        status, body = request(gateway + "/routing/v1/providers/" + cid)
        answer = "HTTP %d" % status if status != 200 else "found" if json.loads(body)["Providers"] else "nobody"
        if (second := balancer.changed_at(1)) and began > second + 2:
            since_second[answer] += 1
        if back and began > back + 2:
            seen[answer] += 1
            last = began - back if answer == "nobody" else last
        if began > start + SECONDS:
            break
        time.sleep(float(os.environ.get("PAUSE", "0.005")))
    print("connections' first responses:", [(round(at - start, 1), status, mark[:4]) for at, status, mark in balancer.marks][:30])
    if since_second and not balancer.changed_at(2):
        return since_second["nobody"] > 0, "the gateway never went back, and after the second index gave %s" % dict(since_second)
    if not seen:
        raise SetupFailed("the URL never went back to an index")
    return seen["nobody"] > 0, 'after the URL went back: %s; the last "nobody" %.0f s after' % (dict(seen), last)


main(test)
