"""Nodes that are running, but are out of touch with the rest."""

import json
import os
import signal
import subprocess
import unittest
import urllib.error
import urllib.request

from harness import PATIENCE_S, ClusterTest, command, run, stop, succeed, wait_for


class StrayNodes(ClusterTest):
    def test_a_blank_ingest_node_that_is_no_member_holds_up_no_staging(self):
        ingest_urls = ",".join(node["url"] for node in self.nodes if node["role"] == "ingest")
        address = f"127.0.0.1:{self.port + 150}"
        words = ["node", "--role", "ingest", "--name", "spare", "--map", self.map, "--data", self.folder / "spare"]
        words += ["--listen", address, "--ingest", f"{ingest_urls},http://{address}", "--stop-delay", 0.1]
        self.addCleanup(stop, subprocess.Popen(command(*words)))
        wait_for("the spare node", lambda: "spare" in run("status", "--url", self.url).stdout)

        other = self.folder / "other.map"
        succeed("map", "build", self.osm, "--out", other, "--region-segments", 6000)
        self.assertIn("is on every live node", succeed("map", "stage", other, "--url", self.url, "--timeout", 90))

    def test_an_answer_says_when_its_node_has_no_lease(self):
        def answer():
            body = {"sources": self.middles[:1], "targets": self.middles[:1], "minSnapshot": 1}
            call = urllib.request.Request(
                f"{self.url}/kestrel.v1.Kestrel/Matrix", json.dumps(body).encode(), {"Content-Type": "application/json"}
            )
            with urllib.request.urlopen(call, timeout=PATIENCE_S) as reply:
                return json.load(reply)["snapshot"].get("noLease"), reply.headers["Kestrel-No-Lease"]

        wait_for("an answer with a lease", lambda: answer() == (None, None))
        for node in self.nodes[1:]:
            os.kill(node["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, node["pid"], signal.SIGCONT)
        wait_for("an answer with none", lambda: answer() == (True, "1"))

        def marks(path, body=None):
            headers = {"Content-Type": "application/json", "Kestrel-Snapshot": "1"}
            call = urllib.request.Request(f"{self.url}/{path}", body and json.dumps(body).encode(), headers)
            try:
                reply = urllib.request.urlopen(call, timeout=PATIENCE_S)
            except urllib.error.HTTPError as refusal:
                reply = refusal
            with reply:
                return reply.status, "Kestrel-Snapshot" in reply.headers, reply.headers["Kestrel-No-Lease"]

        point = "{lon},{lat}".format(**self.middles[0])
        self.assertEqual(marks(f"route/v1/driving/{point};{point}"), (200, True, "1"))
        self.assertEqual(marks(f"route/v1/driving/{point};100,10"), (400, True, "1"))
        self.assertEqual(marks("kestrel.v1.Kestrel/Batch", {"calls": []}), (503, False, None))


if __name__ == "__main__":
    unittest.main()
