"""The example in examples/ follows every order to a right fare."""

import os
import re
import subprocess
import sys
import unittest
from pathlib import Path

from harness import PATIENCE_S, ClusterTest

ROOT = Path(__file__).resolve().parents[2]


class Dispatcher(ClusterTest):
    query_nodes = 2

    def test_free_and_finishing_drivers_serve_every_order_and_are_paid_for_what_they_drove(self):
        words = ["--url", ",".join(self.urls), "--around", *self.middles[0].values(), "--timeout", PATIENCE_S, "--fast"]
        ended = subprocess.run(
            [sys.executable, "-B", ROOT / "examples/run_dispatcher.py", *map(str, words)],
            env=os.environ | {"PYTHONPATH": str(ROOT / "clients/python")},
            capture_output=True,
            text=True,
            timeout=300,
        )
        self.assertEqual(ended.returncode, 0, ended.stderr)
        self.assertEqual(set(re.findall(r"who is (\w+)", ended.stderr)), {"free", "finishing"})
        self.assertNotRegex(ended.stderr, "keeps its route|other_destination|closed")
        fares = re.findall(r"(\d+) m charged, (\d+) m driven", ended.stdout)
        self.assertEqual(len(fares), 12, ended.stderr)
        for charged, driven in fares:
            self.assertAlmostEqual(int(charged), int(driven), delta=50 + int(driven) / 50)


if __name__ == "__main__":
    unittest.main()
