"""What `avoid` and a trip's time mean, on a drawn town, through each API."""

import csv
import json
import os
import signal
import subprocess
import sys
import time
import unittest
from datetime import UTC, datetime, timedelta
from pathlib import Path

from harness import PATIENCE_S, ClusterTest, get, post, run, succeed, wait_for

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from kestrel_client import Client, KestrelError, RouteCall  # noqa: E402

TOLL_M, MOTORWAY_M, STREET_M = 1000, 2000, 3000
TOLL_WAY = 2


def place(x, y):
    """In hundreds of metres, in Kathmandu."""
    return {"lon": 85.3 + x / 985, "lat": 27.7 + y / 1112}


WEST, EAST, ON_TOLL_ROAD, ISLAND = place(0, 0), place(10, 0), place(6, 0), place(62, 0)


def text(point):
    return f"{point['lon']},{point['lat']}"


def later(hour, minute=0, second=0):
    return (datetime.now(UTC) + timedelta(days=2)).replace(hour=hour, minute=minute, second=second, microsecond=0)


def ms(moment):
    return int(moment.timestamp() * 1000)


class AvoidAndDepart(ClusterTest):
    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        """Three ways from west to east: a toll road that closes daily, a motorway and a street. A ferry goes on."""
        places = [(0, 0), (2, 0), (8, 0), (10, 0), (2, 5), (8, 5), (2, -10), (8, -10), (60, 0), (64, 0)]
        road = {"highway": "primary"}
        ways = [
            ([1, 2], road),
            # From 03:40 to 03:45 UTC.
            ([2, 3], road | {"toll": "yes", "motor_vehicle:conditional": "no @ (09:25-09:30)"}),
            ([3, 4], road),
            ([2, 5, 6, 3], {"highway": "motorway", "toll": "yes", "toll:motorcar": "no"}),
            ([2, 7, 8, 3], road),
            ([4, 9], {"route": "ferry", "motorcar": "yes", "duration": "01:10"}),
            ([9, 10], road),
        ]
        lines = ['<node id="{}" lon="{lon}" lat="{lat}"/>'.format(id, **place(*at)) for id, at in enumerate(places, 1)]
        for id, (nodes, tags) in enumerate(ways, 1):
            lines += [f'<way id="{id}">', *(f'<nd ref="{node}"/>' for node in nodes)]
            lines += [*(f'<tag k="{key}" v="{value}"/>' for key, value in tags.items()), "</way>"]
        (cls.folder / "town.osm").write_text(f'<osm version="0.6">{"".join(lines)}</osm>')
        return cls.folder / "town.osm"

    def route(self, points=(WEST, EAST), **fields):
        return self.call("Route", {"points": points, **fields})

    def metres(self, **fields):
        return round(self.route(**fields)["distanceM"], -2)

    def test_each_kind_of_road_is_avoided_and_the_answer_says_so(self):
        self.assertEqual(self.metres(), TOLL_M)
        self.assertEqual(self.metres(avoid=["ferry"]), TOLL_M)
        self.assertEqual(self.metres(avoid=["toll"]), MOTORWAY_M)
        self.assertEqual(self.metres(avoid=["motorway", "toll"]), STREET_M)
        self.assertEqual(self.route(avoid=["motorway", "toll", "toll"])["snapshot"]["metric"], "no-toll,no-motorway")
        self.assertEqual(self.metres(points=[EAST, ISLAND]), 5200)
        (to_the_pier,) = self.route([WEST, ISLAND], avoid=["ferry"])["moved"]
        self.assertAlmostEqual(to_the_pier["lon"], EAST["lon"], places=4)

    def test_a_driver_leaves_an_avoided_road_and_a_destination_is_moved_off_it(self):
        self.assertEqual(self.metres(points=[ON_TOLL_ROAD, EAST], avoid=["toll"]), 400)
        (moved,) = self.route([EAST, ON_TOLL_ROAD], avoid=["toll"])["moved"]
        self.assertAlmostEqual(moved["distanceM"], 200, delta=10)

    def test_osrm_callers_exclude_roads(self):
        ends = f"{text(WEST)};{text(EAST)}"
        route = json.loads(get(f"{self.url}/route/v1/driving/{ends}?exclude=toll,motorway")[1])
        self.assertAlmostEqual(route["routes"][0]["distance"], STREET_M, delta=20)
        table = json.loads(get(f"{self.url}/table/v1/driving/{ends}?exclude=toll&annotations=distance")[1])
        self.assertAlmostEqual(table["distances"][0][1], MOTORWAY_M, delta=20)

    def test_a_rule_of_five_minutes_closes_its_road_for_the_trips_whose_middle_is_in_that_half_hour(self):
        for field, moment, metres in [
            ("departUnixMs", later(3, 25), TOLL_M),
            ("departUnixMs", later(3, 29, 50), MOTORWAY_M),
            ("departUnixMs", later(3, 55), MOTORWAY_M),
            ("departUnixMs", later(3, 59, 50), TOLL_M),
            ("arriveUnixMs", later(3, 30, 10), TOLL_M),
            ("arriveUnixMs", later(4, 0, 10), MOTORWAY_M),
        ]:
            with self.subTest(field=field, moment=moment):
                self.assertEqual(self.metres(**{field: ms(moment)}), metres)

    def test_an_override_that_starts_later_counts_first_in_its_slots_and_then_now(self):
        self.addCleanup(wait_for, "the open road", lambda: self.metres() == TOLL_M)
        self.addCleanup(succeed, "override", "remove", "works", "--url", self.url)
        words = ["works", "--way", TOLL_WAY, "--for", "1h", "--url", self.url, "--from"]
        usual = self.route()["durationMs"]
        succeed("override", "speed", *words, later(12).isoformat(), "--kmh", 50)
        wait_for("the speed", lambda: self.route(departUnixMs=ms(later(12, 40)))["durationMs"] > usual)
        for fields in [{}, {"departUnixMs": ms(later(11, 50))}, {"departUnixMs": ms(later(13))}]:
            self.assertEqual(self.route(**fields)["durationMs"], usual)

        start = int(time.time()) + 8
        succeed("override", "close", *words, start)
        wait_for("the closure", lambda: self.metres() == MOTORWAY_M)
        self.assertGreaterEqual(time.time(), start)
        self.assertEqual(self.metres(avoid=["motorway"]), STREET_M)
        self.assertEqual(self.metres(departUnixMs=ms(later(12))), TOLL_M)

    def test_an_answer_from_the_week_alone_has_its_snapshots_age_and_is_degraded_without_history(self):
        snapshot = self.route(departUnixMs=ms(later(8)))["snapshot"]
        self.assertGreater(int(snapshot["ageMs"]), 0)
        self.assertIn("week", snapshot["degradedReason"])

    def test_an_answer_is_exported_and_explained_under_its_metric(self):
        reply = self.route(avoid=["motorway"], departUnixMs=ms(later(3, 30)))
        id, metric = reply["snapshot"]["id"], reply["snapshot"]["metric"]
        self.assertEqual(metric, f"no-motorway,{later(3):%F}T03:30Z")
        cluster = ["--url", self.url, "--map", self.map]
        succeed("snapshot", "export", id, "--metric", metric, *cluster, "--out", self.folder)
        with open(self.folder / "segments.csv") as segments, open(self.folder / "turns.csv") as turns:
            ways = {row["segment"]: int(row["osm_way"]) for row in csv.DictReader(segments)}
            entered = {ways[row["to_segment"]] for row in csv.DictReader(turns) if ways[row["from_segment"]] == 1}
        self.assertEqual(entered, {1, 5})

        succeed("snapshot", "archive", "--once", *cluster, "--out", self.folder / "archive")
        words = ["explain", id, "--archive", self.folder / "archive", "--from", text(WEST), "--to", text(EAST)]
        self.assertEqual(json.loads(succeed(*words, "--metric", metric, "--json"))["durationMs"], reply["durationMs"])
        self.assertIn("is no metric", run(*words, "--metric", "2027-01-09T08:10Z").stderr)

    def test_the_python_client_asks_for_both(self):
        west, east, island = [(point["lon"], point["lat"]) for point in (WEST, EAST, ISLAND)]
        with Client(self.url, timeout=PATIENCE_S) as client:
            route = client.route([west, east], avoid="toll", arrive=later(9), with_range=True)
            self.assertAlmostEqual(route.distance, MOTORWAY_M, delta=20)
            self.assertAlmostEqual((later(9) - route.depart).total_seconds(), route.duration, places=3)
            self.assertTrue(route.low < route.duration < route.high)

            matrix = client.matrix(west, [east, island], depart=later(8), with_range=True)
            self.assertEqual([name[-6:] for name in matrix.metrics[0]], ["08:00Z", "08:30Z"])
            self.assertTrue(((matrix.low < matrix.durations) & (matrix.durations < matrix.high)).all())

            live, other = client.batch([RouteCall([west, east]), RouteCall([west, east], avoid=["toll", "motorway"])])
            self.assertEqual([round(one.distance, -2) for one in (live, other)], [TOLL_M, STREET_M])
            self.assertTrue(client.navigate(west, east, live, avoid=["toll"]).change_route)
            with self.assertRaisesRegex(KestrelError, "time zone"):
                client.route([west, east], depart=datetime.now())

    def test_eta_asks_for_both(self):
        words = ["eta", "--url", self.url, "--from", text(WEST), "--to", text(EAST)]
        self.assertIn("3.0 km", succeed(*words, "--avoid", "toll,motorway"))
        self.assertIn("2.0 km", succeed(*words, "--depart", later(3, 35).isoformat()))

    def test_with_ingest_nodes_that_have_just_restarted_a_cluster_does_not_seem_to_be_upgrading(self):
        ingest = [node for node in self.nodes if node["role"] == "ingest"]
        for node in ingest:
            os.kill(node["pid"], signal.SIGKILL)
        wait_for("their end", lambda: not any(Path(f"/proc/{node['pid']}").exists() for node in ingest))
        least = ms(datetime.now(UTC)) << 8
        for node in ingest:
            self.addClassCleanup(self.enterClassContext(subprocess.Popen(node["argv"])).kill)

        def is_answered_anew():
            status, reply = post(self.url, "Route", {"points": [WEST, EAST], "avoid": ["toll"]})
            self.assertIn(status, (200, 503, 504), reply)
            return status == 200 and int(reply["snapshot"]["id"]) > least

        wait_for("a new snapshot", is_answered_anew)

    def test_what_names_no_metric_is_refused(self):
        for fields, words in [
            ({"avoid": ["tolls"]}, "toll, motorway, ferry"),
            ({"departUnixMs": int(time.time())}, "milliseconds"),
            ({"departUnixMs": int(time.time() - 7200) * 1000}, "from now"),
            ({"departUnixMs": -1}, "milliseconds"),
            ({"arriveUnixMs": 2**63 - 1}, "a year ahead"),
            ({"departUnixMs": ms(later(8)), "arriveUnixMs": ms(later(9))}, "not both"),
        ]:
            status, reply = post(self.url, "Route", {"points": [WEST, EAST], **fields})
            self.assertEqual(status, 400, reply)
            self.assertIn(words, reply["message"])


if __name__ == "__main__":
    unittest.main()
