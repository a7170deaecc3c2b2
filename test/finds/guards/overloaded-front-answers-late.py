#!/usr/bin/env python3
"""An overloaded front must give every lookup its answer or an explicit error within 4.5 s.

Trigger: 8,000 apps send a one-core front several times what it can answer. BATCH is the lookups in a request, and PAUSE an app's mean wait after each.
It needs go and four cores. CONTROL=1 sends few enough lookups.
"""

import collections
import resource

from kit import *


def test() -> tuple[bool, str]:
    cluster = Cluster()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[1:])
    start_closed(cluster)
    cluster.add("front", ["--cache-mib", "32"], "front").start(wrap=("taskset", "-c", str(cores[0])))
    cluster.await_ready()
    worker, provider = cluster["worker-0"].port, RawPublisher(PORT + 30)
    allow(cluster, provider.key)
    for _ in range(8):
        ad = provider.advertise([mh(os.urandom(8)) for _ in range(10000)])
    provider.announce(worker)
    if not acknowledged(worker, ad, 30):
        raise SetupFailed("the content was not ingested")
    apps = os.path.join(os.environ["TMPDIR"], "apps")
    subprocess.run(["go", "build", "-o", apps, os.path.join(os.path.dirname(os.path.abspath(__file__)), "apps", "main.go")], check=True)
    flags = ["-apps", "8000", "-batch", os.environ.get("BATCH", "16"), "-pause", "20s" if CONTROL else os.environ.get("PAUSE", "20ms")]
    lines = subprocess.run(["timeout", "25", apps, *flags, "127.0.0.1:%d" % cluster["front"].port], stdout=subprocess.PIPE).stdout.splitlines()
    counts = sum((collections.Counter(json.loads(line)) for line in lines), collections.Counter())
    if not CONTROL and not counts["429"]:
        raise SetupFailed("there was no overload: %s" % dict(counts))
    return bool(counts["0"] or counts["-1"]), "%d requests took over 4.5 s, and %d connections failed; statuses: %s" % (counts["-1"], counts["0"], dict(counts))


main(test, join_threads=False)
