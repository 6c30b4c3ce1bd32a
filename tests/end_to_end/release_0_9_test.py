"""A cluster of release 0.9.0 is upgraded one node at a time, and its backup is restored."""

import time
import unittest
from pathlib import Path

import backup_test
import two_releases_test
from harness import KESTREL, succeed, wait_for

OLD = Path(KESTREL).parents[1] / "release-0.9.0/kestrel"
if_built = unittest.skipUnless(OLD.exists(), "release 0.9.0 has not been built")


@if_built
class Rolling(two_releases_test.TwoReleases):
    old = str(OLD)

    def upgrade_all(self):
        last = [node for node in self.nodes if node["role"] == "query"][-1]
        for node in self.nodes:
            if node != last:
                self.upgrade(node)
        time.sleep(two_releases_test.SETTLING_S)
        self.assertIn(f"level 1, until these are upgraded: {last['name']}\n", succeed("status", "--url", self.url))
        process = self.upgrade(last)
        wait_for("the level to rise", lambda: self.status()["level"] == two_releases_test.LEVEL)
        return last, process


@if_built
class FromItsBackup(backup_test.Backup):
    def new_cluster(self, name, map_file):
        cluster = super().new_cluster(name, map_file)
        if name == "old":
            cluster.kestrel = OLD
        return cluster


if __name__ == "__main__":
    unittest.main()
