"""The host of many publishers has just begun to hang. A sound provider publishes, and its server needs LATE seconds for the entries.

Promise (docs/promises.md, Users are isolated from each other): a failing or hanging publisher delays only its own chain.
Cause: each of the crowd's polls gets a second try, and fetch.secondTries ends the oldest for the newest. That ends the sound provider's
too, before it can answer. Its third try waits in budget.unanswered, behind the crowd's, each of which keeps its place for 10 s.

PROVIDERS hang, and are polled each POLL seconds. The worker has MIB. In the control nobody hangs.
"""

from kit import *

PROVIDERS, POLL, LATE, MIB = (int(os.environ.get(k, v)) for k, v in {"PROVIDERS": 3000, "POLL": 5, "LATE": 2, "MIB": 512}.items())


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "%ds" % POLL])
    gone, chain = Crowd(c), Chain()
    c.workers[0].start(wrap=limited(MIB))
    c.start().await_healthy()
    server = c.serve(chain)
    gone.publish("add", range(PROVIDERS), ads=1, hashes=5)
    chain.ad(b"first", hashes("first", 5))
    c.publish(server)
    time.sleep(2 * POLL)
    if not CONTROL:
        gone.child.send_signal(signal.SIGSTOP)
    time.sleep(POLL * 0.4)
    chain.ad(b"last", hashes("last", 5))
    server.hook = lambda name, _: name == str(chain.entries_of[chain.head]) and time.sleep(LATE)
    began = time.time()
    c.announce(server)
    until(lambda: c.state(chain.head) == "acknowledged", 60)
    took = time.time() - began
    gone.child.kill()
    return took > LATE + 8, "the advertisement whose entries needed %d s took %.1f s" % (LATE, took)


main(test)
