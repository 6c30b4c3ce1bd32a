"""Nodes of the last release and of this one give the same answers, and the former's folders and backups open."""

import functools
import itertools
import json
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

import backup_test
import trip_slots_test
import two_releases_test
from harness import BROKEN_OFF, KESTREL, free_ports, post, succeed, wait_for
from layered_town import HOUR_S, PROBES_END_MS, LayeredTown, hash_exports, metrics_from
from local_cluster import LocalCluster
from trip_slots_test import BRIDGE, CLOSES, MINUTE, ON_THE_WAY_ROUND, WEST

OLD = Path(two_releases_test.OLD)
if_built = unittest.skipUnless(OLD.exists(), "the last release has not been built")


@if_built
class FromItsBackup(backup_test.Backup):
    def build_map(self, name, kind):
        with mock.patch("harness.KESTREL", OLD):
            return super().build_map(name, kind)

    def new_cluster(self, name, map_file):
        cluster = super().new_cluster(name, map_file)
        if name == "old":
            cluster.kestrel = OLD
        return cluster


def pairs_of(matrix):
    """Each one's metric and time."""
    times = matrix["durationsMs"]
    metrics = matrix.get("metrics", [matrix["snapshot"].get("metric", "")])
    return zip((metrics[index] for index in matrix.get("metricIndexes", [0] * len(times))), times, strict=True)


@if_built
class SameWeights(unittest.TestCase):
    """What the last release makes of a snapshot with every layer of speeds is what that snapshot means."""

    maxDiff = None

    def do(self, program, *words):
        with mock.patch.object(self.cluster, "kestrel", program):
            done = self.cluster.command(*words, "--url", self.cluster.nodes["query-0"].url)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def ask(self, node, method, body):
        """An empty reply if the node refuses, or is not up."""
        headers = {"Authorization": f"Bearer {self.cluster.secret_file.read_text()}"}
        try:
            status, reply = post(self.cluster.nodes[node].url, method, body, headers=headers)
        except BROKEN_OFF:
            return {}
        return reply if status == 200 else {}

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        self.town = LayeredTown(OLD, self.folder)
        self.map, self.points = self.town.map, self.town.points
        ports, flags = itertools.count(free_ports(), 2), ["--snapshot-period", "2", "--stop-delay", "0.5"]
        self.cluster = LocalCluster(OLD.parent, self.map, self.folder, ports, flags)
        self.addCleanup(lambda: self.cluster.stop(self.cluster.everyone()))
        self.cluster.bring_up({"ingest": 1, "traffic": 1, "query": 1})
        self.town.fill(functools.partial(self.do, OLD))

    def exports(self, program, snapshot):
        return hash_exports(functools.partial(self.do, program), snapshot, self.began, self.folder)

    def under_one_snapshot(self, nodes, matrix):
        def both():
            replies = [self.ask(node, "Matrix", matrix) for node in nodes]
            is_one = all(replies) and len({reply["snapshot"]["id"] for reply in replies}) == 1
            return is_one and replies

        return wait_for("answers under one snapshot", both)

    def assert_nodes_agree(self, nodes):
        for name, fields in metrics_from(self.began):
            body = {"sources": self.points, "targets": self.points, **fields}
            replies = self.under_one_snapshot(nodes, body)
            self.assertGreater(max(replies[0]["durationsMs"]), 0)
            for old, new in zip(*map(pairs_of, replies), strict=True):
                self.assertEqual(new, old, name)

    def assert_wild_fixes_count_alike(self, nodes):
        """Each driver has come from the west, and has one fix that is far off the map."""
        for wild in range(8):
            drivers = []
            for point in self.points:
                fixes = [
                    point | {"lon": point["lon"] + at / 4000, "unixMs": PROBES_END_MS + 4000 * at} for at in range(9)
                ]
                fixes[wild]["lat"] += 2
                drivers.append(fixes.pop() | {"trail": fixes})
            replies = self.under_one_snapshot(nodes, {"sources": drivers, "targets": self.points})
            old, new = (reply["durationsMs"] for reply in replies)
            self.assertTrue(old == new, f"fix {wild}: {sum(map(int.__ne__, old, new))} times differ")

    def upgrade(self, names):
        self.cluster.stop(names, signal.SIGTERM)
        self.cluster.kestrel = Path(KESTREL)
        self.cluster.start(names)

    def status(self):
        done = self.cluster.command("status", "--json", "--url", self.cluster.nodes["ingest-0"].url)
        return json.loads(done.stdout or "{}")

    def next_answer(self, **fields):
        """Under a snapshot that was begun after this call."""
        least, body = int(time.time() * 1000) << 8, {"sources": self.points, "targets": self.points, **fields}
        return wait_for(
            "a snapshot",
            lambda: (got := self.ask("query-0", "Matrix", body)) and int(got["snapshot"]["id"]) > least and got,
        )

    def assert_old_command_saves_the_week(self, departure, answer):
        self.do(OLD, "backup", "--out", self.folder / "backup")
        self.cluster.stop(self.cluster.everyone())
        for name in self.cluster.everyone():
            shutil.rmtree(self.folder / name)
        self.cluster.start(self.cluster.everyone())
        done = self.cluster.command(
            "init", "--ingest", self.cluster.urls(["ingest-0"]), "--from", self.folder / "backup"
        )
        self.assertIn("Restored", done.stdout, done.stderr)
        restored = self.next_answer(**departure)
        self.assertAlmostEqual(sum(restored["durationsMs"]) / sum(answer["durationsMs"]), 1, delta=0.02)

    def test_both_releases_agree_while_they_share_a_cluster(self):
        self.began = time.time()
        self.do(OLD, "history", "import", self.folder / "week.csv")
        self.do(OLD, "history", "import-speeds", self.folder / "typical.csv")
        self.upgrade([self.cluster.add("query")])
        wait_for("the new node", lambda: self.cluster.is_ready("query-1"))
        self.assert_nodes_agree(["query-0", "query-1"])
        self.upgrade(["ingest-0", "traffic-0"])
        snapshot = self.next_answer()["snapshot"]["id"]
        self.assert_nodes_agree(["query-0", "query-1"])
        self.assert_wild_fixes_count_alike(["query-0", "query-1"])
        self.assertEqual(self.exports(KESTREL, snapshot), self.exports(OLD, snapshot))
        self.assertEqual((self.status()["level"], self.cluster.crashes), (two_releases_test.OLD_LEVEL, []))

    def test_its_stopped_folders_open_with_their_snapshots_overrides_and_week(self):
        self.began = time.time()
        noon = {"departUnixMs": (int(self.began) // (24 * HOUR_S) * 24 + 36) * HOUR_S * 1000}
        before = self.next_answer(**noon)
        stored = self.exports(OLD, before["snapshot"]["id"])
        overrides = self.do(OLD, "override", "list").splitlines()[1:]
        self.assertGreater(len({content for file, content in stored.items() if file.endswith("segments.csv")}), 3)
        self.upgrade(self.cluster.everyone())
        wait_for("the level to rise", lambda: self.status().get("level") == two_releases_test.LEVEL)
        after = self.next_answer(**noon)
        self.assertEqual(self.exports(KESTREL, before["snapshot"]["id"]), stored)
        self.assertEqual(self.do(KESTREL, "override", "list").splitlines()[1:], overrides)
        self.assertNotIn("degraded", after["snapshot"])
        self.assertAlmostEqual(sum(after["durationsMs"]) / sum(before["durationsMs"]), 1, delta=0.02)
        old_import = self.cluster.command_line("history", "import-speeds", self.folder / "typical.csv")[1:]
        argv = [OLD, *old_import, "--url", self.cluster.nodes["query-0"].url]
        refused = subprocess.run(argv, capture_output=True, text=True, timeout=60)
        self.assertIn("a command of release 0.11.0", refused.stderr)
        self.assert_old_command_saves_the_week(noon, after)
        self.assertEqual(self.cluster.crashes, [])


@if_built
class SameSlots(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        self.map = self.folder / "town.map"
        with mock.patch("harness.KESTREL", OLD):
            succeed("map", "build", trip_slots_test.draw_town(self.folder), "--out", self.map)
        ports = itertools.count(free_ports(), 2)
        self.cluster = LocalCluster(OLD.parent, self.map, self.folder, ports, ["--snapshot-period", "2"])
        self.addCleanup(lambda: self.cluster.stop(self.cluster.everyone()))
        self.cluster.bring_up({"ingest": 1, "query": 1})
        self.cluster.kestrel = Path(KESTREL)
        self.cluster.start([self.cluster.add("query")])
        # A node that is not ready passes calls to the other.
        wait_for("the new node", lambda: self.cluster.is_ready("query-1"))

    do, ask = SameWeights.do, SameWeights.ask

    def answers(self, method, body, is_due=lambda old, new: True):
        """The old node's and the new one's."""

        def both():
            old, new = (self.ask(node, method, body) for node in ("query-0", "query-1"))
            return old and new and is_due(old, new) and (old, new)

        return wait_for(method, both)

    def verified_routes(self, request, *is_due):
        request["withPositions"] = True
        old, new = self.answers("Route", request, *is_due)
        record = self.folder / "record.jsonl"
        record.write_text(f'{{"version": 3}}\n{json.dumps({"route": {"request": request, "answer": new}})}\n')
        verdict = json.loads(self.do(KESTREL, "verify", "--map", self.map, "--record", record, "--json"))
        self.assertEqual((verdict["checked"], verdict["different"]), (1, 0), verdict)
        return old, new

    def test_a_trip_gets_the_same_slot_from_both(self):
        crawl = ["--way", trip_slots_test.WAY_ROUND, "--kmh", 7, "--for", "1h"]
        self.do(OLD, "override", "speed", "crawl", *crawl, "--from", CLOSES - 120 * MINUTE)
        self.do(OLD, "override", "speed", "again", *crawl, "--from", CLOSES - 210 * MINUTE)
        self.do(OLD, "override", "close", "works", "--way", BRIDGE, "--from", CLOSES, "--for", "2h")
        trip = {"points": [WEST, trip_slots_test.EAST], "arriveUnixMs": CLOSES + 10 * MINUTE}
        old, new = self.verified_routes(
            trip, lambda old, new: old["snapshot"]["id"] == new["snapshot"]["id"] and new["distanceM"] > 20_000
        )
        self.assertEqual(new["durationMs"], old["durationMs"])

        with self.subTest("an arrival as a slot begins"):
            trip = {"points": [WEST, ON_THE_WAY_ROUND], "arriveUnixMs": CLOSES - 120 * MINUTE}
            old, new = self.verified_routes(trip)
            self.assertEqual(new["durationMs"], old["durationMs"])
        with self.subTest("areas"):
            areas = {"point": WEST, "seconds": [900, 1500], "departUnixMs": CLOSES - 10 * MINUTE}
            old, new = self.answers("Isochrone", areas)
            self.assertTrue(new["geojson"] == old["geojson"])


if __name__ == "__main__":
    unittest.main()
