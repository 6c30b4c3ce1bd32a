"""Stock gRPC and HTTP/2 clients, on every role of node."""

import concurrent.futures
import importlib
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

import grpc
from harness import KESTREL, PATIENCE_S, ClusterTest, as_admin, command, free_ports, stop, wait_for

ROOT = Path(__file__).resolve().parents[2]
PROTO = "kestrel/v1/kestrel.proto"
# grpc.health.v1.HealthCheckResponse, whose one field is the status.
SERVING, NOT_SERVING, SERVICE_UNKNOWN = b"\x08\x01", b"\x08\x02", b"\x08\x03"


def output_of(*words):
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, timeout=PATIENCE_S).stdout


def health_request(service):
    return b"\x0a" + bytes([len(service)]) + service.encode()


def frame(kind, flags, stream, payload=b""):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


class Grpc(ClusterTest):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        output_of("protoc", f"--python_out={cls.folder}", f"-I{ROOT}/proto", PROTO)
        sys.path.insert(0, str(cls.folder))
        cls.pb = importlib.import_module("kestrel.v1.kestrel_pb2")
        cls.trip = [cls.middles[0], cls.middles[-1]]
        cls.one_of_each_role = list({node["role"]: node["url"] for node in reversed(cls.nodes)}.values())

    def setUp(self):
        self.duration_ms = self.call("Route", {"points": self.trip})["durationMs"]
        self.route = self.pb.RouteRequest(points=self.trip)

    def channel(self, url=None, options=()):
        return self.enterContext(grpc.insecure_channel(urlsplit(url or self.url).netloc, options))

    def method(self, channel, name):
        reply = getattr(self.pb, f"{name}Response")
        return channel.unary_unary(f"/kestrel.v1.Kestrel/{name}", lambda m: m.SerializeToString(), reply.FromString)

    def failure(self, call, *arguments, **options):
        with self.assertRaises(grpc.RpcError) as caught:
            call(*arguments, **options)
        return caught.exception

    def test_every_role_answers_with_every_compression(self):
        for url in self.one_of_each_role:
            channel = self.channel(url)
            for compression in grpc.Compression:
                with self.subTest(url=url, compression=compression):
                    request = self.pb.MatrixRequest(sources=[self.trip[0]] * 50, targets=[self.trip[1]])
                    times, call = self.method(channel, "Matrix").with_call(request, 60, compression=compression)
                    self.assertEqual(times.durations_ms, [self.duration_ms] * 50)
                    self.assertEqual(dict(call.initial_metadata())["kestrel-snapshot"], str(times.snapshot.id))
            lost = {"driver": "a", "unix_ms": int(time.time() * 1000), "lon": 0, "lat": 0, "sequence": 7}
            batch = self.pb.PushProbesRequest(probes=[lost], backfill=True, sender="gate")
            pushed = self.method(channel, "PushProbes")(batch)
            self.assertEqual(len(pushed.rejected), 1)
            self.assertEqual(channel.unary_unary("/grpc.health.v1.Health/Check")(b""), SERVING)

    def test_small_and_large_calls_share_a_channel(self):
        channel = self.channel()
        request = self.pb.MatrixRequest(sources=[self.trip[0]] * 500, targets=[self.trip[1]] * 500)
        large = self.method(channel, "Matrix").future(request)
        small = [self.method(channel, "Route").future(self.route) for _ in range(100)]
        self.assertEqual({call.result().duration_ms for call in small}, {self.duration_ms})
        self.assertEqual(large.result().durations_ms, [self.duration_ms] * 250_000)

    def test_errors(self):
        channel = self.channel()
        route = self.method(channel, "Route")
        lost = self.failure(route, self.pb.RouteRequest(points=[self.trip[0], {"lon": 0, "lat": 0}]))
        self.assertEqual(lost.code(), grpc.StatusCode.NOT_FOUND)
        self.assertIn("points[1]: no road", lost.details())
        self.assertIn(b"type.googleapis.com/kestrel.v1.", dict(lost.trailing_metadata())["grpc-status-details-bin"])
        self.assertIn("snapshot " + dict(lost.trailing_metadata())["kestrel-snapshot"], lost.details())
        raw = channel.unary_unary("/kestrel.v1.Kestrel/Route")
        for body in (b"\xff", b"", bytes(17 << 20)):
            for compression in (grpc.Compression.NoCompression, grpc.Compression.Gzip):
                refusal = self.failure(raw, body, compression=compression)
                self.assertEqual(refusal.code(), grpc.StatusCode.INVALID_ARGUMENT)
        self.assertEqual(self.failure(channel.unary_unary("/no.Such/Call"), b"").code(), grpc.StatusCode.UNIMPLEMENTED)
        self.assertEqual(route(self.route).duration_ms, self.duration_ms)

    def test_tokens_are_metadata(self):
        overrides = self.method(self.channel(), "ListOverrides")
        request = self.pb.ListOverridesRequest()
        self.assertEqual(self.failure(overrides, request).code(), grpc.StatusCode.UNAUTHENTICATED)
        self.assertFalse(overrides(request, metadata=[("authorization", as_admin()["Authorization"])]).overrides)

    def test_health_of_an_unknown_service(self):
        channel = self.channel()
        check = channel.unary_unary("/grpc.health.v1.Health/Check")
        self.assertEqual(check(health_request("kestrel.v1.Kestrel")), SERVING)
        self.assertEqual(self.failure(check, health_request("other")).code(), grpc.StatusCode.NOT_FOUND)
        watch = channel.unary_stream("/grpc.health.v1.Health/Watch")(health_request("other"))
        self.assertEqual(next(watch), SERVICE_UNKNOWN)
        watch.cancel()

    def test_pings_are_answered_and_garbage_ends_only_its_connection(self):
        with socket.create_connection(("127.0.0.1", urlsplit(self.url).port), PATIENCE_S) as connection:
            connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(6, 0, 0, b"12345678"))
            received = b""
            while frame(6, 1, 0, b"12345678") not in received:
                received += (more := connection.recv(4096))
                self.assertTrue(more)
            connection.sendall(frame(1, 4, 1, b"\xff" * 20))
            while connection.recv(4096):
                pass
        self.assertEqual(self.method(self.channel(), "Route")(self.route).duration_ms, self.duration_ms)

    def test_osrm_over_http2(self):
        places = ";".join(f"{point['lon']},{point['lat']}" for point in self.trip)
        reply = json.loads(output_of("curl", "-sS", "--http2-prior-knowledge", f"{self.url}/route/v1/driving/{places}"))
        self.assertAlmostEqual(reply["routes"][0]["duration"], self.duration_ms / 1000, delta=0.051)

    def test_clients_from_npm(self):
        # Beside the program, so that the generated code finds node_modules.
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(dir=Path(KESTREL).parent)))
        plugin = f"--plugin={ROOT}/node_modules/.bin/protoc-gen-es"
        output_of("protoc", plugin, f"--es_out=target=js:{folder}", f"-I{ROOT}/proto", PROTO)
        files = [ROOT / "proto" / PROTO, folder / "kestrel/v1/kestrel_pb.js"]
        for url in self.one_of_each_role:
            got = output_of("node", Path(__file__).with_name("grpc_client.js"), url, *files, json.dumps(self.trip))
            self.assertEqual(json.loads(got), [{"durationsMs": [self.duration_ms], "errorCode": 5}] * 3)

    def test_tls(self):
        key, certificate, data = self.folder / "key.pem", self.folder / "certificate.pem", self.folder / "tls"
        names = ["-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost,IP:127.0.0.1"]
        output_of(
            "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", certificate, *names
        )
        port = free_ports()
        sizes = ["--ingest", 1, "--query", 1]
        files = ["--tls-cert", certificate, "--tls-key", key, "--ca-file", certificate]
        up = subprocess.Popen(command("up", "--map", self.map, "--data", data, *sizes, "--port", port, *files))
        self.addCleanup(stop, up)
        wait_for("the cluster", lambda: (data / "cluster.json").exists() or up.poll() is not None)
        with grpc.secure_channel(
            f"localhost:{port}", grpc.ssl_channel_credentials(certificate.read_bytes())
        ) as channel:
            self.assertEqual(self.method(channel, "Route")(self.route).duration_ms, self.duration_ms)
        for option, version in (("--http2", "2"), ("--http1.1", "1.1")):
            words = ["-sS", option, "--cacert", certificate, "-w", "%{http_version}", f"https://localhost:{port}/live"]
            self.assertEqual(output_of("curl", *words), f"live\n{version}")

    def test_a_node_that_stops_fails_no_call(self):
        staying, *_, leaving = [node for node in self.nodes if node["role"] == "query"]
        addresses = ",".join(urlsplit(node["url"]).netloc for node in (leaving, staying))
        route = self.method(self.enterContext(grpc.insecure_channel(f"ipv4:{addresses}")), "Route")
        watch = self.channel(leaving["url"]).unary_stream("/grpc.health.v1.Health/Watch")(b"", PATIENCE_S)
        self.assertEqual(next(watch), SERVING)

        def call_until_it_has_gone():
            durations = set()
            while not watch.done():
                durations.add(route(self.route, PATIENCE_S).duration_ms)
            return durations | {route(self.route, PATIENCE_S).duration_ms for _ in range(100)}

        with concurrent.futures.ThreadPoolExecutor() as pool:
            callers = [pool.submit(call_until_it_has_gone) for _ in range(2)]
            os.kill(leaving["pid"], signal.SIGTERM)
            states = []
            self.assertEqual(self.failure(states.extend, watch).code(), grpc.StatusCode.UNAVAILABLE)
            self.assertEqual(states, [NOT_SERVING])
            self.assertEqual([caller.result() for caller in callers], [{self.duration_ms}] * 2)


if __name__ == "__main__":
    unittest.main()
