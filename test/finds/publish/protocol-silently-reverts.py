#!/usr/bin/env python3
"""Shows that a run without --protocol can undo a context's last --protocol (I26), for all of its content.

  restored  the folder is a backup from before the change of protocol
  overlap   the run began reading its list before the change, and appends after it
Both exit 0. A reader that filters for HTTP then gets no provider. CONTROL=1 restores nothing, and runs one after the other.
"""

import json
import shutil
import subprocess
import time
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, gateway, shown = start_index(w), "127.0.0.1:%d" % (PORT + 30), []
    w.background([HUSHDEX, "gateway", "--index", ",".join(index.find_urls), "--listen", gateway, "--records-mib", "16"])

    def over_http(c):
        return len(json.loads(http_call("http://%s/routing/v1/providers/%s?filter-protocols=transport-ipfs-gateway-http" % (gateway, c))[1])["Providers"])

    for case in ("restored", "overlap"):
        first, later = cids(case, 2, "-")
        run_publish(index, case, "--context", "site", "--addr", "/dns4/example.org/tcp/443/https", first)
        shutil.copytree(w.path(case), w.path(case + ".backup"))
        slow = None
        if case == "overlap" and not CONTROL:
            slow = w.background([HUSHDEX, *publish_argv(index, case, "--context", "site", "-")], stdin=subprocess.PIPE)
            time.sleep(1)
        run_publish(index, case, "--context", "site", "--protocol", "http", first)
        require(over_http(first) == 1, "--protocol http does not show")
        if slow:
            slow.communicate(later.encode(), timeout=60)
            require(slow.returncode == 0, "the slow run failed")
        else:
            run_publish(index, case if CONTROL else case + ".backup", "--context", "site", later)
        print(case, answers(index, [first])[0]["records"][0]["protocols"], "providers for an HTTP reader:", over_http(first))
        if not over_http(first):
            shown.append(case)
    return bool(shown), "the context went back to bitswap in: " + ", ".join(shown) if shown else "the context kept http"


main(scenario)
