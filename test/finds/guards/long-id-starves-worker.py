#!/usr/bin/env python3
"""One address shuts a worker's listener to others, and stops its ingestion, with GETs of /providers/<8,000 characters>.

Decoding that base58 takes about 18 ms, the queue charges 30 microseconds for it, and it runs on a goroutine outside the queue.
Meanwhile an allowed provider at another address announces a small advertisement each second, and waits 10 s for each acknowledgement.
The worker has half of the cores to itself. CONTROL=1 sends the same flood with an ID of the same length that is not base58.
"""

import multiprocessing
import selectors
from kit import *

CONNECTIONS, SECONDS = int(os.environ.get("CONNECTIONS", "900")), 60


def flood(port, until_time, answered):
    request = b"GET /providers/%s HTTP/1.1\r\nHost: index\r\n\r\n" % ((b"!" if CONTROL else b"1") + b"z" * 8000)
    waiting = selectors.DefaultSelector()
    for _ in range(CONNECTIONS):
        s = socket.create_connection(("127.0.0.1", port), source_address=("127.0.0.9", 0))
        waiting.register(s, selectors.EVENT_READ)
    time.sleep(1)
    for key in list(waiting.get_map().values()):
        key.fileobj.sendall(request)
    while time.time() < until_time:
        for key, _ in waiting.select(0.2):
            try:
                if not key.fileobj.recv(65536):
                    raise OSError()
                answered.value += 1
                key.fileobj.sendall(request)
            except OSError:
                waiting.unregister(key.fileobj)


def test():
    cluster = Cluster()
    cores = sorted(os.sched_getaffinity(0))[:4]
    own, rest = cores[: max(len(cores) // 2, 1)], cores[len(cores) // 2 :]
    os.sched_setaffinity(0, rest)
    start_closed(cluster, wrap=("taskset", "-c", ",".join(map(str, own))))
    port, honest = cluster["worker-0"].port, RawPublisher(PORT + 30)
    allow(cluster, honest.key)

    def one():
        ad, began = honest.advertise([mh(os.urandom(8))]), time.time()
        code = honest.announce(port, source="127.0.0.2")[0]
        done = code == 204 and acknowledged(port, ad, 10 - (time.time() - began), source="127.0.0.2")
        return code, done and time.time() - began < 10, time.time() - began

    if not one()[1]:
        raise SetupFailed("no acknowledgement without the flood")
    end, answered = time.time() + SECONDS, multiprocessing.Value("l", 0)
    flooder = multiprocessing.get_context("fork").Process(target=flood, args=(port, end, answered), daemon=True)
    flooder.start()
    try:
        time.sleep(3)
        results = []
        while time.time() < end - 10:
            results.append(one())
            print("announce %s, acknowledged %s, %.2f s" % results[-1], flush=True)
            time.sleep(1)
        print("status:", cluster.admin("status", check=False).stdout.split("\n")[0])
    finally:
        flooder.kill()
    failed = sum(not r[1] for r in results)
    return failed >= 2, "%d of %d advertisements of another address were not acknowledged in 10 s (longest %.2f s), under %d requests a second" % (
        failed,
        len(results),
        max(r[2] for r in results),
        answered.value / (time.time() - end + SECONDS),
    )


main(test, join_threads=False)
