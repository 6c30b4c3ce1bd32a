"""A node, the shipped HAProxy and the Python client agree on which calls are large, and one odd call fails no other."""

import contextlib
import random
import re
import sys
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

import grpc
from balancers import start_haproxy
from harness import KESTREL, PATIENCE_S, ClusterTest, connect, free_ports, get, stop, wait_for

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from kestrel_client import Client, KestrelError, Matrix, MatrixCall, Point  # noqa: E402
from kestrel_client.calls import Query  # noqa: E402
from kestrel_client.gatherer import batch_of  # noqa: E402
from kestrel_client.messages import pb  # noqa: E402
from kestrel_client.sizes import MAX_WORK  # noqa: E402

SERVICE = "/kestrel.v1.Kestrel/"


class CallSizes(ClusterTest):
    query_nodes = 1

    def setUp(self):
        [self.url] = [node["url"] for node in self.nodes if node["role"] == "query"]
        self.here = self.middles[0]

    def status_of(self, url, method, request, **headers):
        with contextlib.closing(connect(url)) as connection:
            fields = {"Content-Type": "application/proto", **headers}
            connection.request("POST", SERVICE + method, request.SerializeToString(), fields)
            return connection.getresponse().status

    def is_large_for_the_node(self, method, request):
        status = self.status_of(self.url, method, request, **{"Kestrel-Only-Small": "1"})
        self.assertIn(status, (200, 404, 409), request)
        return status == 409

    def random_query(self, draw, methods, sizes):
        def points(count, may_have_via=False):
            trails = draw.choice([0, 0, draw.randint(0, count), count])
            via = [self.here] * draw.choice([0, 0, 1, 4]) if may_have_via else []
            trail = [pb.Fix(unix_ms=1_800_000_000_000, **self.here)]
            return [pb.Point(**self.here, via=via, trail=trail * (at < trails)) for at in range(count)]

        method, flag = draw.choice(methods), lambda: draw.random() < 0.2
        if method == "Matrix":
            sides = dict(sources=points(draw.choice(sizes), True), targets=points(draw.choice([1, 1, 2, 5])))
            return Query(method, pb.MatrixRequest(**sides, with_distances=flag()))
        if method == "Place":
            return Query(method, pb.PlaceRequest(points=points(draw.choice([100, 101, 256, 257]))))
        stops = [self.here] * draw.choice([2, 2, 3, 4, 8, 9])
        if method == "Route":
            return Query(method, pb.RouteRequest(points=stops, continue_straight=flag(), with_steps=flag()))
        ends = dict(position=self.here, destination=self.here, segments=[0] * draw.choice([1, 1, 10_000, 10_001]))
        return Query(method, pb.NavigateRequest(**ends, stops=stops[2:], with_steps=flag(), map="other"))

    def test_the_python_client_classes_each_call_as_a_node_does(self):
        draw, verdicts = random.Random(1), set()
        for _ in range(400):
            sizes = [1, 2, 5, 6, 10, 11, 21, 22, 25, 26, 50, 51, 100, 101]
            query = self.random_query(draw, ["Matrix", "Matrix", "Place", "Route", "Navigate"], sizes)
            self.assertEqual(query.is_bulk, self.is_large_for_the_node(query.method, query.request), query.request)
            verdicts.add((query.method, query.is_bulk))
        for _ in range(200):
            calls = [self.random_query(draw, ["Matrix", "Route"], [1, 2, 7, 14]) for _ in range(draw.randint(1, 5))]
            is_large = any(call.is_bulk for call in calls) or sum(call.work for call in calls) > MAX_WORK
            self.assertEqual(is_large, self.is_large_for_the_node("Batch", batch_of(calls)), calls)
            verdicts.add(("Batch", is_large))
        self.assertEqual(len(verdicts), 10)

    def test_haproxy_has_a_long_large_call_worked_on_only_in_its_long_try(self):
        process, urls = start_haproxy(Path(KESTREL).parent, self.folder, free_ports(), [urlsplit(self.url).netloc])
        self.addCleanup(stop, process)
        wait_for("the balancer", lambda: get(urls["http"] + "/ready")[0] == 200)
        request = pb.MatrixRequest(sources=[self.here] * 700, targets=[self.here])

        def refusals():
            page = get(self.url + "/metrics")[1]
            return sum(map(int, re.findall(r'calls_total{method="Kestrel/Matrix",status="409"} (\d+)', page)))

        def over_http():
            self.assertEqual(self.status_of(urls["http"], "Matrix", request), 200)

        def over_grpc():
            with grpc.insecure_channel(urlsplit(urls["grpc"]).netloc) as channel:
                reply = channel.unary_unary(SERVICE + "Matrix")(request.SerializeToString(), timeout=PATIENCE_S)
            self.assertEqual(len(pb.MatrixResponse.FromString(reply).durations_ms), 700)

        for ask in over_http, over_grpc:
            before = refusals()
            # On a busy machine the short try may be over before the node has read it.
            wait_for("a refused short try", lambda: ask() or refusals() > before)

    def test_a_refused_short_try_counts_as_no_failure(self):
        trip = Query("Route", pb.RouteRequest(points=[self.here] * 2))
        self.assertTrue(self.is_large_for_the_node("Batch", batch_of([trip] * 100)))
        counts = re.findall(r'calls_total{method="Kestrel/Route",status="409"} (\d+)', get(self.url + "/metrics")[1])
        self.assertLess(sum(map(int, counts)), 100)
        self.assertNotIn("409", (Path(__file__).parents[2] / "deploy/prometheus/alerts.yml").read_text())

    def test_a_call_that_python_cannot_send_gets_its_error_in_its_place(self):
        here = Point(**self.here)
        with Client(self.url, timeout=PATIENCE_S) as client:
            odd = [MatrixCall([], here), MatrixCall(Point(**self.here, dwell_ms=-1), here)]
            results = client.batch([odd[0], MatrixCall(here, here), odd[1]])
            self.assertEqual([type(one) for one in results], [KestrelError, Matrix, KestrelError])
            self.assertEqual([one.code for one in client.batch(odd)], ["invalid_argument"] * 2)

    def test_a_sequence_that_does_not_fit_counts_as_unknown(self):
        fix = {"unix_ms": time.time() * 1000, **self.here}
        probes = [{"driver": number, "sequence": number, **fix} for number in (7, -1, 2**64)]
        with Client(self.url, bulk_timeout=PATIENCE_S) as client:
            self.assertEqual(client.push_probes(probes).accepted, 3)


if __name__ == "__main__":
    unittest.main()
