"""A mixed fleet on a cluster in which no node holds every region."""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from harness import PATIENCE_S, ClusterTest, command, get, post, run, stop, succeed, wait_for

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from kestrel_client import Client, MatrixCall, Point  # noqa: E402

PROFILES = ["car", "taxi", "motorbike", "bicycle"]


class MixedFleet(ClusterTest):
    build_flags = ("--profiles", ",".join(PROFILES))
    node_flags = ("--snapshot-period", 2)
    query_nodes = 6

    @classmethod
    def draw_roads(cls):
        osm = cls.folder / "small.osm.pbf"
        succeed("map", "generate", "--segments", 12000, "--seed", 5, "--lanes", "--out", osm)
        return osm

    def near(self, dice):
        return {axis: value + dice.uniform(-0.008, 0.008) for axis, value in self.middles[0].items()}

    def fleet(self):
        dice = random.Random(1)
        return [{**self.near(dice), "profile": PROFILES[at % 4]} for at in range(20)]

    def test_a_mixed_call_gives_each_source_what_its_own_profile_would(self):
        sources = [*self.fleet(), {"lon": 0, "lat": 0, "profile": "bicycle"}]
        rest = {"targets": [self.middles[0], {"lon": 1, "lat": 1}], "withDistances": True}
        alone = [{"sources": [{**one, "profile": ""}], "profile": one["profile"], **rest} for one in sources]
        calls = [{"matrix": one} for one in [{"sources": sources, **rest}, *alone]]
        for url in self.urls:
            mixed, *rows = (one["matrix"] for one in self.call("Batch", {"calls": calls}, url)["results"])
            for field in ("durationsMs", "distancesM"):
                self.assertEqual(mixed[field], [value for row in rows for value in row[field]])
            metrics = [mixed["metrics"][index] for index in mixed["metricIndexes"][::2]]
            self.assertEqual(metrics, [row["snapshot"].get("metric", "") for row in rows])
            self.assertEqual(metrics[:4], ["", "taxi", "motorbike", "bicycle"])
            self.assertEqual([(at["side"], at["index"]) for at in mixed["unplaced"]], [("source", 20), ("target", 1)])
            self.assertGreater(min(mixed["durationsMs"][:40:2]), 0)

    def test_an_answer_is_explained_on_its_own_roads(self):
        ends = [f"--{side}={at['lon']},{at['lat']}" for side, at in zip(("from", "to"), self.middles)]
        ride = self.call("Route", {"points": self.middles[:2], "profile": "bicycle"})
        archive = self.folder / "rides"
        succeed("snapshot", "archive", "--once", "--url", self.url, "--map", self.map, "--out", archive)
        words = ["explain", ride["snapshot"]["id"], "--archive", archive, "--metric", "bicycle", "--json"]
        self.assertEqual(json.loads(succeed(*words, *ends))["durationMs"], ride["durationMs"])

    def test_a_hint_holds_only_for_its_own_profile(self):
        call = {"sources": self.fleet(), "targets": self.middles[:1], "withPositions": True}
        first = self.call("Matrix", call)
        hinted = [{**one, "hint": at["hint"]} for one, at in zip(call["sources"], first["sourcePositions"])]
        pickup = [{**self.middles[0], "hint": first["targetPositions"][0]["hint"]}]
        for profile in PROFILES:
            given, plain = (
                self.call("Matrix", {**call, "sources": [{**one, "profile": profile} for one in some], "targets": ends})
                for some, ends in ((hinted, pickup), (call["sources"], call["targets"]))
            )
            self.assertEqual(given["sourcePositions"], plain["sourcePositions"])
            self.assertEqual(given["targetPositions"], plain["targetPositions"])

    def test_a_ride_is_routed_navigated_and_matched_on_its_own_roads(self):
        ends = [(at["lon"], at["lat"]) for at in self.middles[:2]]
        with Client(self.urls, timeout=PATIENCE_S) as client:
            ride = client.route(ends, profile="bicycle")
            self.assertFalse(set(ride.segments) & set(client.route(ends).segments))
            self.assertFalse(client.navigate(*ends, ride, profile="bicycle").change_route)
            line = [{"lon": lon, "lat": lat, "unix_ms": 15000 * at} for at, (lon, lat) in enumerate(ride.coordinates)]
            self.assertAlmostEqual(client.match(line, profile="bicycle").distance / ride.distance, 1, delta=0.03)
        path = ";".join(f"{lon},{lat}" for lon, lat in ends)
        for name in ("bicycle", "bike", "cycling"):
            reply = json.loads(get(f"{self.url}/route/v1/{name}/{path}?steps=true")[1])
            self.assertAlmostEqual(reply["routes"][0]["distance"], ride.distance, delta=0.1)
            self.assertIn("cycling", {step["mode"] for step in reply["routes"][0]["legs"][0]["steps"]})

    def test_a_wrong_name_or_place_for_a_profile_is_refused(self):
        here = self.middles[0]
        for change, words in (
            ({"profile": "lorry"}, "car, taxi, motorbike, bicycle"),
            ({"sources": [{**here, "profile": "lorry"}]}, "car, taxi, motorbike, bicycle"),
            ({"targets": [{**here, "profile": "taxi"}]}, "only a source"),
        ):
            status, reply = post(self.url, "Matrix", {"sources": [here], "targets": [here], **change})
            self.assertEqual(status, 400)
            self.assertIn(words, reply["message"])

    def test_a_switch_to_a_map_that_lacks_a_profile_is_refused_by_its_name(self):
        succeed("map", "build", self.osm, "--out", self.folder / "cars.map")
        succeed("map", "stage", self.folder / "cars.map", "--url", self.url)
        self.assertIn("lacks the profile taxi", run("map", "switch", "--url", self.url).stderr)

    def start_tool(self, name, *more):
        words = command(name, "--map", self.map, "--url", self.url, "--json", "--window", 1000, *more)
        process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        self.addCleanup(stop, process)
        return process

    def rank(self, done):
        """Returns the maps that it was answered from."""
        fleet, pickup, maps = [Point(**one) for one in self.fleet()], Point(**self.middles[0]), set()
        alone = [MatrixCall(replace(one, profile=""), pickup, profile=one.profile) for one in fleet]
        with Client(self.urls, timeout=PATIENCE_S, refuse_degraded=True) as client:
            while not done.wait(0.05):
                maps.add(client.matrix(fleet, pickup).snapshot.map)
                mixed, *rows = client.batch([MatrixCall(fleet, pickup), *alone])
                self.assertEqual(list(mixed.durations[:, 0]), [row.durations[0, 0] for row in rows])
        return maps

    def test_the_fleet_is_ranked_exactly_through_a_nodes_loss_and_a_map_switch(self):
        self.start_tool("simulate", "--drivers", 1500)
        self.start_tool("simulate", "--drivers", 500, "--profile", "motorbike", "--seed", 2)
        next_osm, next_map, record = (self.folder / name for name in ("next.osm.pbf", "next.map", "calls.jsonl"))
        succeed("map", "revise", self.osm, "--share", 0.05, "--out", next_osm)
        succeed("map", "build", next_osm, "--out", next_map, "--region-segments", 5000, *self.build_flags)
        call = {"sources": self.fleet(), "targets": self.middles[:1]}
        wait_for("traffic", lambda: not self.call("Matrix", call)["snapshot"].get("degraded"))
        mix = ("--profile", "bicycle,car,taxi,motorbike")
        load = self.start_tool("load", *mix, "--scale", 0.001, "--deadline-ms", 60000, "--record", record)
        words = command("verify", "--map", self.map, "--url", self.url, "--json", "--record", record, "--follow")
        verify = subprocess.Popen(words, stdout=subprocess.PIPE)
        self.addCleanup(verify.kill)

        done = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            ranking = pool.submit(self.rank, done)
            try:
                succeed("map", "stage", next_map, "--url", self.url)
                os.kill(next(node["pid"] for node in self.nodes if node["name"] == "query-3"), signal.SIGKILL)
                succeed("map", "switch", "--url", self.url)
                switched = int(self.call("Matrix", call)["snapshot"]["id"])
                wait_for("a later snapshot", lambda: int(self.call("Matrix", call)["snapshot"]["id"]) > switched)
            finally:
                done.set()
        self.assertEqual(len(ranking.result()), 2)
        load.send_signal(signal.SIGINT)
        self.assertEqual(load.wait(PATIENCE_S), 0)
        report = verify.communicate(timeout=PATIENCE_S)[0]
        self.assertEqual(verify.returncode, 0, report)


if __name__ == "__main__":
    unittest.main()
