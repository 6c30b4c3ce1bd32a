"""Runs the program named by $KESTREL as a user would: a small map, `kestrel up`, and calls over HTTP."""

import atexit
import collections
import contextlib
import http.client
import json
import os
import random
import socket
import ssl
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from urllib.parse import urlsplit

KESTREL = os.environ["KESTREL"]
PORTS = 256
# Only ends a test that hangs. Nothing here measures speed.
PATIENCE_S = 180
# All the tests that run at once share 47 blocks of ports. A class and one of its tests may each need one.
locks = collections.deque(maxlen=2)
# The nodes and commands of a test share a local secret that is not the user's own.
state = tempfile.TemporaryDirectory(prefix="kestrel-state-")
atexit.register(state.cleanup)
os.environ["XDG_STATE_HOME"] = state.name
# A test machine's disk may have no journal.
os.environ["KESTREL_ACCEPT_UNSAFE_DISK"] = "1"
LOCAL_SECRET = Path(state.name) / "kestrel/secret"
# A node that is down, or that ends during a call or its handshake, raises any of these in its caller.
BROKEN_OFF = (ConnectionError, http.client.IncompleteRead, ssl.SSLEOFError, ssl.SSLZeroReturnError, ssl.SSLSyscallError)


def command(*words):
    return [KESTREL, *map(str, words)]


def run(*words):
    return subprocess.run(command(*words), stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=PATIENCE_S)


def succeed(*words):
    done = run(*words)
    assert done.returncode == 0, f"{words} exited with {done.returncode}:\n{done.stdout}\n{done.stderr}"
    return done.stdout


def wait_for(what, condition, within_s=PATIENCE_S):
    deadline = time.monotonic() + within_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)
    return result


def free_ports():
    """The first of 255 free ports. As in tests/support, a block's first port is held as the lock on the rest."""
    blocks = range(20000, 32000, PORTS)
    for block in random.sample(blocks, len(blocks)):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", block)) as lock:
            for port in range(block + 1, block + PORTS):
                socket.create_server(("127.0.0.1", port)).close()
            if len(locks) == locks.maxlen:
                locks.popleft().close()
            locks.append(lock.dup())
            return block + 1
    raise AssertionError("no free ports")


def as_admin():
    """The header that opens every call of a cluster that was given no secret."""
    return {"Authorization": f"Bearer {LOCAL_SECRET.read_text().strip()}"}


def connect(url):
    """For https it trusts the authority in $KESTREL_CA_FILE, as the commands do, but checks no name."""
    parts = urlsplit(url)
    if parts.scheme == "http":
        return http.client.HTTPConnection(parts.netloc, timeout=PATIENCE_S)
    trust = ssl.create_default_context(cafile=os.environ["KESTREL_CA_FILE"])
    trust.check_hostname = False
    return http.client.HTTPSConnection(parts.netloc, timeout=PATIENCE_S, context=trust)


def make_certificate(folder, *names):
    """Writes ca.crt, and tls.crt and tls.key, which that authority has signed for the names."""
    new = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    signed = ["-CA", "ca.crt", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"]
    for name, more in ("ca", []), ("tls", [*signed, "-addext", f"subjectAltName={','.join(names)}"]):
        files = ["-subj", f"/CN=test-{name}", "-keyout", f"{name}.key", "-out", f"{name}.crt"]
        subprocess.run([*new, *files, *more], cwd=folder, check=True, capture_output=True)


def post(url, method, body, service="kestrel.v1.Kestrel", headers=None):
    """The status and the reply of one JSON call. The body is a dict, or bytes to send as they are."""
    with contextlib.closing(connect(url)) as connection:
        data = body if isinstance(body, bytes) else json.dumps(body).encode()
        # A node may refuse a body before it has all been sent.
        with contextlib.suppress(*BROKEN_OFF):
            fields = {"Content-Type": "application/json", **(headers or {})}
            connection.request("POST", f"/{service}/{method}", data, fields)
        reply = connection.getresponse()
        return reply.status, json.loads(reply.read())


def get(url):
    """The status and the text of a page. The status is 0 if the server cannot be reached."""
    parts = urlsplit(url)
    with contextlib.closing(connect(url)) as connection:
        with contextlib.suppress(*BROKEN_OFF):
            connection.request("GET", f"{parts.path}?{parts.query}")
            reply = connection.getresponse()
            return reply.status, reply.read().decode()
    return 0, ""


def stop(process):
    process.terminate()
    process.communicate(timeout=PATIENCE_S)


class ClusterTest(unittest.TestCase):
    """Shares one cluster, on a map of three metros in several regions, between the tests of a class."""

    build_flags = ()
    node_flags = ()
    query_nodes = 4
    region_segments = 8000
    traffic_nodes = 1

    @classmethod
    def draw_roads(cls):
        osm = cls.folder / "small.osm.pbf"
        succeed("map", "generate", "--segments", 40000, "--metros", 3, "--seed", 5, "--out", osm)
        return osm

    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        cls.osm = cls.draw_roads()
        cls.map = cls.folder / "small.map"
        succeed("map", "build", cls.osm, "--out", cls.map, "--region-segments", cls.region_segments, *cls.build_flags)
        regions = json.loads(succeed("map", "info", cls.map, "--json"))["regions"]
        cls.middles = [{"lon": region["lon"], "lat": region["lat"]} for region in regions]

        data = cls.folder / "cluster"
        cls.port = free_ports()
        size = ["--query", cls.query_nodes, "--traffic", cls.traffic_nodes]
        words = ["up", "--map", cls.map, "--data", data, *size, "--port", cls.port]
        cls.launcher = up = subprocess.Popen(command(*words, *(["--", *cls.node_flags] if cls.node_flags else [])))
        cls.addClassCleanup(stop, up)
        wait_for("the cluster", lambda: (data / "cluster.json").exists() or up.poll() is not None)
        cls.nodes = json.loads((data / "cluster.json").read_text())["nodes"]
        cls.urls = [node["url"] for node in cls.nodes]
        cls.url = cls.urls[0]

    def call(self, method, body, url=None):
        status, reply = post(url or self.url, method, body)
        self.assertEqual(status, 200, reply)
        return reply
