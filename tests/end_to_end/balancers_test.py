"""Clients that never retry lose no matching call behind HAProxy, whatever befalls a query node.
Behind nginx they lose none to a restart, and over HTTP none to a kill.

How soon they are tried again is for balancer_tries_test.py, since a busy machine can send any call to its long try.
"""

import contextlib
import functools
import http.client
import itertools
import json
import select
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from urllib.parse import urlsplit

import grpc
from balancers import DEPLOY, Relay, start_haproxy, start_nginx
from harness import KESTREL, PATIENCE_S, command, free_ports, get, post, run, stop, succeed, wait_for
from known_bug import expect_known_bug
from links import OUTSIDE
from local_cluster import PORTS_OF_NODE, LocalCluster

PROGRAMS = Path(KESTREL).parent
PROTO = "kestrel/v1/kestrel.proto"
BEFORE_A_LONG_TRY_ENDS_S = 30
# HAProxy's own defaults: a check every 2 s, three failures to take a node out, and no retry on another node.
STOCK_HAPROXY = """
listen callers
    mode http
    bind :8480
    timeout connect 5s
    timeout client 120s
    timeout server 120s
    balance roundrobin
    option httpchk GET /ready
    server query-0 10.0.0.1:8470 check
"""


class Balancers(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        osm, cls.map = cls.folder / "small.osm.pbf", cls.folder / "small.map"
        succeed("map", "generate", "--segments", 40000, "--metros", 3, "--seed", 5, "--out", osm)
        succeed("map", "build", osm, "--out", cls.map, "--region-segments", 8000)
        region = json.loads(succeed("map", "info", cls.map, "--json"))["regions"][0]
        cls.middle = {"lon": region["lon"], "lat": region["lat"]}

        cls.port = free_ports()
        ports = itertools.count(cls.port + 8, PORTS_OF_NODE)
        cls.cluster = LocalCluster(PROGRAMS, cls.map, cls.folder / "cluster", ports, [])
        cls.addClassCleanup(lambda: cls.cluster.stop(list(cls.cluster.nodes)))
        cls.cluster.bring_up({"ingest": 3, "traffic": 1, "query": 3})
        cls.queries = cls.cluster.named("query")
        cls.headers = {"Authorization": f"Bearer {cls.cluster.secret_file.read_text()}"}
        # The nodes' own ports, which unlike their links refuse connections while a node is down.
        cls.direct = [f"127.0.0.1:{cls.cluster.nodes[name].port}" for name in cls.queries]

    def setUp(self):
        wait_for("every node to be ready", lambda: all(map(self.cluster.is_ready, self.queries)))

    def start(self, start_balancer, port, *settings):
        process, urls = start_balancer(PROGRAMS, self.folder, port, *settings)
        self.addCleanup(stop, process)
        wait_for("the balancer", lambda: process.poll() is not None or get(urls["http"] + "/ready")[0] == 200)
        self.assertIsNone(process.poll())
        return list(urls.items())

    def start_both(self, addresses):
        return self.start(start_haproxy, self.port, addresses) + self.start(start_nginx, self.port + 1, addresses)

    @contextlib.contextmanager
    def calls(self, ways):
        """Keeps calls in flight in each way. Leaving waits for more calls, and then for all their answers."""
        loads = []
        for via, url in ways:
            flags = ["--via", via, "--clients", 6, "--url", url, "--token-file", self.cluster.secret_file]
            flags += ["--scale", 0, "--matching", 100, "--deadline-ms", 1000 * PATIENCE_S, "--window", 1, "--json"]
            log = self.folder / f"load-{len(loads)}.jsonl"
            with log.open("w") as out:
                load = subprocess.Popen(
                    command("load", "--map", self.map, *flags), stdin=subprocess.DEVNULL, stdout=out
                )
            self.addCleanup(stop, load)
            loads.append((load, log))

        def wait_for_windows(count):
            ends = [log.read_text().count("\n") + count for _, log in loads]
            for (load, log), end in zip(loads, ends):
                wait_for("calls", lambda: log.read_text().count("\n") >= end or load.poll() is not None)

        wait_for_windows(1)
        yield
        wait_for_windows(3)
        for load, _ in loads:
            load.send_signal(signal.SIGINT)
        for way, (load, log) in zip(ways, loads):
            with self.subTest(way=way):
                load.wait(PATIENCE_S)
                matching = json.loads(log.read_text().splitlines()[-1])["timings"][0]
                self.assertEqual(matching["failed"], 0, matching)
                self.assertGreater(matching["count"], 100)
                # With no short tries, many would wait 35 s for a silent node.
                self.assertLess(matching["p99Ms"], 10_000, matching)

    def test_a_node_is_killed(self):
        self.addCleanup(self.cluster.start, self.queries[:1])
        *repeating, _nginx_by_grpc = self.start_both(self.direct)
        with self.calls(repeating):
            # So that it dies with calls in its hands.
            self.cluster.send(self.queries[:1], signal.SIGSTOP)
            time.sleep(0.05)
            self.cluster.stop(self.queries[:1])

    def test_a_node_is_frozen(self):
        self.addCleanup(self.cluster.send, self.queries[1:2], signal.SIGCONT)
        with self.calls(self.start(start_haproxy, self.port, self.direct)):
            self.cluster.send(self.queries[1:2], signal.SIGSTOP)

    def test_a_node_is_cut_off(self):
        pairs = [(self.queries[2], other) for other in [OUTSIDE, *self.cluster.nodes]]
        links = frozenset(pairs + [pair[::-1] for pair in pairs])
        # During a cut every link is slow to take a new connection, so the other nodes are called directly.
        linked = f"127.0.0.1:{self.cluster.nodes[self.queries[2]].public_port}"
        with self.calls(self.start(start_haproxy, self.port, [*self.direct[:2], linked])):
            self.cluster.links.cut(links)
            self.addCleanup(self.cluster.links.mend, links)

    def test_nodes_restart_in_turn_even_behind_stock_checks(self):
        stock = self.start(start_haproxy, self.port + 5, self.direct, STOCK_HAPROXY)[:1]
        with self.calls(self.start_both(self.direct) + stock):
            for name in self.queries:
                self.cluster.stop([name], signal.SIGTERM)
                # HAProxy's stock settings try a closed port again for 3 s.
                time.sleep(4)
                self.cluster.start([name])
                wait_for(f"{name} to be ready", lambda: self.cluster.is_ready(name))
        self.assertEqual(self.cluster.crashes, [])

    def test_a_small_call_may_take_longer_than_the_quick_tries(self):
        """It waits for a snapshot that comes seconds later."""
        question = {"sources": [self.middle], "targets": [self.middle]}
        for url in [url for via, url in self.start_both(self.direct) if via == "http"]:
            floor = int(post(url, "Matrix", question, headers=self.headers)[1]["snapshot"]["id"]) + 1
            status, reply = post(url, "Matrix", question | {"minSnapshot": floor}, headers=self.headers)
            self.assertEqual(status, 200, reply)
            self.assertGreaterEqual(int(reply["snapshot"]["id"]), floor)

    def test_large_calls_pass(self):
        question = {"sources": [self.middle] * 600, "targets": [self.middle] * 600}
        for via, url in self.start_both(self.direct):
            if via == "http":
                status, reply = post(url, "Matrix", question, headers=self.headers)
                self.assertEqual((status, len(reply.get("durationsMs", []))), (200, 360_000))
            flags = ["--via", via, "--clients", 1, "--url", url, "--token-file", self.cluster.secret_file]
            succeed(
                "load", "--map", self.map, *flags, "--scale", 0, "--dispatch", "--seconds", 3, "--deadline-ms", 60000
            )

    def test_callers_that_read_no_answer_hold_up_no_others(self):
        url = dict(self.start(start_haproxy, self.port, self.direct))["http"]
        address = urlsplit(url)
        places = [f"{self.middle['lon'] + n / 2000:.4f},{self.middle['lat']:.4f}" for n in range(20)]
        # The smaller request gets short tries first. Both answers are more than the sockets take.
        for count in [600, 800] * 4:
            table = ";".join(places * (count // len(places)))
            caller = self.enterContext(socket.socket())
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            caller.connect((address.hostname, address.port))
            request = f"GET /table/v1/car/{table}?annotations=duration,distance HTTP/1.1\r\nHost: {address.netloc}\r\n"
            caller.sendall(f"{request}Authorization: {self.headers['Authorization']}\r\n\r\n".encode())
            caller.settimeout(BEFORE_A_LONG_TRY_ENDS_S)
            self.assertEqual(caller.recv(12), b"HTTP/1.1 200")
        for sources in [50, 400] * 10:
            connection = self.send(url, "Matrix", {"sources": [self.middle] * sources, "targets": [self.middle]})
            connection.sock.settimeout(BEFORE_A_LONG_TRY_ENDS_S)
            self.assertEqual(connection.getresponse().status, 200)

    def test_urls_as_long_as_a_node_takes_pass(self):
        places = ";".join(["{lon:.6f},{lat:.6f}".format(**self.middle)] * 2800)
        for url in [url for via, url in self.start_both(self.direct) if via == "http"]:
            request = urllib.request.Request(f"{url}/table/v1/car/{places}?destinations=0", headers=self.headers)
            with urllib.request.urlopen(request, timeout=PATIENCE_S) as reply:
                self.assertEqual(len(json.load(reply)["durations"]), 2800)

    def test_a_change_passes(self):
        for via, url in self.start_both(self.direct):
            if via == "http":
                self.assertEqual(post(url, "RemoveOverride", {"name": "works"}, headers=self.headers)[0], 200)
            else:
                remove = self.enterContext(grpc.insecure_channel(urlsplit(url).netloc)).unary_unary(
                    "/kestrel.v1.Kestrel/RemoveOverride"
                )
                self.assertEqual(
                    remove(b"\n\x05works", metadata=[("authorization", self.headers["Authorization"])]), b""
                )

    def test_staging_a_map_through_a_balancer_says_to_name_a_node(self):
        osm, other = self.folder / "other.osm.pbf", self.folder / "other.map"
        succeed("map", "generate", "--segments", 40000, "--metros", 3, "--seed", 6, "--out", osm)
        succeed("map", "build", osm, "--out", other)
        for url in [url for via, url in self.start_both(self.direct) if via == "http"]:
            done = run("map", "stage", other, "--url", url, "--token-file", self.cluster.secret_file)
            self.assertEqual(done.returncode, 1)
            self.assertRegex(done.stderr, "a balancer.*the URL of one node")

    def send(self, url, method, body):
        """Gives the connection, from which the reply can be read."""
        connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=PATIENCE_S)
        self.addCleanup(connection.close)
        headers = self.headers | {"Content-Type": "application/json"}
        connection.request("POST", f"/kestrel.v1.Kestrel/{method}", json.dumps(body), headers)
        return connection

    def ask_ingest(self, method, body):
        status, reply = post(self.cluster.urls(self.cluster.named("ingest")[:1]), method, body, headers=self.headers)
        self.assertEqual(status, 200, reply)
        return reply

    def test_a_removal_that_was_given_up_on_undoes_no_later_change(self):
        urls = [url for via, url in self.start_both(self.direct) if via == "http"]
        names = {f"late-{index}": url for index, url in enumerate(urls * 6)}
        for url in names.values():
            self.assertEqual(self.send(url, "RemoveOverride", {"name": "none"}).getresponse().status, 200)
        self.cluster.send(self.queries, signal.SIGSTOP)
        self.addCleanup(self.cluster.send, self.queries, signal.SIGCONT)
        given_up = [self.send(url, "RemoveOverride", {"name": name}) for name, url in names.items()]
        time.sleep(0.5)
        for connection in given_up:
            connection.close()
        slow = {"durationS": 600, "speedKmh": 20, "roads": {"points": [self.middle]}}
        for name in names:
            self.ask_ingest("SetOverride", slow | {"name": name})
        self.cluster.send(self.queries, signal.SIGCONT)

        def listed():
            return {each["name"] for each in self.ask_ingest("ListOverrides", {}).get("overrides", [])}

        # The second comes long after any removal that the nodes made on waking.
        for mark in ("first", "second"):
            self.ask_ingest("SetOverride", slow | {"name": mark})
            wait_for("the list", lambda: mark in listed())
        self.assertEqual(set(names) - listed(), set())

    def batch(self, size):
        return {"probes": [{"driver": f"d{n}", "unixMs": int(time.time() * 1000), **self.middle} for n in range(size)]}

    def test_pushes_pass_a_node_that_is_cut_from_the_ingest_nodes(self):
        def push_by_grpc(url):
            with grpc.insecure_channel(urlsplit(url).netloc) as channel:
                push = channel.unary_unary("/kestrel.v1.Kestrel/PushProbes")
                return push.future(b"\n\x00", metadata=[("authorization", self.headers["Authorization"])]).code()

        ways = self.start_both(self.direct)
        grpc_urls = [url for via, url in ways if via == "grpc"]
        self.assertEqual({push_by_grpc(url) for url in grpc_urls}, {grpc.StatusCode.OK})
        links = frozenset((self.queries[0], name) for name in self.cluster.named("ingest"))
        self.cluster.links.cut(links)
        self.addCleanup(self.cluster.links.mend, links)
        with ThreadPoolExecutor(12) as threads:
            codes = threads.map(push_by_grpc, grpc_urls * 6)
            sent = [self.send(url, "PushProbes", self.batch(5)) for via, url in ways * 6 if via == "http"]
            self.assertEqual([connection.getresponse().status for connection in sent], [200] * 12)
            self.assertEqual(set(codes), {grpc.StatusCode.OK})
        self.assertEqual(push_by_grpc(f"http://{self.direct[0]}"), grpc.StatusCode.OK)

    def test_haproxy_repeats_only_a_few_pushes_while_all_time_out(self):
        url = dict(self.start(start_haproxy, self.port, self.direct))["http"]
        ingest = self.cluster.named("ingest")
        self.cluster.send(ingest, signal.SIGSTOP)
        self.addCleanup(self.cluster.send, ingest, signal.SIGCONT)
        sockets = [self.send(url, "PushProbes", self.batch(1)).sock for _ in range(100)]
        # A try takes 10 s, so three take 30.
        time.sleep(25)
        self.assertGreater(len(select.select(sockets, [], [], 0)[0]), 50)

    def test_a_later_refusal_does_not_hide_that_a_batch_may_be_stored(self):
        urls = [url for via, url in self.start_both(self.direct) if via == "http"]
        links = frozenset(itertools.permutations(self.cluster.named("ingest"), 2))
        self.cluster.links.cut(links)
        self.addCleanup(self.cluster.links.mend, links)
        sent = [self.send(url, "PushProbes", self.batch(1)) for url in [*urls, f"http://{self.direct[0]}"]]
        *balanced, direct = [connection.getresponse().status for connection in sent]
        self.assertLessEqual({*balanced, direct}, {503, 504})
        # If the last was stored before its node noticed the cut, so were the others.
        if direct == 504:
            self.assertEqual(balanced, [504, 504])

    def test_calls_with_a_floor_pass_when_no_node_is_ready(self):
        urls = [url for via, url in self.start_both(self.direct) if via == "http"]
        question = {"sources": [self.middle], "targets": [self.middle]}
        question["minSnapshot"] = post(urls[0], "Matrix", question, headers=self.headers)[1]["snapshot"]["id"]
        lost = self.cluster.named("ingest")[1:] + self.queries[2:]
        self.cluster.stop(lost)
        self.addCleanup(self.cluster.start, lost)
        wait_for("no node to be ready", lambda: not any(map(self.cluster.is_ready, self.queries)))
        # Two failed checks take a node out.
        time.sleep(2)
        for url in urls * 3:
            self.assertEqual(self.send(url, "Matrix", question).getresponse().status, 200)

    def test_a_large_push_passes_a_frozen_node(self):
        """Whichever node gets the push is frozen as its body arrives."""
        batch, frozen, is_armed = self.batch(3000), [], Event()

        def freeze(name, data):
            if is_armed.is_set() and b"unixMs" in data and not frozen:
                frozen.append(name)
                self.cluster.send(frozen, signal.SIGSTOP)

        ports = range(self.port + 3, self.port + 6)
        for port, name in zip(ports, self.queries):
            self.enterContext(Relay(port, self.cluster.nodes[name].port, functools.partial(freeze, name)))
        self.addCleanup(self.cluster.send, frozen, signal.SIGCONT)
        url = dict(self.start(start_haproxy, self.port, [f"127.0.0.1:{port}" for port in ports]))["http"]
        self.assertEqual(self.send(url, "PushProbes", batch).getresponse().status, 200)
        is_armed.set()
        status = self.send(url, "PushProbes", batch).getresponse().status
        self.assertTrue(frozen, "no node got the batch")
        self.assertIn(status, (200, 504))
        expect_known_bug("wire-balancers-lose-pushes", status == 200)

    def matrix_messages(self):
        subprocess.run(["protoc", f"--python_out={self.folder}", f"-I{DEPLOY}/../proto", PROTO], check=True)
        sys.path.insert(0, str(self.folder))
        from kestrel.v1.kestrel_pb2 import MatrixRequest, MatrixResponse

        return MatrixRequest, MatrixResponse

    def test_a_large_grpc_answer_comes_whole_through_nginx(self):
        MatrixRequest, MatrixResponse = self.matrix_messages()
        points = [self.middle] * 400
        request = MatrixRequest(sources=points, targets=points, with_distances=True).SerializeToString()
        options = {"metadata": [("authorization", self.headers["Authorization"])], "timeout": PATIENCE_S}
        url = dict(self.start(start_nginx, self.port + 1, self.direct))["grpc"]
        for _ in range(10):
            with grpc.insecure_channel(urlsplit(url).netloc) as channel:
                answer = channel.unary_unary("/kestrel.v1.Kestrel/Matrix")(request, **options)
            self.assertEqual(len(MatrixResponse.FromString(answer).durations_ms), 400 * 400)

    def test_the_grpc_service_config_rides_out_a_kill(self):
        options = [("grpc.service_config", (DEPLOY / "grpc/service_config.json").read_text())]
        channel = self.enterContext(grpc.insecure_channel("ipv4:" + ",".join(self.direct), options))
        MatrixRequest, MatrixResponse = self.matrix_messages()
        matrix = channel.unary_unary("/kestrel.v1.Kestrel/Matrix", MatrixRequest.SerializeToString)
        request = MatrixRequest(sources=[self.middle] * 50, targets=[self.middle])
        metadata = [("authorization", self.headers["Authorization"])]
        done = Event()

        def call_until_done():
            answers = []
            while not done.wait(0.005) or not answers:
                answers.append(MatrixResponse.FromString(matrix(request, metadata=metadata)))
            return {len(answer.durations_ms) for answer in answers}

        self.addCleanup(self.cluster.start, self.queries[:1])
        with ThreadPoolExecutor() as pool:
            callers = [pool.submit(call_until_done) for _ in range(4)]
            time.sleep(1)
            self.cluster.send(self.queries[:1], signal.SIGSTOP)
            time.sleep(0.5)
            self.cluster.stop(self.queries[:1])
            done.set()
        self.assertEqual([caller.result() for caller in callers], [{50}] * 4)


if __name__ == "__main__":
    unittest.main()
