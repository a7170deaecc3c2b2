"""All that a script needs: `from rig import *`."""

# ruff: noqa: F401 (scripts take these names from here)
import base64
import hashlib
import http.client
import http.server
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable

from blocks import *
from faults import Faults
from keys import Key, b58, lp, mh, varint
from lookups import Lookups
from mocks import Chain, Server
from orders import succeeds
from processes import Process
from providers import Publisher
from publishing import Publishing
from script import *
from workspace import NO_LIMIT, Result, Workspace, close_all, sh, spawn


class Cluster(Publishing, Lookups, Faults):
    """A cluster of real processes on loopback: `Cluster().up()`, or `Cluster().plan().start()` for a script that must shape them first."""


def main(test: Callable[[], tuple[object, str]], join_threads: bool = True) -> None:
    """Runs test, which returns whether the bug shows and a line that says what was seen. Then it closes every workspace, and exits."""
    (sys.exit if join_threads else os._exit)(conclude(test, close_all))
