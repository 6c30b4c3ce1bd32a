"""OSRM's API, on a cluster with no probes, whose times therefore do not change."""

import json
import math
import socket
import unittest
from urllib.parse import urlsplit

from harness import PATIENCE_S, ClusterTest


class Osrm(ClusterTest):
    def setUp(self):
        self.points = [self.middles[0], self.middles[1], self.middles[-1]]
        self.places = ";".join(f"{point['lon']},{point['lat']}" for point in self.points)

    def get(self, target, url=None):
        """Reads to the end of the stream, as VROOM does."""
        address = urlsplit(url or self.url)
        with socket.create_connection((address.hostname, address.port), PATIENCE_S) as connection:
            connection.sendall(f"GET {target} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode())
            head, body = connection.makefile("rb").read().split(b"\r\n\r\n", 1)
        reply = json.loads(body)
        self.assertTrue(reply["code"] != "Ok" or b"Cache-Control: no-store" in head)
        self.assertEqual(int(head.split()[1]), 200 if reply["code"] == "Ok" else 400, reply)
        return reply

    def test_table_is_the_matrix_on_every_node(self):
        matrix = self.call("Matrix", {"sources": self.points[:2], "targets": self.points[2:], "withDistances": True})
        for url in self.urls:
            table = self.get(
                f"/table/v1/car/{self.places}?sources=0;1&destinations=2&annotations=duration,distance", url
            )
            self.assertEqual(table["data_version"], table["snapshot"]["id"])
            self.assertTrue(table["snapshot"]["degraded"])
            self.assertEqual((len(table["sources"]), len(table["destinations"])), (2, 1))
            for row in range(2):
                self.assertAlmostEqual(table["durations"][row][0], matrix["durationsMs"][row] / 1000, delta=0.051)
                self.assertAlmostEqual(table["distances"][row][0], matrix["distancesM"][row], delta=0.051)

    def test_hints_change_no_answer_whether_they_fit_or_not(self):
        for service, points, answer in (("table", "sources", "durations"), ("route", "waypoints", "routes")):
            plain = self.get(f"/{service}/v1/car/{self.places}")
            hints = [point["hint"] for point in plain[points]]
            self.assertEqual(len(set(hints) - {""}), 3)
            for url in self.urls:
                for sent in (hints, hints[::-1], hints[:2], ["%ff", "", "x" * 88]):
                    hinted = self.get(f"/{service}/v1/car/{self.places}?hints={';'.join(sent)}", url)
                    self.assertEqual((hinted[points], hinted[answer]), (plain[points], plain[answer]))

    def test_a_native_hint_changes_no_answer_on_any_node(self):
        plain = self.call("Matrix", {"sources": self.points, "targets": self.points, "withPositions": True})
        hinted = {
            f"{side}s": [point | {"hint": at["hint"]} for point, at in zip(self.points, plain[f"{side}Positions"])]
            for side in ("source", "target")
        }
        for url in self.urls:
            self.assertEqual(self.call("Matrix", hinted, url)["durationsMs"], plain["durationsMs"])

    def test_a_large_table_is_the_same_wherever_it_is_sent(self):
        for home in self.middles:
            places = ";".join("{lon},{lat}".format(**point) for point in [home, *self.points * 4])
            tables = [self.get(f"/table/v1/car/{places}?annotations=duration,distance", url) for url in self.urls]
            self.assertEqual(len({str((table["durations"], table["distances"])) for table in tables}), 1)

    def test_a_routes_parts_add_up(self):
        reply = self.get(f"/route/v1/car/{self.places}?steps=true&annotations=true&overview=full&geometries=geojson")
        (route,) = reply["routes"]
        self.assertEqual((len(route["legs"]), len(reply["waypoints"])), (2, 3))
        pieces = sum(len(leg["annotation"]["duration"]) for leg in route["legs"])
        self.assertEqual(len(route["geometry"]["coordinates"]), pieces + 1)
        for leg in route["legs"]:
            steps, annotation = leg["steps"], leg["annotation"]
            self.assertEqual([steps[0]["maneuver"]["type"], steps[-1]["maneuver"]["type"]], ["depart", "arrive"])
            for field in ("duration", "distance"):
                self.assertAlmostEqual(sum(step[field] for step in steps), leg[field], delta=0.06 * len(steps))
            self.assertAlmostEqual(sum(annotation["distance"]), leg["distance"], delta=leg["distance"] / 1000)
            self.assertEqual(len(annotation["nodes"]), len(annotation["distance"]) + 1)
            for step, following in zip(steps, steps[1:]):
                self.assertEqual(step["geometry"]["coordinates"][-1], following["maneuver"]["location"])

    def test_waypoints_and_overviews(self):
        def route(options):
            return self.get(f"/route/v1/car/{self.places}.json?{options}")["routes"][0]

        full, joined = route("overview=full"), route("waypoints=0%3B2")
        self.assertEqual([leg["duration"] for leg in joined["legs"]], [full["duration"]])
        self.assertLess(len(joined["geometry"]), len(full["geometry"]))
        self.assertNotIn("geometry", route("overview=false&hints=;;&alternatives=true"))
        by_legs = route("overview=by_legs")
        self.assertEqual(["geometry" in part for part in (by_legs, *by_legs["legs"])], [False, True, True])
        for hints in (True, False):
            reply = self.get(f"/route/v1/car/{self.places}?generate_hints={json.dumps(hints)}")
            self.assertEqual("hint" in reply["waypoints"][0], hints)
        precise = self.call("Route", {"points": self.points})["polyline"]
        self.assertEqual(route("overview=full&geometries=polyline6")["geometry"], precise)

    def test_points_that_are_only_passed_through_add_no_steps(self):
        def route(places, options=""):
            target = f"/route/v1/car/{';'.join(places)}?steps=true&overview=full&geometries=geojson&{options}"
            return self.get(target)["routes"][0]

        def maneuvers(route):
            return [(step["maneuver"]["type"], step["maneuver"].get("exit")) for step in route["legs"][0]["steps"]]

        def heading(a, b):
            return math.degrees(math.atan2((b[0] - a[0]) * math.cos(math.radians(a[1])), b[1] - a[1])) % 360

        for point in self.middles[1:]:
            start, end = ("{lon},{lat}".format(**place) for place in (self.middles[0], point))
            direct = route([start, end])
            line = direct["geometry"]["coordinates"]
            pieces = [(a, b) for a, b in zip(line, line[1:]) if math.dist(a, b) > 1e-4][:400]
            passed = [f"{(a[0] + b[0]) / 2:.6f},{(a[1] + b[1]) / 2:.6f}" for a, b in pieces]
            bearings = ";".join(f"{heading(*piece):.0f},20" for piece in pieces)
            through = route([start, *passed, end], f"waypoints=0;{len(passed) + 1}&bearings=;{bearings};")
            self.assertEqual((through["duration"], maneuvers(through)), (direct["duration"], maneuvers(direct)))

    def test_continue_straight_leaves_a_waypoint_as_it_arrived(self):
        home, away = self.places.split(";")[:2]
        reply = self.get(f"/route/v1/car/{home};{away};{home}?continue_straight=true&annotations=nodes")
        there, back = (leg["annotation"]["nodes"] for leg in reply["routes"][0]["legs"])
        self.assertEqual(there[-2:], back[:2])

    def test_every_node_names_the_point_of_a_route_that_is_off_the_map(self):
        for url in self.urls:
            reply = self.get(f"/route/v1/car/{self.places};1,1;{self.places}", url)
            self.assertEqual((reply["code"], reply["message"].split()[-1]), ("NoSegment", "3"))

    def test_nearest(self):
        waypoints = self.get(f"/nearest/v1/car/{self.places.split(';')[0]}?number=5")["waypoints"]
        self.assertEqual(len({frozenset(waypoint["nodes"]) for waypoint in waypoints}), 5)
        distances = [waypoint["distance"] for waypoint in waypoints[1:]]
        self.assertEqual(distances, sorted(distances))

    def test_nearest_gives_each_of_several_points_what_it_gets_alone(self):
        places = self.places.split(";")
        alone = [self.get(f"/nearest/v1/car/{place}?number=2")["waypoints"] for place in places]
        *together, lost = self.get(f"/nearest/v1/car/{self.places};1,1?number=2")["waypoints"]
        self.assertEqual((together, lost["code"]), (alone, "NoSegment"))

    def test_a_repeated_option_adds_up_or_is_refused(self):
        route = f"/route/v1/car/{self.places}?"
        leg = self.get(route + "annotations=nodes&annotations=speed&steps=true&steps=true")["routes"][0]["legs"][0]
        self.assertEqual(sorted(leg["annotation"]), ["nodes", "speed"])
        self.assertIn("steps is given twice", self.get(route + "steps=true&steps=false")["message"])

    def test_a_heading_of_minus_one_is_none(self):
        unknown = [{**point, "heading": -1} for point in self.points]
        replies = [self.call("Matrix", {"sources": each, "targets": each}) for each in (self.points, unknown)]
        self.assertEqual(replies[0]["durationsMs"], replies[1]["durationsMs"])
        tables = [self.get(f"/table/v1/car/{self.places}{options}") for options in ("", "?bearings=-1,45;;-1,45")]
        self.assertEqual(tables[0]["durations"], tables[1]["durations"])

    def test_the_way_to_a_far_road_is_told_in_every_call(self):
        def snapped(point):
            placed = self.call("Matrix", {"sources": [point], "targets": [point], "withPositions": True})
            return placed["sourcePositions"][0]

        on_road = {field: snapped(self.points[0])[field] for field in ("lon", "lat")}
        northwards = ({**on_road, "lat": on_road["lat"] + step / 100, "radiusM": 10000} for step in range(100))
        far = next(point for point in northwards if snapped(point).get("distanceM", 0) > 1000)
        metres = snapped(far)["distanceM"]
        native = {"distanceM": metres, "durationMs": round(metres * 720)}
        matrix = self.call("Matrix", {"sources": [on_road], "targets": [on_road, far]})
        self.assertEqual(matrix["offRoad"], [{"side": "target", "index": 1, **native}])
        route = self.call("Route", {"points": [on_road, far]})
        self.assertEqual(route["offRoad"], [{"side": "point", "index": 1, **native}])
        places = ";".join(f"{point['lon']},{point['lat']}" for point in (on_road, far))
        for service in ("table", "route"):
            (told,) = self.get(f"/{service}/v1/car/{places}?skip_waypoints=true")["off_road"]
            self.assertEqual(told["coordinate"], 1)
            self.assertAlmostEqual(told["distance"], metres, delta=0.051)
            self.assertAlmostEqual(told["duration"], metres * 0.72, delta=0.051)

    def test_what_is_refused_is_named(self):
        for target, code, ending in [
            (f"/table/v1/car/{self.places};1,1?sources=3;0", "NoSegment", "coordinate 3"),
            (f"/route/v1/car/{self.places};1,1", "NoSegment", "coordinate 3"),
            ("/route/v1/car/polyline(_p~iF~ps%7CU_ulLnnqC)", "NoSegment", "coordinate 0"),
            ("/route/v1/car/polyline(_p~iF~ps|U?nnqC)?steps=true", "NoSegment", "coordinate 0"),
            ("/route/v1/car/polyline7(_p~iF~ps|U_ulLnnqC)", "InvalidQuery", "0 is not lon,lat"),
            (f"/table/v1/car/{self.places}?exclude=unpaved", "InvalidValue", "is not supported."),
            (f"/table/v1/car/{self.places}?depart=9", "InvalidQuery", "option depart"),
            (f"/table/v1/car/{self.places}?sources=3", "InvalidOptions", "index of a coordinate"),
            (f"/table/v1/car/{self.places}?radiuses=1;2", "InvalidOptions", "size 3"),
            (f"/route/v1/foot/{self.places}", "InvalidUrl", "profile foot"),
            *[
                (f"/route/v1/{name}/{self.places}", "InvalidUrl", f"profile {name}")
                for name in ["truck", "motorcycle", "scooter", "driving-hgv", "Trucks", "motor_scooter", "bus", "velo"]
            ],
            (f"/isochrone/v1/car/{self.places}", "InvalidService", "service isochrone"),
            (f"/route/v2/car/{self.places}", "InvalidVersion", "v2 not found"),
            (f"/trip/v1/car/{self.places}", "InvalidService", "service trip"),
            ("/route/v1/car/1,nan;2,2", "InvalidQuery", "0 is not lon,lat"),
            ("/route/v1/car/1,91;2,2", "InvalidOptions", "are invalid"),
            ("/route/v1/car/1,1;2,2?bearings=400,20;", "InvalidOptions", "from 0 to 180"),
            ("/table/v1/car/1,1;2,2?sources=-1", "InvalidQuery", "index of a coordinate"),
            ("/route/v1/car/1,1", "InvalidOptions", "at least two."),
            ("/table/v1/car/" + ";".join(["1,1"] * 1001), "TooBig", "split it"),
        ]:
            with self.subTest(target[:100]):
                reply = self.get(target)
                self.assertEqual((reply["code"], reply["message"][-len(ending) :]), (code, ending))


if __name__ == "__main__":
    unittest.main()
