#!/usr/bin/env python3
"""Shows that clearing a lost replacement undoes an acknowledged --addr, and the --protocol of the very run that clears it (I22, I26).

In the first two cases the folder is restored from before a --replace that was cut short in its first stage.
  protocol  `--context site --protocol http` exits 0, and the context is bitswap
  addr      the provider had moved with --addr since the backup; a run without --addr sends all readers to the old address
  replace   no run is cut short: the same move, and a --replace without --addr from the backup, which names the index's other ingest URL
CONTROL=1 lets the replacement finish before the restore, and keeps the URL. CASES picks some.
"""

import os
import shutil
from kit import *

NEW = "/dns4/new.example.org/tcp/4001"


def scenario():
    w = Workspace(patience=PATIENCE)
    index, shown = start_index(w), []
    for case in os.environ.get("CASES", "protocol,addr,replace").split(","):
        old, other = cids(case, 100, "-"), cids(case + "other", 1, "-")
        reach = ["--listen", "127.0.0.1:%d" % (PORT + 30), "--timeout", "40s"]
        provider = provider_of(run_publish(index, case, "--context", "site", "--addr", ADDR, *old, *reach))
        run_publish(index, case, "--context", "other", *other, *reach)
        shutil.copytree(w.path(case), w.path(case + ".backup"))
        if case != "protocol":
            run_publish(index, case, "--addr", NEW, *reach)
        if case == "replace":
            argv = publish_argv(index, case + ".backup", "--context", "site", "--replace", *old, *reach)
            argv[2] = index.ingest_urls[0 if CONTROL else 1]
            r, got = w.run(*argv, check=False), answers(index, other)[0]["records"][0]["addrs"]
            print("replace: the run exits %d, and readers get %s" % (r.returncode, got))
            shown += [case] * (r.returncode == 0 and got != [NEW])
            continue
        new = w.write("new", old + cids(case + "more", 200000, "-"))
        run = w.background([HUSHDEX, *publish_argv(index, case, "--context", "site", "--replace", "--file", new, *reach)])
        if not CONTROL:
            require(until(lambda: len(first_worker_json(index, "/providers/%s/contexts" % provider)["Contexts"]) == 3, 60, 0.005), "no temporary context")
            run.kill()
        run.wait()
        if case == "protocol":
            r = run_publish(index, case + ".backup", "--context", "site", "--protocol", "http", old[0], *reach, check=False)
            got, want = sorted({p for x in answers(index, old)[0]["records"] for p in x["protocols"]}), ["transport-ipfs-gateway-http"]
        else:
            require(answers(index, other)[0]["records"][0]["addrs"] == [NEW], "the move does not show")
            r = run_publish(index, case + ".backup", *reach, check=False)
            got, want = answers(index, other)[0]["records"][0]["addrs"], [NEW]
        print(r.stderr + "%s: the run exits %d, and readers get %s" % (case, r.returncode, got))
        if r.returncode == 0 and got != want:
            shown.append(case)
    return bool(shown), "undone in silence: " + ", ".join(shown) if shown else "all were kept"


main(scenario)
