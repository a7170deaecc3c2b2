#!/usr/bin/env python3
"""A process makes its --dir without syncing the parent, so a power cut can take the whole folder (C2).

The disk is powerfs.py, which keeps exactly what was synced. After one cut every folder is gone, the processes found a new
cluster, and acknowledged hashes read as absent. Journalling file systems such as ext4 are expected to hide this. Needs root and /dev/fuse.
CONTROL=1 makes and syncs the empty folders beforehand.
"""

import os
import sys

here = os.path.dirname(os.path.abspath(__file__))
os.execve(
    sys.executable,
    [sys.executable, os.path.join(here, "torn-power-cuts.py")],
    dict(os.environ, MAKE_DIRS="1" if os.environ.get("CONTROL") == "1" else "0", LOSE_NAMES="1", SECONDS_TO_RUN="1"),
)
