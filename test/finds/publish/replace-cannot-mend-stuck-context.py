#!/usr/bin/env python3
"""Shows that `publish --replace` never finishes when the index waits at the old content of that same context (I10, I22, I24).

The first stage is appended behind the stuck advertisement, and the removal that would supersede that one now waits for the first stage.
  quota    an addition by mistake passes the quota; the replacement is small, and fits many times
  missing  the folder has lost a block of entries, and the operator resets the provider; publish itself advises "--replace the context"
The run fails, the old content is not withdrawn, and nothing that the provider publishes later gets through. 202b94c finishes the first case.
CONTROL=1 leaves out the quota and the loss. CASES picks some.
"""

import glob
import os
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    for case in os.environ.get("CASES", "quota,missing").split(","):
        old, new, other = cids(case + "old", 100, "-"), cids(case + "new", 100, "-"), cids(case + "other", 1, "-")
        reach = ["--listen", "127.0.0.1:%d" % (PORT + 30), "--timeout", "15s"]
        provider = provider_of(run_publish(index, case, "--context", "site", "--addr", ADDR, *old, *reach))
        if case == "quota":
            if not CONTROL:
                require(index.admin("provider", "quota", provider, "--hashes", "1000", check=False).returncode == 0, "no quota")
            r = run_publish(index, case, "--context", "site", "--file", w.write("mistake", cids("mistake", 5000, "-")), *reach[:3], "4s", check=False)
            require(CONTROL or r.returncode == 2, "the addition was not stopped")
        else:
            if not CONTROL:
                os.remove(*glob.glob(w.path(case, "v1", provider, "bafy*")))
            serve = w.background([HUSHDEX, *publish_argv(index, case, "--serve", *reach)], "serve.log")
            until(lambda: any(s in open(w.path("serve.log")).read() for s in ("lacks", "Acknowledged")), 20)
            print(open(w.path("serve.log")).read())
            index.admin("provider", "reset", provider, check=False)
            serve.terminate()
            serve.wait()
        r = run_publish(index, case, "--context", "site", "--replace", *new, *reach, check=False)
        later = run_publish(index, case, "--context", "other", *other, *reach, check=False)
        print(case, r.stderr, first_worker_json(index, "/sync/status/" + provider))
        print(
            "%s: --replace exits %d, and a later run %d; absent: %d of 100 new, %d of 100 old"
            % (case, r.returncode, later.returncode, count_absent(index, new), count_absent(index, old))
        )
        if r.returncode:
            shown.append(case)
    return bool(shown), "--replace is stuck behind the content that it replaces, in: " + ", ".join(shown) if shown else "--replace finished"


main(scenario)
