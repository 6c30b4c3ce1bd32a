"""Kestrel's clients and others', on a cluster with no probes, whose times therefore do not change."""

import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path

import numpy as np
from harness import KESTREL, PATIENCE_S, ClusterTest, run, succeed, wait_for

ROOT = Path(__file__).resolve().parents[2]


def output_of(*words, **options):
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_S, **options).stdout


def examples_in(page, languages):
    return re.findall(rf"^```({languages})\n(.*?)^```", (ROOT / "docs" / page).read_text(), re.M | re.S)


class Clients(ClusterTest):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.trip = [cls.middles[0], cls.middles[-1]]
        cls.places = [(point["lon"], point["lat"]) for point in cls.trip]
        source = shutil.copytree(ROOT / "clients/python", cls.folder / "python")
        offline = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation"]
        output_of(sys.executable, "-m", "pip", "install", *offline, "--target", cls.folder / "site", source)
        sys.path.insert(0, str(cls.folder / "site"))

    def setUp(self):
        self.seconds = self.call("Route", {"points": self.trip})["durationMs"] / 1000

    def python_client(self, urls=None, **options):
        from kestrel_client import Client

        return self.enterContext(Client(urls or self.urls, **{"timeout": PATIENCE_S, **options}))

    def test_python_matrix_and_route(self):
        client = self.python_client()
        matrix = client.matrix([(*self.places[0], float("nan")), (0, 0, 90)], self.places[1], distances=True)
        self.assertEqual(matrix.durations.tolist(), [[self.seconds], [float("inf")]])
        self.assertEqual(list(matrix.problems), [("source", 1)])
        self.assertEqual(client.floor, matrix.snapshot.id)
        route = client.route(self.places)
        self.assertEqual((route.duration, route.distance), (self.seconds, matrix.distances[0, 0]))
        self.assertLess(abs(route.coordinates[[0, -1]] - self.places).max(), 0.01)
        navigation = client.navigate(*self.places, route, min_saving=60)
        self.assertEqual((navigation.remaining, navigation.change_route), (self.seconds, False))

    def test_python_can_leave_out_the_segments_that_a_driver_has_passed(self):
        client = self.python_client()
        route = client.route(self.places)
        position = route.coordinates[len(route.coordinates) // 2]
        first = client.navigate(position, self.places[1], route)
        rest = route.without_first(first.segments_passed)
        self.assertTrue(0 < len(rest.segments) < len(route.segments))
        second = client.navigate(position, self.places[1], rest)
        self.assertEqual((second.problem, second.remaining, second.segments_passed), ("", first.remaining, 0))

    def test_python_carries_the_progress_from_call_to_call(self):
        client, (here, there) = self.python_client(), self.places[:2]
        route = client.route([here, there, here], continue_straight=True)
        planned = route.progress.token
        advice = client.navigate(here, here, route, stops=[there], with_range=True)
        self.assertEqual((advice.problem, advice.change_route, len(advice.legs)), ("", False, 2))
        self.assertAlmostEqual(sum(leg.duration for leg in advice.legs), route.duration)
        self.assertLess(advice.low, advice.high)
        rest = route.without_first(advice.segments_passed)
        client.navigate(route.coordinates[5], here, rest, stops=[there])
        self.assertNotIn(route.progress.token, ("", planned))
        self.assertEqual(rest.progress, route.progress)

    def test_python_keeps_the_leg_to_a_dropped_stop_until_the_driver_has_passed_it(self):
        client, (here, there) = self.python_client(), self.places[:2]
        from kestrel_client import Point

        route = client.route([Point(*here, unix_ms=1_800_000_000_000), there, here])
        cancelled = client.navigate(Point(*here, unix_ms=1_800_000_004_000), here, route)
        self.assertEqual((cancelled.problem, cancelled.remaining), ("", route.duration))
        self.assertEqual((cancelled.change_route, cancelled.best.duration), (True, 0))

    def test_python_leaves_out_the_legs_to_stops_that_were_made_if_it_has_no_token(self):
        client, (here, there) = self.python_client(), self.places[:2]
        route = client.route([here, there, here])
        to_stop, route.progress.token = route.leg_segments[0], ""
        # A node refuses these, if they are sent.
        route.segments[:to_stop] = [2**31] * to_stop
        advice = client.navigate(there, here, route)
        self.assertEqual((advice.problem, advice.segments_passed), ("", to_stop))

    def test_python_probes_may_have_numbers_as_ids_and_fractions_of_milliseconds(self):
        # Read, and then rejected for its place, so that this cluster still has no probes.
        lost = {"driver": 17, "unix_ms": time.time() * 1000 + 0.5, "lon": 0, "lat": 0}
        self.assertRegex(self.python_client().push_probes([lost]).rejected[0], "no position")

    def test_python_points_may_mix_those_with_and_without_a_heading(self):
        client, driver = self.python_client(), (*self.places[0], 90)
        padded = client.route([driver, (*self.places[1], float("nan"))])
        self.assertEqual(client.route([driver, self.places[1]]).duration, padded.duration)

    def test_python_points_may_be_made_of_arrays_of_no_dimension(self):
        client, (here, there) = self.python_client(), self.places[:2]
        squeezed = tuple(np.squeeze([degrees]) for degrees in here)
        self.assertEqual(client.matrix(squeezed, there).durations, client.matrix(here, there).durations)

    def test_python_takes_no_missing_coordinate_for_zero(self):
        fix = {"driver": "d", "unix_ms": time.time() * 1000, "lon": None, "lat": self.places[0][1]}
        self.assertRegex(self.python_client().push_probes([fix]).rejected[0], "lon nan")

    def test_a_file_after_the_url_is_not_taken_for_another_url(self):
        done = run("probes", "push", "--url", self.url, "missing.csv")
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("missing.csv", done.stderr)

    def test_a_mistyped_command_is_named_beside_the_choices(self):
        done = run("map", "biuld")
        self.assertEqual(done.returncode, 2)
        self.assertRegex(done.stderr, "(?s)generate.*no command 'biuld'")

    def test_no_route_names_its_snapshot_and_raises_the_floor(self):
        from kestrel_client import Client, KestrelError

        before = self.python_client().route(self.places).snapshot.id
        for url in self.urls:
            client = Client(url, timeout=PATIENCE_S)
            with client, self.assertRaisesRegex(KestrelError, "^not_found") as raised:
                client.route([self.places[0], (0, 0)])
            self.assertIn(f"(snapshot {client.floor}", raised.exception.message)
            self.assertGreaterEqual(client.floor, before)

            with self.assertRaises(urllib.error.HTTPError) as raised:
                urllib.request.urlopen("{}/route/v1/driving/{},{};0,0?radiuses=;10".format(url, *self.places[0]))
            with raised.exception as refusal:
                self.assertGreaterEqual(int(refusal.headers["Kestrel-Snapshot"]), client.floor)

    def test_python_errors(self):
        from kestrel_client import KestrelError

        with self.assertRaisesRegex(KestrelError, "not_found: points.1.: no road"):
            self.python_client().route([self.places[0], (0, 0)])
        with self.assertRaisesRegex(KestrelError, r"invalid_argument: points\[1\]: lon nan"):
            self.python_client().route([self.places[0], (float("nan"), 0)])
        matrix = self.python_client().matrix([(*self.places[0], float("inf")), (float("nan"), 0)], self.places[1])
        self.assertEqual(matrix.durations.tolist(), [[self.seconds], [float("inf")]])
        self.assertRegex(matrix.problems["source", 1], "lon nan")
        with self.assertRaisesRegex(KestrelError, "invalid_argument: profile"):
            self.python_client().route(self.places, profile="bicycle")
        ahead = self.python_client(timeout=0.5)
        ahead.raise_floor(2**52)
        with self.assertRaises(KestrelError):
            ahead.route(self.places)

    def test_python_outlasts_a_silent_and_a_dead_node(self):
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        dead = self.enterContext(socket.socket())
        dead.bind(("127.0.0.1", 0))
        urls = [f"127.0.0.1:{node.getsockname()[1]}" for node in (dead, silent)]
        client = self.python_client([*urls, self.url], timeout=9)
        self.assertEqual([client.route(self.places).duration for _ in range(3)], [self.seconds] * 3)

    def test_python_probes(self):
        from kestrel_client import KestrelError

        client = self.python_client(bulk_timeout=PATIENCE_S)
        fix = {"driver": "a", "unix_ms": int(time.time() * 1000), **self.trip[0], "heading": float("nan")}
        self.assertEqual(client.push_probes([{**fix, "sequence": 2**60}], backfill=True, sender="gate").accepted, 1)
        with self.assertRaisesRegex(KestrelError, "sender is longer"):
            client.push_probes([fix], sender="x" * 257)
        receipt = client.push_probes([fix, {**fix, "lat": float("nan")}])
        self.assertEqual((receipt.accepted, list(receipt.rejected)), (1, [1]))
        wait_for("a snapshot", lambda: client.check_receipt(receipt))

    def test_eta(self):
        places = [f"{lon},{lat}" for lon, lat in self.places]
        reply = json.loads(succeed("eta", "--url", self.url, "--json", "--from", places[0], "--to", places[1]))
        self.assertEqual(reply["durationsMs"], [self.seconds * 1000])
        self.assertIn(" km", succeed("eta", "--url", self.url, "--from", places[0], "--to", places[1]))
        self.assertEqual(run("eta", "--url", self.url, "--from", "0,0", "--to", places[1]).returncode, 1)
        self.assertEqual(run("eta", "--url", self.url, "--from", "north", "--to", places[1]).returncode, 2)

    def test_clients_from_npm(self):
        # Beside the program, so that the generated code finds node_modules.
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(dir=Path(KESTREL).parent)))
        plugin = f"--plugin={ROOT}/node_modules/.bin/protoc-gen-es"
        output_of("protoc", plugin, f"--es_out=target=js:{folder}", f"-I{ROOT}/proto", "kestrel/v1/kestrel.proto")
        script = Path(__file__).with_name("npm_clients.js")
        got = json.loads(
            output_of("node", script, self.url, folder / "kestrel/v1/kestrel_pb.js", json.dumps(self.trip))
        )
        for encoding in ("binary", "json"):
            self.assertEqual(got[encoding], {"seconds": self.seconds, "idType": "bigint", "errorCode": 5})
        self.assertAlmostEqual(got["routingjs"]["seconds"], self.seconds, delta=0.55)  # It rounds to whole seconds.
        for seconds in (got["routingjs"]["tableSeconds"], got["leaflet"]["seconds"]):
            self.assertAlmostEqual(seconds, self.seconds, delta=0.051)
        self.assertRegex(got["leaflet"]["instructions"][0], "^Head ")
        self.assertRegex(got["leaflet"]["instructions"][-1], "^You have arrived")

    @unittest.skipUnless(Path(KESTREL).parent.name == "release", "a sanitizer's libraries need its flags")
    def test_the_cpp_package(self):
        project, prefix = self.folder / "dispatch", self.folder / "prefix"
        project.mkdir()
        examples = dict(examples_in("clients.md", "cpp|cmake"))
        (project / "main.cc").write_text(examples["cpp"])
        (project / "CMakeLists.txt").write_text(examples["cmake"])
        output_of("cmake", "--install", Path(KESTREL).parent, "--component", "client", "--prefix", prefix)
        output_of("cmake", "-GNinja", "-S", project, "-B", project / "build", f"-DCMAKE_PREFIX_PATH={prefix}")
        output_of("cmake", "--build", project / "build")
        trip = [{"lon": -41.992, "lat": 22.007}, {"lon": -41.996, "lat": 22.004}]
        expected = self.call("Route", {"points": trip})["durationMs"]
        self.assertEqual(int(output_of(project / "build/dispatch", self.url)), expected)

    def test_examples_in_the_docs(self):
        environment = {
            **os.environ,
            "KESTREL_URL": self.url,
            "PATH": f"{Path(KESTREL).parent}:{os.environ['PATH']}",
            "PYTHONPATH": str(self.folder / "site"),
        }
        runners = {"sh": ["bash", "-ec"], "python": [sys.executable, "-c"]}
        for page in ("api.md", "osrm.md", "clients.md"):
            examples = examples_in(page, "sh|python")
            self.assertTrue(examples, page)
            for language, example in examples:
                with self.subTest(example):
                    printed = output_of(*runners[language], example, env=environment)
                    self.assertNotRegex(printed, "^$|unplaced|unreachable|rejected|null|inf\\b")


if __name__ == "__main__":
    unittest.main()
