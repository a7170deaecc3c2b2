#!/usr/bin/env python3
"""Shows that a restored folder removes the `replacing-...` context that alone holds acknowledged content (C1, I24, I25).

providers.md: "If it lacks the old content too, it names that context, and leaves it until you replace or remove yours."
A context was once replaced, the folder backed up, more added, and a --replace that keeps everything killed in its second stage.
Lookups are still right. A run without --context from the backup exits 0 without a word, and all of the context is gone.
It takes the replacement from before the backup for a new one whenever the folder has no note of what was settled at that URL:
  url    the run names the index's other ingest URL
  notes  indexes.json is as release 202b94c writes it; with OLD_BIN_202B94C that release makes the folder
CONTROL=1 uses the same URL and notes. CASES picks some.
"""

import json
import os
import shutil
import subprocess
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    for case in os.environ.get("CASES", "url,notes").split(","):
        old, later = cids(case, 100, "-"), cids(case + "later", 100, "-")
        reach = ["--listen", "127.0.0.1:%d" % (PORT + 30), "--timeout", "60s"]
        earlier = case == "notes" and not CONTROL and os.environ.get("OLD_BIN_202B94C")
        program = os.path.join(earlier, "hushdex") if earlier else HUSHDEX
        for args in (["site", "--addr", ADDR, *old], ["site", "--replace", *old], ["other", cid_of("other")]):
            r = subprocess.run([program, *publish_argv(index, case, "--context", *args, *reach)], capture_output=True, text=True)
            require(r.returncode == 0, r.stderr)
        provider = provider_of(r)
        shutil.copytree(w.path(case), w.path("backup-" + case))
        if case == "notes" and not CONTROL and not earlier:
            notes = os.path.join("backup-" + case, "v1", provider, "indexes.json")
            w.write(notes, json.dumps({url: {"confirmed": True} for url in json.load(open(w.path(notes)))}))
        run_publish(index, case, "--context", "site", *later, *reach)

        def site():
            return sum(c["Hashes"] for c in first_worker_json(index, "/providers/%s/contexts" % provider)["Contexts"] if c["ContextID"] == "c2l0ZQ==")

        before, new = site(), w.write("new", old + later + cids(case + "more", 400000, "-"))
        run = w.background([HUSHDEX, *publish_argv(index, case, "--context", "site", "--replace", "--file", new, *reach)])
        require(until(lambda: site() != before, 90, 0.005), "no second stage")
        run.kill()
        run.wait()
        require(not until(lambda: site() >= 400200, 3), "the kill came too late")
        require(count_absent(index, old + later) == 0, "content was missing before the restore")

        argv = publish_argv(index, "backup-" + case, *reach)
        if case == "url" and not CONTROL:
            argv[2] = index.ingest_urls[1]
        r = w.run(*argv, check=False)
        lost = count_absent(index, old + later)
        print("\n".join(line[:200] for line in r.stderr.splitlines()) + "\n" + run_publish(index, case, "--list", check=False).stdout)
        print("%s: the run exits %d, and %d of 200 acknowledged hashes are absent" % (case, r.returncode, lost))
        if lost:
            shown.append(case)
    return bool(shown), "content that no run withdrew is gone, in: " + ", ".join(shown) if shown else "nothing is absent"


main(scenario)
