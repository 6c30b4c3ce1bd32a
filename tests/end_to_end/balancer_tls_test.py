"""Both balancers take calls by TLS and pass them on by TLS, when they are set up as docs/balancers.md says."""

import json
import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

import grpc
from balancers import DEPLOY, start_haproxy, start_nginx
from harness import KESTREL, PATIENCE_S, command, free_ports, get, make_certificate, post, stop, succeed, wait_for

PROGRAMS = Path(KESTREL).parent
MANUAL = (DEPLOY.parent / "docs/balancers.md").read_text()
SERVING = b"\x08\x01"


class BalancersWithTls(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        make_certificate(folder, "DNS:kestrel", "IP:127.0.0.1")
        cls.enterClassContext(mock.patch.dict(os.environ, KESTREL_CA_FILE=str(folder / "ca.crt")))
        succeed("map", "generate", "--segments", 5000, "--metros", 1, "--out", folder / "town.osm.pbf")
        succeed("map", "build", folder / "town.osm.pbf", "--out", folder / "town.map")
        [region] = json.loads(succeed("map", "info", folder / "town.map", "--json"))["regions"]
        points = [{"lon": region["lon"] + step / 1000, "lat": region["lat"]} for step in range(9)]
        cls.matching = {"sources": points[1:], "targets": points[:1]}

        cls.port = free_ports()
        flags = ["--data", folder / "cluster", "--ingest", 1, "--query", 1, "--port", cls.port]
        flags += ["--tls-cert", folder / "tls.crt", "--tls-key", folder / "tls.key", "--ca-file", folder / "ca.crt"]
        up = subprocess.Popen(command("up", "--map", folder / "town.map", *flags))
        cls.addClassCleanup(stop, up)
        wait_for("the cluster", lambda: (folder / "cluster/cluster.json").exists() or up.poll() is not None)
        cls.nodes = [f"127.0.0.1:{cls.port}"]

    def started(self, process, urls):
        self.addCleanup(stop, process)
        urls = {way: url.replace("http:", "https:") for way, url in urls.items()}
        wait_for("the balancer", lambda: process.poll() is not None or get(urls["http"] + "/live")[0] != 0)
        self.assertIsNone(process.poll())
        return urls

    def haproxy(self, **more):
        env = os.environ | {"KESTREL_TLS_CERT": str(self.folder / "tls.crt")} | more
        return self.started(*start_haproxy(PROGRAMS, self.folder, self.port + 210, self.nodes, env=env))

    def nginx(self, name):
        shipped = self.folder / "deploy/nginx"
        shutil.copytree(DEPLOY / "nginx", shipped, dirs_exist_ok=True)
        subprocess.run(re.search(r"sed -E .*", MANUAL)[0], shell=True, cwd=shipped, check=True)
        settings = (shipped / "nginx-tls.conf").read_text()
        (shipped / "nginx.conf").write_text(settings.replace("ssl_name kestrel", f"ssl_name {name}"))
        return self.started(*start_nginx(PROGRAMS, self.folder, self.port + 212, self.nodes, shipped.parent))

    def check_health(self, url):
        trust = grpc.ssl_channel_credentials((self.folder / "ca.crt").read_bytes())
        with grpc.secure_channel(urlsplit(url).netloc, trust) as channel:
            return channel.unary_unary("/grpc.health.v1.Health/Check")(b"", PATIENCE_S)

    def test_they_give_the_nodes_answers(self):
        _, direct = post(f"https://{self.nodes[0]}", "Matrix", self.matching)
        for urls in self.haproxy(), self.nginx("kestrel"):
            status, reply = post(urls["http"], "Matrix", self.matching)
            self.assertEqual((status, reply.get("durationsMs")), (200, direct["durationsMs"]), reply)
            self.assertEqual(self.check_health(urls["grpc"]), SERVING)

    def test_they_call_no_node_whose_certificate_has_another_name(self):
        for urls in self.haproxy(KESTREL_TLS_NAME="other"), self.nginx("other"):
            self.assertIn(get(urls["http"] + "/live")[0], (502, 503))
            self.assertRaises(grpc.RpcError, self.check_health, urls["grpc"])


if __name__ == "__main__":
    unittest.main()
