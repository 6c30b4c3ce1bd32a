"""An archive that cannot be written to still gives up its old days."""

import time
import unittest

from harness import ClusterTest, run


class ArchivePruningTest(ClusterTest):
    def test_old_days_and_abandoned_drafts_go_before_anything_is_written(self):
        archive = self.folder / "archive"

        def day(days_ago):
            return archive / time.strftime("%F", time.gmtime(time.time() - days_ago * 86400))

        for left in day(30) / "1.speeds", day(30) / "2.speeds.9-1.partial", archive / "maps/a.map.9-1.partial":
            left.parent.mkdir(parents=True, exist_ok=True)
            left.write_text("old")
        for days_ago in -1, 0, 1:
            day(days_ago).write_text("no folder, so every write fails")
        done = run("snapshot", "archive", "--url", self.url, "--once", "--out", archive, "--keep-days", 7)
        self.assertEqual(done.returncode, 1, done.stderr)
        self.assertFalse(day(30).exists())
        self.assertEqual(list(archive.glob("maps/*.partial")), [])


if __name__ == "__main__":
    unittest.main()
