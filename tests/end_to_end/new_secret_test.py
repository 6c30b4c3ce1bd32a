"""A change of the secret renames no driver, and spoils no hint."""

import base64
import contextlib
import itertools
import json
import shutil
import signal
import tempfile
import time
import unittest
import urllib.request
from pathlib import Path

from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet
from harness import KESTREL, free_ports, post, succeed, wait_for
from local_cluster import LocalCluster

METRES_PER_DEGREE = 111_195
CARS, SPEED_M_S, DRIVES_S = 8, 12, 20


def at(metres):
    return {"lon": 10 + metres / METRES_PER_DEGREE, "lat": 0.01, "heading": 90}


class NewSecret(unittest.TestCase):
    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        nodes = [f'<node id="{n + 1}" lon="{at(400 * n)["lon"]:.7f}" lat="0.01"/>' for n in range(6)]
        road = '<way id="{0}"><nd ref="{0}"/><nd ref="{1}"/><tag k="highway" v="primary"/></way>'
        ways = [road.format(n, n + 1) for n in range(1, 6)]
        (folder / "road.osm").write_text(f'<osm version="0.6">{"".join(nodes + ways)}</osm>')
        succeed("map", "build", folder / "road.osm", "--out", folder / "road.map")
        self.flags = []
        ports = itertools.count(free_ports(), 2)
        self.cluster = LocalCluster(Path(KESTREL).parent, folder / "road.map", folder, ports, self.flags)
        self.addCleanup(lambda: self.cluster.stop(self.cluster.everyone()))
        self.cluster.bring_up({"ingest": 3, "traffic": 1, "query": 1})

    def call(self, node, method, body):
        """An empty reply if the node refuses."""
        headers = {"Authorization": f"Bearer {self.cluster.secret_file.read_text()}"}
        status, reply = post(self.cluster.nodes[node].url, method, body, headers=headers)
        return reply if status == 200 else {}

    def change_secret(self, lost_disk=None, is_lost=False, waits=True):
        cluster = self.cluster
        cluster.stop(cluster.everyone(), signal.SIGTERM)
        previous = cluster.secret_file.replace(cluster.folder / "previous")
        cluster.secret_file.write_text(f"after-{previous.read_text()}")
        self.flags[:] = [] if is_lost else ["--previous-secret-file", previous]
        if lost_disk:
            shutil.rmtree(cluster.nodes[lost_disk].data)
        cluster.start(cluster.everyone())
        if waits:
            wait_for("the nodes", lambda: all(map(cluster.is_ready, cluster.everyone())))

    def push(self, node):
        """Sends the fixes that are due, and gives the receipt. The cars drive up to 1,000 m, and stand there."""
        until_s = int(time.time() - self.start) + 1
        probes = [
            {
                "driver": f"car-{car}",
                "unixMs": int(1000 * (self.start + second)),
                "speed": SPEED_M_S if second < DRIVES_S else 0,
                **at(1000 - 9 * car - SPEED_M_S * max(DRIVES_S - second, 0) + second % 3 / 2),
            }
            for second in range(self.sent_s, until_s)
            for car in range(CARS)
        ]
        receipt = probes and self.call(node, "PushProbes", {"probes": probes}).get("receipt")
        self.sent_s = until_s if receipt else self.sent_s
        return receipt

    def trip_s(self):
        return self.call("query-0", "Route", {"points": [at(100), at(1900)]}).get("durationMs", 0) / 1000

    def test_hints_from_before_the_change_give_the_same_answers(self):
        def answer(source):
            call = {"sources": [source], "targets": [at(1900)], "withPositions": True}
            reply = wait_for("an answer", lambda: self.call("query-0", "Matrix", call))
            self.assertNotIn("ignoredHints", reply)
            return reply["durationsMs"], reply["sourcePositions"][0].pop("hint"), reply["sourcePositions"]

        # Only its hint or its memory tells which way the car faces.
        first, second = ({"lon": at(900 - 50 * fix)["lon"], "lat": 0.01, "unixMs": 4000 * fix} for fix in (1, 2))
        followed = second | {"previousHint": answer(first | {"heading": 270, "speed": 12})[1]}
        times, hint, places = answer(followed)
        self.assertNotEqual(answer(second)[0], times)

        self.change_secret()
        wait_for("a new key for hints", lambda: answer(followed)[1] != hint)
        for source in (followed, second | {"hint": hint}):
            new_times, _, new_places = answer(source)
            self.assertEqual((new_times, new_places), (times, places))

    def test_the_admin_is_given_no_key_that_is_wrapped_with_the_secret(self):
        headers = {"Authorization": f"Bearer {self.cluster.secret_file.read_text()}"}
        for name, node in self.cluster.nodes.items():
            calls = f"{node.url}/kestrel.snapshot.pb.Snapshots/"

            def call(method, calls=calls):
                request = urllib.request.Request(calls + method, b"{}", headers | {"Content-Type": "application/json"})
                with contextlib.suppress(urllib.error.HTTPError), urllib.request.urlopen(request) as reply:
                    return json.load(reply).get("manifest")

            with self.subTest(name):
                manifest = wait_for("a snapshot", lambda: call("GetSnapshot"))
                self.assertEqual({"driverKey", "checkpointKeys", "hintKey"} & set(manifest), {"hintKey"})
                news = base64.b64decode(wait_for("news", lambda: call("Watch")))
                numbers = {field.field_number for field in UnknownFieldSet(Empty.FromString(news))}
                self.assertEqual({20, 120, 121, 122} & numbers, {121}, "of the keys, only that of hints")

    def test_a_lost_secret_loses_no_standstill_and_no_checkpoint(self):
        free_s = wait_for("an answer", self.trip_s)
        self.start, self.sent_s = time.time() - DRIVES_S - 150, 0
        wait_for("the standstill", lambda: self.push("ingest-0") and self.trip_s() > free_s + 100)
        self.change_secret(is_lost=True)
        receipt = wait_for("the push", lambda: self.push("ingest-0"))
        floor = wait_for("it", lambda: self.call("query-0", "CheckReceipt", {"receipt": receipt}).get("snapshotId"))
        self.assertTrue(floor)
        self.assertGreater(wait_for("an answer", self.trip_s), free_s + 100)
        logs = "".join(log.read_text() for log in (self.cluster.folder / "logs").iterdir())
        self.assertIn("the secret has changed", logs)
        self.assertNotIn("key is lost", logs)
        self.cluster.stop(self.cluster.everyone())
        files = (self.cluster.nodes["ingest-0"].data / "store").rglob("*")
        self.assertTrue(any(b"KEN1" in file.read_bytes() for file in files if file.is_file()), "an encrypted blob")

    def test_the_first_batch_after_a_lost_secret_has_its_drivers_under_their_later_names(self):
        free_s = wait_for("an answer", self.trip_s)
        self.change_secret(is_lost=True, waits=False)
        self.start, self.sent_s = time.time() - DRIVES_S - 25, 0

        def push():
            with contextlib.suppress(OSError):
                return self.push("ingest-0")

        wait_for("the push", push)
        wait_for("the nodes", lambda: all(map(self.cluster.is_ready, self.cluster.everyone())))
        wait_for("the standstill", lambda: self.push("ingest-0") and self.trip_s() > free_s + 100)

    def test_cars_that_halted_under_the_old_secret_make_a_standstill_under_the_new(self):
        # After the second change, neither secret is the one that the key was made from.
        self.change_secret()
        self.start, self.sent_s = time.time() - DRIVES_S - 14, 0
        receipt = wait_for("the push", lambda: self.push("ingest-0"))
        wait_for("its snapshot", lambda: self.call("ingest-0", "CheckReceipt", {"receipt": receipt}).get("snapshotId"))
        free_s = wait_for("an answer", self.trip_s)

        # Under new names, they would be phones that came on in parked cars.
        self.change_secret(lost_disk="ingest-2")
        wait_for("the standstill", lambda: self.push("ingest-2") and self.trip_s() > free_s + 100)
        self.assertEqual(self.cluster.crashes, [])


if __name__ == "__main__":
    unittest.main()
