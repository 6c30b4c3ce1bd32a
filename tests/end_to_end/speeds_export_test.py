"""Loads exported speeds in DuckDB."""

import csv
import json
import subprocess
import time
import unittest
from pathlib import Path

from harness import ClusterTest, command, run, stop, succeed, wait_for
from ingest_nodes import Nodes

DUCKDB = Path(__file__).resolve().parents[2] / "build/conda/bin/duckdb"
JOINED = "'speeds/*.csv' JOIN 'roads/*.csv' USING (map, road)"


def ask(folder, query):
    rows = json.loads(subprocess.check_output([DUCKDB, "-json", "-c", query], cwd=folder, text=True) or "[]")
    return [tuple(row.values()) for row in rows]


@unittest.skipUnless(DUCKDB.exists(), "needs micromamba")
class SpeedsExport(ClusterTest):
    query_nodes = 1
    node_flags = ("--snapshot-period", 1)

    def test_speeds_have_their_sources_and_join_across_a_switch_of_maps(self):
        live, archive, day = (self.folder / name for name in ("live", "archive", "day"))

        def sources():
            succeed("speeds", "export", "--url", self.url, "--out", live)
            newest = max((live / "speeds").iterdir())
            return dict(ask(live, f"SELECT source, sum(samples) FROM '{newest}' GROUP BY ALL"))

        self.assertEqual(sources(), {"estimate": 0})
        [(way, wkt, seconds)] = ask(live, f"SELECT osm_way, wkt, epoch(time) FROM {JOINED} WHERE length_m > 50 LIMIT 1")
        self.assertRegex(wkt, r"^LINESTRING\(-4\d\.\d+ 2\d\.\d+(,[-\d. ]+)+\)$")
        self.assertAlmostEqual(seconds, time.time(), delta=120)
        succeed("override", "speed", "works", "--kmh", 7, "--way", way, "--for", "1h", "--url", self.url)
        drivers = command("simulate", "--map", self.map, "--url", self.url)
        self.addCleanup(stop, subprocess.Popen(drivers, stdin=subprocess.DEVNULL))
        wait_for("samples", lambda: time.sleep(1) or sources().get("probes", 0) > 100)
        succeed("snapshot", "archive", "--once", "--url", self.url, "--out", archive)

        succeed("map", "revise", self.osm, "--share", 0.02, "--out", self.folder / "next.osm.pbf")
        succeed("map", "build", self.folder / "next.osm.pbf", "--out", self.folder / "next.map")
        succeed("map", "stage", self.folder / "next.map", "--url", self.url)
        succeed("map", "switch", "--url", self.url)
        time.sleep(6)
        succeed("snapshot", "archive", "--once", "--url", self.url, "--out", archive)
        succeed("speeds", "export", "--archive", archive, "--every", 5, "--out", day)

        set_by_hand = f"SELECT DISTINCT osm_way, speed_kmh FROM {JOINED} WHERE source = 'override'"
        self.assertEqual(ask(day, set_by_hand), [(way, 7)])
        self.assertEqual(ask(day, f"SELECT count(*) FROM {JOINED}"), ask(day, "SELECT count(*) FROM 'speeds/*.csv'"))
        in_both = "SELECT avg(maps - 1) FROM (SELECT count(DISTINCT map) maps FROM 'speeds/*.csv' GROUP BY road)"
        [(share,)] = ask(day, in_both)
        self.assertTrue(0.9 < share < 1, share)
        self.assertEqual(run("speeds", "export", "--archive", archive, "--day", "Monday", "--out", day).returncode, 2)


class BorrowedSpeeds(ClusterTest):
    build_flags = ("--profiles", "car,taxi")
    query_nodes = 1
    node_flags = ("--snapshot-period", 1)

    def test_taxis_have_the_source_of_the_cars_speeds(self):
        drivers = command("simulate", "--map", self.map, "--url", self.url)
        self.addCleanup(stop, subprocess.Popen(drivers, stdin=subprocess.DEVNULL))

        def taxis_roads_with_probes():
            time.sleep(1)
            succeed("speeds", "export", "--url", self.url, "--out", self.folder / "out")
            roads, speeds = (
                csv.DictReader(max((self.folder / "out" / name).iterdir()).read_text().splitlines())
                for name in ("roads", "speeds")
            )
            of_taxis = {row["road"] for row in roads if row["profile"] == "taxi"}
            return sum(
                row["road"] in of_taxis and row["source"] == "probes" and float(row["samples"]) < 2 for row in speeds
            )

        wait_for("taxis' rows with probes", lambda: taxis_roads_with_probes() > 50)


class WithoutAMajority(Nodes):
    def test_a_node_does_not_export_its_last_snapshot_as_the_newest(self):
        self.found(("i0", "i1", "i2"), "q0")
        self.await_snapshot_of_a_new_batch("i0")
        export = ("speeds", "export", "--url", self.url("i0"), "--map", self.map, "--out", self.folder / "csv")
        succeed(*export)
        self.kill("i1", "i2")
        refused = run(*export)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("cannot reach a majority", refused.stderr)


class WaysThatDoubleBack(ClusterTest):
    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        """One goes into a spur and out again, and one goes round a block and along its first side once more."""
        xml = [f'<node id="{i}" lon="{10 + i % 3 / 1000}" lat="{45 + i // 3 / 1000}"/>' for i in range(1, 9)]
        for way, nodes in enumerate([(1, 2, 3, 2, 5), (5, 8, 7, 5, 8, 6)], 1):
            xml += [f'<way id="{way}">', *(f'<nd ref="{i}"/>' for i in nodes), '<tag k="highway" v="primary"/></way>']
        (cls.folder / "roads.osm").write_text(f'<osm version="0.6">{"".join(xml)}</osm>')
        return cls.folder / "roads.osm"

    def test_each_row_has_a_road_of_its_own(self):
        succeed("speeds", "export", "--url", self.url, "--out", self.folder / "out")
        [roads], [speeds] = ((self.folder / "out" / name).iterdir() for name in ("roads", "speeds"))
        roads, speeds = (list(csv.DictReader(file.read_text().splitlines())) for file in (roads, speeds))
        self.assertEqual(len({row["wkt"] for row in roads}), len(roads) - 3)
        self.assertCountEqual({row["road"] for row in roads}, [row["road"] for row in speeds])

    def test_damaged_grounds_in_an_archive_give_no_other_rows(self):
        archive, out = self.folder / "archive", self.folder / "archived"

        def newest_grounds():
            succeed("snapshot", "archive", "--once", "--url", self.url, "--out", archive)
            return max(archive.glob("*/*.grounds"), default=None)

        def rows():
            done = run("speeds", "export", "--archive", archive, "--every", 1, "--out", out)
            if done.returncode == 0:
                return [table.read_text() for table in sorted((out / "speeds").iterdir())]
            self.assertIn(f"{grounds} is damaged", done.stderr)
            return None

        grounds = wait_for("grounds", newest_grounds)
        sound, right = grounds.read_bytes(), rows()
        self.assertTrue(right)
        for at, byte in enumerate(sound):
            grounds.write_bytes(sound[:at] + bytes([byte ^ 2]) + sound[at + 1 :])
            self.assertIn(rows(), (right, None))
        grounds.write_bytes(b"")
        self.assertIsNone(rows())

    def test_a_vendor_is_named_as_the_source_of_its_speeds(self):
        (self.folder / "vendor.csv").write_text("1,2,9\n")
        succeed("override", "vendor", "acme", self.folder / "vendor.csv", "--for", "1h", "--url", self.url)

        def sources():
            succeed("speeds", "export", "--url", self.url, "--out", self.folder / "vendor")
            rows = csv.DictReader(max((self.folder / "vendor/speeds").iterdir()).read_text().splitlines())
            return {row["source"] for row in rows} - {"estimate"}

        self.assertEqual(wait_for("the vendor's speeds", sources), {"vendor"})


if __name__ == "__main__":
    unittest.main()
