#!/usr/bin/env python3
"""Shows that a folder which was backed up during a --replace does that replacement again, and withdraws what was acknowledged since (C1, I25).

The backup is made in the first stage, and the run goes on to its end. Later runs publish more. Then the folder is restored, and
`publish` runs without --context, as a `--serve` does at boot. It prints "What the other chain published stays listed", and exits 0.
  add      content that was added to the context later is gone
  remove   the context was removed later, and is back
MODE=more: the run adds to the context. CONTROL=1 makes the backup just after the --replace. CASES picks some.
"""

import os
import shutil
import signal
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    for case in os.environ.get("CASES", "add,remove").split(","):
        old, new, later = cids(case + "old", 100, "-"), cids(case + "new", 200000, "-"), cids(case + "later", 100, "-")
        reach = ["--listen", "127.0.0.1:%d" % (PORT + 30), "--timeout", "60s"]
        provider = provider_of(run_publish(index, case, "--context", "site", "--addr", ADDR, *old, *reach))

        def head():
            return open(w.path(case, "v1", provider, "head")).read()

        before = head()
        run = w.background([HUSHDEX, *publish_argv(index, case, "--context", "site", "--replace", "--file", w.write("new", new), *reach)])
        require(until(lambda: head() != before, 60, 0.002), "no first stage")
        if not CONTROL:
            run.send_signal(signal.SIGSTOP)  # the copy is then a snapshot
            shutil.copytree(w.path(case), w.path("backup-" + case))
            run.send_signal(signal.SIGCONT)
        require(run.wait() == 0, "the replacement failed")
        if CONTROL:
            shutil.copytree(w.path(case), w.path("backup-" + case))
        run_publish(index, case, "--context", "site", *(later if case == "add" else ["--remove"]), *reach)

        def wrong():
            return count_absent(index, later) if case == "add" else 100 - count_absent(index, new[:100])

        require(wrong() == 0, "wrong before the restore")
        r = run_publish(index, "backup-" + case, *reach, *(["--context", "site", cid_of("more")] if os.environ.get("MODE") == "more" else []), check=False)
        print("\n".join(line[:200] for line in r.stderr.splitlines()))
        print("%s: the run exits %d, and %d of 100 hashes are %s" % (case, r.returncode, wrong(), "gone" if case == "add" else "back"))
        if wrong():
            shown.append(case)
    return bool(shown), "a run that asked for no change undid acknowledged ones, in: " + ", ".join(shown) if shown else "nothing was undone"


main(scenario)
