"""Builds the examples for Go and Java from the shipped proto, and has them call a cluster past nodes that fail."""

import http.server
import os
import re
import shutil
import socket
import subprocess
import threading
import unittest
from pathlib import Path

from harness import PATIENCE_S, ClusterTest

ROOT = Path(__file__).resolve().parents[2]
JAR = "/usr/share/java/protobuf.jar"
CALL = {
    "sources": [{"lon": -41.992, "lat": 22.007}, {"lon": -42.001, "lat": 22.002}],
    "targets": [{"lon": -41.996, "lat": 22.004}],
}


class Refuser(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.floors.append(int(self.headers["Kestrel-Snapshot"]))
        self.send_response(self.server.status)
        self.send_header("Kestrel-Retry-After-Ms", "60000")
        # An answer's body never comes.
        self.send_header("Content-Length", "100" if self.server.status == 200 else "0")
        self.end_headers()
        if self.server.status == 200:
            self.rfile.read()


class Examples(ClusterTest):
    query_nodes = 1

    def generate(self, language, folder):
        shutil.copytree(ROOT / "clients" / language, folder)
        words = ["protoc", f"-I{ROOT}/proto", f"--{language}_out={folder}", "kestrel/v1/kestrel.proto"]
        subprocess.run(words, check=True)
        for file in (folder / "kestrel/v1").iterdir():
            self.assertFalse("journal" in file.read_text(), file)

    def refuser(self, status):
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Refuser))
        server.status, server.floors = status, []
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}", server.floors

    def check(self, *program):
        def run(*urls):
            return subprocess.run([*program, *urls], capture_output=True, text=True, timeout=PATIENCE_S)

        frozen = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        unavailable, floors = self.refuser(503)
        done = run(f"http://127.0.0.1:{frozen.getsockname()[1]}", unavailable, self.url)
        self.assertEqual(done.returncode, 0, done.stderr)
        first, second = (list(map(int, re.findall(r"-?\d+", line))) for line in done.stdout.splitlines())
        self.assertEqual(first[1:], self.call("Matrix", CALL)["durationsMs"])
        self.assertGreater(min(second), 0)
        self.assertEqual(floors, [0, first[0]])

        for status in (429, 200):
            done = run(self.refuser(status)[0], self.url)
            self.assertEqual(done.returncode, 0, done.stderr)

        invalid, tries = self.refuser(400)
        self.assertIn("400: ", run(invalid, self.url).stderr)
        self.assertEqual(len(tries), 1)

    def test_go_retries_and_keeps_a_floor(self):
        folder = self.folder / "src/dispatch"
        self.generate("go", folder)
        debians = {"GO111MODULE": "off", "GOPATH": f"{self.folder}:/usr/share/gocode", "CGO_ENABLED": "0"}
        env = {"PATH": os.defpath, "GOCACHE": self.folder / "cache", **debians}
        for verb in ("vet", "build"):
            subprocess.run(["/usr/bin/go", verb], cwd=folder, env=env, check=True)
        self.assertEqual(subprocess.check_output(["/usr/bin/gofmt", "-d", folder / "dispatch.go"], text=True), "")
        self.check(folder / "dispatch")

    def test_java_retries_and_keeps_a_floor(self):
        folder = self.folder / "java"
        self.generate("java", folder)
        subprocess.run(["javac", "-cp", f"{JAR}:.", "Dispatch.java"], cwd=folder, check=True)
        self.check("java", "-cp", f"{JAR}:{folder}", "Dispatch")


if __name__ == "__main__":
    unittest.main()
