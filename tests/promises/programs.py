"""Where the project's programs are, and how they are run."""

import os
import subprocess
import threading
import time
from pathlib import Path

PROJECT = Path(__file__).resolve().parents[2]
KESTREL = os.path.abspath(os.environ.get("KESTREL", PROJECT / "build/release/kestrel"))
DIJKSTRA = os.environ.get("AUDIT_DIJKSTRA", PROJECT / "build/release/audit_dijkstra")
HAPROXY = os.environ.get("HAPROXY", PROJECT / "build/release/haproxy")
STARTED = time.time()


def say(*words):
    print(f"[{time.time() - STARTED:7.1f}]", *words, flush=True)


def sh(command, check=True):
    return subprocess.run(command, shell=True, check=check, stdout=subprocess.PIPE, text=True).stdout


def in_background(job):
    thread = threading.Thread(target=job, daemon=True)
    thread.start()
    return thread
