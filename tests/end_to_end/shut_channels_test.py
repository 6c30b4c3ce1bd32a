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


class Tap(socketserver.ThreadingTCPServer):
    """Passes connections on to a node, and counts them and their shuts."""

    daemon_threads = True
    request_queue_size = 1000

    def __init__(self, node_url):
        super().__init__(("127.0.0.1", 0), None)
        self.node_port, self.connections, self.shuts = urlsplit(node_url).port, 0, 0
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
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def call_by_python(address, request, is_over, resting, may_call_again, was_shut_again=None):
    """Gives the codes seen until it is over, and the code of one more call after a rest."""
    codes = set()
    with grpc.insecure_channel(address) as channel:
        route = channel.unary_unary(ROUTE)
        while not is_over.is_set():
            codes |= {call.code().name for call in [route.future(request, timeout=0.3) for _ in range(50)]}
        resting.release()
        may_call_again.wait()
        # A resting client reads nothing, and 1.51 never sends a call that it queued before it read of the opening.
        if was_shut_again and was_shut_again.is_set():
            codes.add(route.future(request, timeout=0.3).code().name)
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

    def test_callers_see_only_refusals_and_timeouts_and_are_served_afterwards(self):
        taps = {name: self.tap() for name in ("Python", "Node.js", "HAProxy")}
        haproxy, urls = start_haproxy(Path(KESTREL).parent, self.folder, free_ports(), [taps["HAProxy"].address])
        self.addCleanup(stop, haproxy)
        wait_for("the balancer", lambda: get(urls["http"] + "/ready")[0] == 200)
        request = 2 * (b"\n\x12" + struct.pack("<BdBd", 9, self.middles[0]["lon"], 17, self.middles[0]["lat"]))
        pool, is_over, is_eased = self.enterContext(ThreadPoolExecutor(4)), threading.Event(), threading.Event()
        resting, may_call_again, was_shut_again = threading.Semaphore(0), threading.Event(), threading.Event()
        signals = is_over, resting, may_call_again
        self.addCleanup(may_call_again.set)
        self.addCleanup(is_eased.set)
        self.addCleanup(is_over.set)

        load = pool.submit(overload, self.url, self.middles[:2] * 4, is_eased)
        callers = {
            "Python": pool.submit(call_by_python, taps["Python"].address, request, *signals, was_shut_again),
            "Node.js": pool.submit(call_by_node_js, taps["Node.js"].address, request, *signals),
            "HAProxy": pool.submit(call_by_python, urlsplit(urls["grpc"]).netloc, request, *signals),
        }
        wait_for("each caller to be shut twice", lambda: all(tap.shuts >= 2 for tap in taps.values()))
        is_eased.set()
        load.result()
        large = {"sources": self.middles[:1] * 20, "targets": self.middles[:1] * 20}
        wait_for("the overload to end", lambda: post(self.url, "Matrix", large)[0] == 200)
        shuts = taps["Python"].shuts
        is_over.set()
        # Their 150 calls in flight overload a node anew if it stalls, so the last calls are made with no others.
        for _ in callers:
            self.assertTrue(resting.acquire(timeout=PATIENCE_S))
        wait_for("the node to be calm", lambda: post(self.url, "Matrix", large)[0] == 200)
        if taps["Python"].shuts > shuts:
            was_shut_again.set()
        may_call_again.set()

        for name, caller in callers.items():
            with self.subTest(name):
                codes, last_code = caller.result()
                self.assertLessEqual(set(codes), {"OK", "RESOURCE_EXHAUSTED", "DEADLINE_EXCEEDED"})
                self.assertEqual(last_code, "OK")
        self.assertEqual([taps["Python"].connections, taps["Node.js"].connections], [1, 1])


if __name__ == "__main__":
    unittest.main()
