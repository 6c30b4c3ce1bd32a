"""Behind the shipped settings, a push is called refused only if no try may have stored it. Nodes follow a script."""

import contextlib
import functools
import http.client
import http.server
import json
import select
import signal
import struct
import subprocess
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import grpc
from balancers import DEPLOY, Relay, start_haproxy, start_nginx
from harness import KESTREL, PATIENCE_S, as_admin, command, free_ports, get, stop, succeed, wait_for
from known_bug import expect_known_bug

PUSH = "/kestrel.v1.Kestrel/PushProbes"
MATRIX = "/kestrel.v1.Kestrel/Matrix"
NAVIGATE = "/kestrel.v1.Kestrel/Navigate"
# Two points, each at 1° E 1° N.
ROUTE_REQUEST = 2 * (b"\n\x12" + struct.pack("<BdBd", 9, 1, 17, 1))
HANG_UP = None
SLOW_ANSWER = "slow"
FROZEN = "frozen"
FROZEN_WITH_ITS_CHECKS = "frozen with its checks"
# A long try takes 35 s.
BEFORE_A_LONG_TRY_ENDS_S = 30
# Half of what the Python client waits.
SOON_S = 5
# These nodes take every query that has this header for a large call.
ONLY_SMALL = "kestrel-only-small"
CODES = {
    200: "",
    400: "invalid_argument",
    401: "unauthenticated",
    403: "permission_denied",
    409: "aborted",
    429: "resource_exhausted",
    500: "internal",
    503: "unavailable",
    504: "deadline_exceeded",
}
REASON = 'the node\'s "reason"'
OWN_STATE = """frontend callers
    http-request return status 503 if { path /own-cpu } { nbsrv(own_cpu) eq 0 }
"""
BALANCERS = (start_haproxy, start_nginx)


class Node(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.server.is_frozen:
            self.rfile.read()
        else:
            self.reply(200)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        if ONLY_SMALL in self.headers and not self.server.is_frozen:
            return self.reply(409)
        status = FROZEN if self.server.is_frozen else self.server.next_step()
        if status == FROZEN_WITH_ITS_CHECKS:
            self.server.is_frozen, status = True, FROZEN
        if status == SLOW_ANSWER:
            self.reply(200, pause_s=0.5)
        elif status == FROZEN:
            self.rfile.read()
        elif status is not HANG_UP:
            self.reply(status)

    def reply(self, status, pause_s=0):
        body = json.dumps({"code": CODES[status], "message": REASON}).encode()
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        if status == 429:
            self.send_header("Retry-After", 7)
        self.end_headers()
        time.sleep(pause_s)
        self.wfile.write(body)

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()

    def log_message(self, *_):
        pass


def send(urls, path, size, timeout_s=PATIENCE_S):
    """Gives the status, Retry-After and the body."""
    address = urlsplit(urls["http"]).netloc
    with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout_s)) as connection:
        connection.request("POST", path, b" " * size)
        reply = connection.getresponse()
        return reply.status, reply.getheader("Retry-After"), reply.read()


class Refusals(unittest.TestCase):
    def setUp(self):
        self.port = free_ports()
        self.nodes = range(self.port + 4, self.port + 7)
        self.script, self.metadata = [], []

    def next_step(self):
        """The last step is repeated."""
        return self.script.pop(0) if len(self.script) > 1 else self.script[0]

    def start_http_nodes(self, ports, handler=Node):
        for port in ports:
            node = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", port), handler))
            node.next_step, node.is_frozen = self.next_step, False
            threading.Thread(target=node.serve_forever, args=[0.02]).start()
            self.addCleanup(node.shutdown)

    @contextlib.contextmanager
    def balancer(self, start, haproxy_setting_to_drop, tracks=True, has_one_thread=False, changes=None):
        shipped = (DEPLOY / "haproxy/haproxy.cfg").read_text()
        for before, after in (changes or {}).items():
            self.assertIn(before, shipped)
            shipped = shipped.replace(before, after)
        shipped = shipped if tracks else shipped.replace("track patient/query-0", "")
        shipped += "global\n    nbthread 1\n" if has_one_thread else ""
        settings = [shipped.replace(haproxy_setting_to_drop, "")] if start is start_haproxy else []
        addresses = [f"127.0.0.1:{port}" for port in self.nodes]
        with tempfile.TemporaryDirectory(prefix="kestrel-") as folder:
            process, urls = start(Path(KESTREL).parent, Path(folder), self.port, addresses, *settings)
            try:
                wait_for("the balancer", lambda: process.poll() is not None or get(urls["http"] + "/ready")[0])
                self.process = process
                yield urls
            finally:
                stop(process)

    def push(self, start, script, size=10, path=PUSH):
        self.script = list(script)
        with self.balancer(start, "default-server proto h2") as urls:
            return send(urls, path, size)

    def test_a_refusal_does_not_hide_an_earlier_try(self):
        self.start_http_nodes(self.nodes)
        broken_off = [[HANG_UP, 503], [HANG_UP, 429]]
        repeated = [[504, 503], [504, 429], [503, 504, 503], [504, 500]]
        for start, scripts in (start_haproxy, broken_off + repeated), (start_nginx, broken_off):
            for script in scripts:
                with self.subTest(start=start.__name__, script=script):
                    status, _, body = self.push(start, script)
                    self.assertEqual((status, json.loads(body)["code"]), (504, "deadline_exceeded"))
                    self.assertIn("may or may not", json.loads(body)["message"])

    def test_haproxy_passes_on_the_last_reason(self):
        self.start_http_nodes(self.nodes)
        self.assertIn(REASON, json.loads(self.push(start_haproxy, [503])[2])["message"])

    def test_a_push_that_was_broken_off_is_not_called_refused(self):
        self.start_http_nodes(self.nodes)
        for start in BALANCERS:
            for size in (10, 200_000):
                with self.subTest(start=start.__name__, size=size):
                    status, _, body = self.push(start, [HANG_UP], size)
                    self.assertEqual((status, json.loads(body)["code"]), (504, "deadline_exceeded"))

    def test_a_large_call_passes_a_node_that_gives_no_reply(self):
        self.start_http_nodes(self.nodes)
        self.assertEqual(self.push(start_nginx, [HANG_UP, 200], 200_000, MATRIX)[0], 200)
        for path in (PUSH, MATRIX):
            self.assertEqual(self.push(start_haproxy, [HANG_UP, 200], 50_000, path)[0], 200)
            status = self.push(start_haproxy, [HANG_UP, 200], 200_000, path)[0]
            self.assertIn(status, (200, 502, 504))
            expect_known_bug("wire-balancers-lose-pushes", status == 200)

    def test_haproxy_soon_takes_a_push_past_a_frozen_node(self):
        self.start_http_nodes(self.nodes)
        for fault in (FROZEN, FROZEN_WITH_ITS_CHECKS):
            with self.subTest(fault):
                start = time.monotonic()
                self.assertEqual(self.push(start_haproxy, [fault, 200])[0], 200)
                self.assertLess(time.monotonic() - start, BEFORE_A_LONG_TRY_ENDS_S)

    def test_haproxy_soon_takes_a_large_query_past_a_frozen_node(self):
        self.start_http_nodes(self.nodes)
        self.script, status = [FROZEN, 200], None
        with self.balancer(start_haproxy, "default-server proto h2") as urls:
            with contextlib.suppress(TimeoutError):
                status = send(urls, MATRIX, 50_000, SOON_S)[0]
            wait_for("a node to get the call", lambda: FROZEN not in self.script)
        self.assertIn(status, (200, None))
        expect_known_bug("conn-haproxy-frozen-node-fails-python", status == 200)

    def test_haproxy_refuses_early_only_while_it_is_out_of_cpu(self):
        def hold():
            held.release()
            may_answer.wait(PATIENCE_S)
            return 200

        self.next_step = hold
        self.start_http_nodes(self.nodes)
        # Every call gets one long try, a node takes one, and a single call is a line.
        small = {"add(1000)": "sub(1000)", "maxconn 100\n": "maxconn 1\n", "(crowded) ge 500": "(crowded) ge 1"}
        for is_out_of_cpu, idle in (True, "[0-9]+"), (False, "none"):
            held, may_answer = threading.Semaphore(0), threading.Event()
            changes = small | {"idle = 1?[0-9]": f"idle = {idle}", "frontend callers\n": OWN_STATE}
            with self.balancer(start_haproxy, "default-server proto h2", changes=changes) as urls:
                pool = self.enterContext(ThreadPoolExecutor(5))
                self.addCleanup(may_answer.set)
                wait_for("the check", lambda: (get(urls["http"] + "/own-cpu")[0] == 503) == is_out_of_cpu)
                calls = []
                for _ in range(4 if is_out_of_cpu else 5):
                    calls.append(pool.submit(send, urls, MATRIX, 300))
                    self.assertTrue(held.acquire(timeout=BEFORE_A_LONG_TRY_ENDS_S))
                if is_out_of_cpu:
                    status, _, body = send(urls, MATRIX, 300, BEFORE_A_LONG_TRY_ENDS_S)
                    self.assertEqual((status, json.loads(body)["message"]), (503, "the balancer is out of CPU"))
                may_answer.set()
                self.assertEqual({call.result()[0] for call in calls}, {200})

    def test_haproxy_replies_to_a_push_when_no_node_is_left_for_its_next_try(self):
        class KeepsConnections(Node):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                self.reply(503 if is_lost.is_set() else 200)

        def lose_every_node_at_last():
            if self.script:
                return self.script.pop()
            is_lost.set()
            wait_for("the checks to fail", lambda: "No server" in get(urls["http"] + "/ready")[1])
            return 504

        is_lost, self.next_step = threading.Event(), lose_every_node_at_last
        self.start_http_nodes(self.nodes, KeepsConnections)
        with self.balancer(start_haproxy, "default-server proto h2", has_one_thread=True) as urls:
            # It hung up only after a try on a kept connection.
            caller = http.client.HTTPConnection(urlsplit(urls["http"]).netloc, timeout=PATIENCE_S)
            self.addCleanup(caller.close)
            self.script = [200] * 12
            while not is_lost.is_set():
                caller.request("POST", PUSH, b" ")
                reply = json.load(caller.getresponse())
            self.assertEqual(reply["code"], "deadline_exceeded")
            self.assertEqual(json.loads(send(urls, PUSH, 10)[2])["code"], "unavailable")
            call = self.grpc_call(urls)
            self.assertEqual((call.code(), call.details()), (grpc.StatusCode.UNAVAILABLE, "no node takes the call"))

    def test_a_large_query_passes_a_node_that_refuses_it(self):
        self.start_http_nodes(self.nodes)
        self.assertEqual(self.push(start_haproxy, [503, 200], 50_000, MATRIX)[0], 200)
        status = self.push(start_nginx, [503, 200], 50_000, MATRIX)[0]
        self.assertIn(status, (200, 503))
        expect_known_bug("wire-nginx-passes-failures-on", status == 200)

    def test_nginx_cuts_off_no_answer_that_takes_long_to_come_in(self):
        self.start_http_nodes(self.nodes)
        status, _, body = self.push(start_nginx, [SLOW_ANSWER], path=MATRIX)
        self.assertEqual((status, json.loads(body)["message"]), (200, REASON))

    def test_large_queries_that_every_node_refuses_keep_no_other_from_a_node(self):
        self.start_http_nodes(self.nodes)
        with self.balancer(start_nginx, "") as urls:
            for status in (503, 200):
                self.script = [status]
                replies = [send(urls, MATRIX, 50_000) for _ in range(40)]
                self.assertEqual({(each[0], json.loads(each[2])["message"]) for each in replies}, {(status, REASON)})

    def test_haproxy_repeats_only_a_few_pushes_while_all_are_refused(self):
        pushes, tries, arrivals, all_have_come = 100, [], threading.Semaphore(0), threading.Event()

        def refuse_once_all_have_come():
            tries.append(None)
            arrivals.release()
            if len(tries) >= pushes:
                all_have_come.set()
            all_have_come.wait(PATIENCE_S)
            return 503

        self.next_step = refuse_once_all_have_come
        self.start_http_nodes(self.nodes)
        with self.balancer(start_haproxy, "default-server proto h2") as urls, ThreadPoolExecutor(pushes) as pool:
            sent = []
            while len(sent) < pushes:
                sent.append(pool.submit(send, urls, PUSH, 10))
                self.assertTrue(arrivals.acquire(timeout=PATIENCE_S))
            self.assertLessEqual({each.result()[0] for each in sent}, {503, 504})
        self.assertLessEqual(len(tries), pushes + 2 * 32)

    def test_other_replies_pass_unchanged(self):
        self.start_http_nodes(self.nodes)
        single, repeated = [[200], [429], [500], [504]], [[504, 200], [504, 503, 200], [504, 400]]
        for start, scripts in (start_haproxy, single + repeated), (start_nginx, single):
            for script in scripts:
                with self.subTest(start=start.__name__, script=script):
                    status, retry_after, body = self.push(start, script)
                    self.assertEqual((status, retry_after), (script[-1], "7" if script == [429] else None))
                    self.assertEqual(json.loads(body), {"code": CODES[status], "message": REASON})

    def test_nginx_keeps_a_refusal_if_no_try_may_have_stored_the_batch(self):
        self.start_http_nodes(self.nodes[2:])
        self.assertEqual(self.push(start_nginx, [429])[:2], (429, "7"))
        self.start_http_nodes(self.nodes[:2])
        self.assertEqual(self.push(start_nginx, [503])[0], 503)

    def test_a_wrong_token_does_not_hide_an_earlier_try(self):
        self.start_http_nodes(self.nodes)
        for start in BALANCERS:
            for status in (401, 403):
                self.assertEqual(self.push(start, [status])[0], status)
                for earlier in ([HANG_UP], [504], [HANG_UP, 503]):
                    self.assertEqual(self.push(start, [*earlier, status])[0], 504, (start.__name__, earlier))
        for status in (401, 403):
            self.assertEqual(self.push(start_haproxy, [503, HANG_UP, status])[0], 504)

    def test_haproxy_passes_on_a_wrong_token_after_a_repeat(self):
        self.start_http_nodes(self.nodes)
        status, _, body = self.push(start_haproxy, [503, 401])
        self.assertIn(REASON, json.loads(body)["message"])
        expect_known_bug("wire-haproxy-hides-wrong-token", status == 401)

    def test_haproxy_passes_on_a_wrong_token_after_a_failed_connection(self):
        self.start_http_nodes(self.nodes[1:])
        self.script = [401]
        # With no tracking, as before a check has noticed the loss.
        with self.balancer(start_haproxy, "default-server proto h2", tracks=False) as urls:
            self.assertEqual({send(urls, PUSH, 10)[0] for _ in range(12)}, {401})
            for _ in range(12):
                self.script = [HANG_UP, 401]
                self.assertEqual(send(urls, PUSH, 10)[0], 504)

    def test_a_reload_of_nginx_fails_no_push(self):
        self.start_http_nodes(self.nodes)
        self.script, statuses, done = [200], set(), threading.Event()

        def keep_pushing(address):
            while not done.is_set():
                # An old worker may close a caller's connection before it has read the call.
                connection = http.client.HTTPConnection(address, timeout=PATIENCE_S)
                with contextlib.closing(connection), contextlib.suppress(ConnectionError):
                    connection.request("POST", PUSH, b" ")
                    statuses.add(connection.getresponse().status)

        with self.balancer(start_nginx, "") as urls, ThreadPoolExecutor(4) as pool:
            callers = [pool.submit(keep_pushing, urlsplit(urls["http"]).netloc) for _ in range(4)]
            for _ in range(20):
                self.process.send_signal(signal.SIGHUP)
                time.sleep(0.15)
            done.set()
        for caller in callers:
            caller.result()
        self.assertEqual(statuses, {200})

    def test_a_reload_of_haproxy_fails_no_call(self):
        def reload_under_the_call():
            master.send_signal(signal.SIGUSR2)
            time.sleep(1)
            return 200

        def replace_under_the_call():
            """The old process has the call until it ends, however late the new one starts."""
            start_another("-sf", str(plain.pid))
            with contextlib.suppress(subprocess.TimeoutExpired):
                plain.wait(BEFORE_A_LONG_TRY_ENDS_S)
            return 200

        def passes(urls):
            with contextlib.suppress(ConnectionError):
                return send(urls, MATRIX, 50_000)[0] == 200

        def start_another(*flags):
            process = subprocess.Popen([*self.process.args, *flags])
            self.addCleanup(stop, process)
            return process

        self.next_step = lambda: under_the_call()
        self.start_http_nodes(self.nodes)
        with self.balancer(start_haproxy, "default-server proto h2") as urls:
            stop(self.process)
            master = start_another("-W")
            wait_for("the balancer", lambda: get(urls["http"] + "/ready")[0])
            under_the_call = reload_under_the_call
            self.assertTrue(passes(urls))
            stop(master)

            under_the_call = replace_under_the_call
            plain = start_another()
            wait_for("the balancer", lambda: get(urls["http"] + "/ready")[0])
            expect_known_bug("wire-haproxy-reload-crashes", passes(urls))

    def start_grpc_node(self, port, **more_handlers):
        def push(_, context):
            step = self.next_step()
            if step is HANG_UP:
                relay.hang_up()
            elif step != grpc.StatusCode.OK:
                context.abort(step, REASON)
            return b"receipt"

        def pause_after_header(_, context):
            context.send_initial_metadata(())
            time.sleep(0.5)
            return b"answer"

        handlers = {"PushProbes": push, "Matrix": pause_after_header, **more_handlers}
        methods = {name: grpc.unary_unary_rpc_method_handler(handler) for name, handler in handlers.items()}
        node = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler("kestrel.v1.Kestrel", methods)])
        relay = self.serve_grpc(port, node)
        return relay

    def serve_grpc(self, port, node):
        relay = self.enterContext(Relay(port, node.add_insecure_port("127.0.0.1:0")))
        node.start()
        self.addCleanup(node.stop, None)
        return relay

    def test_grpc_callers_are_told_the_same(self):
        for port in self.nodes:
            self.start_grpc_node(port)
        code = grpc.StatusCode
        cases = [([each], each) for each in (code.OK, code.UNAVAILABLE, code.RESOURCE_EXHAUSTED)]
        repeated = [([HANG_UP, each], each) for each in (code.OK, code.INVALID_ARGUMENT)]
        refusals = (code.UNAVAILABLE, code.RESOURCE_EXHAUSTED, code.UNAUTHENTICATED, code.PERMISSION_DENIED)
        repeated += [([HANG_UP, each], code.DEADLINE_EXCEEDED) for each in refusals]
        for start, its_cases in (start_haproxy, cases + repeated), (start_nginx, cases):
            for script, expected in its_cases:
                with self.subTest(start=start.__name__, script=script), self.balancer(start, "") as urls:
                    self.script = list(script)
                    with grpc.insecure_channel(urlsplit(urls["grpc"]).netloc) as channel:
                        call = channel.unary_unary(PUSH).future(b"batch", timeout=PATIENCE_S, wait_for_ready=True)
                        self.assertEqual(call.code(), expected, call.details())
                        if expected == code.OK:
                            self.assertEqual(call.result(), b"receipt")
                        else:
                            self.assertIn(REASON, call.details())

    def grpc_call(self, urls, path=PUSH, request=ROUTE_REQUEST, timeout_s=BEFORE_A_LONG_TRY_ENDS_S):
        """Gives the call, which has ended."""
        with grpc.insecure_channel(urlsplit(urls["grpc"]).netloc) as channel:
            options = {"metadata": self.metadata, "wait_for_ready": True}
            call = channel.unary_unary(path).future(request, timeout=timeout_s, **options)
            call.code()
            return call

    def test_one_nodes_health_does_not_close_a_channel_to_the_balancer(self):
        class Unhealthy(grpc.GenericRpcHandler):
            def service(self, call):
                if call.method == PUSH:
                    return grpc.unary_unary_rpc_method_handler(lambda *_: b"receipt")
                return grpc.unary_stream_rpc_method_handler(lambda *_: iter([b"\x08\x02"]))

        for port in self.nodes:
            node = grpc.server(ThreadPoolExecutor(2), [Unhealthy()])
            self.serve_grpc(port, node)
        options = [("grpc.service_config", (DEPLOY / "grpc/service_config.json").read_text())]
        for start in BALANCERS:
            with self.subTest(start.__name__), self.balancer(start, "") as urls:
                with grpc.insecure_channel(urlsplit(urls["grpc"]).netloc, options) as channel:
                    self.assertEqual(channel.unary_unary(PUSH)(b"", timeout=SOON_S, wait_for_ready=True), b"receipt")

    def test_haproxy_refuses_a_watch_of_health_with_the_type_that_grpc_demands(self):
        self.start_http_nodes(self.nodes)
        with self.balancer(start_haproxy, "default-server proto h2") as urls:
            caller = http.client.HTTPConnection(urlsplit(urls["http"]).netloc, timeout=PATIENCE_S)
            self.addCleanup(caller.close)
            caller.request("POST", "/grpc.health.v1.Health/Watch", bytes(5), {"Content-Type": "application/grpc"})
            headers = caller.getresponse().headers
        self.assertEqual((headers["grpc-status"], headers["content-type"]), ("12", "application/grpc"))

    def test_nginx_takes_a_grpc_call_past_a_node_that_hangs_up(self):
        for port in self.nodes:
            self.start_grpc_node(port)
        self.script = [HANG_UP, grpc.StatusCode.OK]
        with self.balancer(start_nginx, "") as urls:
            code = self.grpc_call(urls).code()
            self.assertEqual(self.grpc_call(urls).result(), b"receipt")
        # The shipped service config retries this code.
        self.assertIn(code, (grpc.StatusCode.OK, grpc.StatusCode.UNAVAILABLE))
        expect_known_bug("wire-nginx-passes-failures-on", code == grpc.StatusCode.OK)

    def test_nginx_soon_takes_a_push_past_a_frozen_node(self):
        self.start_http_nodes(self.nodes)
        self.script, status = [FROZEN, 200], None
        with self.balancer(start_nginx, "") as urls:
            with contextlib.suppress(TimeoutError):
                status = send(urls, PUSH, 10, SOON_S)[0]
            self.assertNotIn(FROZEN, self.script, "no node got the batch")
            self.assertEqual(send(urls, PUSH, 10)[0], 200)
        self.assertIn(status, (200, None))
        expect_known_bug("wire-nginx-keeps-frozen-node", status == 200)

    def start_lone_node(self, port):
        """A real one that reaches no other."""
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        succeed("map", "generate", "--segments", 10000, "--metros", 1, "--out", folder / "a.osm.pbf")
        succeed("map", "build", folder / "a.osm.pbf", "--out", folder / "a.map")
        flags = ["--role", "query", "--name", "lone", "--map", folder / "a.map", "--data", folder / "data"]
        flags += ["--listen", f"127.0.0.1:{port}", "--ingest", f"127.0.0.1:{self.port + 7}", "--threads", 1]
        node = self.enterContext(subprocess.Popen(command("node", *flags), stdin=subprocess.DEVNULL))
        self.addCleanup(node.kill)
        wait_for("the node", lambda: node.poll() is not None or get(f"http://127.0.0.1:{port}/live")[0])
        self.assertIsNone(node.poll())
        self.metadata = [("authorization", as_admin()["Authorization"])]

    def test_haproxy_takes_grpc_calls_past_a_node_that_is_cut_off(self):
        """Whichever node gets the first try, or a large query's long one, is cut off, and still passes its checks."""
        self.script, lone_port, called, short_tries = [grpc.StatusCode.OK], self.port + 8, [], []

        def answer_matrix(_, context):
            if ONLY_SMALL in dict(context.invocation_metadata()):
                context.abort(grpc.StatusCode.ABORTED, REASON)
            return b"answer"

        def port_to_call(relay):
            if short_tries:
                short_tries.pop()
                return relay.node_port
            called.append(relay)
            return lone_port if relay is called[0] else relay.node_port

        def cut_off_the_next():
            for relay in relays:
                relay.hang_up()
            called.clear()

        self.start_lone_node(lone_port)
        relays = [self.start_grpc_node(port, Matrix=answer_matrix) for port in self.nodes]
        for relay in relays:
            relay.port_to_call = functools.partial(port_to_call, relay)
        with self.balancer(start_haproxy, "") as urls, ThreadPoolExecutor(6) as pool:
            cut_off_the_next()
            pushes = pool.map(lambda _: self.grpc_call(urls, timeout_s=PATIENCE_S), range(120))
            self.assertEqual({push.code() for push in pushes}, {grpc.StatusCode.OK})

        # A source and a target, 350 times.
        matrix = 350 * (ROUTE_REQUEST[:20] + b"\x12" + ROUTE_REQUEST[1:20])
        # With no limit on its time, there is just one short try even on a busy machine.
        with self.balancer(start_haproxy, "http-request set-timeout server 80ms") as urls:
            cut_off_the_next()
            short_tries.append("the first")
            code = self.grpc_call(urls, MATRIX, matrix, SOON_S).code()
        self.assertTrue(called, "no node got the call")
        self.assertIn(code, (grpc.StatusCode.OK, grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED))
        expect_known_bug("wire-haproxy-grpc-fails-on-cut-node", code == grpc.StatusCode.OK)

    def test_haproxy_calls_no_stored_grpc_batch_refused_when_no_node_is_ready(self):
        stored = threading.Event()

        class CutOffAfterStoring(Node):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                self.reply(503 if stored.is_set() else 200)

            def do_POST(self):
                while self.rfile.readline() not in (b"0\r\n", b""):
                    pass
                self.rfile.readline()
                code = self.server.next_step()
                if code == grpc.StatusCode.DEADLINE_EXCEEDED:
                    stored.set()
                    wait_for("the checks to fail", lambda: "No server" in get(urls["http"] + "/ready")[1])
                    if "Kestrel-If-Ready" in self.headers:
                        return self.reply(504)
                self.send_response(200)
                self.send_header("Content-Type", "application/grpc")
                self.send_header("grpc-status", code.value[0])
                self.send_header("Content-Length", 0)
                self.end_headers()

        self.start_http_nodes(self.nodes, CutOffAfterStoring)
        with self.balancer(start_haproxy, "default-server proto h2") as urls:
            # HAProxy resets the caller's stream only after a try on a kept connection, so these open some.
            self.script = [grpc.StatusCode.RESOURCE_EXHAUSTED]
            for _ in range(18):
                self.assertEqual(self.grpc_call(urls).code(), grpc.StatusCode.RESOURCE_EXHAUSTED)
            self.script = [grpc.StatusCode.DEADLINE_EXCEEDED]
            call = self.grpc_call(urls)
        self.assertTrue(stored.is_set())
        self.assertEqual(call.code(), grpc.StatusCode.DEADLINE_EXCEEDED, call.details())

    def test_haproxy_calls_no_grpc_push_refused_whose_every_try_was_broken_off(self):
        tries = []

        def hang_up():
            tries.append(None)
            return HANG_UP

        self.next_step = hang_up
        for port in self.nodes:
            self.start_grpc_node(port)
        with self.balancer(start_haproxy, "") as urls:
            call = self.grpc_call(urls)
        self.assertTrue(tries, "no node got the batch")
        self.assertIn(call.code(), (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED), call.details())
        expect_known_bug("wire-balancers-hide-stored-batch", call.code() == grpc.StatusCode.DEADLINE_EXCEEDED)

    def test_nginx_doubts_only_a_push_whose_failed_try_was_sent(self):
        self.start_http_nodes(self.nodes[1:])
        with self.balancer(start_nginx, "") as urls:
            for script, status in [([503], 503), ([HANG_UP, 503], 504)]:
                for _ in range(3):
                    self.script = list(script)
                    self.assertEqual(send(urls, PUSH, 10)[0], status, script)

    def test_haproxy_gives_a_route_that_is_not_read_its_own_connection(self):
        """It no longer reads that connection to the node, so no call should follow on it."""
        unread, followed = set(), set()

        def navigate(port, request, context):
            via = f"{context.peer()} to {port}"
            followed.update({via} & unread)
            context.send_initial_metadata([("via", via)])
            return request or bytes(8_000_000)

        def leave_another_unread():
            caller = http.client.HTTPConnection(urlsplit(urls["http"]).netloc, timeout=PATIENCE_S)
            self.addCleanup(caller.close)
            caller.request("POST", NAVIGATE, bytes(5), {"Content-Type": "application/grpc", "TE": "trailers"})
            wait_for("the answer to begin", lambda: followed or select.select([caller.sock], [], [], 0)[0])
            if not followed and (reply := self.enterContext(caller.getresponse())).status == 200:
                unread.add(reply.headers["via"])
            return followed or len(unread) == 4 * len(self.nodes)

        for port in self.nodes:
            self.start_grpc_node(port, Navigate=functools.partial(navigate, port))
        # Only calls on the same thread share a connection that is in use, so with several it takes chance.
        for has_one_thread in (True, False):
            unread.clear()
            with self.balancer(start_haproxy, "", has_one_thread=has_one_thread) as urls:
                wait_for("more unread routes than nodes", leave_another_unread)
                for _ in range(0 if followed else 30):
                    self.assertEqual(self.grpc_call(urls, NAVIGATE, b"short").result(), b"short")
        expect_known_bug("wire-haproxy-slow-reader-stalls-matching", not followed)

    def test_haproxy_gives_each_sender_its_own_connection(self):
        """It sends no more on one where a large body was refused."""
        done = threading.Event()
        relays = [self.start_grpc_node(port, PushProbes=lambda *_: done.wait() and b"") for port in self.nodes]
        self.addCleanup(done.set)
        with self.balancer(start_haproxy, "") as urls:
            for count in range(1, 13):
                caller = http.client.HTTPConnection(urlsplit(urls["http"]).netloc, timeout=PATIENCE_S)
                self.addCleanup(caller.close)
                caller.request("POST", PUSH, bytes(5), {"Content-Type": "application/grpc", "TE": "trailers"})
                wait_for(
                    "a connection",
                    lambda: sum(len(relay.callers) for relay in relays) >= count,
                    BEFORE_A_LONG_TRY_ENDS_S,
                )

    def test_a_grpc_answer_may_pause_after_its_header(self):
        for port in self.nodes:
            self.start_grpc_node(port)

        for start in BALANCERS:
            with self.balancer(start, "") as urls:
                self.assertEqual({self.grpc_call(urls, MATRIX, b" " * 300).result() for _ in range(3)}, {b"answer"})


if __name__ == "__main__":
    unittest.main()
