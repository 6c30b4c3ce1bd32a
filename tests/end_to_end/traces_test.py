"""Match, OSRM's match and trails, on a cluster whose nodes each hold only some regions."""

import json
import math
import unittest
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

from harness import PATIENCE_S, ClusterTest, post, succeed, wait_for

JULY_2013_MS = 1_372_636_858_000


def metres(a, b):
    return 111_195 * math.hypot((a[0] - b[0]) * math.cos(math.radians(a[1])), a[1] - b[1])


def drive(line):
    """A fix every 50 m and 5 s, and one at the end."""
    places, next_m = [], 0
    for a, b in zip(line, line[1:]):
        while next_m < metres(a, b):
            places.append([start + (end - start) * next_m / metres(a, b) for start, end in zip(a, b)])
            next_m += 50
        next_m -= metres(a, b)
    places.append(line[-1])
    return [{"lon": lon, "lat": lat, "unixMs": JULY_2013_MS + 5000 * i} for i, (lon, lat) in enumerate(places)]


def places_of(points):
    return ";".join("{lon:.6f},{lat:.6f}".format(**point) for point in points)


class Traces(ClusterTest):
    node_flags = ("--max-segments", 25000)

    def setUp(self):
        self.ends = [self.middles[0], self.middles[-1]]
        (self.route,) = self.get(f"/route/v1/car/{places_of(self.ends)}?overview=full&geometries=geojson")["routes"]
        self.fixes = drive(self.route["geometry"]["coordinates"])

    def get(self, target):
        try:
            return json.load(build_opener(ProxyHandler({})).open(self.url + target, timeout=PATIENCE_S))
        except HTTPError as refusal:
            with refusal:
                return json.load(refusal)

    def test_every_node_gives_a_trip_between_metros_its_length(self):
        replies = [self.call("Match", {"fixes": self.fixes, "refuseDegraded": True}, url) for url in self.urls]
        self.assertEqual(len({(reply["distanceM"], reply["polyline"]) for reply in replies}), 1)
        self.assertAlmostEqual(replies[0]["distanceM"], self.route["distance"], delta=10)
        self.assertGreater(replies[0]["confidence"], 0.95)
        self.assertNotIn("gaps", replies[0])

    def test_times_may_be_in_any_unit_that_a_trail_takes(self):
        usual = self.call("Match", {"fixes": self.fixes})
        for per_second in (1, 10**6, 10**9):
            fixes = [fix | {"unixMs": str(fix["unixMs"] // 1000 * per_second)} for fix in self.fixes]
            self.assertEqual(self.call("Match", {"fixes": fixes}) | {"snapshot": usual["snapshot"]}, usual)

    def test_a_closure_changes_no_match(self):
        before = self.call("Match", {"fixes": self.fixes})
        middle = places_of([self.fixes[len(self.fixes) // 2]])

        def is_diverted():
            reply = post(self.url, "Route", {"points": self.ends})[1]
            return abs(reply.get("distanceM", 0) - self.route["distance"]) > 1

        succeed("override", "close", "works", f"--at={middle}", "--for", "1h", "--url", self.url)
        self.addCleanup(wait_for, "the road to open", lambda: not is_diverted())
        self.addCleanup(succeed, "override", "remove", "works", "--url", self.url)
        wait_for("the closure", is_diverted)
        self.assertEqual(self.call("Match", {"fixes": self.fixes})["polyline"], before["polyline"])

    def test_a_gap_and_a_fix_that_is_left_out_are_named(self):
        fixes = self.fixes[:30] + self.fixes[45:80]
        fixes[10] = fixes[10] | {"lon": 0, "lat": 0}
        reply = self.call("Match", {"fixes": fixes, "withPositions": True})
        (gap,) = reply["gaps"]
        self.assertEqual((gap["fromIndex"], gap["toIndex"], gap["reason"]), (29, 30, "no_fixes"))
        self.assertEqual(reply["fixes"][10], {})
        self.assertEqual(reply["fixes"][-1]["distanceM"], reply["distanceM"])
        self.assertEqual(reply["fixes"][-1]["segmentIndex"], len(reply["segments"]) - 1)

    def test_an_end_that_is_left_out_is_a_gap(self):
        nowhere = {"lon": 0, "lat": 0}
        reply = self.call("Match", {"fixes": [self.fixes[0] | nowhere, *self.fixes[1:30], self.fixes[30] | nowhere]})
        ends = [{"fromIndex": first, "toIndex": first + 1, "reason": "left_out"} for first in (0, 29)]
        self.assertEqual(reply["gaps"], ends)

    def test_two_fixes_that_no_road_joins_are_no_match(self):
        lone = [self.fixes[0], {"lon": self.fixes[0]["lon"] + 0.1, "lat": self.fixes[0]["lat"]}]
        self.assertEqual(self.get(f"/match/v1/car/{places_of(lone)}?timestamps=0;600")["code"], "NoMatch")

    def test_every_call_says_that_it_heeds_a_trail(self):
        driver = self.fixes[40] | {"trail": self.fixes[25:40]}
        route = self.call("Route", {"points": self.ends, "withPositions": True})
        trip = {"position": self.ends[0], "destination": self.ends[1], "map": route["snapshot"]["map"]}
        for method, body in [
            ("Isochrone", {"point": driver, "seconds": [60]}),
            ("Navigate", trip | {"segments": route["segments"], "stops": [driver]}),
        ]:
            self.assertTrue(self.call(method, body)["snapshot"].get("withTrails"), method)

    def test_a_bad_route_is_a_bad_argument_though_degraded_answers_are_refused(self):
        route = self.call("Route", {"points": self.ends, "withPositions": True})
        trip = {"position": self.ends[0], "destination": self.ends[1], "map": route["snapshot"]["map"]}
        status, reply = post(self.url, "Navigate", trip | {"segments": route["segments"][::9], "refuseDegraded": True})
        self.assertEqual(status, 400, reply)

    def test_a_bad_trace_gets_a_clear_error(self):
        first, second = self.fixes[:2]
        for fixes, code, words in (
            ([first], "invalid_argument", "from 2 to 20000"),
            ([first] * 20_001, "invalid_argument", "from 2 to 20000"),
            ([second, first], "invalid_argument", "fixes[1]: unixMs"),
            ([first, second | {"lat": 91}], "invalid_argument", "fixes[1]: lon"),
            ([first | {"unixMs": JULY_2013_MS // 1000}, second], "invalid_argument", "in milliseconds"),
            ([{"lon": 0, "lat": 0}] * 2, "not_found", "within 100 m"),
        ):
            reply = post(self.url, "Match", {"fixes": fixes})[1]
            self.assertEqual(reply["code"], code)
            self.assertIn(words, reply["message"])

    def test_osrms_matching_adds_up(self):
        fixes = self.fixes[:60]
        fixes[10] = fixes[10] | {"lon": 0, "lat": 0}
        times = ";".join(str(fix["unixMs"] // 1000) for fix in fixes)
        target = f"/match/v1/driving/{places_of(fixes)}?timestamps={times}&steps=true&annotations=true&tidy=true"
        reply = self.get(target)
        (matching,) = reply["matchings"]
        self.assertAlmostEqual(matching["distance"], self.call("Match", {"fixes": fixes})["distanceM"], delta=0.1)
        self.assertIsNone(reply["tracepoints"][10])
        waypoints = [point["waypoint_index"] for point in reply["tracepoints"] if point]
        self.assertEqual(waypoints, list(range(len(matching["legs"]) + 1)))
        (leg,) = self.get(target + "&waypoints=0;59")["matchings"][0]["legs"]
        self.assertAlmostEqual(sum(step["distance"] for step in leg["steps"]), matching["distance"], delta=1)
        self.assertAlmostEqual(sum(leg["annotation"]["distance"]), matching["distance"], delta=3)
        self.assertEqual(self.get("/match/v1/driving/0,0;0,0.001")["code"], "NoMatch")
        self.assertEqual(self.get("/match/v1/driving/0,0;0,0.001?timestamps=5;4")["code"], "InvalidValue")

    def test_a_driver_with_a_trail_has_one_time_in_every_call_on_every_node(self):
        driver, behind = self.fixes[40] | {"trail": self.fixes[25:40]}, self.fixes[39]
        matrix, route = {"sources": [driver], "targets": [behind]}, {"points": [driver, behind]}
        times = set()
        for url in self.urls:
            (batched,) = self.call("Batch", {"calls": [{"matrix": matrix}]}, url)["results"]
            replies = [self.call("Matrix", matrix, url), batched["matrix"], self.call("Route", route, url)]
            self.assertTrue(all(reply["snapshot"]["withTrails"] for reply in replies))
            times |= {replies[0]["durationsMs"][0], replies[1]["durationsMs"][0], replies[2]["durationMs"]}
        self.assertEqual(len(times), 1)


if __name__ == "__main__":
    unittest.main()
