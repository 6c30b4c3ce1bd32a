"""A cluster is made anew beside a query node of the last release, which names snapshots of the old one."""

import shutil
import unittest
from pathlib import Path
from unittest import mock

from harness import run, succeed, wait_for
from ingest_nodes import Nodes
from two_releases_test import OLD

ALL = ("i0", "i1", "i2")


@unittest.skipUnless(Path(OLD).exists(), "the last release has not been built")
class InitBesideAnOldQueryNode(Nodes):
    def setUp(self):
        with mock.patch("harness.KESTREL", OLD):
            super().setUp()

    def make_anew(self, *origin):
        self.kill(*ALL)
        for name in ALL:
            shutil.rmtree(self.folder / name)
        self.start(*ALL)
        succeed("init", "--ingest", self.urls(*ALL), *origin)
        self.await_snapshot_of_a_new_batch("i0")

        def status():
            text = run("status", "--url", self.url("i0")).stdout
            return text if "q0" in text else None

        self.assertNotIn("is stopped", wait_for("word from the old query node", status))

    def overrides(self):
        def listing():
            reply = self.ask("i0", "ListOverrides", {})
            return None if "code" in reply else reply

        # A list needs a snapshot in service. The old node serves none if the first one was made before it was heard.
        self.start("q1")
        self.await_start("q1")
        listed = wait_for("a list", listing).get("overrides", [])
        self.kill("q1")
        shutil.rmtree(self.folder / "q1")
        return [entry["name"] for entry in listed]

    def test_the_new_store_works(self):
        with mock.patch("harness.KESTREL", OLD):
            self.found(ALL, "q0")
            self.slow_all_roads("i0")
            succeed("backup", "--url", self.url("i0"), "--out", self.folder / "saved")

        self.make_anew("--from", self.folder / "saved")
        self.assertEqual(self.overrides(), ["all"])
        self.make_anew()
        self.assertEqual(self.overrides(), [])


if __name__ == "__main__":
    unittest.main()
