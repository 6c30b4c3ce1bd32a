"""Where the project's programs are, and how they are run."""

import functools
import os
import subprocess
import threading
import time
from pathlib import Path

PROJECT = Path(__file__).resolve().parents[2]
KESTREL = os.path.abspath(os.environ.get("KESTREL", PROJECT / "build/release/kestrel"))
# Has HAProxy, the two oracles and the library that shifts a calendar.
BUILD = Path(os.environ.get("KESTREL_BUILD", PROJECT / "build/release")).resolve()
# The ingest nodes' disks are in memory.
os.environ["KESTREL_ACCEPT_UNSAFE_DISK"] = "1"
# CTest's code for a test that cannot run here.
SKIPPED = 77
# Not a promise, but more than the busiest machine needs.
PATIENCE_S = 180
# For so long a new owner reads an import again, which would hide the loss of its week.
IMPORT_OFFERED_S = 45
STARTED = time.time()


def say(*words):
    print(f"[{time.time() - STARTED:7.1f}]", *words, flush=True)


def sh(command, check=True):
    done = subprocess.run(command, shell=True, stdout=subprocess.PIPE, text=True)
    assert done.returncode == 0 or not check, f"`{command}` ended with {done.returncode}: {done.stdout}"
    return done.stdout


def cli(*words):
    return subprocess.run([KESTREL, *map(str, words)], capture_output=True, text=True, stdin=subprocess.DEVNULL)


@functools.cache
def flag_if_known(command, flag, value):
    """Empty for a release that lacks the flag, so that any release can be checked."""
    return (flag, value) * (f"{flag} " in cli(command, "--help").stdout)


def zone_flag(command, zone):
    return flag_if_known(command, "--zone", zone)


def wait_until(is_met, limit=PATIENCE_S):
    """Gives whether it was."""
    end = time.time() + limit
    while not (met := is_met()) and time.time() < end:
        time.sleep(0.25)
    return bool(met)


def in_background(job):
    thread = threading.Thread(target=job, daemon=True)
    thread.start()
    return thread
