"""The Python client's batches, on a cluster with no probes, whose times therefore do not change."""

import http.server
import os
import re
import signal
import subprocess
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from google.protobuf import descriptor_pb2
from harness import PATIENCE_S, ClusterTest, get

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "clients/python"))
from kestrel_client import Client, KestrelError, MatrixCall, Point, RouteCall  # noqa: E402
from kestrel_client.messages import pb  # noqa: E402

THREADS = 24


def essence(outcome):
    if isinstance(outcome, KestrelError):
        return outcome.code, re.sub(r"snapshot \d+", "", outcome.message), outcome.snapshot_id is None
    return {name: str(value) for name, value in vars(outcome).items() if name != "snapshot"}


def ask(client, call):
    try:
        return essence(client.route(**vars(call)) if isinstance(call, RouteCall) else client.matrix(**vars(call)))
    except KestrelError as failure:
        return essence(failure)


class NodeWithoutBatch(http.server.BaseHTTPRequestHandler):
    """A matrix's time is its source's longitude. None is answered before a batch has been turned down."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body, status = self.rfile.read(int(self.headers["Content-Length"])), 501
        if self.path.endswith("/Batch"):
            self.server.saw_batch.set()
            body = b'{"code": "unimplemented"}'
        elif self.server.saw_batch.wait(PATIENCE_S):
            seconds = int(pb.MatrixRequest.FromString(body).sources[0].lon)
            body, status = pb.MatrixResponse(durations_ms=[seconds * 1000]).SerializeToString(), 200
        self.send_response(status)
        self.send_header("Content-Type", "application/proto")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class PythonBatches(ClusterTest):
    def setUp(self):
        self.queriers = [node for node in self.nodes if node["role"] == "query"]
        self.client = self.enterContext(Client([node["url"] for node in self.queriers], timeout=20))
        self.places = places = [(point["lon"], point["lat"]) for point in self.middles]
        self.calls = [RouteCall([one, other]) for one in places for other in [*places, (0, 0), (999, 0)]]
        self.calls += [MatrixCall(sources, one, distances=True) for one in places for sources in (places, places[0])]
        self.alone = [ask(self.client, call) for call in self.calls]

    def calls_to(self, node, method):
        return sum(
            map(int, re.findall(rf'_total{{method="Kestrel/{method}".*}} (\d+)', get(f"{node['url']}/metrics")[1]))
        )

    def ask_together(self, rounds):
        with ThreadPoolExecutor(THREADS) as pool:
            self.assertEqual(
                list(pool.map(lambda call: ask(self.client, call), self.calls * rounds)), self.alone * rounds
            )

    def test_a_batch_gives_each_calls_answer_or_error(self):
        self.assertEqual([essence(outcome) for outcome in self.client.batch(self.calls)], self.alone)

    def test_only_concurrent_calls_are_gathered_and_each_gets_its_own_answer(self):
        def batches():
            return sum(self.calls_to(node, "Batch") for node in self.queriers)

        before = batches()
        self.assertEqual([ask(self.client, call) for call in self.calls], self.alone)
        self.assertEqual(batches(), before)
        self.ask_together(5)
        self.assertGreater(batches(), before)

    def test_with_their_node_frozen_gathered_calls_are_answered_by_another(self):
        frozen, *others = self.queriers
        urls = {"a": frozen["url"], "b": [node["url"] for node in others]}
        self.client = self.enterContext(Client(urls, zone="a", timeout=12))
        os.kill(frozen["pid"], signal.SIGSTOP)
        self.addCleanup(os.kill, frozen["pid"], signal.SIGCONT)
        self.ask_together(1)

    def test_a_node_that_lacks_batch_gets_the_calls_singly(self):
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), NodeWithoutBatch))
        server.saw_batch = threading.Event()
        server.socket.listen(THREADS)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        with Client(f"127.0.0.1:{server.server_port}", timeout=PATIENCE_S) as client, ThreadPoolExecutor(
            THREADS
        ) as pool:
            times = pool.map(lambda lon: client.matrix((lon, 0), (0, 0)).durations[0, 0], range(100))
            self.assertEqual(list(times), list(range(100)))

    def test_points_with_hints_get_the_same_times(self):
        first = self.client.matrix(self.places, self.places[0], hints=True)
        hinted = [Point(*place, hint=hint) for place, hint in zip(self.places, first.source_hints, strict=True)]
        again = self.client.matrix([*hinted[:-1], self.places[-1]], Point(*self.places[0], hint=first.target_hints[0]))
        self.assertEqual(again.durations.tolist(), first.durations.tolist())

    def test_a_routes_own_line_serves_as_a_trace_and_as_a_trail(self):
        route = self.client.route([self.places[0], (self.places[0][0] + 0.01, self.places[0][1])])
        fixes = [
            {"lon": lon, "lat": lat, "unix_ms": 1e12 + 10_000 * at} for at, (lon, lat) in enumerate(route.coordinates)
        ]
        self.assertAlmostEqual(self.client.match(fixes).distance / route.distance, 1, delta=0.05)
        driver = Point(**fixes[4], trail=fixes[:4])
        self.assertLess(self.client.matrix(driver, route.coordinates[-1]).durations[0, 0], route.duration)

    def test_its_messages_are_those_of_the_api(self):
        described = self.folder / "api.binpb"
        subprocess.run(["protoc", f"-I{ROOT}/proto", f"-o{described}", "kestrel/v1/kestrel.proto"], check=True)
        (api,) = descriptor_pb2.FileDescriptorSet.FromString(described.read_bytes()).file
        fields = {(kind.name, one.name, one.number, one.type) for kind in api.message_type for one in kind.field}
        for name, kind in vars(pb).items():
            self.assertLessEqual({(name, one.name, one.number, one.type) for one in kind.DESCRIPTOR.fields}, fields)


if __name__ == "__main__":
    unittest.main()
