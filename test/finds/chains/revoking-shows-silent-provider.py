"""Revoking the publisher of a provider that is hidden for silence brings the provider back into answers, for good.

Trigger: `hide-after`, and a provider whose only chain is a host's. The host goes away, and the provider is hidden. The operator then runs
`provider revoke-publisher` for the dead host. MODE=moved: the provider had a chain of its own first, which `delete-after` has given up.
Promise: docs/ingestion.md, "Silent providers": `--hide-after` leaves it out of answers until a publisher responds.
Cause: presence.Review (ledger/presence/presence.go) hides only if the best presence of the permitted publishers is exactly Silent.
Without the host that is Unheard or Gone, so Review shows the provider, and no later step of any chain reviews it again.
The control revokes nothing.
"""

from rig import *

MOVED = os.environ.get("MODE") == "moved"


def test() -> tuple[bool, str]:
    c = Cluster().plan(worker_flags=["--open", "--poll", "1s"]).start().await_healthy()
    own, host, other, content = Chain(), Chain(), Chain(), hashes("site", 10)
    c.admin("settings", "set", "hide-after", "3s")
    other.ad(b"other", hashes("other", 1))
    c.publish(c.serve(other))
    c.admin("provider", "allow-publisher", own.id, host.id)
    if MOVED:
        own.ad(b"early", hashes("early", 1))
        c.publish(first := c.serve(own))
    host.ad(b"site", content, provider=own.id)
    c.publish(server := c.serve(host))
    if MOVED:
        c.admin("settings", "set", "delete-after", "15s")
        first.stop()
        wait("the first publisher to be given up", lambda: not c.chain_status(own), 60, 0.5)
    if c.found(content, own.id) != 10:
        raise SetupFailed("the content is not found")
    server.stop()
    wait("the provider to be hidden", lambda: not c.found(content, own.id), 30, 0.2)

    if not CONTROL:
        c.admin("provider", "revoke-publisher", own.id, host.id)
    time.sleep(25)
    found = c.found(content, own.id)
    say(c.admin("status", check=False, quiet=True).text)
    return found, "25 s later, with no publisher answering, %d of 10 hashes are found, and /providers/ID gives %d" % (found, c.ask_worker("/providers/" + own.id)[0])


main(test)
