"""A data folder that an earlier release wrote opens whole, and its cluster can then take a new map.

Each archive holds a generated extract, its map, and the folder of a lone ingest node. That had a closure and simulated
traffic, and was killed just after it had acknowledged one more batch and one more override. An ingest node is known
by its URL, so each has a loopback address to itself. Overrides last a year at most, so the nodes' clocks are set back
to just after the folder was written.
"""

import contextlib
import csv
import hashlib
import json
import os
import socket
import subprocess
import sys
import tarfile
import tempfile
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

from harness import KESTREL, command, free_ports, get, post, run, stop, succeed, wait_for

sys.path.insert(0, str(Path(__file__).parents[2] / "clients/python"))
from kestrel_client import Client, Fix  # noqa: E402


def clock_at(unix_s):
    """The environment in which a program's calendar goes on from that time."""
    library = Path(KESTREL).with_name("libshifted_calendar.so")
    fake = {"LD_PRELOAD": str(library), "KESTREL_TEST_SHIFT_S": f"{unix_s - time.time():.0f}"}
    # ASan would otherwise insist on being loaded first.
    return os.environ | fake | {"ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}


def lock_beside(url):
    """Holds the port before the URL's, or gives None if it is taken."""
    with contextlib.suppress(OSError):
        return socket.create_server((urlsplit(url).hostname, urlsplit(url).port - 1))


def node_command(folder, role, url, ingest_url):
    place = ["--data", folder / role, "--listen", url.removeprefix("http://")]
    cluster = ["--map", folder / "first.map", "--ingest", ingest_url, "--snapshot-period", 2]
    return command("node", "--role", role, "--name", role, "--stop-delay", 0.1, *place, *cluster)


class OldCluster(unittest.TestCase):
    def unpack(self, name):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        with tarfile.open(Path(__file__).with_name(name)) as archive:
            archive.extractall(self.folder)
        self.facts = json.loads((self.folder / "facts.json").read_text())
        self.url = f"http://127.0.0.1:{free_ports()}"
        self.start_s = (self.folder / "facts.json").stat().st_mtime + 60
        self.environment = clock_at(self.start_s)

    def start_nodes(self, ingest_url):
        for role, url in (("ingest", ingest_url), ("query", self.url)):
            log = self.enterContext(open(self.folder / f"{role}.log", "w"))
            self.addCleanup(lambda path=Path(log.name): print(path.read_text()))
            words = node_command(self.folder, role, url, ingest_url)
            # Before 0.10.0 a query node noted nothing, so only the operator can vouch for the only ingest node.
            words += ["--trust-disk"] * (not (self.folder / "query/last-snapshot").exists())
            self.addCleanup(stop, subprocess.Popen(words, stdout=log, stderr=log, env=self.environment))

    def await_answers(self):
        wait_for("the cluster", lambda: get(self.url + "/ready")[0] == 200)

    def start(self, name):
        self.unpack(name)
        self.enterContext(wait_for("another run of this test to end", lambda: lock_beside(self.facts["url"])))
        self.start_nodes(self.facts["url"])
        self.await_answers()

    def tool(self, *words):
        return succeed(*words, "--url", self.url)


class OldAnswers(OldCluster):
    """This folder's cluster had a box closed. It comes with an archive, a load record, and times that were answered."""

    def test_they_are_verified_and_explained_to_the_millisecond(self):
        self.start("answers_of_0.3.0.tar.xz")
        verdict = self.tool("verify", "--map", self.folder / "first.map", "--record", self.folder / "record", "--json")
        # That release's verdict had no counts of distances or of pairs with a `via`, and its record has neither.
        self.assertEqual(json.loads(verdict), {**self.facts["verdict"], "distances": 0, "pairsByVia": 0})
        self.check_archive()

    def test_the_archives_of_versions_2_and_3_explain_their_answers_too(self):
        """Each is of a town with simulated traffic and a closed box, and comes with times that its release answered."""
        for release in "0.5.0", "0.8.0":
            with self.subTest(release):
                self.unpack(f"archive_of_{release}.tar.xz")
                self.check_archive()

    def check_archive(self):
        for trip in self.facts["trips"]:
            ends = ["--from", json.dumps(trip["from"]), "--to", json.dumps(trip["to"])]
            done = run("explain", trip["snapshot"], "--archive", self.folder / "archive", *ends, "--json")
            self.assertEqual(-1 if done.returncode else json.loads(done.stdout).get("durationMs", 0), trip["ms"], trip)


class Upgrade(OldCluster):
    def check_nothing_is_lost(self, unpublished_segments):
        receipt = {"receipt": self.facts["uncoveredReceipt"]}
        covering = wait_for("the last batch", lambda: post(self.url, "CheckReceipt", receipt)[1].get("snapshotId"))
        self.assertGreater(int(covering), int(self.facts["snapshot"]))
        # An id is 256 times the Unix milliseconds.
        self.assertAlmostEqual(int(covering) / 256_000, self.start_s, delta=1800)

        out = self.folder / "export"
        self.tool("snapshot", "export", self.facts["snapshot"], "--map", self.folder / "first.map", "--out", out)
        exported = (out / "segments.csv").read_bytes() + (out / "turns.csv").read_bytes()
        self.assertEqual(hashlib.sha256(exported).hexdigest(), self.facts["exportSha256"])

        listed = json.loads(self.tool("override", "list", "--json")).get("overrides", [])
        expected = [("works", 2, True), ("unpublished", unpublished_segments, True)]
        self.assertEqual([(one["name"], one["segments"], one["inEffect"]) for one in listed], expected)
        self.assertNotIn("starts from free flow", (self.folder / "ingest.log").read_text())

    def check_its_traffic_is_undated(self):
        probes = self.folder / "out.csv"
        succeed("probes", "generate", "--map", self.folder / "first.map", "--days", 0.001, "--out", probes)
        with open(probes) as rows:
            ends = [{"lon": float(row["lon"]), "lat": float(row["lat"])} for row in list(csv.DictReader(rows))[:2]]
        snapshot = post(self.url, "Route", {"points": ends})[1]["snapshot"]
        self.assertGreater(int(snapshot["id"]), int(self.facts["snapshot"]))
        self.assertTrue(snapshot.get("degraded"), snapshot)

    def tolls(self):
        """Those of a route's bare line, of the same with its segments, and of a trace along it."""
        with open(self.folder / "out.csv") as probes:
            ends = [(float(row["lon"]), float(row["lat"])) for row in list(csv.DictReader(probes))[:2]]
        bare = post(self.url, "Route", {"points": [{"lon": lon, "lat": lat} for lon, lat in ends]})[1]
        with Client(self.url) as client:
            route = client.route(ends)
            fixes = [
                Fix(lon=lon, lat=lat, unix_ms=10**12 + 10_000 * i) for i, (lon, lat) in enumerate(route.coordinates)
            ]
            return [None if bare.get("tollsUnknown") else [], route.tolls, client.match(fixes).tolls]

    def test_tolls_are_unknown_until_the_map_is_built_again(self):
        self.start("data_of_0.8.0.tar.xz")
        succeed(
            "probes", "generate", "--map", self.folder / "first.map", "--days", 0.001, "--out", self.folder / "out.csv"
        )
        self.assertEqual(self.tolls(), [None] * 3)
        succeed("map", "build", self.folder / "first.osm.pbf", "--out", self.folder / "next.map")
        self.tool("map", "stage", self.folder / "next.map")
        self.tool("map", "switch")
        wait_for("tolls to be known", lambda: None not in self.tolls())

    def check_all_outlasts_the_upgrade_and_a_switch(self, archive, unpublished_segments):
        self.start(archive)
        self.check_nothing_is_lost(unpublished_segments)
        self.check_its_traffic_is_undated()
        succeed("map", "build", self.folder / "first.osm.pbf", "--out", self.folder / "next.map")
        self.tool("map", "stage", self.folder / "next.map")
        self.assertIn("since snapshot", self.tool("map", "switch"))
        self.check_nothing_is_lost(unpublished_segments)
        self.tool("override", "remove", "works")
        wait_for("a new change to outvote an old one", lambda: "works" not in self.tool("override", "list"))

    def test_from_0_3_0(self):
        self.check_all_outlasts_the_upgrade_and_a_switch("data_of_0.3.0.tar.xz", unpublished_segments=3)

    def test_from_0_4_0(self):
        self.check_all_outlasts_the_upgrade_and_a_switch("data_of_0.4.0.tar.xz", unpublished_segments=1)

    def test_from_0_5_0(self):
        self.check_all_outlasts_the_upgrade_and_a_switch("data_of_0.5.0.tar.xz", unpublished_segments=2)

    def test_from_0_8_0(self):
        self.check_all_outlasts_the_upgrade_and_a_switch("data_of_0.8.0.tar.xz", unpublished_segments=2)


if __name__ == "__main__":
    unittest.main()
