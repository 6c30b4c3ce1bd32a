"""`kestrel probes push` ends when it gives up, and says which rows are not stored."""

import http.client
import http.server
import queue
import re
import socketserver
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path

from harness import PATIENCE_S, command, free_ports, run, stop, succeed, wait_for


class PushTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        succeed("map", "generate", "--segments", 3000, "--out", self.folder / "a.osm.pbf")
        succeed("map", "build", self.folder / "a.osm.pbf", "--out", self.folder / "a.map")
        self.port = free_ports()

    def start_cluster(self):
        size = ["--ingest", 1, "--traffic", 0, "--query", 1]
        data = self.folder / "cluster"
        up = subprocess.Popen(command("up", "--map", self.folder / "a.map", "--data", data, "--port", self.port, *size))
        self.addCleanup(stop, up)
        wait_for("the cluster", (data / "cluster.json").exists)
        return up

    def start_push(self, patience_s, scheme="http"):
        words = command("probes", "push", "--url", f"{scheme}://127.0.0.1:{self.port}", "--patience", patience_s)
        pipe = subprocess.PIPE
        push = self.enterContext(subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=pipe, text=True))
        self.addCleanup(push.kill)
        return push

    @staticmethod
    def row():
        return f"d,{int(time.time())},-41.996,22.004\n"

    def test_waits_for_a_cluster_that_is_not_up_yet_and_skips_a_damaged_line(self):
        push = self.start_push(PATIENCE_S)
        for _ in range(6):
            self.assertIn("trying again", push.stderr.readline())
        self.start_cluster()
        out, _ = push.communicate(self.row() + "\0\0\0\n" + self.row(), timeout=PATIENCE_S)
        self.assertEqual((push.returncode, out), (2, "2 probes stored, 1 rows refused\n"))

    def start_ingest_nodes(self, cluster, ports):
        urls = ",".join(f"http://127.0.0.1:{port}" for port in ports)
        nodes = []
        for port in ports:
            name = f"{cluster}{port}"
            words = ["node", "--role", "ingest", "--name", name, "--map", self.folder / "a.map", "--threads", 1]
            words += ["--data", self.folder / name, "--listen", f"127.0.0.1:{port}", "--ingest", urls]
            nodes.append(self.enterContext(subprocess.Popen(command(*words))))
            self.addCleanup(nodes[-1].kill)
        succeed("init", "--ingest", urls)
        return nodes

    def test_sends_nothing_to_another_cluster_that_takes_a_dead_nodes_address(self):
        _, second, third = self.start_ingest_nodes("a", range(self.port, self.port + 3))
        status = ["status", "--json", "--url", f"127.0.0.1:{self.port}"]
        wait_for("three nodes", lambda: run(*status).stdout.count('"alive":true') == 3)
        push = self.start_push(8)
        push.stdin.write("driver,time,lon,lat,colour\n\0\n")
        push.stdin.flush()
        while "Ignoring the columns" not in (line := push.stderr.readline()):
            self.assertIn("trying again", line)
        # Both go first, as a majority would rebuild the blank node as its own member before `init` reached it.
        for node in second, third:
            node.kill()
            node.wait()
        self.start_ingest_nodes("b", [self.port + 2])
        self.assertEqual(push.communicate(self.row(), timeout=PATIENCE_S)[0], "")
        self.assertEqual(push.returncode, 3)

    def test_a_calls_deadline_is_within_the_patience_so_that_its_hedge_is_too(self):
        self.assertLessEqual(self.timeout_of_first_push_ms(8), 8000)

    def test_does_not_wait_for_what_only_queries_need(self):
        self.assertGreater(self.timeout_of_first_push_ms(PATIENCE_S, unanswered="/GetRegionGrid"), 0)

    def timeout_of_first_push_ms(self, patience_s, unanswered=()):
        self.start_cluster()
        real, timeouts = f"127.0.0.1:{self.port}", queue.SimpleQueue()
        self.port = free_ports()
        own = f"127.0.0.1:{self.port}"

        class StandIn(http.server.BaseHTTPRequestHandler):
            """Gives the cluster's view, with itself in place of every node."""

            protocol_version = "HTTP/1.1"

            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                if self.path.endswith("/PushProbes"):
                    return timeouts.put(int(self.headers["Connect-Timeout-Ms"]))
                if self.path.endswith(unanswered):
                    return None
                node = http.client.HTTPConnection(real)
                node.request("POST", self.path, body, {"Content-Type": self.headers["Content-Type"]})
                with node.getresponse() as reply:
                    view = re.sub(rb"127\.0\.0\.1:\d{5}", own.encode(), reply.read())
                node.close()
                self.send_response_only(reply.status)
                self.send_header("Content-Type", reply.headers["Content-Type"])
                self.send_header("Kestrel-Call", self.headers["Kestrel-Call"])
                self.send_header("Content-Length", len(view))
                self.end_headers()
                self.wfile.write(view)

        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", self.port), StandIn))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        push = self.start_push(patience_s)
        push.stdin.write(self.row())
        push.stdin.close()
        return timeouts.get(timeout=30)

    def test_a_bad_row_cannot_command_the_terminal(self):
        for text in "d,\x1b[2J,1,2\n", "driver,time,lon,lat,\x1b_lat\n":
            (self.folder / "a.csv").write_text(text)
            self.assertIn("\\x1b", run("probes", "push", "--dry-run", self.folder / "a.csv").stderr)

    def test_does_not_wait_for_the_wrong_scheme(self):
        self.start_cluster()
        push = self.start_push(86400, "https")
        self.assertIn("TLS", push.communicate(self.row(), timeout=PATIENCE_S)[1])

    def test_waits_out_handshakes_that_break_off(self):
        """As behind a forwarder whose node is down."""
        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", self.port), socketserver.BaseRequestHandler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        push = self.start_push(86400, "https")
        for _ in range(2):
            self.assertIn("trying again", push.stderr.readline())

    def test_ends_on_a_quiet_stream_and_names_the_line(self):
        up = self.start_cluster()
        push = self.start_push(5)
        push.stdin.write("driver,time,lon,lat,colour\n\0\n")
        push.stdin.flush()
        self.assertIn("Ignoring the columns", push.stderr.readline())
        stop(up)
        push.stdin.write(self.row() + "\0\n")
        push.stdin.flush()
        self.assertEqual(push.wait(PATIENCE_S), 3)
        self.assertIn("push again from line 3", push.stderr.read())


if __name__ == "__main__":
    unittest.main()
