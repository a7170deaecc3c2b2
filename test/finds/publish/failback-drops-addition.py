#!/usr/bin/env python3
"""A folder from during a replacement is restored after another copy has added to the context. `publish` drops that addition, and exits 0.

Trigger: a provider's machine dies in the first stage of a replacement. A standby goes on from last night's backup, and adds to the same context.
The first machine then comes back, and runs `hushdex publish` with no change, as `--serve` does.
Promise (P7, B1): if a restored copy "was taken during a replacement that it cannot safely finish, `publish` says what to restore, replace or remove".
Cause: publisher/lacking.go, safeStage, looks for a lost branch's additions only in the temporary context. A branch that began before
the replacement adds to the target alone.
The control's standby has a backup from during the replacement.
"""

from kit import *


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    old, new, added = cids("old", 3), cids("new", 3), cids("added", 3)
    run_publish(c, "main", "--addr", ADDR, "--context", "site", *old)
    if not CONTROL:
        shutil.copytree(c.path("main"), c.path("standby"))
    dying = c.background([HUSHDEX, *publish_argv(c, "main", "--context", "site", "--replace", *new)], "dying.log")
    provider = os.listdir(c.path("main", "v1"))[0]
    wait("the first stage", lambda: len(c.worker_json("/providers/%s/contexts" % provider)["Contexts"]) == 2, 20, 0.002)
    dying.kill()
    time.sleep(2)
    require(count_absent(c, old + new) == 0, "the replacement got past its first stage")
    if CONTROL:
        shutil.copytree(c.path("main"), c.path("standby"))
    run_publish(c, "standby", "--context", "site", *added)
    require(count_absent(c, added) == 0, "the addition is not listed")
    back = run_publish(c, "main", "--timeout", "30s", check=False)
    lost = count_absent(c, added)
    return lost > 0, "publish exits %d, and %d of 3 acknowledged hashes are gone" % (back.returncode, lost)


main(test)
