"""The host of many publishers hangs. A sound provider goes on publishing, and once its server needs 1.5 s for some entries.

Promise (docs/promises.md, Users are isolated from each other): a failing or hanging publisher delays only its own chain.
Cause: fetch.(*candidate).get gives a first try a second, and then marks the address as unanswered. The second try waits in budget.unanswered,
behind the polls of all publishers that hang, each of which keeps its place for 10 s. That wait is no part of any time-out.

PROVIDERS hang, and are polled each POLL seconds. The worker has MIB. In the control nobody hangs.
"""

from kit import *

PROVIDERS, POLL, MIB = (int(os.environ.get(k, v)) for k, v in {"PROVIDERS": 5000, "POLL": 5, "MIB": 1024}.items())


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "%ds" % POLL])
    worker, gone, chain = c.workers[0], Crowd(c), Chain()
    worker.start(wrap=limited(MIB))
    c.start().await_healthy()
    server = c.serve(chain)
    gone.publish("add", range(PROVIDERS), ads=1, hashes=5)
    if not CONTROL:
        gone.child.send_signal(signal.SIGSTOP)
    waits, end = [], time.time() + POLL + 25
    while (began := time.time()) < end:
        chain.ad(b"%f" % began, hashes(str(began), 5))
        c.announce(server)
        until(lambda: c.state(chain.head) == "acknowledged", 60)
        waits.append(time.time() - began)
        time.sleep(1)
    chain.ad(b"last", hashes("last", 5))
    server.hook = lambda name, _: name == str(chain.entries_of[chain.head]) and time.sleep(1.5)
    c.announce(server)
    until(lambda: c.state(chain.head) == "acknowledged", 60)
    took = time.time() - began
    gone.child.kill()
    seen = "the sound provider's advertisements took up to %.1f s, and the one whose entries needed 1.5 s took %.1f s. The worker's peak is %d MiB"
    return max(*waits, took) > 6, seen % (max(waits), took, worker.mib())


main(test)
