"""`load --via http` and `--via grpc` call as stock clients do, and what they record can be verified."""

import http.server
import itertools
import json
import threading
import time
import unittest

from harness import ClusterTest, run, succeed


class Fickle(http.server.BaseHTTPRequestHandler):
    """Answers slowly and under ever older snapshots, and ends each connection after three calls."""

    protocol_version = "HTTP/1.1"
    served = 0

    def do_GET(self):
        self.reply(b"")

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        with self.server.lock:
            self.server.fields.update(self.headers.keys())
            self.server.in_flight += 1
            self.server.most_in_flight = max(self.server.most_in_flight, self.server.in_flight)
        time.sleep(self.server.delay_s)
        with self.server.lock:
            self.server.in_flight -= 1
        self.reply(json.dumps({"snapshot": {"id": next(self.server.snapshots)}}).encode())

    def reply(self, body):
        self.served += 1
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.send_header("Connection", "close" if self.served == 3 else "keep-alive")
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class OrdinaryLoad(ClusterTest):
    def load(self, url, *flags):
        done = run("load", "--map", self.map, "--url", url, "--seconds", 2, "--json", *flags)
        self.assertIn(done.returncode, (0, 1), done.stderr)
        return json.loads(done.stdout.splitlines()[-1])

    def fickle(self, delay_s):
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Fickle))
        server.lock, server.fields, server.snapshots = threading.Lock(), set(), itertools.count(10**6, -1)
        server.in_flight, server.most_in_flight, server.delay_s = 0, 0, delay_s
        server.handle_error = lambda *_: None  # Calls are abandoned on purpose.
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        flags = ["--via", "http", "--send-json", "--clients", 1, "--connections", 2, "--scale", 0, "--routes", 40]
        return server, [f"http://127.0.0.1:{server.server_port}", *flags]

    def test_recorded_answers_are_right(self):
        urls = ",".join(node["url"] for node in self.nodes if node["role"] == "query")
        for way in (["http"], ["http", "--send-json"], ["grpc"]):
            with self.subTest(way=way):
                record = ["--record", self.folder / "record"]
                flags = ["--scale", 0.002, "--clients", 50, "--threads", 2, "--deadline-ms", 60000]
                summary = self.load(urls, "--via", *way, *flags, *record)
                self.assertEqual([timing["failed"] for timing in summary["timings"]], [0] * 4, summary)
                self.assertNotIn("wentBack", summary)
                succeed("verify", "--map", self.map, "--url", self.url, *record)

    def test_waiting_for_a_connection_is_timed_and_older_snapshots_are_counted(self):
        server, words = self.fickle(delay_s=0.1)
        summary = self.load(*words, "--deadline-ms", 60000)
        routes = summary["timings"][0]
        self.assertEqual(routes["failed"], 0, routes)
        self.assertEqual(server.fields, {"Host", "Content-Type", "Content-Length"})
        self.assertEqual(server.most_in_flight, 2)
        # The calls come twice as fast as two connections can take them.
        self.assertGreater(routes["maxMs"], 500)
        self.assertGreater(summary["wentBack"], 0)

    def test_calls_that_outlast_their_deadline_fail(self):
        _, words = self.fickle(delay_s=5)
        routes = self.load(*words, "--deadline-ms", 200)["timings"][0]
        self.assertEqual(routes["failed"], routes["count"])
        self.assertIn("deadline_exceeded", routes["errors"][0])

    def test_an_address_that_does_not_answer_is_named(self):
        nobody = f"http://127.0.0.1:{self.port + 150}"
        for via in ("http", "grpc"):
            done = run("load", "--map", self.map, "--via", via, "--url", f"{self.url},{nobody}", "--clients", 4)
            self.assertEqual(done.returncode, 3)
            self.assertIn(nobody, done.stderr)


if __name__ == "__main__":
    unittest.main()
