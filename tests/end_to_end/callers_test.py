"""What odd or hostile callers and settings cannot do to real nodes."""

import contextlib
import json
import os
import resource
import socket
import subprocess
import threading
import unittest

from harness import LOCAL_SECRET, ClusterTest, as_admin, command, get, post, run, stop, wait_for

os.environ.pop("KESTREL_TRUSTED_NETWORK", None)


class Callers(ClusterTest):
    def node_words(self, name, port):
        place = ["--map", self.map, "--data", self.folder / f"node-{port}", "--listen", f"127.0.0.1:{port}"]
        ingest = ",".join(node["url"] for node in self.nodes if node["role"] == "ingest")
        return ["node", "--role", "query", "--name", name, *place, "--ingest", ingest, "--threads", 1]

    def start_node(self, offset, *flags, before=()):
        port = self.port + offset
        log = self.folder / f"log-{port}"
        words = command(*self.node_words(f"n{port}", port), "--stop-delay", 0.1, *flags)
        with log.open("wb") as out:
            node = subprocess.Popen([*before, *words], stderr=out)
        self.addCleanup(stop, node)
        url = f"http://127.0.0.1:{port}"
        wait_for("the node", lambda: get(f"{url}/live")[0] == 200)
        return node, url, log

    def listen(self):
        """The URL of a socket that hangs up on each caller, and what they have sent it."""
        server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        heard = bytearray()

        def take():
            with contextlib.suppress(OSError):
                while True:
                    with server.accept()[0] as caller:
                        heard.extend(caller.recv(65536))

        threading.Thread(target=take, daemon=True).start()
        return f"http://127.0.0.1:{server.getsockname()[1]}", heard

    def test_a_wrong_url_in_members_set_is_sent_no_secret(self):
        stranger, heard = self.listen()
        ingest = [node["url"] for node in self.nodes if node["role"] == "ingest"]
        done = run("members", "set", "--url", ingest[0], "--ingest", ",".join([*ingest, stranger]), "--timeout", 5)
        self.assertNotEqual(done.returncode, 0)
        self.assertNotIn(LOCAL_SECRET.read_bytes().strip(), heard)
        self.assertNotIn(stranger, run("members", "list", "--url", ingest[0]).stdout)

    def test_the_simulator_is_sent_no_secret(self):
        simulator, heard = self.listen()
        _, url, _ = self.start_node(150, "--demo-simulator", simulator)
        post(url, "Order", {"line": "jams"}, "kestrel.web.pb.Web", as_admin())
        self.assertIn(b"/Order", heard)
        self.assertNotIn(b"Authorization", heard)

    def test_a_node_will_not_have_others_call_it_in_clear(self):
        words = self.node_words("plain", self.port + 151)
        done = run(*words, "--advertise", f"0.0.0.0:{self.port + 151}")
        self.assertIn("in clear", done.stderr)

    def test_init_calls_no_plain_url_among_https_ones(self):
        done = run("init", "--ingest", f"https://0.0.0.0:{self.port + 155},0.0.0.0:{self.port + 156}", "--timeout", 1)
        self.assertIn("in clear", done.stderr)

    def test_idle_connections_leave_a_node_its_files(self):
        files = 512
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        node, url, log = self.start_node(152, before=["prlimit", f"--nofile={files}"])
        self.assertIn(f"the limit of {files} open files allows 192 connections", log.read_text())
        for _ in range(files + 100):
            self.enterContext(socket.create_connection(("127.0.0.1", self.port + 152)))
        wait_for("/live", lambda: get(f"{url}/live")[0] == 200)
        self.assertLess(len(os.listdir(f"/proc/{node.pid}/fd")), files - 100)

    def test_a_body_that_is_not_utf8_leaves_the_log_json(self):
        _, url, log = self.start_node(153)
        status, _ = post(url, "Check", b"\x0a\x01\xff", "grpc.health.v1.Health", {"Content-Type": "application/proto"})
        self.assertEqual(status, 400)
        for line in log.read_text().split("\n")[:-1]:
            self.assertIn("message", json.loads(line))

    def test_a_name_may_be_any_text_but_no_escape_code(self):
        for name in ("red\x1b[31m", "red\x9b31m", "two\nlines", os.fsdecode(b"\xff")):
            done = run(*self.node_words(name, self.port + 154))
            self.assertIn("no control characters", done.stderr)
        self.start_node(154, "--machine", "São Paulo £1")

    def test_a_table_too_large_for_json_is_refused(self):
        points = ";".join("{lon},{lat}".format(**point) for point in self.middles[:2])
        for options in ("scale_factor=1e308", "fallback_speed=1e-308"):
            status, text = get(f"{self.url}/table/v1/driving/{points}?{options}")
            self.assertEqual((status, json.loads(text)["code"]), (400, "InvalidOptions"))


if __name__ == "__main__":
    unittest.main()
