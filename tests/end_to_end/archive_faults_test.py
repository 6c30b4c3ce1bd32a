"""`snapshot archive` with a damaged map, a folder that it cannot write to, a lost majority, and a changed token."""

import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from harness import ClusterTest, command, free_ports, run, stop, succeed, wait_for


class ArchiveFaults(ClusterTest):
    def archive(self, name, *more):
        return "snapshot", "archive", "--url", self.url, "--out", self.folder / name, *more

    def test_a_damaged_map_is_fetched_again(self):
        succeed(*self.archive("damaged", "--once"))
        (copy,) = self.folder.glob("damaged/maps/*.map")
        os.truncate(copy, 1000)
        succeed(*self.archive("damaged", "--once"))
        self.assertEqual(copy.read_bytes(), self.map.read_bytes())

    def test_once_fails_if_it_is_stopped(self):
        def stop_soon():
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
            os.kill(os.getpid(), signal.SIGTERM)

        words = command(*self.archive("stopped", "--once"))
        done = subprocess.run(words, preexec_fn=stop_soon, capture_output=True, text=True)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("stopped before snapshot", done.stderr)

    def test_it_goes_on_once_it_can_write_again(self):
        (self.folder / "blocked").mkdir()
        days = [self.folder / "blocked" / time.strftime("%F", time.gmtime(time.time() + s)) for s in (-86400, 0, 86400)]
        for day in days:
            day.write_text("no folder, so every write fails")
        log = self.folder / "blocked.log"
        with log.open("w") as out:
            process = subprocess.Popen(command(*self.archive("blocked")), stdout=out, stderr=out)
        self.addCleanup(stop, process)
        wait_for("a failed write", lambda: "trying again" in log.read_text() or process.poll() is not None)
        for day in days:
            day.unlink()
        wait_for("a snapshot", lambda: any(self.folder.glob("blocked/*/*.speeds")) or process.poll() is not None)
        self.assertIsNone(process.poll(), log.read_text())

    def test_without_a_majority_once_copies_what_it_can_and_fails(self):
        succeed(*self.archive("whole", "--once"))
        kept, *others = (node for node in self.nodes if node["name"].startswith("ingest"))
        for node in others:
            os.kill(node["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, node["pid"], signal.SIGCONT)
        done = run(
            "snapshot", "archive", "--url", kept["url"], "--out", self.folder / "part", "--once", "--map", self.map
        )
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("snapshots may be missing", done.stderr)
        self.assertTrue(any(self.folder.glob("part/*/*.speeds")))


class ChangedToken(unittest.TestCase):
    def test_the_archive_goes_on_with_the_new_one(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        succeed("map", "generate", "--segments", 2000, "--metros", 1, "--out", folder / "small.osm.pbf")
        succeed("map", "build", folder / "small.osm.pbf", "--out", folder / "small.map")
        secret, token, port = folder / "secret", folder / "token", free_ports()
        secret.write_text("the-secret-of-this-cluster")
        cluster = "--url", f"http://127.0.0.1:{port}", "--token-file", token

        authority, log = folder / "authority.pem", folder / "archive.log"
        names = "-subj", "/CN=test", "-keyout", folder / "key.pem", "-out", authority
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", *names], check=True)
        certificate = authority.read_text()

        def start(*words, **streams):
            process = subprocess.Popen(command(*words), **streams)
            self.addCleanup(stop, process)
            return process

        def start_cluster(text):
            token.write_text(text)
            up = "up", "--map", folder / "small.map", "--data", folder / "cluster", "--port", port
            process = start(*up, "--secret-file", secret, "--admin-token-file", token, "--", "--snapshot-period", 1)
            wait_for("the cluster", lambda: run("override", "list", *cluster).returncode == 0)
            return process

        def archived():
            return len(list(folder.glob("archive/*/*.speeds")))

        first = start_cluster("the-first-admin-token")
        wait_for(
            "a snapshot", lambda: not run("snapshot", "archive", *cluster, "--out", folder / "a", "--once").returncode
        )
        with log.open("w") as out:
            start("snapshot", "archive", *cluster, "--ca-file", authority, "--out", folder / "archive", stderr=out)
        wait_for("an archived snapshot", archived)
        stop(first)
        before = archived()
        authority.write_text("caught while it is being replaced too")
        start_cluster("the-second-admin-token")
        wait_for("a failed read", lambda: "as trusted certificates" in log.read_text())
        authority.write_text(certificate)
        # One more may have been on its way.
        wait_for("newer snapshots", lambda: archived() > before + 1)


if __name__ == "__main__":
    unittest.main()
