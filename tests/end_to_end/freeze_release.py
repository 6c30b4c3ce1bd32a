"""usage: KESTREL=PROGRAM freeze_release.py LOOPBACK_ADDRESS OUT.tar.xz

Makes an archive for frozen_releases_test.py from a release's program. Give each archive an address of its own.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from harness import KESTREL, LOCAL_SECRET, as_admin, free_ports, get, post, succeed, wait_for
from layered_town import HOUR_S, LayeredTown, hash_exports, metrics_from
from upgrade_test import node_command


def ask(url, method, body):
    return wait_for(method, lambda: (reply := post(url, method, body, headers=as_admin()))[0] == 200 and reply[1])


def record_facts(town, url, do):
    began = time.time()
    # These are far enough ahead to rest on the week alone.
    departures = [fields for _, fields in metrics_from(began) if fields["departUnixMs"] > (began + 8 * HOUR_S) * 1000]
    pairs = {"sources": town.points, "targets": town.points}
    weeks = [{"ask": fields, "ms": ask(url, "Matrix", pairs | fields)["durationsMs"]} for fields in departures]
    matrix = ask(url, "Matrix", pairs)
    snapshot = matrix["snapshot"]["id"]
    do("snapshot", "archive", "--out", town.folder / "archive", "--once")
    do("backup", "--out", town.folder / "backup")
    return {
        "began": began,
        "points": town.points,
        "snapshot": snapshot,
        "durationsMs": matrix["durationsMs"],
        "weeks": weeks,
        "exports": hash_exports(do, snapshot, began, town.folder),
        "overrides": json.loads(do("override", "list", "--json"))["overrides"],
    }


def freeze(folder, address, out):
    town = LayeredTown(KESTREL, folder)
    shutil.copy(town.map, folder / "first.map")
    ingest_url, url = f"http://{address}:19001", f"http://127.0.0.1:{free_ports()}"
    nodes = [subprocess.Popen(node_command(folder, *at, ingest_url)) for at in (("ingest", ingest_url), ("query", url))]
    try:
        wait_for("the ingest node", lambda: get(ingest_url + "/ready")[0] != 0)
        succeed("init", "--ingest", ingest_url)
        wait_for("the cluster", lambda: get(url + "/ready")[0] == 200)
        town.fill(lambda *words: succeed(*words, "--url", url))
        # Taxis get the cars' speeds and weeks some snapshots later.
        time.sleep(20)
        facts = record_facts(town, url, lambda *words: succeed(*words, "--url", url))
        fix = town.points[0] | {"driver": "last", "unixMs": int(time.time() * 1000)}
        closure = {"name": "unpublished", "close": True, "durationS": 6000, "roads": {"ways": [min(town.roads)]}}
        facts["uncoveredReceipt"] = ask(url, "PushProbes", {"probes": [fix]})["receipt"]
        ask(url, "SetOverride", closure)
    finally:
        for node in nodes:
            node.kill()
            node.wait()
    (folder / "facts.json").write_text(json.dumps(facts | {"url": ingest_url}))
    shutil.copy(LOCAL_SECRET, folder / "secret")
    with tarfile.open(out, "w:xz") as archive:
        for name in ("town.osm", "first.map", "secret", "facts.json", "ingest", "query", "archive", "backup"):
            archive.add(folder / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        freeze(Path(scratch), *sys.argv[1:])
