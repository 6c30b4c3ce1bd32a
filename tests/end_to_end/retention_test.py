"""What nodes no longer need leaves their disks and their memory, and what they do need outlasts their disks."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import time
import unittest
from pathlib import Path

from harness import ClusterTest, get, run, stop, succeed, wait_for

PACKED_FIX_BYTES = 16
# The top 40 bits of the XXH3-64 of "d-17", little-endian.
UNKEYED_HASH = bytes.fromhex("35a2af757e")


class Retention(ClusterTest):
    node_flags = ("--probe-history", 4, "--snapshot-period", 0.5)

    def ingest_nodes(self):
        return [node for node in self.nodes if node["role"] == "ingest"]

    def stored(self):
        """The bytes of all the ingest nodes' tables and write-ahead logs."""
        found = b""
        for node in self.ingest_nodes():
            for file in Path(node["data"]).glob("store/table/*"):
                with contextlib.suppress(FileNotFoundError):
                    found += file.read_bytes()
        return found

    def push_one_fix(self):
        """Returns its packed form, which is known by being stored many times in a row."""
        probe = {"driver": "d-17", "unixMs": int(time.time() * 1000), **self.middles[0]}
        self.call("PushProbes", {"probes": [probe] * 50})
        runs = (match[1] for match in re.finditer(rb"(?s)(.{%d})\1{45}" % PACKED_FIX_BYTES, self.stored()))
        return 2 * next(run for run in runs if len(set(run)) > 4)

    def test_a_position_leaves_every_file(self):
        fix = self.push_one_fix()
        wait_for("the position to go", lambda: fix not in self.stored())

    def test_a_driver_cannot_be_found_by_hashing_an_id(self):
        self.assertNotIn(UNKEYED_HASH, self.push_one_fix())

    def test_maps_of_earlier_switches_are_let_go(self):
        answered = []
        for seed in range(4):
            osm, built = self.folder / "next.osm.pbf", self.folder / "next.map"
            succeed("map", "revise", self.osm, "--share", 0.01, "--seed", seed, "--out", osm)
            succeed("map", "build", osm, "--out", built)
            succeed("map", "stage", built, "--url", self.url)
            succeed("map", "switch", "--url", self.url)
            answered.append(self.call("Route", {"points": self.middles[:2]})["snapshot"]["id"])

        first = {json.loads(succeed("map", "info", self.map, "--json"))["id"]}

        def most_mapped():
            listings = (Path(f"/proc/{node['pid']}/maps").read_text() for node in self.ingest_nodes())
            return max(len(set(re.findall(r"/maps/(\w+)\.", listing)) - first) for listing in listings)

        wait_for("only the served and the previous map to stay", lambda: most_mapped() == 2)
        # Its map is long out of service, and its file was built over.
        query = next(node for node in self.nodes if node["role"] == "query")
        succeed("snapshot", "export", answered[0], "--url", query["url"], "--out", self.folder / "export")


class DisksWipedInTurn(ClusterTest):
    node_flags = ("--snapshot-period", 0.5, "--stop-delay", 0.1)

    def trip(self):
        return self.call("Route", {"points": self.middles[:2]})

    def says_serving(self, url):
        listed = run("members", "list", "--url", url).stdout.splitlines()
        return any(url in line and line.endswith("serving") for line in listed)

    def test_an_old_snapshot_can_still_be_exported(self):
        seen = [self.trip()]
        for kmh in range(10, 60, 10):
            succeed("override", "speed", "all", "--box=-180,-80,180,80", "--kmh", kmh, "--for", "1h", "--url", self.url)
            seen.append(wait_for("it", lambda: (new := self.trip())["durationMs"] != seen[-1]["durationMs"] and new))
        for node in (node for node in self.nodes if node["role"] == "ingest"):
            os.kill(node["pid"], 9)
            wait_for("it to die", lambda: get(node["url"] + "/live")[0] == 0)
            shutil.rmtree(node["data"])
            self.addCleanup(stop, subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL))
            wait_for("it to serve", lambda: self.says_serving(node["url"]))
        place = ["--url", self.url, "--map", self.map, "--out", self.folder / "export"]
        succeed("snapshot", "export", seen[1]["snapshot"]["id"], *place)


if __name__ == "__main__":
    unittest.main()
