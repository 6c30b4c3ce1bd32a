"""Steps, tolls, stops, alternatives and isochrones, on a cluster whose nodes each hold only some regions."""

import json
import subprocess
import sys
import unittest
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from harness import PATIENCE_S, ClusterTest
from polygons import covers

sys.path.insert(0, str(Path(__file__).parents[2] / "clients/python"))
from kestrel_client import Client, KestrelError, RouteCall  # noqa: E402


class Directions(ClusterTest):
    node_flags = ("--max-segments", 25000)

    def setUp(self):
        self.client = self.enterContext(Client(self.urls, timeout=PATIENCE_S, bulk_timeout=PATIENCE_S))
        self.places = [(point["lon"], point["lat"]) for point in self.middles]
        self.ends = [self.places[0], self.places[-1]]

    def osrm(self, ends, options):
        target = f"{self.url}/route/v1/car/{';'.join(f'{lon},{lat}' for lon, lat in ends)}?{options}"
        return json.load(build_opener(ProxyHandler({})).open(target, timeout=PATIENCE_S))["routes"]

    def test_both_apis_have_the_same_steps_and_each_ramp_is_spoken_with_a_place(self):
        (leg,) = self.osrm(self.ends, "steps=true")[0]["legs"]
        steps = self.client.route(self.ends, steps=True).steps
        self.assertEqual(
            [(step.type, step.name, step.destinations) for step in steps],
            [(step["maneuver"]["type"], step["name"], step.get("destinations", "")) for step in leg["steps"]],
        )
        speak = ["node", Path(__file__).with_name("speak_steps.js")]
        spoken = subprocess.check_output(speak, input=json.dumps(leg), text=True).splitlines()
        ramps = [words for words, step in zip(spoken, steps, strict=True) if "ramp" in step.type]
        self.assertTrue(ramps, spoken)
        for words in ramps:
            self.assertRegex(words, r"^Take .* (towards|onto) \w")

    def test_every_node_and_a_batch_and_osrm_give_the_same_alternatives(self):
        pairs = [[start, end] for start in self.places for end in self.places]
        routes = self.client.batch(RouteCall(ends, alternatives=3) for ends in pairs)
        ends, route = max(zip(pairs, routes), key=lambda pair: len(pair[1].alternatives))
        times = [other.duration for other in route.alternatives]
        self.assertTrue(times and route.duration <= times[0] and times[-1] <= 1.3 * route.duration, times)
        for url in self.urls:
            reply = self.call("Route", {"points": [{"lon": x, "lat": y} for x, y in ends], "alternatives": 3}, url)
            self.assertEqual([other["durationMs"] / 1000 for other in reply["alternatives"]], times)
        for other, seconds in zip(self.osrm(ends, "alternatives=3&steps=true")[1:], times, strict=True):
            self.assertAlmostEqual(other["duration"], seconds, delta=0.051)
        with self.assertRaisesRegex(KestrelError, "two points"):
            self.client.route(self.places[:3], alternatives=1)

    def test_navigate_keeps_a_stop_in_another_metro(self):
        home, away = self.ends
        route = self.client.route([home, away, home])
        reply = self.client.navigate(home, home, route, stops=[away], steps=True)
        self.assertEqual((reply.problem, reply.change_route), ("", False))
        self.assertAlmostEqual(reply.remaining, route.duration, delta=5)
        self.assertEqual([step.type for step in reply.best.steps].count("arrive"), 2)
        self.assertTrue(route.tolls)
        self.assertEqual(reply.best.tolls, route.tolls)

    def test_an_isochrone_reaches_another_region_in_the_time_of_a_route(self):
        home, near = self.places[:2]
        for inbound in (False, True):
            route = self.client.route([near, home] if inbound else [home, near])
            on_road = route.coordinates[0 if inbound else -1]
            times = [round(route.duration * share) for share in (0.7, 1.3)]
            area = self.client.isochrone(home, times, inbound=inbound).geojson
            self.assertEqual([feature["properties"]["seconds"] for feature in area["features"]], times)
            self.assertEqual([covers(feature, on_road) for feature in area["features"]], [False, True])
            for url in self.urls:
                reply = self.call("Isochrone", {"point": self.middles[0], "seconds": times, "inbound": inbound}, url)
                self.assertEqual(json.loads(reply["geojson"]), area)

    def test_an_isochrone_that_is_too_large_or_off_the_map_is_refused(self):
        for place, seconds, words in ((self.ends[0], 3601, "3600"), (self.ends[0], [], "seconds"), ((0, 0), 9, "road")):
            with self.assertRaisesRegex(KestrelError, words):
                self.client.isochrone(place, seconds)


if __name__ == "__main__":
    unittest.main()
