"""Restores a backup on a small cluster of its own, and records what that first says."""

import shutil
import time
from pathlib import Path

from connection import once
from programs import cli, wait_until
from world import along

ADDRESSES = {"ingest": "127.0.0.1:12100", "query": "127.0.0.1:12102"}


def restore(nodes, tools, log, street, backup, begun):
    """Uses up the backup, which began at `begun`. The ledger's overrides are on `street`."""
    ingest, query = (f"http://{address}" for address in ADDRESSES.values())
    newest_map = max(Path(backup).glob("*.map"), key=lambda file: file.stat().st_mtime)
    for role, address in ADDRESSES.items():
        flags = ["--role", role, "--name", role, "--listen", address, "--ingest", ingest, "--threads", 1]
        flags += ["--map", newest_map, "--data", f"{backup}/{role}"]
        tools.start(f"restored-{role}", "node", *flags, "--secret-file", nodes.secret)
    init = cli("init", "--ingest", ingest, "--from", backup)

    def first(method, body):
        replies = []
        wait_until(lambda: replies.append(once(query, method, body)) or replies[-1].ok or init.returncode)
        return replies[-1]

    answer, overrides = first("Matrix", along(street)), first("ListOverrides", {}).body.get("overrides", [])
    kept = [int(x["name"].removeprefix("kept-")) for x in overrides if x["name"].startswith("kept-")]
    found = dict(of=answer.id, times=answer.ms, kept=kept, error=init.stderr[-200:] if init.returncode else None)
    log("restored", t0=begun, t1=time.time(), **found)
    tools.end(*(f"restored-{role}" for role in ADDRESSES))
    shutil.rmtree(backup)
