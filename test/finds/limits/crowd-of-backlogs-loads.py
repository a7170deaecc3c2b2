"""A worker loads a crowd of backlogs to the end, while a quiet provider goes on publishing. It prints the time and the peak of memory.

Promises: docs/ingestion.md, Limits, and docs/promises.md (users are isolated from each other).
CHAINS providers have ADS advertisements of HASHES hashes each. The worker has MIB, or no limit with 0. BATCHES=0 is for stock publishers.
The bug shows if the worker is killed, an answer is wrong, the load does not end, or the quiet provider waits for 10 s.
"""

from kit import *

CHAINS, ADS, HASHES, MIB, BATCHES = (int(os.environ.get(k, v)) for k, v in {"CHAINS": 420, "ADS": 500, "HASHES": 5, "MIB": 1024, "BATCHES": 1}.items())


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    worker, crowd, who, quiet = c.workers[0], Crowd(c, batches=bool(BATCHES)), range(CHAINS), range(CHAINS, CHAINS + 1)
    worker.start(wrap=limited(MIB) if MIB else [])
    c.start().await_healthy()
    crowd.do("add", who, ads=ADS, hashes=HASHES, context="upload-")
    began, peak, entries, waits, loaded = time.time(), 0, 0, [], False
    crowd.announce(who)
    while worker.running() and not loaded and time.time() - began < 500:
        asked = time.time()
        crowd.do("add", quiet, ads=1, hashes=0, first=len(waits), context="quiet-")
        crowd.announce(quiet)
        until(lambda: not worker.running() or crowd.acknowledged(quiet), 60, 0.05)
        waits.append(time.time() - asked)
        time.sleep(0.3)
        peak, entries = max(peak, worker.mib()), c.worker_json("/stats").get("EntriesCount", entries)
        loaded = entries > 0.98 * CHAINS * ADS * HASHES and crowd.acknowledged(who)  # The count is an estimate.
    took, answers = time.time() - began, crowd.check(who) if loaded else {}
    seen = "%d entries in %.1f s, with a peak of %d MiB. The quiet provider waited %.1f s, and at most %.1f. Answers: %s"
    return set(answers) != {"right"} or max(waits) > 10, seen % (entries, took, peak, sorted(waits)[len(waits) // 2], max(waits), answers)


main(test)
