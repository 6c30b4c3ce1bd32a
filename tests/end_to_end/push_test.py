"""`kestrel probes push` ends when it gives up, and says which rows are not stored."""

import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from harness import PATIENCE_S, command, free_ports, stop, succeed, wait_for


class PushTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        succeed("map", "generate", "--segments", 3000, "--out", self.folder / "a.osm.pbf")
        succeed("map", "build", self.folder / "a.osm.pbf", "--out", self.folder / "a.map")
        self.port = free_ports()

    def start_cluster(self):
        size = ["--ingest", 1, "--traffic", 0, "--query", 1]
        data = self.folder / "cluster"
        up = subprocess.Popen(command("up", "--map", self.folder / "a.map", "--data", data, "--port", self.port, *size))
        self.addCleanup(stop, up)
        wait_for("the cluster", (data / "cluster.json").exists)
        return up

    def start_push(self, patience_s, scheme="http"):
        words = command("probes", "push", "--url", f"{scheme}://127.0.0.1:{self.port}", "--patience", patience_s)
        pipe = subprocess.PIPE
        push = self.enterContext(subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=pipe, text=True))
        self.addCleanup(push.kill)
        return push

    @staticmethod
    def row():
        return f"d,{int(time.time())},-41.996,22.004\n"

    def test_waits_for_a_cluster_that_is_not_up_yet_and_skips_a_damaged_line(self):
        push = self.start_push(PATIENCE_S)
        for _ in range(6):
            self.assertIn("trying again", push.stderr.readline())
        self.start_cluster()
        out, _ = push.communicate(self.row() + "\0\0\0\n" + self.row(), timeout=PATIENCE_S)
        self.assertEqual((push.returncode, out), (2, "2 probes stored, 1 rows refused\n"))

    def test_does_not_wait_for_the_wrong_scheme(self):
        self.start_cluster()
        push = self.start_push(86400, "https")
        self.assertIn("TLS", push.communicate(self.row(), timeout=PATIENCE_S)[1])

    def test_ends_on_a_quiet_stream_and_names_the_line(self):
        up = self.start_cluster()
        push = self.start_push(5)
        push.stdin.write("driver,time,lon,lat,colour\n\0\n")
        push.stdin.flush()
        self.assertIn("Ignoring the columns", push.stderr.readline())
        stop(up)
        push.stdin.write(self.row() + "\0\n")
        push.stdin.flush()
        self.assertEqual(push.wait(PATIENCE_S), 3)
        self.assertIn("push again from line 3", push.stderr.read())


if __name__ == "__main__":
    unittest.main()
