"""Timed rules start and end on a running cluster, at the map's local time, and each snapshot's export shows them."""

import csv
import json
import subprocess
import tempfile
import time
import unittest
from datetime import datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

from harness import command, free_ports, post, stop, succeed, wait_for

ZONE = "Asia/Kathmandu"
DIRECT_M, ROUND_M = 1000, 2000
# Time for the cluster to start before the rule does.
LEAD_S = 30


def town(hours):
    """A street from A by B and C to D, whose middle part has the rule. A loop from B to C goes round it."""
    places = {1: (0, 0), 2: (2, 0), 3: (8, 0), 4: (10, 0), 5: (2, 5), 6: (8, 5)}
    nodes = [f'<node id="{id}" lon="{85 + x / 991}" lat="{27 + y / 1112}"/>' for id, (x, y) in places.items()]
    rule = f'<tag k="motor_vehicle:conditional" v="no @ ({hours})"/>'
    ways = [
        f'<way id="{id}">'
        + "".join(f'<nd ref="{node}"/>' for node in line)
        + f'{tag}<tag k="highway" v="primary"/></way>'
        for id, line, tag in [(1, [1, 2], ""), (2, [2, 3], rule), (3, [3, 4], ""), (4, [2, 5, 6, 3], "")]
    ]
    return f'<osm version="0.6">{"".join(nodes + ways)}</osm>'


class TimedRulesTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        self.start = (datetime.now(ZoneInfo(ZONE)) + timedelta(seconds=60 + LEAD_S)).replace(second=0, microsecond=0)
        self.end = self.start + timedelta(minutes=1)
        (self.folder / "town.osm").write_text(town(f"{self.start:%H:%M}-{self.end:%H:%M}"))
        self.map = self.folder / "town.map"
        succeed("map", "build", self.folder / "town.osm", "--out", self.map, "--time-zone", ZONE)
        data = self.folder / "cluster"
        up = subprocess.Popen(command("up", "--map", self.map, "--data", data, "--port", free_ports()))
        self.addCleanup(stop, up)
        wait_for("the cluster", lambda: (data / "cluster.json").exists() or up.poll() is not None)
        nodes = json.loads((data / "cluster.json").read_text())["nodes"]
        self.url = next(node["url"] for node in nodes if node["role"] == "query")

    def trip_of(self, metres):
        status, reply = post(self.url, "Route", {"points": [{"lon": 85, "lat": 27}, {"lon": 85 + 10 / 991, "lat": 27}]})
        self.assertEqual(status, 200, reply)
        return abs(reply["distanceM"] - metres) < 20 and reply

    def can_enter(self, reply):
        """Whether the export of the reply's snapshot has a turn from another road onto the one with the rule."""
        out = self.folder / reply["snapshot"]["id"]
        succeed("snapshot", "export", out.name, "--url", self.url, "--map", self.map, "--out", out)
        with open(out / "segments.csv") as segments, open(out / "turns.csv") as turns:
            ruled = {row["segment"] for row in csv.DictReader(segments) if row["osm_way"] == "2"}
            return any(row["to_segment"] in ruled and row["from_segment"] not in ruled for row in csv.DictReader(turns))

    def test_a_closure_starts_and_ends_at_its_local_time(self):
        before = self.trip_of(DIRECT_M)
        self.assertTrue(before or time.time() >= self.start.timestamp())
        during = wait_for("the rule's start", lambda: self.trip_of(ROUND_M))
        self.assertGreaterEqual(time.time(), self.start.timestamp())
        after = wait_for("the rule's end", lambda: self.trip_of(DIRECT_M))
        self.assertGreaterEqual(time.time(), self.end.timestamp())
        self.assertEqual([self.can_enter(during), self.can_enter(after)], [False, True])


if __name__ == "__main__":
    unittest.main()
