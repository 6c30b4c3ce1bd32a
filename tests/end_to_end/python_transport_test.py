"""The Python client's connections and errors, against a server that stands in for a node or a proxy."""

import contextlib
import http.server
import json
import math
import os
import pickle
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from harness import PATIENCE_S, wait_for

CLIENT = Path(__file__).resolve().parents[2] / "clients/python"
sys.path.insert(0, str(CLIENT))
from kestrel_client import Client  # noqa: E402
from kestrel_client.transport import KestrelError, Transport  # noqa: E402


class JsonTransport(Transport):
    """The transport carries any bytes, and JSON is easier to read here."""

    def call(self, method, request, timeout, **options):
        return json.loads(Transport.call(self, method, json.dumps(request).encode(), timeout, **options))


class Handler(http.server.BaseHTTPRequestHandler):
    """Gives the server's `replies` in turn, and after those the caller's port."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.server.connections.add(self.connection)
        self.server.token = self.headers["Authorization"]
        if self.path.endswith("Health/Check"):
            self.server.replies.insert(0, (200, self.server.extra.get("health", "")))
        elif json.loads(self.rfile.read(int(self.headers["Content-Length"]))).get("together"):
            self.server.all_here.wait(PATIENCE_S)
        usual = 200, json.dumps({"port": self.client_address[1]} | self.server.extra)
        status, body, *headers = self.server.replies.pop(0) if self.server.replies else usual
        self.send_response(status)
        self.send_header("Content-Type", "application/proto")
        if snapshot := self.server.extra.get("snapshot"):
            headers += [("Kestrel-Snapshot", snapshot["id"])] + [("Kestrel-No-Lease", "1")] * ("noLease" in snapshot)
        for header in headers:
            self.send_header(*header)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_):
        pass


class Trickler(Handler):
    """Sends a reply of a thousand bytes, a hundred a second."""

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200)
        self.send_header("Content-Length", "1000")
        self.end_headers()
        with contextlib.suppress(OSError):
            for byte in "{}".rjust(1000):
                self.wfile.write(byte.encode())
                time.sleep(0.01)


class PythonTransport(unittest.TestCase):
    def setUp(self):
        self.server = self.serve()
        self.transport = self.transport_to(self.server)

    def serve(self, handler=Handler, **extra):
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler))
        server.replies, server.connections, server.extra = [], set(), extra
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return server

    def transport_to(self, *servers, token=None):
        """It tries them in this order."""
        with mock.patch("random.randrange", return_value=0):
            transport = JsonTransport([f"127.0.0.1:{server.server_port}" for server in servers], token, None)
        self.addCleanup(transport.close)
        return transport

    def call(self, **request):
        return self.transport.call("Matrix", request, PATIENCE_S)

    def zone_asker(self, **servers):
        """A client in zone b, as a function that makes a call and says which zone answered it."""
        urls = {zone: [f"127.0.0.1:{server.server_port}" for server in some] for zone, some in servers.items()}
        transport = self.enterContext(Client(urls, zone="b"))._transport
        return lambda: JsonTransport.call(transport, "Matrix", {}, PATIENCE_S)["zone"]

    def test_calls_stay_in_the_zone_leave_it_at_a_failure_and_come_back(self):
        near = [self.serve(zone="b") for _ in range(3)]
        ask = self.zone_asker(a=[self.serve(zone="a")], b=near)
        self.assertEqual({ask() for _ in range(20)}, {"b"})
        for server in near:
            server.replies = [(503, "")]
        self.assertEqual(ask(), "a")
        self.assertEqual(sum(len(server.replies) for server in near), 2)
        for server in near:
            server.replies = []
        with mock.patch("kestrel_client.transport.HEAD_START_S", PATIENCE_S):
            self.assertEqual({ask() for _ in range(20)}, {"b"})

    def test_a_zone_needs_urls_by_zone_but_none_of_its_own(self):
        self.assertEqual(self.zone_asker(a=[self.serve(zone="a")])(), "a")
        with self.assertRaisesRegex(ValueError, "give the URLs by zone"):
            Client(f"127.0.0.1:{self.server.server_port}", zone="b")

    def test_a_timeout_may_be_endless(self):
        self.assertIn("port", self.transport.call("Matrix", {}, math.inf))

    def test_a_forked_process_does_not_share_its_parents_connection(self):
        parents = self.call()
        if (child := os.fork()) == 0:
            try:
                os._exit(self.call() == parents)
            finally:
                os._exit(2)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(self.call(), parents)

    def test_a_call_gets_past_any_number_of_connections_that_the_node_has_closed(self):
        # Pauses that double would add up to more than the call's time.
        threads = 16
        self.server.socket.listen(threads)
        self.server.all_here = threading.Barrier(threads)
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(lambda _: self.call(together=True), range(threads)))
        for connection in self.server.connections:
            connection.shutdown(socket.SHUT_RDWR)
        self.assertIn("port", self.call())

    def test_a_proxys_passing_trouble_is_retried(self):
        self.server.replies = [(502, '{"message": "no upstream"}'), (503, '"busy"'), (504, '{"code": 504}'), (429, "")]
        self.assertIn("port", self.call())

    def test_an_error_that_is_not_the_nodes_goes_by_its_status(self):
        for status, body, code in [
            (401, "<html>Sign in</html>", "unauthenticated"),
            (403, '{"code": "Forbidden"}', "permission_denied"),
            (413, "[]", "unknown"),
            (404, '{"code": "not_found"}', "not_found"),
        ]:
            self.server.replies = [(status, body)]
            with self.subTest(body), self.assertRaisesRegex(KestrelError, f"^{code}: "):
                self.call()

    def test_one_wrong_server_fails_no_call_and_a_refusal_by_all_is_not_repeated(self):
        other = self.serve()
        for status in 401, 403, 404, 501:
            self.server.replies = [(status, "<html>")]
            self.assertIn("port", self.transport_to(self.server, other).call("Matrix", {}, PATIENCE_S))
        self.server.replies, other.replies = [(401, "")], [(503, "")]
        with self.assertRaisesRegex(KestrelError, "^unauthenticated: "):
            self.transport_to(self.server, other).call("Matrix", {}, PATIENCE_S)

    def test_a_request_over_the_nodes_limit_is_refused_unsent(self):
        with self.assertRaisesRegex(KestrelError, "^invalid_argument: .*split the request"):
            self.call(text="x" * (16 << 20))
        self.assertEqual(self.server.connections, set())

    def test_an_error_can_be_passed_between_processes(self):
        self.server.replies = [(404, '{"code": "not_found", "message": "no route"}')]
        with self.assertRaises(KestrelError) as raised:
            self.call()
        for error in raised.exception, KestrelError("resource_exhausted", "busy", 2.0):
            copy = pickle.loads(pickle.dumps(error))
            self.assertEqual((type(copy), str(copy), vars(copy)), (KestrelError, str(error), vars(error)))

    def test_a_process_that_is_forked_while_a_thread_holds_the_lock_can_call(self):
        holds, forked = threading.Event(), threading.Event()

        def stall(*_):  # Called with the lock held. A fork that waits for the lock never sets `forked`.
            holds.set()
            forked.wait(1)
            return 1.0

        with mock.patch("kestrel_client.transport.min", stall, create=True):
            caller = threading.Thread(target=self.call)
            caller.start()
            holds.wait()
        if (child := os.fork()) == 0:
            try:
                signal.alarm(int(PATIENCE_S))
                os._exit("port" not in self.call())
            finally:
                os._exit(2)
        forked.set()
        caller.join()
        self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_a_slow_first_attempt_still_wins_after_the_next_has_begun(self):
        slow, other = self.serve(), self.serve()
        slow.all_here = other.all_here = threading.Barrier(2)
        other.replies = [(401, "")]
        reply = self.transport_to(slow, other).call("Matrix", {"together": True}, 8)
        self.assertIn("port", reply)
        self.assertEqual(len(slow.connections), 1)

    def test_a_program_that_can_start_no_thread_still_gets_past_a_frozen_node(self):
        frozen = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        transport = self.transport_to(mock.Mock(server_port=frozen.getsockname()[1]), self.server)
        with mock.patch("kestrel_client.transport.threading") as threads:
            threads.Thread().start.side_effect = RuntimeError("can't create new thread at interpreter shutdown")
            self.assertIn("port", transport.call("Matrix", {}, 8))

    def test_a_destructor_can_call_while_the_program_ends(self):
        program = f"""
from kestrel_client.transport import Transport
class Buffer:
    transport = Transport(["127.0.0.1:{self.server.server_port}"], None, None)
    def __del__(self):
        print(self.transport.call("PushProbes", b"{{}}", {PATIENCE_S}, writes=True))
buffer = Buffer()
"""
        out = subprocess.check_output([sys.executable, "-Bc", program], cwd=CLIENT, text=True, timeout=PATIENCE_S)
        self.assertIn("port", out)

    def test_the_timeout_ends_a_reply_that_trickles_in(self):
        with self.assertRaisesRegex(KestrelError, "^deadline_exceeded: "):
            self.transport_to(self.serve(Trickler)).call("Matrix", {}, 0.3)

    def test_the_timeout_ends_a_lookup_that_hangs(self):
        ended = threading.Event()
        self.addCleanup(ended.set)
        with mock.patch("socket.getaddrinfo", lambda *_: ended.wait(PATIENCE_S) and []):
            with self.assertRaisesRegex(KestrelError, "^deadline_exceeded: "):
                self.transport.call("Matrix", {}, 0.3)

    def test_a_token_may_end_its_line_and_no_error_shows_one(self):
        for token, sent in [("made-up\r\n", "made-up"), ("\ufeffmade-up\r\n", "\xef\xbb\xbfmade-up")]:
            self.transport_to(self.server, token=token).call("Matrix", {}, PATIENCE_S)
            self.assertEqual(self.server.token, f"Bearer {sent}")
        with self.assertRaises(ValueError) as raised:
            self.transport_to(self.server, token="made-up\nmore")
        self.assertNotIn("made-up", str(raised.exception))

    def test_calls_leave_a_node_that_has_no_lease_and_stay_away(self):
        cut_off = [self.serve(snapshot={"id": "1", "noLease": True}) for _ in range(2)]
        transport = self.transport_to(*cut_off, self.serve(snapshot={"id": "2"}))
        with mock.patch("kestrel_client.transport.SCOUT_PERIOD_S", 0):
            ids = [transport.call("Matrix", {}, PATIENCE_S)["snapshot"]["id"] for _ in range(6)]
        self.assertEqual(ids, list("112222"))

    def test_calls_leave_a_node_that_has_no_lease_and_finds_no_route(self):
        self.server.replies = [(404, '{"code": "not_found"}', ("Kestrel-Snapshot", "1"), ("Kestrel-No-Lease", "1"))] * 2
        transport = self.transport_to(self.server, self.serve(snapshot={"id": "2"}))
        with self.assertRaisesRegex(KestrelError, "^not_found"):
            transport.call("Route", {}, PATIENCE_S)
        self.assertEqual(transport.call("Route", {}, PATIENCE_S)["snapshot"]["id"], "2")

    def test_a_node_with_no_lease_is_used_if_no_other_answers(self):
        refusing = self.serve()
        refusing.replies = [(503, "")] * 10
        transport = self.transport_to(self.serve(snapshot={"id": "1", "noLease": True}), refusing)
        with mock.patch("kestrel_client.transport.SCOUT_PERIOD_S", 3600):
            for _ in range(5):
                self.assertIn("snapshot", transport.call("Matrix", {}, PATIENCE_S))
        self.assertEqual(len(refusing.replies), 9)

    def test_a_later_refusal_does_not_hide_that_a_batch_may_be_stored(self):
        for writes, code in (True, "deadline_exceeded"), (False, "resource_exhausted"):
            self.server.replies = [(504, '{"code": "deadline_exceeded"}'), (429, '{"code": "resource_exhausted"}')]
            with self.assertRaisesRegex(KestrelError, f"^{code}: "):
                self.transport.call("PushProbes", {}, PATIENCE_S, writes=writes)

    def test_a_proxys_lost_reply_does_not_hide_that_a_batch_may_be_stored(self):
        for status in 502, 504:
            self.server.replies = [(status, "<html>"), (429, '{"code": "resource_exhausted"}')]
            with self.assertRaisesRegex(KestrelError, "^deadline_exceeded: "):
                self.transport.call("PushProbes", {}, PATIENCE_S, writes=True)

    def test_a_client_returns_to_its_own_node_once_that_is_ready(self):
        self.enterContext(mock.patch("kestrel_client.transport.HOMING_PERIOD_S", 0.01, create=True))
        own, other = (self.serve(name=name, snapshot={"id": "1"}, health="\x08\x02") for name in ("own", "other"))
        self.transport = self.transport_to(own, other)
        own.replies = [(503, '{"code": "unavailable"}')]
        self.assertEqual({time.sleep(0.02) or self.call()["name"] for _ in range(5)}, {"other"})
        own.extra["health"] = "\x08\x01"
        wait_for("its return", lambda: self.call()["name"] == "own")


if __name__ == "__main__":
    unittest.main()
