"""The Python client's connections and errors, against a server that stands in for a node or a proxy."""

import http.server
import json
import os
import socket
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import PATIENCE_S

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from kestrel_client.transport import KestrelError, Transport  # noqa: E402


class Handler(http.server.BaseHTTPRequestHandler):
    """Gives the server's `replies` in turn, and after those the caller's port."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.server.connections.add(self.connection)
        if json.loads(self.rfile.read(int(self.headers["Content-Length"]))).get("together"):
            self.server.all_here.wait(PATIENCE_S)
        usual = 200, json.dumps({"port": self.client_address[1]})
        status, body = self.server.replies.pop(0) if self.server.replies else usual
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *_):
        pass


class PythonTransport(unittest.TestCase):
    def setUp(self):
        self.server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        self.server.replies, self.server.connections = [], set()
        threading.Thread(target=self.server.serve_forever).start()
        self.addCleanup(self.server.shutdown)
        self.transport = Transport([f"127.0.0.1:{self.server.server_port}"], None, None)
        self.addCleanup(self.transport.close)

    def call(self, **request):
        return self.transport.call("Matrix", request, PATIENCE_S)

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


if __name__ == "__main__":
    unittest.main()
