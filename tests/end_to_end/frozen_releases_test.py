"""What 0.9.0 and 0.10.0 stored opens whole: the nodes' folders, a backup and an archive.

freeze_release.py made each fixture. Its cluster had every profile, weeks from probes and from a vendor, and every kind
of override. It was killed just after it had acknowledged one more batch and one more closure.
"""

import csv
import json
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path
from xml.etree import ElementTree

from harness import LOCAL_SECRET, command, free_ports, get, post, run, succeed, wait_for
from layered_town import PROFILES, hash_exports
from upgrade_test import OldCluster

LEVEL = 4


class Of0_10_0(OldCluster):
    fixture = "data_of_0.10.0.tar.xz"
    # A profile's departures as a share of those that the release itself gave, and by how much that may be off.
    shares_of_old_times = {}
    vendors_lanes_lost = 0

    def unpack(self, name):
        super().unpack(name)
        LOCAL_SECRET.parent.mkdir(exist_ok=True)
        shutil.copy(self.folder / "secret", LOCAL_SECRET)

    def overrides(self):
        return {one["name"]: one for one in json.loads(self.tool("override", "list", "--json")).get("overrides", [])}

    def check_overrides(self, lanes_lost=0):
        listed = wait_for("the closure", lambda: (now := self.overrides()).get("close-now", {}).get("inEffect") and now)
        for old in self.facts["overrides"]:
            new = listed[old["name"]]
            for field in ("action", "startUnixMs", "expiresUnixMs"):
                self.assertEqual(new.get(field), old.get(field), old["name"])
            # 0.9.0 did not fit a speed file to the other profiles' segments.
            least = old["segments"] - (lanes_lost if old["action"] == "vendor" else 0)
            self.assertGreaterEqual(new["segments"], least, old["name"])

    def vendors_roads(self):
        """The profile, way and nodes of each road that has a vendor's live speed."""
        out = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.tool("speeds", "export", "--out", out)
        roads, speeds = (
            [row for file in (out / name).iterdir() for row in csv.DictReader(file.read_text().splitlines())]
            for name in ("roads", "speeds")
        )
        vendors = {row["road"] for row in speeds if row["source"] == "vendor"}
        columns = ("profile", "osm_way", "from_osm_node", "to_osm_node")
        return {tuple(row[column] for column in columns) for row in roads if row["road"] in vendors}

    def check_weeks(self):
        pairs = {"sources": self.facts["points"], "targets": self.facts["points"]}
        for old in self.facts["weeks"]:
            reply = wait_for("a time", lambda: (got := post(self.url, "Matrix", pairs | old["ask"]))[0] == 200 and got)
            both = [pair for pair in zip(reply[1]["durationsMs"], old["ms"], strict=True) if min(pair) > 0]
            self.assertGreater(len(both), 200)
            new_sum, old_sum = map(sum, zip(*both))
            share, delta = self.shares_of_old_times.get(old["ask"]["profile"], (1, 0.02))
            self.assertAlmostEqual(new_sum / old_sum, share, delta=delta, msg=old["ask"])

    def await_own_level(self):
        def level():
            return json.loads(run("status", "--json", "--url", self.url).stdout or "{}").get("level")

        wait_for("the level to rise", lambda: level() == LEVEL)

    def test_the_folders_open_with_their_snapshot_overrides_weeks_and_last_batch(self):
        self.start(self.fixture)
        exports = hash_exports(self.tool, self.facts["snapshot"], self.facts["began"], self.folder)
        self.assertEqual(exports, self.facts["exports"])
        receipt = {"receipt": self.facts["uncoveredReceipt"]}
        wait_for("the last batch", lambda: post(self.url, "CheckReceipt", receipt)[1].get("snapshotId"))
        wait_for("the last closure", lambda: self.overrides().get("unpublished", {}).get("inEffect"))
        self.await_own_level()
        self.check_overrides()
        self.check_weeks()
        vendors_roads = self.vendors_roads()
        self.assertGreater(len(vendors_roads), 20)

        succeed(
            "map",
            "build",
            self.folder / "town.osm",
            "--profiles",
            ",".join(PROFILES),
            "--out",
            self.folder / "next.map",
        )
        self.tool("map", "stage", self.folder / "next.map")
        self.tool("map", "switch")
        self.tool("map", "rollback")
        self.check_overrides(self.vendors_lanes_lost)
        self.check_weeks()
        lost = vendors_roads - self.vendors_roads()
        osm = ElementTree.parse(self.folder / "town.osm")
        lanes = {("taxi", way.get("id")) for way in osm.iterfind("way/tag[@k='lanes:psv']/..")}
        self.assertLessEqual({road[:2] for road in lost}, lanes)
        self.assertEqual(len(lost), self.vendors_lanes_lost)

    def test_the_backup_is_restored_with_its_overrides_and_weeks(self):
        self.unpack(self.fixture)
        for role in ("ingest", "query"):
            shutil.rmtree(self.folder / role)
        ingest_url = f"http://127.0.0.1:{free_ports()}"
        self.start_nodes(ingest_url)
        wait_for("the ingest node", lambda: get(ingest_url + "/ready")[0] != 0)
        restore = command("init", "--ingest", ingest_url, "--from", self.folder / "backup")
        subprocess.run(restore, env=self.environment, check=True)
        self.await_answers()
        self.await_own_level()
        self.check_overrides()
        self.check_weeks()

    def test_the_archive_explains_its_answers_to_the_millisecond(self):
        self.unpack(self.fixture)
        points = self.facts["points"]
        for at in range(1, len(points) ** 2, 13):
            source, target = (json.dumps(points[index]) for index in divmod(at, len(points)))
            ends = ["--from", source, "--to", target]
            done = run("explain", self.facts["snapshot"], "--archive", self.folder / "archive", *ends, "--json")
            explained = -1 if done.returncode else json.loads(done.stdout).get("durationMs", 0)
            self.assertEqual(explained, self.facts["durationsMs"][at], done.stderr)


class Of0_9_0(Of0_10_0):
    fixture = "data_of_0.9.0.tar.xz"
    # That release foresaw the traffic of taxis and motorbikes wrongly, so an upgrade changes their departures.
    # Release 0.10.0 gives 0.707 to 0.740 of its times for taxis on this folder, and 0.842 to 0.853 for motorbikes.
    shares_of_old_times = {"taxi": (0.72, 0.025), "motorbike": (0.845, 0.02)}
    # It also gave a vendor's speeds to seven taxi lanes, which 0.10.0 leaves out too when it fits them anew.
    vendors_lanes_lost = 7


if __name__ == "__main__":
    unittest.main()
