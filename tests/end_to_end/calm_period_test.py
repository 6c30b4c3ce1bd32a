"""With the longest period, snapshots are 15 s apart, but no override or lost node waits for that.

An id holds the time at which its round began. So these tests judge when the leader acts, not how fast the machine is.
"""

import datetime
import itertools
import json
import tempfile
import time
import unittest
from pathlib import Path

from harness import KESTREL, free_ports, post, succeed, wait_for
from local_cluster import PORTS_OF_NODE, LocalCluster

# The usual period, and some slack. A round that waited for a whole rest would begin after 15 s.
PROMPT_S = 8


class CalmPeriod(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        osm, map_file = folder / "small.osm.pbf", folder / "small.map"
        succeed("map", "generate", "--segments", 20000, "--metros", 1, "--seed", 5, "--out", osm)
        succeed("map", "build", osm, "--out", map_file)
        middle = json.loads(succeed("map", "info", map_file, "--json"))["regions"][0]
        lon, lat = middle["lon"], middle["lat"]
        cls.trip = {"sources": [{"lon": lon, "lat": lat}], "targets": [{"lon": lon + 0.005, "lat": lat}]}
        cls.box = f"--box={lon - 0.01},{lat - 0.01},{lon + 0.01},{lat + 0.01}"

        ports = itertools.count(free_ports(), PORTS_OF_NODE)
        cls.cluster = LocalCluster(Path(KESTREL).parent, map_file, folder / "cluster", ports, ["--calm-period", "15"])
        cls.addClassCleanup(lambda: cls.cluster.stop(list(cls.cluster.nodes)))
        cls.cluster.bring_up({"ingest": 3, "traffic": 2, "query": 1})

    def command(self, *words):
        done = self.cluster.command(*words, "--url", self.cluster.urls(["query-0"]))
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def status(self):
        return json.loads(self.command("status", "--json"))

    def answer(self, is_wanted=lambda began, duration_ms: True):
        """When its snapshot was begun, and the trip's duration."""
        headers = {"Authorization": f"Bearer {self.cluster.secret_file.read_text()}"}

        def ask():
            status, reply = post(self.cluster.nodes["query-0"].url, "Matrix", self.trip, headers=headers)
            found = status == 200 and (int(reply["snapshot"]["id"]) / 256_000, reply["durationsMs"][0])
            return found and is_wanted(*found) and found

        return wait_for("an answer", ask)

    def await_start_of_a_rest(self):
        """Returns just after a snapshot that followed a whole rest."""
        last, _ = self.answer()

        def has_rested(began, _):
            nonlocal last
            gap, last = began - last, began
            return gap > 14

        self.answer(has_rested)

    def assert_prompt(self, since, is_wanted):
        began, duration_ms = self.answer(lambda began, duration_ms: began > since - 1 and is_wanted(duration_ms))
        self.assertLess(began - since, PROMPT_S)
        return duration_ms

    def test_overrides_and_a_lost_owner_end_the_rest(self):
        self.await_start_of_a_rest()
        before, (_, free) = self.status(), self.answer()
        self.assertNotIn("problems", before)

        self.command("override", "speed", "works", self.box, "--kmh", 5, "--for", "1h")
        slow = self.assert_prompt(time.time(), lambda duration_ms: duration_ms > free)

        # The order brings a snapshot after 5 s, and then the start and the end each fall early in a rest.
        start = int(time.time()) + 6
        start_text = datetime.datetime.fromtimestamp(start, datetime.UTC).isoformat()
        self.command("override", "speed", "works", self.box, "--kmh", 3, "--from", start_text, "--for", "6s")
        self.assert_prompt(start, lambda duration_ms: duration_ms > slow)
        self.assert_prompt(start + 6, lambda duration_ms: duration_ms == free)
        self.assertEqual(self.status()["controller"], before["controller"])

        self.cluster.stop([before["regions"][0]["owner"]])
        self.assert_prompt(time.time() + 1, lambda _: True)


if __name__ == "__main__":
    unittest.main()
