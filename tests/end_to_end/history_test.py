"""An imported week is what a cluster without probes answers from, whatever then happens to it."""

import csv
import itertools
import json
import tempfile
import time
import unittest
from functools import partial
from pathlib import Path

from harness import BROKEN_OFF, KESTREL, free_ports, post, run, succeed, wait_for
from local_cluster import LocalCluster

METRES_PER_DEGREE = 111_195
HOUR_S = 3600
ROAD_M = 4000
SLOW_M_S = 5
FAST_M_S = 14
WEEK_S = 7 * 24 * HOUR_S
FILES_HALF_HOUR = (int(time.time()) // (24 * HOUR_S) - 5) * 24 * HOUR_S
HEADER = "driver,unix_ms,lon,lat,heading,speed\n"


def at(metres):
    return {"lon": 10 + metres / METRES_PER_DEGREE, "lat": 0.01, "heading": 90}


def row(cab, second, metres, speed):
    return f"cab-{cab},{second * 1000},{at(metres)['lon']:.6f},0.01,90,{speed}\n"


def old_probes(now):
    """For eight days, the road was slow for three hours either side of this time of day."""
    yield HEADER
    for start in range(now - 8 * 24 * HOUR_S, now - 2 * HOUR_S, 600):
        speed = SLOW_M_S if (start - now + 3 * HOUR_S) % (24 * HOUR_S) < 6 * HOUR_S else FAST_M_S
        for second in range(0, ROAD_M // speed, 10):
            yield row(start, start + second, second * speed, speed)


class History(unittest.TestCase):
    def build_map(self, name, piece_m, *flags, road_m=ROAD_M):
        count = road_m // 200
        nodes = [f'<node id="{n + 1}" lon="{at(200 * n)["lon"]:.7f}" lat="0.01"/>' for n in range(count + 1)]
        nodes += [f'<node id="{n + 101}" lon="{at(200 * n)["lon"]:.7f}" lat="0.012"/>' for n in range(count + 1)]
        tag = '<tag k="highway" v="primary"/></way>'
        ways = ['<way id="1">' + "".join(f'<nd ref="{n + 1}"/>' for n in range(count + 1)) + tag]
        for n in range(0, count + 1, piece_m // 200):
            ways.append(f'<way id="{n + 101}"><nd ref="{n + 1}"/><nd ref="{n + 101}"/>{tag}')
        (self.folder / "road.osm").write_text(f'<osm version="0.6">{"".join(nodes + ways)}</osm>')
        succeed("map", "build", self.folder / "road.osm", "--out", self.folder / name, *flags)
        return self.folder / name

    def new_cluster(self, name, map_file, *flags):
        (self.folder / name).mkdir()
        flags = ["--snapshot-period", "1", *flags]
        cluster = self.cluster = LocalCluster(Path(KESTREL).parent, map_file, self.folder / name, self.ports, flags)
        self.addCleanup(lambda: cluster.stop(cluster.everyone()))
        return cluster

    def run_command(self, *words):
        return self.cluster.command(*words, "--url", self.cluster.nodes["query-0"].url)

    def do(self, *words):
        done = self.run_command(*words)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def ask(self, **fields):
        headers = {"Authorization": f"Bearer {self.cluster.secret_file.read_text()}"}
        body = {"sources": [at(500)], "targets": [at(3500)], **fields}
        try:
            status, reply = post(self.cluster.nodes["query-0"].url, "Matrix", body, headers=headers)
        except BROKEN_OFF:
            return {}
        return reply if status == 200 else {}

    def next_answer(self):
        """Under a snapshot that was begun after this call."""
        least = int(time.time() * 1000) << 8
        return wait_for("a new snapshot", lambda: (got := self.ask()) and int(got["snapshot"]["id"]) > least and got)

    def assert_speed(self, answer, metres_per_second):
        self.assertAlmostEqual(3_000_000 / answer["durationsMs"][0] / metres_per_second, 1, delta=0.1)

    def assert_forecasts(self):
        for hours, speed in (24, SLOW_M_S), (36, FAST_M_S):
            answer = wait_for("a forecast", partial(self.ask, departUnixMs=int(time.time() + hours * HOUR_S) * 1000))
            self.assert_speed(answer, speed)
            self.assertNotIn("degraded", answer["snapshot"])

    def test_the_week_outlasts_repeats_lost_nodes_a_new_map_and_a_restore(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        self.ports = itertools.count(free_ports(), 2)
        old = self.new_cluster("old", self.build_map("first.map", 400))
        old.bring_up({"ingest": 3, "traffic": 1, "query": 1})
        probes = self.folder / "probes.csv"
        probes.write_text("driver,unix_ms,lon,lat\na,1700000000000,0.01,10\n")
        self.assertIn("lon comes before lat", self.run_command("history", "import", probes).stderr)

        probes.write_text("".join(old_probes(int(time.time()))))
        learned = json.loads(self.do("history", "import", probes, "--json"))["halfHours"]
        first = self.next_answer()
        self.assert_speed(first, SLOW_M_S)
        self.assertTrue(first["snapshot"]["degraded"])
        self.assert_forecasts()

        old.stop(old.everyone())
        old.start([*old.members, "query-0"])
        self.assertEqual(self.next_answer()["durationsMs"], first["durationsMs"])
        again = json.loads(self.do("history", "import", probes, "--json"))
        self.assertEqual((again["halfHours"], again["knownHalfHours"]), (0, learned))

        self.do("map", "stage", self.build_map("second.map", 200, "--region-segments", 40))
        self.do("map", "switch")
        switched = self.next_answer()
        self.assertNotEqual(switched["snapshot"]["map"], first["snapshot"]["map"])
        self.assert_speed(switched, SLOW_M_S)
        self.assert_forecasts()
        self.assertEqual(json.loads(self.do("history", "import", probes, "--json"))["halfHours"], 0)

        saved = json.loads(self.do("backup", "--out", self.folder / "backup", "--json"))
        old.stop(old.everyone())
        new = self.new_cluster("new", Path(saved["map"]))
        new.members = [new.add("ingest") for _ in range(3)]
        new.start([*new.members, new.add("query")])
        new.command("init", "--ingest", new.urls(new.members), "--from", self.folder / "backup").check_returncode()
        self.assertEqual(wait_for("an answer", self.ask)["durationsMs"], switched["durationsMs"])

        self.assert_vendor_lies_over_the_week_and_beneath_probes()

    def assert_vendor_lies_over_the_week_and_beneath_probes(self):
        speeds = self.folder / "speeds.csv"
        speeds.write_text("".join(f"{node},{node + 1},27\n" for node in range(1, ROAD_M // 200 + 1)))
        order = "override", "vendor", "acme", speeds, "--for", "1h"
        self.assertIn("leave out profiles", self.run_command(*order, "--profiles", "car").stderr)
        self.do(*order, "--measured", int(time.time()) - 120)
        dated = wait_for("the vendor", lambda: (got := self.ask()) and "vendors" in got["snapshot"] and got)
        self.assert_speed(dated, 7.5)
        self.assertEqual((dated["snapshot"]["vendors"], dated["snapshot"].get("degraded")), (["acme"], None))
        self.assertGreaterEqual(int(dated["snapshot"]["ageMs"]), 120_000)
        self.assert_forecasts()

        now = int(time.time())
        rows = [
            row(car, now - ago, 20 * car - FAST_M_S * ago, FAST_M_S)
            for ago in range(56, -1, -4)
            for car in range(40, 200)
        ]
        speeds.write_text("".join([HEADER, *rows]))
        self.do("probes", "push", speeds)
        own = wait_for("the probes", lambda: (got := self.ask()) and "vendors" not in got["snapshot"] and got)
        self.assertLess(int(own["snapshot"]["ageMs"]), 120_000)
        wait_for("their speeds", lambda: self.ask().get("durationsMs", [1e9])[0] < 0.7 * dated["durationsMs"][0])

    def start_small(self, *flags, road_m=ROAD_M, piece_m=400, node_flags=()):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        self.ports = itertools.count(free_ports(), 2)
        first = self.build_map("first.map", piece_m, *flags, road_m=road_m)
        self.new_cluster("small", first, *node_flags).bring_up({"ingest": 1, "traffic": 1, "query": 1})

    def switch_to(self, *flags):
        self.do("map", "stage", self.build_map("second.map", 400, *flags))
        self.do("map", "switch")

    def test_probes_with_the_clusters_own_label_are_imported_again_for_a_new_maps_roads(self):
        self.start_small(road_m=2000, node_flags=["--vehicle-labels", "sedan=car"])
        header, *rows = old_probes(int(time.time()))
        probes = self.folder / "probes.csv"
        labelled = [(header, "vehicle"), (rows[0], "tractor"), *((one, "sedan") for one in rows)]
        probes.write_text("".join(f"{line.strip()},{label}\n" for line, label in labelled))
        done = self.run_command("history", "import", probes)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertIn('Ignoring 1 probes of the vehicles ["tractor"]', done.stderr)
        self.switch_to()
        self.assertGreater(json.loads(self.do("history", "import", probes, "--json"))["halfHours"], 0)
        self.assert_forecasts()
        self.assertEqual(json.loads(self.do("history", "import", probes, "--json"))["halfHours"], 0)

    def assert_vendors_week_is_imported_again(self, after):
        self.start_small(road_m=800)
        typical = self.folder / "typical.csv"
        typical.write_text("".join(f"{node},{node + 1}{',18' * 168}\n" for node in range(1, ROAD_M // 200 + 1)))
        self.do("history", "import-speeds", typical)
        after()
        self.do("history", "import-speeds", typical)
        tomorrow = int(time.time() + 24 * HOUR_S) * 1000
        self.assert_speed(wait_for("a forecast", partial(self.ask, departUnixMs=tomorrow)), SLOW_M_S)

    def test_a_vendors_week_is_imported_again_for_a_new_maps_roads(self):
        self.assert_vendors_week_is_imported_again(after=self.switch_to)

    def test_a_restored_week_is_imported_again_for_a_new_maps_roads(self):
        def switch_and_restore():
            self.switch_to()
            self.do("backup", "--out", self.folder / "backup")
            self.cluster.stop(self.cluster.everyone())
            new = self.new_cluster("new", self.folder / "second.map")
            new.members = [new.add("ingest")]
            new.start([*new.members, new.add("query")])
            new.command("init", "--ingest", new.urls(new.members), "--from", self.folder / "backup").check_returncode()
            wait_for("an answer", self.ask)

        self.assert_vendors_week_is_imported_again(after=switch_and_restore)

    def test_a_roll_back_parts_the_weeks_of_roads_that_a_map_joined(self):
        self.start_small("--region-segments", 16)
        typical = self.folder / "typical.csv"
        typical.write_text("".join(f"{n + 1},{n + 2}{(',9' if n % 4 < 2 else ',54') * 168}\n" for n in range(20)))
        self.do("history", "import-speeds", typical)
        ends = [at(metres) for metres in range(390, 4000, 400)]
        ask = partial(self.ask, sources=[at(10)], targets=ends, departUnixMs=int(time.time() + 24 * HOUR_S) * 1000)
        before = wait_for("a forecast", ask)["durationsMs"]
        self.do("map", "stage", self.build_map("joined.map", 4000))
        self.do("map", "switch", "--force")
        self.assertLess(wait_for("a forecast", ask)["durationsMs"][0], 0.8 * before[0])
        self.do("map", "rollback")
        for now, then in zip(wait_for("a forecast", ask)["durationsMs"], before, strict=True):
            self.assertAlmostEqual(now / then, 1, delta=0.02)

    def write_half_hour(self, name, start, speed, metres=range(ROAD_M - 50), vehicle="car"):
        """Five vehicles drive that stretch."""
        fixes = list(enumerate(metres[:: 10 * speed]))
        rows = (row(car, start + 60 * (car + 1) + 10 * step, m, speed) for car in range(5) for step, m in fixes)
        lines = [f"{HEADER.strip()},vehicle\n", *(f"{one.strip()},{vehicle}\n" for one in rows)]
        (self.folder / name).write_text("".join(lines))
        return self.folder / name

    def forecast_after(self, *files, **fields):
        """In the half hour of the week that FILES_HALF_HOUR is."""
        for file in files:
            self.do("history", "import", file)
        return wait_for("a forecast", partial(self.ask, departUnixMs=(FILES_HALF_HOUR + WEEK_S) * 1000, **fields))

    def assert_mended(self, after, before):
        self.assertNotIn("degraded", after["snapshot"])
        self.assertAlmostEqual(after["durationsMs"][0] / before["durationsMs"][0], 1, delta=0.02)

    def test_a_roll_back_parts_a_long_road_from_a_short_one_of_another_region(self):
        self.start_small("--region-segments", 2, "--leaf-junctions", 1, piece_m=3800)
        typical = self.folder / "typical.csv"
        typical.write_text("".join(f"{n + 1},{n + 2}{(',54' if n < 19 else ',5') * 168}\n" for n in range(20)))
        self.do("history", "import-speeds", typical)
        ask = partial(self.ask, departUnixMs=int(time.time() + 24 * HOUR_S) * 1000)
        [before] = wait_for("a forecast", ask)["durationsMs"]
        self.do("map", "stage", self.build_map("joined.map", 4000))
        self.do("map", "switch", "--force")
        self.assertGreater(wait_for("a forecast", ask)["durationsMs"][0], 1.2 * before)
        self.do("map", "rollback")
        self.assertAlmostEqual(wait_for("a forecast", ask)["durationsMs"][0] / before, 1, delta=0.02)

    def import_old_probes(self):
        probes = self.folder / "probes.csv"
        probes.write_text("".join(old_probes(int(time.time()))))
        self.do("history", "import", probes)

    def lose_blobs(self, magic):
        self.cluster.stop(self.cluster.everyone())
        for blob in (self.cluster.nodes["ingest-0"].data / "store/blobs").iterdir():
            if blob.read_bytes().startswith(magic):
                blob.unlink()
        self.cluster.start(self.cluster.everyone())
        self.next_answer()

    def test_each_file_mends_a_week_once_and_the_last_ends_its_damage(self):
        self.start_small("--profiles", "car")
        today = int(time.time()) // (24 * HOUR_S) * 24 * HOUR_S
        first, second, third, fourth = files = [self.folder / f"{day}.csv" for day in range(4)]
        for day, file in enumerate(files):
            start = today - (day + 2) * 24 * HOUR_S + 60
            rows = (row(n, start + 60 * n + s, s * SLOW_M_S, SLOW_M_S) for n in range(5) for s in range(0, 790, 10))
            file.write_text(HEADER + "".join(rows))

        def learned_and_damaged(*given):
            learned = json.loads(self.do("history", "import", *given, "--json"))["halfHours"]
            answer = wait_for("a forecast", partial(self.ask, departUnixMs=(today + 48 * HOUR_S) * 1000))
            return learned, "damaged week" in answer["snapshot"].get("degradedReason", "")

        self.assertEqual(learned_and_damaged(first, second), (2, False))
        self.lose_blobs(b"KWT1")
        self.assertEqual(learned_and_damaged(third), (1, True))
        self.assertEqual(learned_and_damaged(first, third), (1, True))
        self.assertEqual(learned_and_damaged(first, second, third), (1, False))
        self.assertEqual(learned_and_damaged(first, second, third, fourth), (1, False))

    def test_a_second_loss_counts_no_file_twice_in_what_the_first_took(self):
        self.start_small()
        slow = self.write_half_hour("slow.csv", FILES_HALF_HOUR, SLOW_M_S)
        fast = self.write_half_hour("fast.csv", FILES_HALF_HOUR - WEEK_S, FAST_M_S)
        before = self.forecast_after(slow, fast)
        self.lose_blobs(b"KWT1")
        self.forecast_after(slow)
        self.lose_blobs(b"KWT1")
        self.assert_mended(self.forecast_after(slow, fast), before)

    def test_motorbikes_own_file_teaches_a_new_maps_roads_and_mends_their_week(self):
        self.start_small("--profiles", "car,motorbike", road_m=800)
        cars = self.write_half_hour("cars.csv", FILES_HALF_HOUR, SLOW_M_S)
        bikes = self.write_half_hour("bikes.csv", FILES_HALF_HOUR, FAST_M_S, vehicle="motorbike")
        forecast_after = partial(self.forecast_after, profile="motorbike")
        forecast_after(cars, bikes)
        self.switch_to("--profiles", "car,motorbike")
        before = forecast_after(cars, bikes)
        self.assert_speed(before, FAST_M_S)
        self.lose_blobs(b"KWT1")
        self.assertIn("damaged week", forecast_after(cars)["snapshot"].get("degradedReason", ""))
        self.assert_mended(forecast_after(bikes), before)

    def test_a_region_that_was_cut_from_a_larger_one_is_mended_by_that_ones_files(self):
        self.start_small()
        west = self.write_half_hour("west.csv", FILES_HALF_HOUR, SLOW_M_S, range(400))
        east = self.write_half_hour("east.csv", FILES_HALF_HOUR - WEEK_S, SLOW_M_S, range(3600, 4000))
        self.forecast_after(west, east)
        self.switch_to("--region-segments", 16, "--leaf-junctions", 4)
        forecast_after = partial(self.forecast_after, sources=[at(50)], targets=[at(350)])
        before = forecast_after()
        self.lose_blobs(b"KWT1")
        self.assert_mended(forecast_after(west, east), before)

    def test_a_reset_ends_the_damage_of_a_week_whose_file_is_gone(self):
        self.start_small("--profiles", "car,taxi,motorbike")
        kept = self.write_half_hour("kept.csv", FILES_HALF_HOUR, SLOW_M_S)
        profiles = "car", "taxi", "motorbike"
        alone = [self.forecast_after(kept, profile=profile) for profile in profiles]
        self.forecast_after(self.write_half_hour("gone.csv", FILES_HALF_HOUR - WEEK_S, FAST_M_S))
        reset = partial(self.do, "history", "reset-damaged", "--json")
        self.assertEqual(json.loads(reset()), {"regions": 0})
        self.lose_blobs(b"KWI1")
        self.assertIn("history reset-damaged", self.run_command("history", "import", kept).stderr)
        for profile in profiles:
            self.assertIn("damaged week", self.forecast_after(profile=profile)["snapshot"]["degradedReason"])
        self.assertEqual(json.loads(reset()), {"regions": 3})
        for profile, before in zip(profiles, alone, strict=True):
            self.assert_mended(self.forecast_after(kept, profile=profile), before)

    def test_a_week_that_has_lost_blobs_keeps_the_rest_and_an_import_mends_it(self):
        self.start_small("--profiles", "car")
        self.import_old_probes()
        tomorrow = int(time.time() + 24 * HOUR_S) * 1000
        self.lose_blobs(b"KWU1")
        self.assert_forecasts()
        for magic in b"KWT1", b"KWI1":
            self.lose_blobs(magic)
            answer = wait_for("a forecast", partial(self.ask, departUnixMs=tomorrow))
            self.assertIn("has a damaged week", answer["snapshot"]["degradedReason"])
            self.assert_speed(answer, SLOW_M_S)
            again = "history", "import", self.folder / "probes.csv", "--json"
            self.assertGreater(json.loads(self.do(*again))["halfHours"], 0)
            self.assert_forecasts()
            self.assertEqual(json.loads(self.do(*again))["halfHours"], 0)

    def test_a_roll_back_brings_back_the_week_of_roads_that_a_map_lacked(self):
        self.start_small()
        self.import_old_probes()
        self.do("map", "stage", self.build_map("short.map", 400, road_m=1200))
        self.do("map", "switch", "--force")
        self.do("map", "rollback")
        self.assert_forecasts()

    def test_a_rush_keeps_its_time_on_a_map_with_another_clock(self):
        self.start_small("--time-zone", "UTC")
        self.import_old_probes()
        self.switch_to("--time-zone", "Asia/Tokyo")
        self.assert_forecasts()

    def test_a_map_without_cars_takes_an_import(self):
        self.start_small("--profiles", "motorbike,bicycle")
        file = self.write_half_hour("bikes.csv", FILES_HALF_HOUR, SLOW_M_S, vehicle="motorbike")
        self.assert_speed(self.forecast_after(file, profile="motorbike"), SLOW_M_S)

    def test_a_switch_to_the_map_before_is_checked_like_any_other(self):
        self.start_small("--profiles", "car")
        self.switch_to("--profiles", "car,bicycle")
        self.do("map", "stage", self.folder / "first.map")
        self.assertIn("lacks the profile bicycle", self.run_command("map", "switch").stderr)

    def test_evaluate_answers_each_question_from_the_probes_before_it(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        probes, questions, answers = (self.folder / name for name in ("probes.csv", "questions.csv", "answers.csv"))
        now = 1_700_000_000
        probes.write_text("".join(old_probes(now)))
        trip = f"{at(500)['lon']},0.01,{at(3500)['lon']},0.01"
        hours = {"now": (0, 0), '"late, tomorrow"': (0, 36), "tomorrow": (-12, 24), "before": (-240, 0)}
        rows = [f"{name},{now + ask * HOUR_S}000,{now + go * HOUR_S}000,{trip}\n" for name, (ask, go) in hours.items()]
        header = "id,ask_ms,depart_ms,from_lon,from_lat,to_lon,to_lat\n"
        questions.write_text("".join([header, *rows, f"at sea,{now}000,{now}000,9,0,10,0.01\n"]))
        succeed("evaluate", probes, "--map", self.build_map("road.map", 400), "--ask", questions, "--out", answers)
        seconds = {one["id"]: float(one["seconds"]) for one in csv.DictReader(answers.read_text().splitlines())}
        self.assertEqual(seconds["at sea"], -1)
        speeds = {"now": SLOW_M_S, "late, tomorrow": FAST_M_S, "tomorrow": SLOW_M_S, "before": 55 / 3.6}
        for name, speed in speeds.items():
            self.assert_speed({"durationsMs": [1000 * seconds[name]]}, speed)


class GeneratedProbes(unittest.TestCase):
    def test_they_are_of_a_profile_that_the_map_has(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        osm, town, out = folder / "town.osm.pbf", folder / "town.map", folder / "probes.csv"
        succeed("map", "generate", "--segments", 3000, "--metros", 1, "--out", osm)
        succeed("map", "build", osm, "--profiles", "motorbike,bicycle", "--out", town)
        generate = ["probes", "generate", "--map", town, "--days", 0.01, "--out", out]
        for flags, vehicle in [([], "motorbike"), (["--profile", "bicycle"], "bicycle")]:
            succeed(*generate, *flags)
            self.assertEqual({row["vehicle"] for row in csv.DictReader(out.read_text().splitlines())}, {vehicle})
        self.assertIn("motorbike", run(*generate, "--profile", "car").stderr)


if __name__ == "__main__":
    unittest.main()
