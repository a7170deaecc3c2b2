"""A crowd has backlogs. A quiet provider publishes a burst that ends with a removal, and its server needs some seconds for one chunk.

Promise (docs/promises.md, Users are isolated from each other): one provider's backlog does not hold up another's advertisements.
Cause: after a second of limits.Stall, apply.(*builder).awaitPublisher drops the request and ends the round. The chain then has rank 1, so
limits.(*Claim).Take puts it behind every chain of rank 0, later ones too, and keeps it out of the reserved quarter. A stall falls only when a
batch is applied, which needs the memory. So the chain waits until no prompt chain does.

CHAINS publishers have ADS advertisements each. The chunk takes LATE seconds. In the control it comes at once.
"""

from kit import *

CHAINS, ADS, LATE, MIB = (int(os.environ.get(k, v)) for k, v in {"CHAINS": 200, "ADS": 1500, "LATE": 2, "MIB": 512}.items())


def test() -> tuple[bool, str]:
    c = Cluster().plan()
    worker, crowd, chain, who = c.workers[0], Crowd(c), Chain(), range(CHAINS)
    worker.start(wrap=limited(MIB) if MIB else ())
    c.start().await_healthy()
    server, withdrawn = c.serve(chain), hashes("withdrawn", 5)
    chain.ad(b"withdrawn", withdrawn)
    c.publish(server)
    server.frozen_head = chain.signed_head()
    burst = [chain.ad(b"%d" % i, hashes(str(i), 5)) for i in range(60)]
    chain.ad(b"withdrawn", remove=True)
    late = [] if CONTROL else [str(chain.entries_of[burst[3]])]
    server.hook = lambda name, _: name in late and time.sleep(LATE)
    crowd.do("add", who, ads=ADS, hashes=5)
    crowd.announce(who)
    waiting = lambda: worker.metric("hushdex_ingest_chains_awaiting_memory")
    until(lambda: (waiting() or 0) > CHAINS / 2, 25, 0.2)
    server.frozen_head, began, before = None, time.time(), waiting()
    c.announce(server)
    until(lambda: c.state(chain.head) == "acknowledged", 60, 0.2)
    took = time.time() - began
    seen = "the burst is %s after %.1f s, and %d withdrawn hashes are found; %s chains waited for memory before it, and %s after; the crowd's heads are %s"
    return took > 15, seen % (c.state(chain.head), took, c.found(withdrawn, chain.id), before, waiting(), crowd.states(who))


main(test)
