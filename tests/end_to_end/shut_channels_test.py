"""Stock gRPC clients and HAProxy, whose connections an overloaded node shuts."""

import contextlib
import json
import socket
import socketserver
import struct
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import grpc
from balancers import start_haproxy
from harness import KESTREL, PATIENCE_S, ClusterTest, free_ports, get, post, stop, wait_for

ROUTE = "/kestrel.v1.Kestrel/Route"
# A SETTINGS frame that allows no streams.
SHUT = bytes([0, 0, 6, 4, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0])
# One that allows 8,192, and the start of a GOAWAY.
OPEN = SHUT[:-2] + bytes([32, 0])
FAREWELL = bytes([0, 0, 8, 7, 0, 0, 0, 0, 0])


class Tap(socketserver.ThreadingTCPServer):
    """Passes connections on to a node, and counts them and their shuts."""

    daemon_threads = True
    request_queue_size = 1000

    def __init__(self, node_url):
        super().__init__(("127.0.0.1", 0), None)
        self.node_port, self.connections, self.shuts = urlsplit(node_url).port, 0, 0
        self.farewells, self.holds_next_opening, self.is_holding = 0, False, False
        self.may_go_on = threading.Event()
        self.address = f"127.0.0.1:{self.server_address[1]}"

    def finish_request(self, caller, _):
        self.connections += 1
        with socket.create_connection(("127.0.0.1", self.node_port)) as node:
            threading.Thread(target=self.copy, args=[caller, node], daemon=True).start()
            self.copy(node, caller, is_from_node=True)

    def copy(self, source, sink, is_from_node=False):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.shuts += is_from_node and SHUT in data
                self.farewells += is_from_node and FAREWELL in data
                if is_from_node and self.holds_next_opening and OPEN in data:
                    before, opening, rest = data.partition(OPEN)
                    sink.sendall(before)
                    # The opening waits as if the caller had not read it.
                    self.holds_next_opening, self.is_holding, data = False, True, opening + rest
                    self.may_go_on.wait(PATIENCE_S)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def call_by_python(address, request, is_over, resting, may_call_again):
    """Gives the codes seen until it is over, and the code of one more call after a rest."""
    codes = set()
    with grpc.insecure_channel(address) as channel:
        route = channel.unary_unary(ROUTE)
        while not is_over.is_set():
            codes |= {call.code().name for call in [route.future(request, timeout=0.3) for _ in range(50)]}
        resting.release()
        may_call_again.wait()
        return codes, route.future(request, timeout=PATIENCE_S).code().name


def call_by_node_js(address, request, is_over, resting, may_call_again):
    words = ["node", Path(__file__).with_name("grpc_flood.js"), address, ROUTE, request.hex()]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as caller:
        is_over.wait()
        caller.stdin.write(b"\n")
        caller.stdout.readline()
        resting.release()
        may_call_again.wait()
        return json.loads(caller.communicate()[0])


def overload(url, points, is_over):
    """Sends 100,000 routes a second if it can. They are numbered, as the library's are, so nothing holds them back."""
    body = json.dumps({"points": points})
    head = f"POST {ROUTE} HTTP/1.1\r\nKestrel-Call: 1\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    with socket.create_connection(("127.0.0.1", urlsplit(url).port)) as node:
        reader = threading.Thread(target=all, args=[iter(lambda: node.recv(1 << 20), None)])
        reader.start()
        while not is_over.wait(0.005):
            node.sendall(f"{head}\r\n\r\n{body}".encode() * 500)
        node.shutdown(socket.SHUT_WR)
        reader.join()


class ShutChannels(ClusterTest):
    node_flags = ("--threads", 1)
    query_nodes = 1

    def tap(self):
        tap = self.enterContext(Tap(self.url))
        threading.Thread(target=tap.serve_forever, args=[0.02]).start()
        self.addCleanup(tap.shutdown)
        return tap

    def request(self):
        return 2 * (b"\n\x12" + struct.pack("<BdBd", 9, self.middles[0]["lon"], 17, self.middles[0]["lat"]))

    def wait_for_calm(self):
        large = {"sources": self.middles[:1] * 20, "targets": self.middles[:1] * 20}
        wait_for("the overload to end", lambda: post(self.url, "Matrix", large)[0] == 200)

    def test_callers_see_only_refusals_and_timeouts_and_are_served_afterwards(self):
        taps = {name: self.tap() for name in ("Python", "Node.js", "HAProxy")}
        haproxy, urls = start_haproxy(Path(KESTREL).parent, self.folder, free_ports(), [taps["HAProxy"].address])
        self.addCleanup(stop, haproxy)
        wait_for("the balancer", lambda: get(urls["http"] + "/ready")[0] == 200)
        request = self.request()
        pool, is_over, is_eased = self.enterContext(ThreadPoolExecutor(4)), threading.Event(), threading.Event()
        resting, may_call_again = threading.Semaphore(0), threading.Event()
        signals = is_over, resting, may_call_again
        self.addCleanup(may_call_again.set)
        self.addCleanup(is_eased.set)
        self.addCleanup(is_over.set)

        load = pool.submit(overload, self.url, self.middles[:2] * 4, is_eased)
        callers = {
            "Python": pool.submit(call_by_python, taps["Python"].address, request, *signals),
            "Node.js": pool.submit(call_by_node_js, taps["Node.js"].address, request, *signals),
            "HAProxy": pool.submit(call_by_python, urlsplit(urls["grpc"]).netloc, request, *signals),
        }
        wait_for("each caller to be shut twice", lambda: all(tap.shuts >= 2 for tap in taps.values()))
        is_eased.set()
        load.result()
        self.wait_for_calm()
        is_over.set()
        # Their 150 calls in flight overload a node anew if it stalls, so the last calls are made with no others.
        for _ in callers:
            self.assertTrue(resting.acquire(timeout=PATIENCE_S))
        self.wait_for_calm()
        may_call_again.set()

        for name, caller in callers.items():
            with self.subTest(name):
                codes, last_code = caller.result()
                self.assertLessEqual(set(codes), {"OK", "RESOURCE_EXHAUSTED", "DEADLINE_EXCEEDED"})
                self.assertEqual(last_code, "OK")
        self.assertEqual(taps["Node.js"].connections, 1)
        # Python's channel is sent to a new connection if it makes no call once it is opened again.
        self.assertLessEqual(taps["Python"].connections, 1 + taps["Python"].farewells)

    def test_a_lone_call_is_answered_on_a_channel_that_fell_idle_while_it_was_shut(self):
        tap, is_eased = self.tap(), threading.Event()
        pool = self.enterContext(ThreadPoolExecutor(4))
        self.addCleanup(is_eased.set)
        load = pool.submit(overload, self.url, self.middles[:2] * 4, is_eased)
        route, request = self.enterContext(grpc.insecure_channel(tap.address)).unary_unary(ROUTE), self.request()
        # A node goes on answering a few refusals, and so shuts no channel that is alone.
        signals = is_eased, threading.Semaphore(0), is_eased
        others = [pool.submit(call_by_python, self.tap().address, request, *signals) for _ in range(3)]

        tap.holds_next_opening = True

        def is_left_shut():
            for call in [route.future(request, timeout=0.3) for _ in range(50)]:
                call.code()
            return tap.is_holding

        wait_for("the channel to be shut", is_left_shut)
        is_eased.set()
        for each in (load, *others):
            each.result()
        self.wait_for_calm()
        call = route.future(request, timeout=PATIENCE_S)
        tap.may_go_on.set()
        self.assertEqual(call.code().name, "OK")


if __name__ == "__main__":
    unittest.main()
