"""The life of a cluster under `kestrel up`: restarts, draining, stopping, and running with TLS and tokens."""

import json
import os
import secrets
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path

from harness import PATIENCE_S, command, free_ports, post, run, stop, succeed, wait_for


def is_running(pid):
    return Path(f"/proc/{pid}").exists()


class Up(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        self.map, self.data, self.port = self.folder / "small.map", self.folder / "cluster", free_ports()
        succeed("map", "generate", "--segments", 20000, "--metros", 2, "--out", self.folder / "small.osm.pbf")
        succeed("map", "build", self.folder / "small.osm.pbf", "--out", self.map, "--region-segments", 5000)
        region = json.loads(succeed("map", "info", self.map, "--json"))["regions"][0]
        place = {"lon": region["lon"], "lat": region["lat"]}
        self.matrix = {"sources": [place], "targets": [place]}
        self.probes = {"probes": [{"driver": "d", "unixMs": int(time.time() * 1000), **place}]}
        self.up_words = ["up", "--map", self.map, "--data", self.data, "--query", 4]

    def start(self, argv):
        process = subprocess.Popen(argv)
        self.addCleanup(stop, process)
        return process

    def up(self, *more):
        process = self.start(command(*self.up_words, "--port", self.port, *more))
        wait_for("the cluster", lambda: (self.data / "cluster.json").exists() or process.poll() is not None)
        self.nodes = {node["name"]: node for node in json.loads((self.data / "cluster.json").read_text())["nodes"]}
        self.url = self.nodes["query-0"]["url"]
        return process

    def regions_on(self, name):
        status = json.loads(run("status", "--url", self.url, "--json").stdout or "{}")
        return sum(name in region.get("replicas", []) for region in status.get("regions", []))

    def test_nodes_come_back_by_their_argv_with_empty_folders(self):
        self.up()
        lost = [self.nodes[name] for name in ("query-1", "ingest-1")]
        for node in lost:
            os.kill(node["pid"], signal.SIGKILL)
        wait_for("the deaths", lambda: not any(is_running(node["pid"]) for node in lost))
        wait_for("the status", lambda: "query-1 has been silent" in run("status", "--url", self.url).stdout)
        for node in lost:
            shutil.rmtree(node["data"])
            self.start(node["argv"])
        wait_for("regions", lambda: self.regions_on("query-1") > 0)

        self.assertIn("can be stopped", succeed("drain", "query-1", "--url", self.url))
        self.assertEqual(self.regions_on("query-1"), 0)
        self.assertEqual(post(self.url, "Matrix", self.matrix)[0], 200)

    def test_a_second_up_restarts_the_same_cluster(self):
        first = self.up()
        receipt = {"receipt": post(self.url, "PushProbes", self.probes)[1]["receipt"]}
        snapshot = int(post(self.url, "Matrix", self.matrix)[1]["snapshot"]["id"])
        self.assertIn("another `kestrel up`", run(*self.up_words, "--port", self.port).stderr)

        os.kill(self.nodes["query-2"]["pid"], signal.SIGSTOP)
        first.send_signal(signal.SIGINT)
        self.assertEqual(first.wait(PATIENCE_S), 0)
        self.assertEqual([name for name, node in self.nodes.items() if is_running(node["pid"])], [])
        self.assertIn("keep its --ingest, --port", run(*self.up_words, "--port", self.port + 1).stderr)

        self.up()
        self.assertGreaterEqual(int(post(self.url, "Matrix", self.matrix)[1]["snapshot"]["id"]), snapshot)
        wait_for("the old batch", lambda: "snapshotId" in post(self.url, "CheckReceipt", receipt)[1])

    def restart(self, process, *more):
        process.terminate()
        self.assertEqual(process.wait(PATIENCE_S), 0)
        return self.up(*more)

    def test_a_lone_ingest_node_comes_up_with_fewer_query_nodes_after_a_reboot(self):
        self.up_words += ["--ingest", 1]
        first = self.up()
        first.terminate()
        self.assertEqual(first.wait(PATIENCE_S), 0)
        Path(f"/dev/shm/kestrel-{os.geteuid()}{self.data.resolve()}/ingest-0/anchor").unlink()
        self.up_words[self.up_words.index("--query") + 1] = 1
        self.up()
        self.assertEqual(post(self.url, "Matrix", self.matrix)[0], 200)

    def test_it_comes_up_with_a_drained_node(self):
        self.up_words[-1] = 3
        first = self.up()
        succeed("drain", "query-2", "--url", self.url)
        self.restart(first)
        self.assertEqual(self.regions_on("query-2"), 0)
        self.assertEqual(post(self.url, "Matrix", self.matrix)[0], 200)

    def test_it_comes_up_with_room_for_fewer_than_three_replicas(self):
        self.up("--", "--max-segments", 11000)
        self.assertIn("too few query replicas", run("status", "--url", self.url).stdout)
        self.assertEqual(post(self.url, "Matrix", self.matrix)[0], 200)

    def test_it_comes_up_after_ingest_nodes_were_removed(self):
        self.up_words[-1] = 1
        first = self.up()
        kept = self.nodes["ingest-0"]["url"]
        succeed("members", "set", "--url", kept, "--ingest", kept)
        self.restart(first)
        self.assertEqual(post(self.url, "PushProbes", self.probes)[0], 200)

    def test_a_record_of_the_init_that_a_power_cut_has_emptied_is_written_again(self):
        self.up_words[-1] = 1
        first = self.up()
        record = (self.data / "initialized").read_text()
        (self.data / "initialized").write_text("")
        self.restart(first)
        self.assertEqual((self.data / "initialized").read_text(), record)

    def test_tls_and_tokens(self):
        certificate, key = self.folder / "certificate.pem", self.folder / "key.pem"
        names = ["-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1"]
        files = ["-keyout", str(key), "-out", str(certificate)]
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", *names, *files], check=True)
        flags = ["--tls-cert", certificate, "--tls-key", key, "--ca-file", certificate]
        for name in ("secret", "query-token", "ingest-token", "admin-token"):
            (self.folder / name).write_text(secrets.token_hex(16))
            flags += [f"--{name}-file", self.folder / name]
        self.up(*flags)
        trust = ssl.create_default_context(cafile=certificate)

        def status_of(method, body, token):
            headers = {"Content-Type": "application/json"}
            if token:
                headers["Authorization"] = "Bearer " + (self.folder / token).read_text()
            call = urllib.request.Request(f"{self.url}/kestrel.v1.Kestrel/{method}", json.dumps(body).encode(), headers)
            try:
                return urllib.request.urlopen(call, context=trust, timeout=PATIENCE_S).status
            except urllib.error.HTTPError as refusal:
                return refusal.code

        tokens = (None, "query-token", "ingest-token", "admin-token")
        self.assertEqual([status_of("Matrix", self.matrix, token) for token in tokens], [401, 200, 403, 200])
        self.assertEqual([status_of("PushProbes", self.probes, token) for token in tokens], [401, 403, 200, 200])

        def tool(token, *words):
            return run(*words, "--url", self.url, "--ca-file", certificate, "--token-file", self.folder / token)

        self.assertIn("query-1", tool("query-token", "status").stdout)
        self.assertIn("needs the admin token", tool("query-token", "drain", "query-1").stderr)
        self.assertEqual(tool("admin-token", "drain", "query-1").returncode, 0)


if __name__ == "__main__":
    unittest.main()
