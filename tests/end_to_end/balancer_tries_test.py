"""Which calls the shipped settings send to a second node, and how soon, seen by nodes that never answer."""

import contextlib
import http.client
import itertools
import socket
import socketserver
import tempfile
import threading
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

import grpc
from balancers import start_haproxy, start_nginx
from harness import KESTREL, PATIENCE_S, free_ports, stop, wait_for

MARK = b"the body of the call"
EMPTY_HTTP2_SETTINGS = bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
# A long try takes 35 s.
BEFORE_A_LONG_TRY_ENDS_S = 30
SERVICE = "/kestrel.v1.Kestrel/"
CHANGES = [SERVICE + "SetOverride", SERVICE + "RemoveOverride", "/kestrel.snapshot.pb.Snapshots/OrderMap"]


class NodeServer(socketserver.ThreadingTCPServer):
    # A port counts as free while an earlier test's connections on it are still closing.
    allow_reuse_address = True
    request_queue_size = 64


class MuteNode(socketserver.BaseRequestHandler):
    """Passes health checks. It notes each call, and then hangs up or stays silent."""

    def handle(self):
        seen = b""
        with contextlib.suppress(ConnectionError):
            while data := self.request.recv(65536):
                if data.startswith(b"GET /ready"):
                    time.sleep(self.server.check_s)
                    return self.request.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
                if data.startswith(b"PRI "):
                    self.request.sendall(EMPTY_HTTP2_SETTINGS)
                seen += data
                while MARK in seen:
                    seen = seen.partition(MARK)[2]
                    self.server.tries.release()
                    if self.server.hangs_up:
                        return


def listens(url):
    with socket.socket() as probe:
        return probe.connect_ex((urlsplit(url).hostname, urlsplit(url).port)) == 0


def call(via, url, path, body, headers={}):
    """Returns when the call has failed."""
    address = urlsplit(url).netloc
    if via == "grpc":
        with grpc.insecure_channel(address) as channel, contextlib.suppress(grpc.RpcError):
            channel.unary_unary(path)(body, timeout=PATIENCE_S)
        return
    with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE_S)) as connection:
        with contextlib.suppress(ConnectionError):
            connection.request("POST", path, body, headers)
            connection.getresponse().read()


class Tries(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        # One block will do for all, as each way needs seven ports.
        first = free_ports()
        cls.first_ports = itertools.cycle(range(first, first + 245, 7))

    def each_way(self, hangs_up, nodes_down=0, balancers=(start_haproxy, start_nginx), checks_s=(0, 0, 0)):
        """Each has a balancer and nodes of its own, and a count of the tries that reach them."""
        for start in balancers:
            for via in ("http", "grpc"):
                with contextlib.ExitStack() as stack:
                    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="kestrel-")))
                    port, tries = next(self.first_ports), threading.Semaphore(0)
                    ports = range(port + 4, port + 7)
                    self.nodes = []
                    for node_port, check_s in zip(ports[nodes_down:], checks_s):
                        node = stack.enter_context(NodeServer(("127.0.0.1", node_port), MuteNode))
                        node.tries, node.hangs_up, node.daemon_threads = tries, hangs_up, True
                        node.check_s = check_s
                        self.nodes.append(node)
                        threading.Thread(target=node.serve_forever, args=[0.02]).start()
                        stack.callback(node.shutdown)
                    process, urls = start(Path(KESTREL).parent, folder, port, [f"127.0.0.1:{at}" for at in ports])
                    stack.callback(stop, process)
                    wait_for("the balancer", lambda: process.poll() is not None or listens(urls[via]))
                    yield f"{start.__name__} by {via}", via, urls[via], tries

    def test_haproxy_takes_a_small_query_from_a_silent_node_after_a_short_try(self):
        trail = b"\x3a\x12\x19" + bytes(8) + b"\x21" + bytes(8)
        for body in (MARK, MARK.ljust(2000), MARK + 1000 * trail):
            for way, via, url, tries in self.each_way(hangs_up=False, balancers=[start_haproxy]):
                threading.Thread(target=call, args=[via, url, SERVICE + "Matrix", body], daemon=True).start()
                self.assertTrue(tries.acquire(timeout=PATIENCE_S), way)
                self.assertTrue(tries.acquire(timeout=BEFORE_A_LONG_TRY_ENDS_S), way)

    def test_haproxy_gives_short_tries_to_any_long_query_that_fits_its_buffer(self):
        """The node says which of them are large calls. These nodes say nothing."""
        self.first_ports = itertools.count(free_ports(), 7)  # The shared block has too few left.
        for method in ("Matrix", "Place", "Batch"):
            for way, via, url, tries in self.each_way(hangs_up=False, balancers=[start_haproxy]):
                threading.Thread(target=call, args=[via, url, SERVICE + method, MARK.ljust(20000)], daemon=True).start()
                self.assertTrue(all(tries.acquire(timeout=BEFORE_A_LONG_TRY_ENDS_S) for _ in range(2)), (way, method))

    def test_haproxy_gives_no_short_try_to_a_zone_that_has_been_silent_for_a_moment(self):
        for _, via, url, tries in self.each_way(hangs_up=False, balancers=[start_haproxy], checks_s=[0, 0.3, 0.3]):
            for late in self.nodes[1:]:
                late.tries = threading.Semaphore(0)

            def prompt_node_gets_every_short_try(calls=10):
                while tries.acquire(timeout=0.5):
                    pass
                for _ in range(calls):
                    arguments = [via, url, SERVICE + "Matrix", MARK.ljust(2000)]
                    threading.Thread(target=call, args=arguments, daemon=True).start()
                return all(tries.acquire(timeout=2) for _ in range(3 * calls))

            wait_for("the late nodes to be left out", prompt_node_gets_every_short_try)

    def test_haproxy_keeps_its_short_tries_when_every_node_is_late(self):
        for way, via, url, tries in self.each_way(hangs_up=False, balancers=[start_haproxy], checks_s=[0.3] * 3):
            time.sleep(0.5)
            threading.Thread(target=call, args=[via, url, SERVICE + "Matrix", MARK.ljust(2000)], daemon=True).start()
            self.assertTrue(all(tries.acquire(timeout=BEFORE_A_LONG_TRY_ENDS_S) for _ in range(2)), way)

    def test_haproxy_gives_a_call_one_long_try_once_short_ones_have_used_up_their_budget(self):
        for way, via, url, tries in self.each_way(hangs_up=False, balancers=[start_haproxy]):

            def start_trips(count):
                for _ in range(count):
                    threading.Thread(target=call, args=[via, url, SERVICE + "Matrix", MARK], daemon=True).start()

            # Each of these takes 71 tries. The budget is used up before they end, and lasts 10 s.
            start_trips(40)
            self.assertTrue(all(tries.acquire(timeout=PATIENCE_S) for _ in range(40 * 70)), way)
            while tries.acquire(timeout=0.5):
                pass
            start_trips(1)
            self.assertTrue(tries.acquire(timeout=PATIENCE_S), way)
            self.assertFalse(tries.acquire(timeout=1), way)
            break

    def count_tries(self, path, **faults):
        counts = {}
        for way, via, url, tries in self.each_way(hangs_up=True, **faults):
            call(via, url, path, MARK)
            counts[way] = len(list(iter(lambda: tries.acquire(blocking=False), False)))
        return counts

    def test_haproxy_sends_a_push_again(self):
        counts = self.count_tries(SERVICE + "PushProbes", balancers=[start_haproxy])
        self.assertGreater(min(counts.values()), 1, counts)

    def test_nginx_sends_a_push_only_once(self):
        counts = self.count_tries(SERVICE + "PushProbes", balancers=[start_nginx])
        self.assertEqual(set(counts.values()), {1}, counts)

    def test_a_table_is_not_taken_for_a_single_trip_by_a_question_mark_in_its_polyline(self):
        counts = self.count_tries("/table/v1/car/polyline(ab?" + "cd" * 2000 + ")")
        self.assertLess(max(counts.values()), 10, counts)

    def test_a_route_with_a_large_answer_is_not_taken_for_a_single_trip(self):
        """Or a caller that reads it slowly would hold up the trips on its connection."""
        self.first_ports = itertools.count(free_ports(), 7)  # The shared block has too few left.
        for option in ("steps=true", "annotations=true", "geometries=geojson"):
            counts = self.count_tries(f"/route/v1/car/1,1;2,2?overview=full&{option}")
            self.assertLess(max(counts.values()), 10, (option, counts))

    def test_haproxy_takes_no_call_that_may_wait_behind_large_ones_for_a_single_trip(self):
        """It would never get a long try."""
        point, json = b'{"lon":1.5,\n"lat":2.5},', {"Content-Type": "application/json"}
        cases = [
            (False, "/table/v1/car/1,1;2,2;3,3;4,4?annotations=distance", MARK),
            (False, "/table/v1/car/1,1;2,2?annotations=distance&sources=0;0;0&destinations=1;1;1;1", MARK),
            (False, "/route/v1/car/1,1%3B2,2%3B3,3%3B4,4?continue_straight=true", MARK),
            (False, SERVICE + "Route", MARK.ljust(82)),
            (False, SERVICE + "Matrix", MARK.ljust(142)),
            (False, SERVICE + "Route", b"{" + 4 * point + MARK, json),
            (False, SERVICE + "Route", b'{"withSteps":true,' + 2 * point + MARK, json),
            (False, SERVICE + "Route", MARK + b"\x68\x01"),
            (False, SERVICE + "Route", MARK + b"\x60\x02"),
            (True, "/route/v1/car/1,1;2,2?bearings=;&radiuses=;", MARK),
            (True, SERVICE + "Route", MARK.ljust(79)),
            (True, SERVICE + "Matrix", MARK.ljust(100)),
            (True, SERVICE + "Route", (b"{" + 2 * point + MARK).ljust(200), json),
        ]
        with contextlib.closing(self.each_way(hangs_up=True)) as ways:
            _, via, url, tries = next(ways)
            for is_trip, *request in cases:
                call(via, url, *request)
                count = len(list(iter(lambda: tries.acquire(blocking=False), False)))
                self.assertEqual(count >= 10, is_trip, (request, count))

    def test_a_change_is_sent_only_once(self):
        for path in CHANGES:
            counts = self.count_tries(path)
            self.assertEqual(set(counts.values()), {1}, (path, counts))

    def test_a_change_goes_past_a_node_that_is_down(self):
        counts = self.count_tries(CHANGES[0], nodes_down=1)
        self.assertEqual(set(counts.values()), {1}, counts)


if __name__ == "__main__":
    unittest.main()
