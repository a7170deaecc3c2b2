#!/usr/bin/env python3
"""A member's newer disk that is started beside two rolled-back ones must be refused and left whole, since their logs have parted.

It is newer-disk-cure-fails.py with MIX=1, which goes against the advice of status.
"""

import os
import runpy

os.environ["MIX"] = "1"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "newer-disk-cure-fails.py"), run_name="__main__")
