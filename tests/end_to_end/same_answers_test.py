"""A matching call's rows equal single routes, whatever spares the node work: hints, kept placings, labels or lengths.

No traffic is sent, so an answer changes only with closures and maps.
"""

import random
import sys
import time
import unittest
from pathlib import Path

from harness import PATIENCE_S, ClusterTest, as_admin, post, succeed, wait_for

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from kestrel_client import Client, Point  # noqa: E402

PROFILES = ["car", "taxi", "motorbike", "bicycle"]
# Within a few checks, so many equal calls make a thread keep every placing, and earn a region its lengths.
WARMING_CALLS = 30


def without(point, *fields):
    return {name: value for name, value in point.items() if name not in fields}


class SameAnswers(ClusterTest):
    """The tests share a cluster in which no node holds every region, and run in the order of their names."""

    build_flags = ("--profiles", ",".join(PROFILES))
    node_flags = ("--snapshot-period", 1, "--threads", 1)

    @classmethod
    def draw_roads(cls):
        osm = cls.folder / "small.osm.pbf"
        succeed("map", "generate", "--segments", 12000, "--seed", 5, "--lanes", "--out", osm)
        return osm

    def near(self, dice):
        point = {axis: value + dice.uniform(-0.01, 0.01) for axis, value in self.middles[0].items()}
        return point | ({"heading": dice.uniform(0, 360)} if dice.random() < 0.5 else {})

    def fleet(self, seed, profiles=PROFILES, drivers=40):
        dice = random.Random(seed)
        sources = [self.near(dice) | {"profile": dice.choice(profiles)} for _ in range(drivers)]
        for source in sources:
            stops = dice.choice([0, 0, 1, 1, 2])
            source["via"] = [self.near(dice) | {"dwellMs": dice.randrange(60_000)} for _ in range(stops)]
        return {"sources": sources, "targets": [self.near(dice)], "withDistances": True}

    def with_hints(self, call):
        """The same call, with a hint on each source and on each point of a `via`."""

        def hinted(point, profile):
            # A point of `via` is an end, whose hint a matrix gives for its targets.
            ends = {"sources": [without(point, "via", "dwellMs", "profile")], "withPositions": True, "profile": profile}
            reply = self.call("Matrix", ends | {"targets": ends["sources"]})
            side = "targetPositions" if "dwellMs" in point else "sourcePositions"
            return point | {"hint": reply[side][0].get("hint", "")}

        sources = [hinted(one, one["profile"]) for one in call["sources"]]
        return call | {"sources": [one | {"via": [hinted(at, one["profile"]) for at in one["via"]]} for one in sources]}

    def route_row(self, source, call):
        points = [without(at, "via", "dwellMs", "profile", "hint") for at in (source, *source["via"], *call["targets"])]
        metric = without(call, "sources", "targets", "withDistances") | {"profile": source["profile"]}
        status, reply = post(self.url, "Route", {"points": points, "continueStraight": True, **metric})
        if status != 200:
            self.assertEqual(status, 404, reply)
            return -1, -1
        return reply.get("durationMs", 0) + sum(at["dwellMs"] for at in source["via"]), reply.get("distanceM", 0)

    def check(self, call):
        expected = [self.route_row(source, call) for source in call["sources"]]
        self.assertGreater(sum(ms > 0 for ms, _ in expected), len(expected) / 4)
        for url in [node["url"] for node in self.nodes if node["role"] == "query"]:
            for _ in range(WARMING_CALLS):
                alone = self.call("Matrix", call, url)
            batch = self.call("Batch", {"calls": [{"matrix": call}] * 2}, url)
            for reply in (alone, *(result["matrix"] for result in batch["results"])):
                self.assertEqual(list(zip(reply["durationsMs"], reply["distancesM"])), expected)

    def check_each_metric(self, call):
        depart = {"departUnixMs": int(time.time() + 7200) * 1000}
        for metric in ({}, {"avoid": ["motorway", "toll"]}, depart, {}):
            with self.subTest(metric):
                self.check(call | metric)

    def test_1_with_each_profile_and_metric(self):
        for call in (self.fleet(1), self.fleet(1, ["car"]), self.fleet(1, ["bicycle"])):
            self.check_each_metric(call)
        self.check_each_metric(self.with_hints(self.fleet(1)))

    def test_2_the_python_library_gives_the_same(self):
        call = self.fleet(2)

        def point_of(at):
            more = {"profile": at.get("profile", ""), "dwell_ms": at.get("dwellMs", 0)}
            return Point(at["lon"], at["lat"], at.get("heading"), via=list(map(point_of, at.get("via", []))), **more)

        with Client(self.urls, timeout=PATIENCE_S) as client:
            matrix = client.matrix(list(map(point_of, call["sources"])), list(map(point_of, call["targets"])))
        expected = self.call("Matrix", call)["durationsMs"]
        self.assertEqual([round(1000 * s) if s < float("inf") else -1 for s in matrix.durations[:, 0]], expected)

    def test_3_places_and_hints_from_before_a_closure_heed_it(self):
        call = self.fleet(3)
        hinted = self.with_hints(call)
        self.check(call)
        points = [at for one in call["sources"] for at in (one, *one["via"])][::5]
        roads = self.call("Place", {"points": [without(at, "via", "dwellMs", "profile") for at in points]})
        corners = ([at[axis] + d for d in (-0.0007, 0.0007) for axis in ("lon", "lat")] for at in roads["placements"])
        boxes = ["--box=" + ",".join(map(str, box)) for box in corners]
        succeed("override", "close", "works", "--for", "1h", *boxes, "--url", self.url)
        admin = as_admin()
        wait_for("its start", lambda: "inEffect" in str(post(self.url, "ListOverrides", {}, headers=admin)))
        self.assertTrue(any("via" in moved for moved in self.call("Matrix", call)["moved"]))
        for each in (call, hinted):
            self.check_each_metric(each)

    def test_4_places_and_hints_of_the_last_map_are_not_used_on_the_next(self):
        call = self.fleet(4, ["car"], drivers=100)
        hinted = self.with_hints(call)
        self.check(call)
        next_map, last = self.folder / "next.map", self.call("Matrix", call)["snapshot"]["map"]
        # Other roads, as the same ones would keep their numbers.
        osm = self.folder / "next.osm.pbf"
        succeed("map", "generate", "--segments", 13000, "--seed", 5, "--lanes", "--out", osm)
        succeed("map", "build", osm, "--out", next_map, "--region-segments", self.region_segments, *self.build_flags)
        succeed("map", "stage", next_map, "--url", self.url)
        succeed("map", "switch", "--url", self.url)
        wait_for("the map", lambda: all(self.call("Matrix", call, url)["snapshot"]["map"] != last for url in self.urls))
        for each in (call, hinted):
            self.check(each)


if __name__ == "__main__":
    unittest.main()
