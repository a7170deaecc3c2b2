#!/usr/bin/env python3
"""On full disks of 48 MiB, `group add` copies half of the slots away, and the old group may still lack the room to drop them.

It is full-group-cannot-be-replaced.py with MODE=add. Such a disk's reserve of 6 MiB is less than one advertisement, its flush and a merge take.
"""

import os
import runpy

os.environ["MODE"] = "add"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "full-group-cannot-be-replaced.py"), run_name="__main__")
