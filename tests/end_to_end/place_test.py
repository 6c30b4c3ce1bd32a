"""Place, `previousHint` and both libraries' fleets, on a cluster whose nodes each hold only some regions."""

import json
import subprocess
import sys
import time
import unittest
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from pathlib import Path

from harness import KESTREL, PATIENCE_S, ClusterTest, post

sys.path.insert(0, str(Path(__file__).parents[2] / "clients/python"))
from kestrel_client import Client, Fleet, KestrelError, Point  # noqa: E402

START_MS = 1_700_000_000_000
NOWHERE = {"lon": 0, "lat": 0}


class Place(ClusterTest):
    build_flags = ("--profiles", "car,bicycle")
    node_flags = ("--max-segments", 60000)

    def setUp(self):
        self.client = self.enterContext(Client(self.urls, timeout=PATIENCE_S, bulk_timeout=PATIENCE_S))
        ends = [(point["lon"], point["lat"]) for point in self.middles]
        lines = [self.client.route([start, end]).coordinates for start, end in zip(ends, ends[1:] + ends[:1])]
        # A driver in each region, with a fix in the middle of each of the first stretches of a route.
        self.drives = [
            [
                {"lon": lon, "lat": lat, "unixMs": START_MS + 8000 * at}
                for at, (lon, lat) in enumerate(((line[:-1] + line[1:]) / 2)[:6].tolist())
            ]
            for line in lines
            if len(line) > 6
        ]
        self.assertGreater(len(self.drives), 2)

    def last_fixes(self, profile=""):
        """Each with its previous hint. Every step is taken on another node."""
        hints = [""] * len(self.drives)
        for step, fixes in enumerate(zip(*self.drives)):
            points = [fix | {"previousHint": hint} for fix, hint in zip(fixes, hints)]
            reply = self.call("Place", {"points": points, "profile": profile}, self.urls[-1 - step % 4])
            self.assertNotIn("ignoredHints", reply)
            self.assertEqual(reply["map"], reply["snapshot"]["map"])
            hints = [placement["hint"] for placement in reply["placements"]]
        return points

    def test_every_call_on_every_node_places_a_previous_hint_alike(self):
        for profile in ("", "bicycle"):
            points, pickup = self.last_fixes(profile), self.middles[0]
            matrix = {"sources": points, "targets": [pickup], "withPositions": True, "profile": profile}
            times = self.call("Matrix", matrix)
            placements = times["sourcePositions"]
            self.assertIn(1, [len(placement["positions"]) for placement in placements])
            for url in self.urls:
                self.assertEqual(
                    self.call("Place", {"points": points, "profile": profile}, url)["placements"], placements
                )
            hinted = [{"lon": at["lon"], "lat": at["lat"], "hint": of["hint"]} for at, of in zip(points, placements)]
            self.assertEqual(self.call("Matrix", matrix | {"sources": hinted})["sourcePositions"], placements)
            routes = [{"route": {"points": [point, pickup], "profile": profile}} for point in points]
            results = self.call("Batch", {"calls": routes})["results"]
            # No road that a bicycle may take joins the metros.
            self.assertLessEqual({result["error"]["code"] for result in results if "error" in result}, {"not_found"})
            durations = [result["route"]["durationMs"] if "route" in result else -1 for result in results]
            self.assertEqual(durations, times["durationsMs"])

    def test_a_via_gives_the_times_of_a_route_through_it_on_every_node(self):
        stops = [{"lon": fix["lon"], "lat": fix["lat"]} for fix in self.drives[0]]
        far, pickup = self.middles[-1], stops[0]
        for more in {}, {"departUnixMs": int(time.time() + 7200) * 1000}, {"avoid": ["toll"]}:
            trips = [("car", [stops[1], far]), ("bicycle", [stops[2], stops[4], stops[3]]), ("car", [stops[5]])]
            sources, wanted = [], []
            for profile, (start, *via) in trips:
                sources.append(start | {"profile": profile, "via": [stop | {"dwellMs": 3_000_000} for stop in via]})
                route = {"points": [start, *via, pickup], "profile": profile, "continueStraight": True} | more
                status, reply = post(self.url, "Route", route)
                self.assertIn(status, (200, 404))
                wanted.append(reply["durationMs"] + 3_000_000 * len(via) if status == 200 else -1)
            # Only toll roads join the metros.
            self.assertEqual(wanted[0] > 0, "avoid" not in more)
            matrix = {"sources": sources, "targets": [pickup]} | more
            for url in self.urls:
                self.assertEqual(self.call("Matrix", matrix, url)["durationsMs"], wanted)
            batch = self.call("Batch", {"calls": [{"matrix": matrix}]})
            self.assertEqual(batch["results"][0]["matrix"]["durationsMs"], wanted)

    def test_a_long_call_is_placed_on_a_thread_that_gives_way_to_matching_calls(self):
        def turns_of_yielding_threads():
            tasks = [task for node in self.nodes for task in Path(f"/proc/{node['pid']}/task").iterdir()]
            short = [task for task in tasks if (task / "comm").read_text().strip() == "short"]
            return sum(int((task / "schedstat").read_text().split()[2]) for task in short)

        before = turns_of_yielding_threads()
        for _ in range(100):
            self.assertEqual(len(self.call("Place", {"points": self.middles[:1] * 49})["placements"]), 49)
        self.assertGreaterEqual(turns_of_yielding_threads() - before, 90)

    def test_every_call_lists_a_previous_hint_that_it_ignores(self):
        good, other = self.last_fixes()[:2]
        bad = other | {"previousHint": other["previousHint"][1:]}
        route = self.call("Route", {"points": [bad, good], "withPositions": True})
        trip = {"position": bad, "destination": good, "segments": route["segments"], "map": route["snapshot"]["map"]}
        matrix = {"sources": [good, bad], "targets": self.middles[:1]}
        for reply, listed in [
            (route, ("point", 0)),
            (self.call("Place", {"points": [good, bad]}), ("point", 1)),
            (self.call("Place", {"points": [good], "profile": "bicycle"}), ("point", 0)),
            (self.call("Matrix", matrix), ("source", 1)),
            (self.call("Matrix", matrix | {"sources": [good, good | {"profile": "bicycle"}]}), ("source", 1)),
            (self.call("Matrix", matrix | {"sources": [self.middles[0] | {"via": [bad]}]}), ("source", 0)),
            (self.call("Batch", {"calls": [{"matrix": matrix}]})["results"][0]["matrix"], ("source", 1)),
            (self.call("Navigate", trip), ("position", 0)),
            (self.call("Isochrone", {"point": bad, "seconds": [60]}), ("point", 0)),
        ]:
            self.assertEqual([(point["side"], point["index"]) for point in reply["ignoredHints"]], [listed])

    def test_points_off_the_map_are_unplaced_and_bad_calls_get_clear_errors(self):
        reply = self.call("Place", {"points": [NOWHERE, *self.middles * 100, {"lon": 0, "lat": 91}]})
        last = len(reply["placements"]) - 1
        self.assertEqual(last, 100 * len(self.middles) + 1)
        self.assertEqual([point["index"] for point in reply["unplaced"]], [0, last])
        self.assertEqual([at for at, placement in enumerate(reply["placements"]) if not placement], [0, last])
        for body, words in [
            ({}, "points: has 0 points"),
            ({"points": [NOWHERE] * 10_001}, "from 1 to 10000"),
            ({"points": [{"lon": 0, "lat": 91}]}, "points[0]: lon"),
            ({"points": self.middles, "profile": "boat"}, "is none of"),
            ({"points": self.middles, "profile": "taxi"}, "one that the map has"),
            ({"points": [NOWHERE | {"profile": "car"}]}, "profile of its own"),
        ]:
            status, reply = post(self.url, "Place", body)
            self.assertEqual(status, 400, reply)
            self.assertIn(words, reply["message"])

    def test_both_libraries_fleets_keep_the_hints(self):
        placements = self.call("Place", {"points": self.last_fixes()})["placements"]
        hints = [placement["hint"].partition("~")[0] for placement in placements]
        fleet = Fleet(self.client)
        for fixes in zip(*self.drives):
            fleet.update({name: Point(at["lon"], at["lat"], unix_ms=at["unixMs"]) for name, at in enumerate(fixes)})
        drivers = [fleet[name] for name in range(len(hints))]
        self.assertEqual(self.client.matrix(drivers, drivers[0], hints=True).source_hints, hints)
        fleet.forget(0)
        self.assertRaises(KeyError, lambda: fleet[0])
        self.assertEqual(self.client.place([(0, 0), drivers[1]]).problems.keys(), {0})
        self.assertRaises(KestrelError, self.client.place, drivers, profile="taxi")

        words = [Path(KESTREL).with_name("library_call"), self.url, "Fleet", json.dumps({"points": self.drives[0]})]
        self.assertEqual(json.loads(subprocess.check_output(words))["hint"], hints[0])

    def test_both_fleets_ignore_a_late_fix_but_follow_a_clock_that_goes_back(self):
        drive, future = self.drives[0], {**self.drives[0][0], "unixMs": 4_000_000_000_000}
        old, before_a_step = ({**drive[0], "unixMs": START_MS + ms} for ms in (-(10**6), 10**6))
        resent = [old, {**old, "unixMs": old["unixMs"] + 4000}]
        put_back = [{**at, "unixMs": old["unixMs"] + ms} for at, ms in ((drive[0], 0), (drive[-1], 75_000))]
        late = [*drive, drive[-2]], [*drive, old], [*drive, *resent], [{**drive[-1], "unixMs": -1}]
        for fixes in *late, [future, *drive], [before_a_step, *drive], [*drive[:-1], *put_back]:
            fleet = Fleet(self.client)
            for at in fixes:
                fleet.update({"driver": Point(at["lon"], at["lat"], unix_ms=at["unixMs"])})
            words = [Path(KESTREL).with_name("library_call"), self.url, "Fleet", json.dumps({"points": fixes})]
            of_library = json.loads(subprocess.check_output(words))
            self.assertEqual([fleet["driver"].lon, of_library["lon"]], [drive[-1]["lon"]] * 2)
            self.assertEqual(fleet["driver"].unix_ms, int(of_library["unixMs"]))

    def test_a_fleet_keeps_every_field_that_a_hint_does_not_stand_for(self):
        fleet, hint = Fleet(self.client), ""
        for at in self.drives[0]:
            fix = Point(at["lon"], at["lat"], unix_ms=at["unixMs"], speed=1, accuracy=9, radius_m=100, curb=True)
            fleet.update({"driver": fix})
            hint = self.client.place(replace(fix, previous_hint=hint)).hints[0]
        self.assertEqual(self.client.place(fleet["driver"]).hints, [hint.partition("~")[0]])
        self.assertEqual(replace(fleet["driver"], hint=""), fix)

    def test_a_fleet_of_bicycles_is_timed_as_bicycles_or_refused(self):
        at, pickup = self.drives[0][0], (self.middles[0]["lon"], self.middles[0]["lat"])
        fix = Point(at["lon"], at["lat"], unix_ms=at["unixMs"])
        fleet = Fleet(self.client, "bicycle")
        fleet.update({"plain": fix, "named": replace(fix, profile="bicycle"), "busy": replace(fix, via=[pickup])})
        right = self.client.route([fix, pickup], profile="bicycle").duration
        self.assertEqual(self.client.route([fleet["plain"], pickup], profile="bicycle").duration, right)
        car, *bicycles = self.client.matrix([fix, fleet["plain"], fleet["named"]], pickup).durations[:, 0]
        self.assertEqual(bicycles, [right, right])
        self.assertNotEqual(car, right)
        self.assertRaises(KestrelError, self.client.route, [fleet["plain"], pickup])

    def test_a_driver_whose_fix_is_hours_old_is_listed(self):
        lon, lat = self.middles[0].values()
        now, old = (Point(lon, lat, unix_ms=(time.time() - age_s) * 1000) for age_s in (0, 3 * 3600))
        fleet = Fleet(self.client)
        fleet.update({"old": old})
        drivers = [now, old, Point(lon, lat), fleet["old"], replace(old, profile="bicycle")]
        for depart in None, datetime.now(timezone.utc) + timedelta(hours=1):
            listed = self.client.matrix(drivers, (lon, lat), depart=depart).old_fixes
            self.assertEqual(list(listed), [("source", 1), ("source", 3), ("source", 4)])


if __name__ == "__main__":
    unittest.main()
