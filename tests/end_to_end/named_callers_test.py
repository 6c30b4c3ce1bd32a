"""The callers file on real nodes, and what a call carries through relays and balancers."""

import contextlib
import json
import os
import re
import signal
import struct
import subprocess
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import grpc
from balancers import start_haproxy, start_nginx
from harness import KESTREL, PATIENCE_S, ClusterTest, as_admin, connect, free_ports, get, post, run, stop, wait_for

CALLERS = """
[[caller]]
name = "dispatch"
tokens = ["dispatch-token-0123"]
may = ["query"]
share = 4

[[caller]]
name = "gateway"
tokens = ["gateway-token-01234"]
may = ["push"]

[[caller]]
name = "reports"
tokens = ["reports-token-01234"]
max_in_flight = 1
"""
DISPATCH, GATEWAY, REPORTS = re.findall(r"\w+-token-\d+", CALLERS)
ROUTE = "/kestrel.v1.Kestrel/Route"
IDS = {"x-request-id": "order-17", "traceparent": "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"}
TRACED = {**IDS, "kestrel-timing": "1"}
TIMING = r"^queue;dur=[\d.]+, work;dur=[\d.]+(, hop;dur=[\d.]+)?$"


def bearer(token):
    return {"authorization": f"Bearer {token}"}


def ask(connection, path, headers, body=None):
    connection.request(
        "POST" if body else "GET", path, body and json.dumps(body), {"content-type": "application/json", **headers}
    )
    reply = connection.getresponse()
    return reply.status, {name.lower(): value for name, value in reply.getheaders()}, reply.read().decode()


def ask_once(url, *arguments):
    with contextlib.closing(connect(url)) as connection:
        return ask(connection, *arguments)


class NamedCallers(ClusterTest):
    query_nodes = 1

    @classmethod
    def setUpClass(cls):
        cls.secrets = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        cls.file = cls.secrets / "callers.toml"
        cls.file.symlink_to("..data/callers.toml")
        cls.mount(CALLERS)
        cls.node_flags = ("--callers-file", cls.file, "--slow-call-ms", 0)
        super().setUpClass()
        cls.by_role = {node["role"]: node for node in cls.nodes}
        cls.url = cls.by_role["query"]["url"]
        cls.trip = {"points": [cls.middles[0], cls.middles[-1]]}

    @classmethod
    def mount(cls, text):
        """Replaces the file as Kubernetes does a Secret's."""
        version = Path(tempfile.mkdtemp(dir=cls.secrets))
        (version / "callers.toml").write_text(text)
        (cls.secrets / "..next").symlink_to(version)
        (cls.secrets / "..next").replace(cls.secrets / "..data")

    def metric(self, pattern):
        page = ask_once(self.url, "/metrics", as_admin())[2]
        return sum(map(float, re.findall(rf"^kestrel_{pattern} (\S+)$", page, re.MULTILINE)))

    def routes_of(self, caller, status=200):
        return self.metric(f'calls_total{{caller="{caller}",method="Kestrel/Route",status="{status}"}}')

    def test_a_token_opens_only_what_its_caller_may_call(self):
        probes = {"probes": [{"driver": "d", "unixMs": 1, **self.middles[0]}]}
        for url in self.urls:
            for headers, expected in [
                (bearer(DISPATCH), [200, 403, 403]),
                (bearer(GATEWAY), [403, 200, 403]),
                (bearer("an-unknown-token-0123"), [401, 401, 401]),
                ({}, [401, 401, 401]),
                (as_admin(), [200, 200, 200]),
            ]:
                calls = ("Route", self.trip), ("PushProbes", probes), ("DrawVersion", {})
                self.assertEqual([post(url, *call, headers=headers)[0] for call in calls], expected, headers)

    def test_tokens_change_on_an_open_connection_and_a_broken_file_changes_nothing(self):
        connection = self.enterContext(contextlib.closing(connect(self.url)))

        def status_of(token):
            return ask(connection, ROUTE, bearer(token), self.trip)[0]

        self.assertEqual(status_of(DISPATCH), 200)
        first_socket, new = connection.sock, "a-new-token-0123456"
        self.mount(CALLERS.replace(DISPATCH, new))
        wait_for("the new token", lambda: status_of(new) == 200)
        self.assertEqual(status_of(DISPATCH), 401)
        self.assertIs(connection.sock, first_socket)

        self.mount(CALLERS.replace(f'"{DISPATCH}"', DISPATCH))
        wait_for("the metric", lambda: self.metric("callers_file_broken") == 1)
        wait_for("the status", lambda: "callers.toml is broken: line 4" in run("status", "--url", self.url).stdout)
        self.assertEqual(status_of(new), 200)
        refused = run("up", "--map", self.map, "--data", self.folder / "other", "--callers-file", self.file)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn("callers.toml is broken: line 4", refused.stderr)
        self.assertIn("is broken: line 4", self.log())
        self.assertNotIn("-token-", self.log() + refused.stderr)

        self.mount(CALLERS)
        for url in self.urls:
            wait_for("the old token", lambda: post(url, "Route", self.trip, headers=bearer(DISPATCH))[0] == 200)
        wait_for("the metric", lambda: self.metric("callers_file_broken") == 0)

    def log(self):
        return (self.folder / "cluster/logs/query-0.log").read_text().replace('\\"', '"')

    def test_a_relay_passes_the_caller_on_and_no_other_can_name_one(self):
        before = self.routes_of("dispatch"), self.routes_of("reports")
        work_before = self.metric('caller_cpu_seconds_total{caller="dispatch"}')
        for url in self.urls:
            posing = {**bearer(DISPATCH), "Kestrel-Caller": "reports"}
            self.assertEqual(post(url, "Route", self.trip, headers=posing)[0], 200)
        self.assertGreaterEqual(self.routes_of("dispatch"), before[0] + len(self.urls))
        self.assertEqual(self.routes_of("reports"), before[1])
        self.assertGreater(self.metric('caller_cpu_seconds_total{caller="dispatch"}'), work_before)

    def test_a_call_beyond_max_in_flight_is_refused_and_counted(self):
        relay, frozen = self.by_role["traffic"]["url"], self.by_role["query"]["pid"]
        with ThreadPoolExecutor() as pool:
            os.kill(frozen, signal.SIGSTOP)
            try:
                calls = [pool.submit(post, relay, "Route", self.trip, headers=bearer(REPORTS)) for _ in range(2)]
                status, reply = wait_for("a refusal", lambda: [call for call in calls if call.done()])[0].result()
            finally:
                os.kill(frozen, signal.SIGCONT)
        self.assertEqual((status, reply["code"]), (429, "resource_exhausted"))
        self.assertIn("max_in_flight", reply["message"])
        page = ask_once(relay, "/metrics", bearer(REPORTS))[2]
        self.assertIn('{caller="reports",method="Kestrel/Route",status="429"}', page)
        wait_for("its place to be free", lambda: post(relay, "Route", self.trip, headers=bearer(REPORTS))[0] == 200)

    def start_balancers(self):
        port = free_ports()
        for offset, start in enumerate([start_haproxy, start_nginx]):
            process, urls = start(Path(KESTREL).parent, self.folder, port + offset, [urlsplit(self.url).netloc])
            self.addCleanup(stop, process)
            wait_for("the balancer", lambda: get(urls["http"] + "/ready")[0] == 200)
            yield urls

    def assert_traced(self, fields):
        self.assertEqual({name: fields.get(name) for name in IDS}, IDS)
        self.assertRegex(fields["server-timing"], TIMING)

    def test_ids_and_timing_come_back_by_every_way(self):
        places = ";".join(f"{point['lon']},{point['lat']}" for point in self.trip["points"])
        points = [b"\x09%b\x11%b" % (struct.pack("<d", p["lon"]), struct.pack("<d", p["lat"])) for p in self.middles]
        encoded = b"".join(b"\x0a\x12" + point for point in points[:2])
        headers = {**bearer(DISPATCH), **TRACED}
        ways = [{"http": node["url"], "grpc": node["url"]} for node in self.by_role.values()]
        for urls in [*ways, *self.start_balancers()]:
            with self.subTest(urls), grpc.insecure_channel(urlsplit(urls["grpc"]).netloc) as channel:
                for path, body, status in (ROUTE, self.trip, 200), (f"/route/v1/car/{places}", None, 200):
                    reply = ask_once(urls["http"], path, headers, body)
                    self.assertEqual(reply[0], status, reply)
                    self.assert_traced(reply[1])
                self.assert_traced(ask_once(urls["http"], ROUTE, TRACED, self.trip)[1])
                route = channel.unary_unary(ROUTE)
                self.assert_traced(dict(route.with_call(encoded, metadata=[*headers.items()])[1].initial_metadata()))
                with self.assertRaises(grpc.RpcError) as caught:
                    route(b"", metadata=[*headers.items()])
                self.assert_traced(dict(caught.exception.trailing_metadata()))
        flags = [f"-H{name}: {value}" for name, value in headers.items()]
        curl = ["curl", "-si", "--http2-prior-knowledge", *flags, f"{self.url}/route/v1/car/{places}"]
        reply = subprocess.run(curl, capture_output=True, text=True, timeout=PATIENCE_S).stdout
        self.assert_traced(dict(re.findall(r"^([a-z-]+): (.*)$", reply, re.MULTILINE)))
        self.assertNotIn("server-timing", ask_once(self.url, ROUTE, bearer(DISPATCH), self.trip)[1])

    def test_a_slow_call_is_logged_with_its_ids_and_no_position(self):
        place = f"{self.middles[0]['lon']},{self.middles[0]['lat']}"
        logged = r'slow call: /table/\* took .* caller "dispatch", X-Request-Id "order-17", traceparent "00-4bf9'

        def is_logged():
            ask_once(self.url, f"/table/v1/car/{place};{place}", {**bearer(DISPATCH), **IDS})
            return re.search(logged, self.log())

        wait_for("the line", is_logged)
        self.assertNotIn(place[:6], self.log())


if __name__ == "__main__":
    unittest.main()
