"""A cluster of release 0.9.0 is upgraded node by node, or from its stopped folders, and its backup is restored."""

import hashlib
import itertools
import json
import random
import re
import signal
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock
from xml.etree import ElementTree

import backup_test
import trip_slots_test
import two_releases_test
from harness import KESTREL, free_ports, post, succeed, wait_for
from known_bug import expect_known_bug
from local_cluster import LocalCluster
from trip_slots_test import BRIDGE, CLOSES, MINUTE, ON_THE_WAY_ROUND, WEST

OLD = Path(KESTREL).parents[1] / "release-0.9.0/kestrel"
if_built = unittest.skipUnless(OLD.exists(), "release 0.9.0 has not been built")
HOUR_S = 3600
PROBES_END_MS = 1_700_000_000_000
PROFILES = ["car", "taxi", "motorbike", "bicycle"]
# The share of roads that get each tag.
RULES = [
    (0.06, "toll", "yes"),
    (0.06, "access", "private"),
    (0.12, "access:conditional", "destination @ (00:01-23:59)"),
    (0.06, "oneway:conditional", "yes @ (06:00-18:00)"),
    (0.3, "lanes:psv", "1"),
]


@if_built
class Rolling(two_releases_test.TwoReleases):
    old = str(OLD)

    def upgrade_all(self):
        last = [node for node in self.nodes if node["role"] == "query"][-1]
        for node in self.nodes:
            if node != last:
                self.upgrade(node)
        time.sleep(two_releases_test.SETTLING_S)
        self.assertIn(f"level 1, until these are upgraded: {last['name']}\n", succeed("status", "--url", self.url))
        process = self.upgrade(last)
        wait_for("the level to rise", lambda: self.status()["level"] == two_releases_test.LEVEL)
        return last, process


@if_built
class FromItsBackup(backup_test.Backup):
    def new_cluster(self, name, map_file):
        cluster = super().new_cluster(name, map_file)
        if name == "old":
            cluster.kestrel = OLD
        return cluster


def add_rules(osm):
    """Gives a generated town tolls, timed rules and lanes for taxis. Returns each side street's nodes, by its id."""
    dice, tree, roads = random.Random(1), ElementTree.parse(osm), {}
    for way in tree.iterfind("way/tag[@k='highway']/.."):
        if way.find("tag[@v='residential']") is not None:
            roads[way.get("id")] = [node.get("ref") for node in way.iter("nd")]
        for share, key, value in RULES:
            if dice.random() < share and way.find(f"tag[@k='{key}']") is None:
                ElementTree.SubElement(way, "tag", k=key, v=value)
    tree.write(osm)
    return roads


def as_of_now(rows):
    """Leaves out the fixes of phones whose clocks are wrong."""
    now_ms = int(time.time()) * 1000
    yield rows[0]
    for driver, unix_ms, rest in (row.split(",", 2) for row in rows[1:]):
        if 0 <= (age_ms := PROBES_END_MS - int(unix_ms)) < 300_000:
            yield f"{driver},{now_ms - age_ms},{rest}"


def pairs_of(matrix):
    """Each one's metric and time."""
    times = matrix["durationsMs"]
    metrics = matrix.get("metrics", [matrix["snapshot"].get("metric", "")])
    return zip((metrics[index] for index in matrix.get("metricIndexes", [0] * len(times))), times, strict=True)


@if_built
class SameWeights(unittest.TestCase):
    """What 0.9.0 makes of a snapshot with every layer of speeds is what that snapshot means."""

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
        except ConnectionError:
            return {}
        return reply if status == 200 else {}

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        osm, self.map, probes = (self.folder / name for name in ("town.osm", "town.map", "probes.csv"))
        with mock.patch("harness.KESTREL", OLD):
            succeed("map", "generate", "--segments", 4000, "--metros", 1, "--seed", 5, "--lanes", "--out", osm)
            roads = add_rules(osm)
            succeed("map", "build", osm, "--profiles", ",".join(PROFILES), "--region-segments", 2500, "--out", self.map)
        middle = json.loads(succeed("map", "info", self.map, "--json"))["regions"][0]
        dice = random.Random(2)
        self.points = [{axis: middle[axis] + dice.uniform(-0.01, 0.01) for axis in ("lon", "lat")} for _ in range(20)]
        ports, flags = itertools.count(free_ports(), 2), ["--snapshot-period", "2", "--stop-delay", "0.5"]
        self.cluster = LocalCluster(OLD.parent, self.map, self.folder, ports, flags)
        self.addCleanup(lambda: self.cluster.stop(self.cluster.everyone()))
        self.cluster.bring_up({"ingest": 1, "traffic": 1, "query": 1})

        generate = ["probes", "generate", "--map", self.map, "--until", PROBES_END_MS]
        succeed(*generate, "--drivers", 3, "--days", 2.5, "--out", self.folder / "week.csv")
        self.do(OLD, "history", "import", self.folder / "week.csv")
        # This reaches the taxis too, and leaves most of their lanes undriven.
        pieces = [
            piece for way in dice.sample(sorted(roads), len(roads) // 4) for piece in itertools.pairwise(roads[way])
        ]
        probes.write_text("".join(f"{tail},{head}{f',{dice.randint(8, 20)}' * 168}\n" for tail, head in pieces))
        self.do(OLD, "history", "import-speeds", probes)
        (self.folder / "typical.csv").write_text("".join(f"{tail},{head}{',14' * 168}\n" for tail, head in pieces[:20]))
        succeed(*generate, "--drivers", 100, "--days", 0.002, "--out", probes)
        probes.write_text("".join(as_of_now(probes.read_text().splitlines(keepends=True))))
        self.do(OLD, "probes", "push", probes)
        self.set_overrides(roads, dice)

    def set_overrides(self, roads, dice):
        file = self.folder / "speeds.csv"
        later = time.strftime("%FT%TZ", time.gmtime(time.time() + 0.7 * HOUR_S))
        for name, start in ("now", []), ("later", ["--from", later]):
            for verb, *more in ["close"], ["speed", "--kmh", 7], ["ignore"], ["load"], ["vendor"]:
                ways = dice.sample(sorted(roads), 8)
                pieces = [piece for way in ways for piece in itertools.pairwise(roads[way])]
                file.write_text("".join(f"{tail},{head},{dice.choice([0, 9, 15, 40])}\n" for tail, head in pieces))
                which = [file] if verb in ("load", "vendor") else ["--way", ",".join(ways)]
                if verb != "vendor" or not start:
                    self.do(OLD, "override", verb, f"{verb}-{name}", *which, *more, *start, "--for", "100m")

    def metrics(self):
        """Each one's name, and the fields that ask for it."""
        for avoid, hours in itertools.product([[], ["toll"]], [None, 0.7, 1.2, 2, 9, 30]):
            start_s = None if hours is None else int(self.began + hours * HOUR_S) // 1800 * 1800
            slot = [time.strftime("%FT%H:%MZ", time.gmtime(start_s))] if start_s else []
            for profile in PROFILES:
                name = [profile] * (profile != "car") + [f"no-{kind}" for kind in avoid] + slot
                yield ",".join(name), {"profile": profile, "avoid": avoid, "departUnixMs": 1000 * (start_s or 0)}

    def exports(self, program, snapshot):
        """An export has the roads of every profile."""
        hashes, out = {}, self.folder / "export"
        for name in (name for name, fields in self.metrics() if fields["profile"] == "car"):
            self.do(program, "snapshot", "export", snapshot, "--metric", name, "--out", out)
            for file in out.iterdir():
                hashes[name, file.name] = hashlib.sha256(file.read_bytes()).hexdigest()[:16]
        return hashes

    def under_one_snapshot(self, nodes, matrix):
        def both():
            replies = [self.ask(node, "Matrix", matrix) for node in nodes]
            is_one = all(replies) and len({reply["snapshot"]["id"] for reply in replies}) == 1
            return is_one and replies

        return wait_for("answers under one snapshot", both)

    def assert_nodes_agree(self, nodes):
        for name, fields in self.metrics():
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

    def test_both_releases_agree_while_they_share_a_cluster(self):
        self.began = time.time()
        self.do(KESTREL, "history", "import", self.folder / "week.csv")
        self.do(KESTREL, "history", "import-speeds", self.folder / "typical.csv")
        self.upgrade([self.cluster.add("query")])
        wait_for("the new node", lambda: self.cluster.is_ready("query-1"))
        self.assert_nodes_agree(["query-0", "query-1"])
        self.upgrade(["ingest-0", "traffic-0"])
        snapshot = self.next_answer()["snapshot"]["id"]
        self.assert_nodes_agree(["query-0", "query-1"])
        self.assert_wild_fixes_count_alike(["query-0", "query-1"])
        self.assertEqual(self.exports(KESTREL, snapshot), self.exports(OLD, snapshot))
        self.assertEqual((self.status()["level"], self.cluster.crashes), (1, []))

    def test_its_stopped_folders_open_with_their_snapshots_overrides_and_week(self):
        self.began = time.time()
        noon = {"departUnixMs": (int(self.began) // (24 * HOUR_S) * 24 + 36) * HOUR_S * 1000}
        before = self.next_answer(**noon)
        stored = self.exports(OLD, before["snapshot"]["id"])
        overrides = self.do(OLD, "override", "list").splitlines()[1:]
        self.assertGreater(len({content for (_, file), content in stored.items() if file == "segments.csv"}), 3)
        self.upgrade(self.cluster.everyone())
        wait_for("the level to rise", lambda: self.status().get("level") == two_releases_test.LEVEL)
        after = self.next_answer(**noon)
        self.assertEqual(self.exports(KESTREL, before["snapshot"]["id"]), stored)
        for new, old in zip(self.do(KESTREL, "override", "list").splitlines()[1:], overrides, strict=True):
            # At level 2, a speed file is fitted to the other profiles' segments too.
            new, old = (re.split(r"(?<=speed_file on )(\d+)", line) for line in (new, old))
            self.assertEqual(new[::2], old[::2])
            self.assertGreaterEqual(list(map(int, new[1::2])), list(map(int, old[1::2])))
        self.assertNotIn("degraded", after["snapshot"])
        self.assertAlmostEqual(sum(after["durationsMs"]) / sum(before["durationsMs"]), 1, delta=0.02)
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

    def test_a_trip_gets_the_old_nodes_slot_if_it_is_under_way_in_that(self):
        crawl = ["--way", trip_slots_test.WAY_ROUND, "--kmh", 7, "--for", "1h"]
        self.do(OLD, "override", "speed", "crawl", *crawl, "--from", CLOSES - 120 * MINUTE)
        self.do(OLD, "override", "speed", "again", *crawl, "--from", CLOSES - 210 * MINUTE)
        self.do(OLD, "override", "close", "works", "--way", BRIDGE, "--from", CLOSES, "--for", "2h")
        # 0.9.0 crosses the closed bridge. A node that is not ready passes calls to the other.
        trip = {"points": [WEST, trip_slots_test.EAST], "arriveUnixMs": CLOSES + 10 * MINUTE}
        self.verified_routes(trip, lambda old, new: old["distanceM"] < 20_000 < new["distanceM"])
        old, new = self.answers(
            "Route", trip, lambda old, new: old["snapshot"]["id"] == new["snapshot"]["id"] and new["distanceM"] > 20_000
        )
        expect_known_bug("upgrade-nodes-differ-under-one-snapshot", old["durationMs"] == new["durationMs"])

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
