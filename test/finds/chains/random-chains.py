#!/usr/bin/env python3
"""A short run of the generator, with the same events every time and no random faults. generator/README.md explains it."""

import os
import runpy

os.environ.update(SEED="2", WORLDS="5", ROUNDS="6", SECS="600", F="multi,ext,bad,reset,forget,replay,deny,skip,handover,reindex")
runpy.run_path(os.path.dirname(__file__) + "/generator/generate.py", run_name="__main__")
