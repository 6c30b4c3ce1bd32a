"""The limits of docs/api.md, at and just beyond each, on nodes whose memory and CPU time are capped."""

import contextlib
import http.client
import json
import re
import resource
import socket
import struct
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from harness import PATIENCE_S, ClusterTest, get, post, wait_for

MIB = 1 << 20
MEMORY_CAP = 1536 * MIB
CPU_CAP_S = 120
BODY, RECEIVING, UNSENT = 16 * MIB, 256 * MIB, 256 * MIB
BATCH, SIDE, PAIRS, CONNECTIONS = 100_000, 10_000, 1_000_000, 16_384


def data_bytes(pid):
    return int(re.search(r"VmData:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def resident_bytes(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def cpu_ms(pid, thread_name):
    ticks = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, _, fields = (thread / "stat").read_text().rpartition(")")
            ticks += sum(map(int, fields.split()[11:13])) if name.endswith(f"({thread_name}") else 0
    return 10 * ticks


class Limits(ClusterTest):
    node_flags = ("--threads", 4)

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.ingest_url = next(node["url"] for node in cls.nodes if node["role"] == "ingest")
        for pid in (node["pid"] for node in cls.nodes):
            if data_bytes(pid) > 1000 * MEMORY_CAP:
                raise unittest.SkipTest("a sanitizer's shadow memory cannot be capped")
            resource.prlimit(pid, resource.RLIMIT_DATA, (MEMORY_CAP, MEMORY_CAP))
            resource.prlimit(pid, resource.RLIMIT_CPU, (CPU_CAP_S, CPU_CAP_S))

    def setUp(self):
        self.point = self.middles[0]
        self.trip = {"sources": [self.point], "targets": [self.point]}

    def tearDown(self):
        for url in self.urls:
            wait_for(f"{url} to answer again", lambda: get(f"{url}/ready")[0] == 200)
            self.call("Matrix", self.trip, url)

    def assert_refused(self, method, body, cause):
        status, reply = post(self.url, method, body)
        self.assertEqual((status, reply["code"]), (400, "invalid_argument"), reply)
        self.assertRegex(reply["message"], cause)

    def connect(self, url=None):
        address = urlsplit(url or self.url)
        return self.enterContext(socket.create_connection((address.hostname, address.port), PATIENCE_S))

    def test_header(self):
        connection = self.connect()
        connection.sendall(b"GET /live HTTP/1.1\r\nPadding: " + b"x" * 66_000 + b"\r\n\r\n")
        self.assertIn(b" 400 ", connection.recv(100))

    def test_body(self):
        self.call("Matrix", json.dumps(self.trip).encode().ljust(BODY))
        self.assert_refused("Matrix", json.dumps(self.trip).encode().ljust(BODY + 1), str(BODY))

    def test_a_large_body_is_decoded_on_a_thread_that_gives_way_to_matching_calls(self):
        node = next(node for node in self.nodes if node["role"] == "query")
        fix = self.point | {"unixMs": 1}
        # It is refused for its last field, so decoding is all of its work.
        body = json.dumps({"sources": [fix | {"trail": [fix] * 12}] * 8000, "surprise": 1}).encode()

        def lead_over_idle_threads_ms():
            return sum(cpu_ms(node["pid"], lane) - cpu_ms(node["pid"], "bulk") for lane in ("short", "medium"))

        def has_worked():
            self.assertIn("surprise", post(node["url"], "Matrix", body)[1]["message"])
            return lead_over_idle_threads_ms() > before + 300

        before = lead_over_idle_threads_ms()
        wait_for("those threads to work", has_worked)

    def test_bodies_that_are_small_on_the_wire_and_large_in_memory(self):
        def send(url, method, kind, body):
            with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=PATIENCE_S)) as connection:
                connection.request("POST", f"/kestrel.v1.Kestrel/{method}", body, {"Content-Type": kind})
                reply = connection.getresponse()
                return reply.status, reply.read()

        for url, method, field in ((self.url, "Matrix", b"sources"), (self.ingest_url, "PushProbes", b"probes")):
            empty_items = {
                "application/proto": b"\x0a\x00" * (BODY // 2),
                "application/json": b'{"%s":[%s{}]}' % (field, b"{}," * (BODY // 3 - 10)),
            }
            for kind, body in empty_items.items():
                is_binary_batch = (method, kind) == ("PushProbes", "application/proto")
                reason = b"8388608 probes exceed 100000" if is_binary_batch else b"items is over the limit"
                with self.subTest(method=method, kind=kind), ThreadPoolExecutor(4) as pool:
                    for status, text in pool.map(lambda _: send(url, method, kind, body), range(4)):
                        self.assertEqual(status, 400, text)
                        self.assertIn(reason, text)

    def test_waiting_calls_count_for_what_they_take_once_decoded(self):
        floor = int(self.call("Matrix", self.trip)["snapshot"]["id"]) + (60_000 << 8)
        headers = {"Content-Type": "application/proto", "Kestrel-Snapshot": str(floor)}
        point = struct.pack("<BdBd", 9, self.point["lon"], 17, self.point["lat"])
        with_empty_fixes = point + b"\x3a\x00" * 150_000
        size = len(with_empty_fixes)
        body = bytes([0x0A, size & 127 | 128, size >> 7 & 127 | 128, size >> 14]) + with_empty_fixes
        body += bytes([0x12, len(point)]) + point

        def send(_):
            address = urlsplit(self.ingest_url).netloc
            with contextlib.closing(http.client.HTTPConnection(address, timeout=PATIENCE_S)) as connection:
                connection.request("POST", "/kestrel.v1.Kestrel/Matrix", body, headers)
                return connection.getresponse().read()

        with ThreadPoolExecutor(50) as pool:
            self.assertTrue(any(b"too many large requests" in reply for reply in pool.map(send, range(50))))

    def test_slow_uploads_hold_up_neither_batches_nor_snapshots(self):
        head = f"POST /kestrel.v1.Kestrel/PushProbes HTTP/1.1\r\nContent-Length: {BODY}\r\n\r\n".encode()
        for node in (node for node in self.nodes if node["role"] == "ingest"):
            before = resident_bytes(node["pid"])
            for _ in range(32):
                with contextlib.suppress(ConnectionError):
                    self.connect(node["url"]).sendall(head + b" " * (BODY - 1))
            self.assertLess(resident_bytes(node["pid"]) - before, RECEIVING + 150 * MIB)
        probes = [{"driver": f"d{i}", "unixMs": int(time.time() * 1000), **self.point} for i in range(5000)]
        receipt = self.call("PushProbes", {"probes": probes})["receipt"]
        wait_for("a snapshot", lambda: "snapshotId" in self.call("CheckReceipt", {"receipt": receipt}))
        self.doCleanups()
        wait_for("room again", lambda: post(self.url, "Matrix", json.dumps(self.trip).encode().ljust(BODY))[0] == 200)

    def test_answers_that_are_not_read(self):
        body = json.dumps({"sources": [self.middles[0]] * 1000, "targets": [self.middles[1]] * 1000}).encode()
        head = "POST /kestrel.v1.Kestrel/Matrix HTTP/1.1\r\nContent-Type: application/json\r\n"
        before = resident_bytes(self.nodes[0]["pid"])
        for _ in range(80):
            connection = self.connect()
            connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
            self.assertRegex(connection.recv(20), b" (200|429) ")
        self.assertLess(resident_bytes(self.nodes[0]["pid"]) - before, UNSENT + 150 * MIB)
        self.call("Matrix", self.trip)
        self.doCleanups()

    def test_batch(self):
        probes = [{"driver": f"d{i}", "unixMs": int(time.time() * 1000), **self.point} for i in range(BATCH + 1)]
        self.assertEqual(self.call("PushProbes", {"probes": probes[1:]})["accepted"], BATCH)
        self.assert_refused("PushProbes", {"probes": probes}, str(BATCH))

    def test_matrix(self):
        sources = [self.middles[i % len(self.middles)] for i in range(SIDE)]
        targets = sources[: PAIRS // SIDE]
        self.assertEqual(len(self.call("Matrix", {"sources": sources, "targets": targets})["durationsMs"]), PAIRS)
        self.assert_refused("Matrix", {"sources": sources, "targets": [*targets, self.point]}, str(PAIRS))
        self.assert_refused("Matrix", {"sources": [*sources, self.point], "targets": [self.point]}, str(SIDE))

    def test_connections(self):
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        if most_files < CONNECTIONS + 1000:
            self.skipTest(f"only {most_files} files may be open")
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        for served in range(CONNECTIONS + 1):
            connection = self.connect()
            connection.sendall(b"GET /ready HTTP/1.1\r\n\r\n")
            if b" 200 " not in (reply := connection.recv(1000)):
                break
        self.assertRegex(reply, rb"(?s) 503 .*Retry-After: 1.*limit of 16384 connections")
        self.assertGreater(served, CONNECTIONS - 500, "other nodes hold only a few")
        self.assertEqual(get(f"{self.url}/live")[0], 200)
        self.doCleanups()


if __name__ == "__main__":
    unittest.main()
