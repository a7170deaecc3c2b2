#!/usr/bin/env python3
"""A stranger with no key stops a closed index's ingestion, past a restart, with one small announce for each of 20 allowed providers.

Each announce adds 32 addresses of the stranger's own server, which answers /head with 64 kB of JSON whose link is in base36.
The worker decodes that in quadratic time before it checks any signature, at every address, in every round. The addresses stay in the
catalog, so it goes on at each poll and after a restart. A provider that the stranger never named announces and waits 10 s, again and again.
The worker has half of the cores to itself. CONTROL=1 serves a link of the same length in base32.
"""

from kit import *

PROVIDERS = int(os.environ.get("PROVIDERS", "20"))


def test():
    cluster = Cluster()
    cores = sorted(os.sched_getaffinity(0))[:4]
    own, rest = cores[: max(len(cores) // 2, 1)], cores[len(cores) // 2 :]
    os.sched_setaffinity(0, rest)
    wrap = ("taskset", "-c", ",".join(map(str, own)))
    start_closed(cluster, wrap=wrap)  # closed, but it may fetch from loopback
    port = cluster["worker-0"].port
    bystander, stranger = RawPublisher(PORT + 38), RawPublisher(PORT + 39)
    named = [RawPublisher(PORT + 40 + i) for i in range(PROVIDERS)]

    def publish(p):
        ad, began = p.advertise([mh(os.urandom(8))]), time.time()
        code = p.announce(port, source="127.0.0.2")[0]
        done = code == 204 and acknowledged(port, ad, 10 - (time.time() - began), source="127.0.0.2")
        return code, done and time.time() - began < 10, time.time() - began

    for p in named + [bystander]:
        allow(cluster, p.key)
        if not publish(p)[1]:
            raise SetupFailed("no acknowledgement before the trigger")
    stranger.blocks["head"] = b'{"head":{"/":"%s"}}' % ((b"b" if CONTROL else b"k") + b"z" * 65000)
    addrs = [http_addr(stranger.port) + varint(481) + lp(b"p%d" % i) for i in range(32)]
    codes = []
    threads = [
        threading.Thread(target=lambda p=p: codes.append(call(port, "PUT", "/announce", announce_body(p.key, p.head, addrs), source="127.0.0.9")[0]))
        for p in named
    ]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    print("the stranger's announces, which are all that it ever sends:", sorted(codes))

    def watch(label, seconds):
        end, results = time.time() + seconds, []
        while time.time() < end:
            time.sleep(2)
            results.append(publish(bystander))
            print(label, "announce %s, acknowledged %s, %.2f s" % results[-1], flush=True)
        print("status:", cluster.admin("status", check=False).stdout.split("\n")[0])
        return results

    results = watch("first run:", 45)
    cluster["worker-0"].kill()
    cluster["worker-0"].start(wrap=wrap)
    time.sleep(3)
    again = watch("restarted:", 30)
    failed, failed_again = (sum(not r[1] for r in rs) for rs in (results, again))
    return (
        failed + failed_again >= 3,
        "%d of %d advertisements of an unrelated provider were not acknowledged in 10 s, and %d of %d after a restart of the worker"
        % (failed, len(results), failed_again, len(again)),
    )


main(test, join_threads=False)
