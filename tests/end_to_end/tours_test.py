"""Routes and Navigate with dwells, against single calls leg by leg. With no probes, times do not change."""

import json
import os
import random
import subprocess
import time
import unittest
from itertools import accumulate
from pathlib import Path

from harness import KESTREL, ClusterTest, as_admin, command, get, post, run, stop, succeed, wait_for
from trip_slots_test import BRIDGE, CLOSES, EAST, LANE, MINUTE, NEAR_PICKUP, OPENS, PICKUP, WEST, draw_town, place


def dwelling(point, minutes):
    return point | {"dwellMs": round(minutes * MINUTE)}


def times(trip):
    return [[leg.get(key) for key in ("durationMs", "distanceM", "arrivalMs", "metric")] for leg in trip["legs"]]


def navigation(request, route, made=0):
    """For a driver who has made so many stops, and stands at the last of them."""
    position, *stops, destination = request["points"][made:]
    kept = {key: request[key] for key in ("profile", "avoid", "departUnixMs") if key in request}
    planned = {"segments": route["segments"], "progress": route["progress"], "map": route["snapshot"]["map"]}
    return {"position": position, "stops": stops, "destination": destination, **planned, **kept}


class TourTest(ClusterTest):
    def verdict(self, *calls):
        record = self.folder / "record.jsonl"
        lines = [{"version": 3}, *({"route": {"request": request, "answer": answer}} for request, answer in calls)]
        record.write_text("".join(json.dumps(line) + "\n" for line in lines))
        verdict = json.loads(run("verify", "--url", self.url, "--map", self.map, "--record", record, "--json").stdout)
        self.assertEqual(verdict["checked"], len(calls), verdict)
        return verdict

    def verified(self, *points, **fields):
        request = {"points": points, "withPositions": True, **fields}
        route = self.call("Route", request)
        verdict = self.verdict((request, route))
        self.assertEqual(verdict["different"], 0, verdict)
        return request, route


class RandomTours(TourTest):
    build_flags = ("--profiles", "car,bicycle")

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        # Each slot of the tours has other closures and speeds.
        chance = random.Random(1)
        for slot in range(3):
            for number, action in enumerate([["close"], ["close"], ["speed", "--kmh", 7]]):
                at = cls.near(chance, cls.middles[0])
                box = f"--box={at['lon']},{at['lat']},{at['lon'] + 0.003},{at['lat'] + 0.003}"
                when = ["--from", CLOSES + slot * 30 * MINUTE, "--for", "30m"]
                succeed("override", action[0], f"works-{slot}-{number}", *action[1:], box, *when, "--url", cls.url)

        def listed():
            return post(cls.url, "ListOverrides", {}, headers=as_admin())[1]

        wait_for("the overrides", lambda: len(listed().get("overrides", [])) == 9)
        cls.floor = listed()["snapshotId"]

    @staticmethod
    def near(chance, middle):
        return {axis: at + chance.uniform(-0.006, 0.006) for axis, at in middle.items()}

    def tours(self, count, **more):
        chance = random.Random(2)
        for number in range(count):
            middles = self.middles if number % 4 == 3 else self.middles[:1]
            points = [self.near(chance, chance.choice(middles)) for _ in range(chance.randint(3, 7))]
            points = [dwelling(point, chance.choice([0, 0.5, 12])) for point in points]
            points[1] = dwelling(points[1], 5)
            request = {"points": points, "withPositions": True, "minSnapshot": self.floor, **more}
            request |= chance.choice([{}, {}, {"profile": "bicycle"}, {"avoid": ["motorway"]}])
            request |= {"departUnixMs": CLOSES + chance.randint(-20, 40) * MINUTE} if number % 3 else {}
            status, route = post(chance.choice(self.urls), "Route", request)
            self.assertIn(status, (200, 404), route)
            if status == 200:
                yield request, route

    def test_each_leg_is_the_trip_that_leaves_after_the_stop_before_it(self):
        tours, metrics, compared = list(self.tours(30, withSegmentTimes=True)), set(), 0
        for request, route in tours:
            clock, segments = 0, route["segments"]
            self.assertEqual(sum(route["segmentTimesMs"]), route["durationMs"])
            for index, leg in enumerate(route["legs"]):
                ends = request["points"][index : index + 2]
                clock += ends[0]["dwellMs"]
                alone = request | {"points": [dwelling(end, 0) for end in ends]}
                alone |= {"departUnixMs": int(route["departUnixMs"]) + clock} if clock else {}
                clock += leg.get("durationMs", 0)
                self.assertEqual(leg.get("arrivalMs", 0), clock)
                own, segments = segments[: leg["segmentCount"]], segments[leg["segmentCount"] :]
                # `verify` checks the legs to and from a stop that was moved.
                if all(moved["index"] not in (index, index + 1) for moved in route.get("moved", [])):
                    trip = self.call("Route", alone)
                    self.assertEqual((leg.get("durationMs"), own), (trip.get("durationMs"), trip["segments"]))
                    self.assertEqual(leg.get("metric"), trip["snapshot"].get("metric"))
                    compared += 1
                metrics.add(leg.get("metric"))
        self.assertGreater(compared, 70)
        self.assertGreater(len(metrics), 8)
        verdict = self.verdict(*tours, *self.tours(15, continueStraight=True))
        self.assertEqual(verdict["different"], 0, verdict)

    def test_a_driver_at_the_start_is_told_the_plan_alone_and_in_a_batch(self):
        for more in {}, {"continueStraight": True}:
            tours = [tour for tour in self.tours(18, **more) if "departUnixMs" in tour[0]]
            self.assertGreater(len(tours), 8)
            calls = [{"navigate": navigation(*tour)} for tour in tours] + [{"route": tour[0]} for tour in tours]
            results = self.call("Batch", {"calls": calls, "minSnapshot": self.floor}, self.urls[-1])["results"]
            for (request, route), in_batch, again in zip(tours, results, results[len(tours) :]):
                self.assertEqual(times(again["route"]), times(route))
                advice = self.call("Navigate", navigation(request, route) | {"minSnapshot": self.floor})
                for own in advice, in_batch["navigate"]:
                    self.assertNotIn("changeRoute", own, own["current"])
                    self.assertEqual(times(own["best"]), times(route))
                    self.assertEqual(times(own["current"]), times(route))

    def test_navigate_remembers_the_roads_that_its_route_avoids(self):
        request, route = next(tour for tour in self.tours(30) if "avoid" in tour[0])
        call = navigation(request, route)
        del call["avoid"]
        in_batch = self.call("Batch", {"calls": [{"navigate": call}]})["results"][0]["navigate"]
        for advice in self.call("Navigate", call), in_batch:
            self.assertIn("no-motorway", advice["snapshot"]["metric"])

    def test_a_batch_gives_plain_navigate_calls_their_own_answers(self):
        chance, calls = random.Random(3), []
        for middle in self.middles * 3:
            request = {"points": [self.near(chance, middle) for _ in range(3)], "withPositions": True}
            status, route = post(self.url, "Route", request)
            calls += [navigation(request, route)] if status == 200 else []
        self.assertGreater(len(calls), 5)
        for url in self.urls:
            *results, bad = self.call("Batch", {"calls": [{"navigate": one} for one in (*calls, {})]}, url)["results"]
            self.assertEqual(bad["error"]["code"], "invalid_argument")
            for call, result in zip(calls, results, strict=True):
                alone = self.call("Navigate", call)
                self.assertEqual(result["navigate"] | {"snapshot": 0}, alone | {"snapshot": 0})
                legs = alone["current"]["legs"]
                self.assertEqual([leg["arrivalMs"] for leg in legs], [*accumulate(leg["durationMs"] for leg in legs)])

    def test_verify_finds_a_wrong_leg(self):
        request, route = next(tour for tour in self.tours(9) if "departUnixMs" in tour[0])
        wrong = []
        for key, value in ("arrivalMs", 1), ("metric", ""), ("durationMs", 1), ("start", route["legs"][0]["start"]):
            wrong.append((request, route | {"legs": [*route["legs"][:-1], route["legs"][-1] | {key: value}]}))
        wrong += [(request, route | change) for change in ({"polyline": "??"}, {"durationMs": 1}, {"departUnixMs": 1})]
        self.assertEqual(self.verdict(*wrong)["different"], len(wrong))


class ToursInTown(TourTest):
    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        return draw_town(cls.folder)

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        ways = ["--way", BRIDGE, "--way", LANE]
        succeed("override", "close", "works", *ways, "--from", CLOSES, "--for", "2h", "--url", cls.url)
        trip = {"points": [WEST, EAST], "departUnixMs": CLOSES}
        wait_for("the closure", lambda: post(cls.url, "Route", trip)[1].get("distanceM", 0) > 20_000)

    def test_a_leg_after_a_long_stop_meets_the_closures_of_its_own_time(self):
        for start, closed in (CLOSES - 30 * MINUTE, [False, True]), (OPENS - 60 * MINUTE, [True, False]):
            request, route = self.verified(WEST, dwelling(EAST, 45), WEST, departUnixMs=start)
            self.assertEqual([leg["distanceM"] > 20_000 for leg in route["legs"]], closed)
            advice = self.call("Navigate", navigation(request, route))
            self.assertEqual((times(advice["current"]), advice.get("changeRoute")), (times(route), None))

    def test_a_driver_who_is_late_or_early_is_told_of_the_later_leg(self):
        points = place(1, 0), dwelling(WEST, 20), EAST
        request, by_bridge = self.verified(*points, departUnixMs=CLOSES - 40 * MINUTE)
        late = self.call("Navigate", navigation(request, by_bridge) | {"departUnixMs": CLOSES - 10 * MINUTE})
        self.assertEqual((late["current"]["problem"], late["changeRoute"]), ("closed", True))
        request, way_round = self.verified(*points, departUnixMs=CLOSES - 10 * MINUTE)
        self.assertEqual(times(late["best"]), times(way_round))
        early = self.call("Navigate", navigation(request, way_round) | {"departUnixMs": CLOSES - 90 * MINUTE})
        self.assertEqual((early["current"]["durationMs"], early["changeRoute"]), (way_round["durationMs"], True))
        self.assertEqual(early["best"]["durationMs"], by_bridge["durationMs"])

    def test_a_stop_that_a_later_closure_moves_is_left_from_there_and_stays_the_routes_own(self):
        points = NEAR_PICKUP, dwelling(EAST, 40), dwelling(PICKUP, 150), NEAR_PICKUP
        request, route = self.verified(*points, departUnixMs=CLOSES - 30 * MINUTE)
        self.assertEqual([moved["index"] for moved in route["moved"]], [2])
        from_there_m = (NEAR_PICKUP["lon"] - route["moved"][0]["lon"]) * 111_200
        self.assertAlmostEqual(route["legs"][2]["distanceM"], from_there_m, delta=50)
        call = navigation(request, route)
        for _ in range(2):
            current = self.call("Navigate", call)["current"]
            self.assertEqual(times(current), times(route))
            call["progress"] = current["progress"]

    def test_a_vehicle_that_may_not_turn_round_leaves_as_it_arrived(self):
        points = WEST, dwelling(PICKUP | place(20, 0), 1), WEST
        turning, straight = (self.verified(*points, continueStraight=on)[1]["legs"][1] for on in (False, True))
        self.assertAlmostEqual(straight["distanceM"] - turning["distanceM"], 4000, delta=50)

    def test_a_tour_that_leaves_now_starts_live_and_its_ranges_hold_the_dwells(self):
        before = time.time() * 1000
        route = self.call("Route", {"points": [WEST, dwelling(EAST, 60), PICKUP], "withRange": True})
        self.assertLessEqual(before - 1, int(route["departUnixMs"]))
        first, second = route["legs"]
        self.assertEqual(("metric" in first, "metric" in second, "segments" in route), (False, True, False))
        self.assertEqual((second["lowMs"], second["highMs"]), (route["lowMs"] + 3600_000, route["highMs"] + 3600_000))
        self.assertTrue(first["lowMs"] < first["arrivalMs"] == first["durationMs"] < first["highMs"])

    def test_a_node_with_a_wrong_clock_counts_from_the_clusters(self):
        ingest = ",".join(node["url"] for node in self.nodes if node["role"] == "ingest")
        shifted = {"LD_PRELOAD": str(Path(KESTREL).with_name("libshifted_calendar.so"))}
        shifted["ASAN_OPTIONS"] = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
        for port, shift_s in enumerate([-3 * 3600, 400 * 86400, -3], self.port + 150):
            url, name = f"http://127.0.0.1:{port}", f"wrong-{port}"
            words = ["--name", name, "--map", self.map, "--data", self.folder / name, "--listen", f"127.0.0.1:{port}"]
            env = os.environ | shifted | {"KESTREL_TEST_SHIFT_S": str(shift_s)}
            node = subprocess.Popen(command("node", "--role", "query", "--ingest", ingest, *words), env=env)
            self.addCleanup(stop, node)
            wait_for("its own copy", lambda: "kestrel_region_busy_threads{" in get(f"{url}/metrics")[1])
            wait_for("the node", lambda: get(f"{url}/ready")[0] == 200)
            before = time.time() * 1000
            route = self.call("Route", {"points": [WEST, dwelling(EAST, 60), PICKUP]}, url)
            # Time on the wire can only make the cluster's calendar look later.
            self.assertLessEqual(before - 1000, int(route["departUnixMs"]))
            self.assertAlmostEqual(int(route["departUnixMs"]), time.time() * 1000, delta=10 * MINUTE)

    def test_errors_name_the_tours_own_points(self):
        points = [WEST, dwelling(EAST, 1), WEST]
        status, reply = post(self.url, "Route", {"points": [*points, {"lon": 50, "lat": 50}]})
        self.assertEqual((status, reply["message"][:10]), (404, "points[3]:"))
        for more in {"arriveUnixMs": CLOSES}, {"points": [WEST, dwelling(EAST, 1441), WEST]}:
            status, reply = post(self.url, "Route", {"points": points} | more)
            self.assertEqual((status, "dwellMs" in reply["message"]), (400, True))


class ToursByOneWayLoop(TourTest):
    """A one-way loop leaves a street at 200 m and rejoins it at 700 m. Its way back is closed."""

    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        places = [(0, 0), (2, 0), (7, 0), (30, 0), (2, 3), (7, 3)]
        lines = ['<node id="{}" lon="{lon}" lat="{lat}"/>'.format(id, **place(*at)) for id, at in enumerate(places, 1)]
        for id, (nodes, one_way) in enumerate([([1, 2, 3, 4], "no"), ([2, 5], "yes"), ([5, 6], "no"), ([6, 3], "yes")]):
            lines += [f'<way id="{id + 1}">', *(f'<nd ref="{node}"/>' for node in nodes)]
            lines += [f'<tag k="highway" v="primary"/><tag k="oneway" v="{one_way}"/></way>']
        (cls.folder / "town.osm").write_text(f'<osm version="0.6">{"".join(lines)}</osm>')
        return cls.folder / "town.osm"

    def test_no_stop_is_made_where_the_vehicle_could_not_leave(self):
        succeed("override", "close", "works", "--way", 4, "--from", CLOSES, "--for", "2h", "--url", self.url)
        way_out = {"points": [place(4, 3), EAST], "departUnixMs": CLOSES}
        wait_for("the closure", lambda: post(self.url, "Route", way_out)[0] == 404)
        request, route = self.verified(WEST, dwelling(place(4, 3), 5), EAST, departUnixMs=CLOSES)
        self.assertEqual([moved["index"] for moved in route["moved"]], [1])
        advice = self.call("Navigate", navigation(request, route))
        self.assertEqual((times(advice["current"]), times(advice["best"])), (times(route), times(route)))

    def close_way_out(self):
        succeed("override", "close", "works", "--way", 4, "--from", CLOSES, "--for", "2h", "--url", self.url)
        way_out = {"points": [place(4, 3), EAST], "departUnixMs": CLOSES}
        wait_for("the closure", lambda: post(self.url, "Route", way_out)[0] == 404)

    def test_verify_lets_a_vehicle_make_a_stop_that_is_shut_in_only_if_it_can_then_leave(self):
        def verdict_on_stop_inside(start, minutes):
            """The answer is the next day's, when nothing is closed, with this day's dates."""
            points, leaves = (start, dwelling(place(6, 3), minutes), EAST), OPENS - 30 * MINUTE
            request, true = self.verified(*points, departUnixMs=leaves)
            _, forged = self.verified(*points, departUnixMs=leaves + 24 * 60 * MINUTE)
            forged |= {key: true[key] for key in ("departUnixMs", "snapshot")}
            for leg, dated in zip(forged["legs"], true["legs"]):
                leg["metric"] = dated["metric"]
            return self.verdict((request, forged))

        self.close_way_out()
        for start in place(3, 3), WEST:
            self.assertEqual(verdict_on_stop_inside(start, 60)["different"], 0)
        too_soon = verdict_on_stop_inside(WEST, 5)
        self.assertEqual(too_soon["different"], 1)
        self.assertIn("the leg from points[1]", too_soon["differences"][0])

    def test_a_vehicle_that_is_shut_in_makes_its_stop_there_and_leaves_once_the_road_is_open(self):
        self.close_way_out()
        start, inside = place(3, 3), dwelling(place(6, 3), 60)
        for points in (
            (start, inside, EAST),
            (WEST, inside, EAST),
            (WEST, dwelling(start, 60), inside | {"dwellMs": 120 * MINUTE}, EAST),
        ):
            # The first is shut in from the start, the second drives in, and the third is shut in at its first stop.
            leaves = OPENS - 30 * MINUTE if len(points) == 3 else CLOSES - 40 * MINUTE
            request, route = self.verified(*points, departUnixMs=leaves)
            self.assertNotIn("moved", route)
            advice = self.call("Navigate", navigation(request, route))
            self.assertEqual((times(advice["current"]), times(advice["best"])), (times(route), times(route)))


class ToursPastBans(TourTest):
    """A street has a bollard at 500 m, with a way round it of 4 km. At 2,000 m a left turn off it is banned."""

    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        places = [(0, 0), (5, 0), (10, 0), (20, 0), (30, 0), (0, -20), (10, -20), (20, 10), (30, 10), (20, -10)]
        lines = []
        for id, at in enumerate(places, 1):
            bollard = '<tag k="barrier" v="bollard"/>' * (id == 2)
            lines += ['<node id="{}" lon="{lon}" lat="{lat}">{}</node>'.format(id, bollard, **place(*at))]
        ways = [([1, 2, 3], "no"), ([1, 6, 7, 3], "no"), ([3, 4], "yes"), ([4, 5, 9, 8], "yes"), ([4, 8], "yes")]
        for id, (nodes, one_way) in enumerate([*ways, ([8, 3], "yes"), ([7, 10, 4], "yes")], 1):
            lines += [f'<way id="{id}">', *(f'<nd ref="{node}"/>' for node in nodes)]
            lines += [f'<tag k="highway" v="primary"/><tag k="oneway" v="{one_way}"/></way>']
        members = [("way", 3, "from"), ("node", 4, "via"), ("way", 5, "to")]
        lines += ['<relation id="1">', *('<member type="{}" ref="{}" role="{}"/>'.format(*one) for one in members)]
        lines += ['<tag k="type" v="restriction"/><tag k="restriction" v="no_left_turn"/></relation>']
        (cls.folder / "town.osm").write_text(f'<osm version="0.6">{"".join(lines)}</osm>')
        return cls.folder / "town.osm"

    def test_a_stop_takes_no_vehicle_past_a_barrier_or_a_banned_turn(self):
        for start, halt, end in (place(4, 0), place(5, 0), place(6, 0)), (place(19, 0), place(20, 0), place(20, 1)):
            with self.subTest(halt=halt):
                _, tour = self.verified(start, dwelling(halt, 1), end)
                self.assertGreater(tour["distanceM"], 1000)
                self.assertEqual(tour["distanceM"], self.call("Route", {"points": [start, halt, end]})["distanceM"])


if __name__ == "__main__":
    unittest.main()
