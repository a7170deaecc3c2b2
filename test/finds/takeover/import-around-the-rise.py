#!/usr/bin/env python3
"""During an upgrade from 7273c2bc, `provider import` stops an empty index's lookups and then fails. After one, it undoes an earlier `unlist`.

Trigger: the new command is run while one worker holds the cluster version at 7.
MODE=unlist: a provider is unlisted under version 7, and `import-policy` names it under version 8.
Promise (docs/operations.md): an import can be run at any time, and changes nothing that the operator has decided.
Cause: rules 7 cannot read an automatic order, and the command finds that out only after it has closed the index.
Only rules 8 set Policy.Delisted, and the rise does not take it from the history.
CONTROL=1 gives both commands after the rise. Needs OLD_BIN_7273C2B.
"""

from kit import *
from rolling import *


def test() -> tuple[bool, str]:
    c, chain, content = MixedCluster(os.environ["OLD_BIN_7273C2B"]), Chain(), hashes("films", 5)
    holder = c.workers[-1].name
    c.roll(*c.all_but(holder))

    def rise() -> None:
        if c.status()["rules"] == 7:
            c.roll(holder)
            wait("the rise", lambda: c.status().get("rules", 0) > 7)

    if CONTROL:
        rise()
    chain.ad(b"films", content)
    server = c.serve(chain)
    if os.environ.get("MODE") == "unlist":
        config = c.write("config", json.dumps({"Discovery": {"Policy": {"Allow": False, "Except": [chain.id], "Publish": False}}}))
        c.admin("settings", "set", "open", "false")
        c.admin("provider", "allow", chain.id)
        c.admin("provider", "unlist", chain.id)
        rise()
        c.admin("provider", "import-policy", config)
        code, _ = c.ask_worker("/announce", *json_announce(chain.head, server.multiaddr()))
        return code != 403, "the unlisted provider's announce gets %d" % code
    serve_list(port := c.take_port(), [listed(server)])
    run = c.admin("provider", "import", "http://127.0.0.1:%d" % port, "--earlier", "none", check=False)
    answered = lambda: len(c.try_records(content))
    time.sleep(2)
    return not until(answered, 5), "the import exits with %d, and %d of 5 lookups are answered" % (run.returncode, answered())


main(test)
