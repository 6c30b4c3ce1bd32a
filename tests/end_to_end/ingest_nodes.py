"""A fixture of single ingest and query nodes, which a test starts and kills by name."""

import json
import os
import shutil
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from harness import as_admin, command, free_ports, get, post, run, succeed, wait_for


class Nodes(unittest.TestCase):
    """Nodes whose names start with i are ingest nodes, and the others are query nodes."""

    snapshot_period = 0.5

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        self.map = self.folder / "small.map"
        succeed("map", "generate", "--segments", 4000, "--metros", 1, "--seed", 5, "--out", self.folder / "a.osm.pbf")
        succeed("map", "build", self.folder / "a.osm.pbf", "--out", self.map, "--region-segments", 2000)
        regions = json.loads(succeed("map", "info", self.map, "--json"))["regions"]
        self.points = [{"lon": region["lon"], "lat": region["lat"]} for region in regions[:2]]
        self.first_port = free_ports()
        self.running = {}
        self.addCleanup(lambda: self.kill(*self.running))

    def url(self, name):
        return f"http://127.0.0.1:{self.first_port + int(name[1]) + 10 * (name[0] == 'q')}"

    def urls(self, *names):
        return ",".join(map(self.url, names))

    def start(self, *names, ingest=("i0", "i1", "i2")):
        for name in names:
            role = ["--role", "ingest" if name[0] == "i" else "query", "--name", name, "--threads", 1]
            place = ["--data", self.folder / name, "--listen", self.url(name).removeprefix("http://")]
            cluster = ["--map", self.map, "--ingest", self.urls(*ingest), "--snapshot-period", self.snapshot_period]
            self.running[name] = subprocess.Popen(command("node", *role, *place, *cluster, *self.flags_of(name)))

    def flags_of(self, name):
        return []

    def found(self, ingest, query):
        self.start(*ingest, query, ingest=ingest)
        succeed("init", "--ingest", self.urls(*ingest))
        wait_for("answers", lambda: self.trip_ms(query))

    def kill(self, *names):
        for name in names:
            process = self.running.pop(name)
            process.kill()
            process.wait()

    def anchor_in_memory(self, name):
        return Path(f"/dev/shm/kestrel-{os.geteuid()}{self.folder.resolve()}/{name}/anchor")

    def cut_power(self, *names):
        self.kill(*names)
        for name in names:
            self.anchor_in_memory(name).unlink(missing_ok=True)

    def await_start(self, name):
        wait_for(f"{name} to start", lambda: get(self.url(name) + "/live")[0] == 200)

    def ask(self, name, method, body):
        self.await_start(name)
        return post(self.url(name), method, body, headers=as_admin())[1]

    def trip_ms(self, name):
        return self.ask(name, "Route", {"points": self.points}).get("durationMs")

    def slow_all_roads(self, name):
        words = ["override", "speed", "all", "--box=-180,-80,180,80", "--kmh", 3, "--for", "1h"]
        wait_for("the override", lambda: run(*words, "--url", self.url(name)).returncode == 0)

    def push(self, name):
        probe = {"driver": "d-17", "unixMs": int(time.time() * 1000), **self.points[0]}
        return wait_for("a receipt", lambda: self.ask(name, "PushProbes", {"probes": [probe] * 50}).get("receipt"))

    def await_snapshot_of_a_new_batch(self, name):
        receipt = {"receipt": self.push(name)}
        wait_for("a snapshot", lambda: self.ask(name, "CheckReceipt", receipt).get("snapshotId"))

    def snapshot_volume(self, name):
        """Returns what restores it. A volume's snapshot keeps inode numbers and times of birth."""
        contents = shutil.copytree(self.folder / name, self.folder / "contents")
        inodes = shutil.copytree(self.folder / name, self.folder / "inodes", copy_function=os.link)

        def restore():
            shutil.rmtree(self.folder / name)
            shutil.copytree(contents, inodes.rename(self.folder / name), dirs_exist_ok=True)

        return restore


class UnguardedNodes(Nodes):
    """The ingest nodes start after a reboot and with --trust-disk, so they vote with whatever disk they have."""

    def flags_of(self, name):
        return ["--trust-disk"]

    def start(self, *names, **settings):
        for name in names:
            self.anchor_in_memory(name).unlink(missing_ok=True)
        super().start(*names, **settings)
