"""`map build` stores layouts unless it is told not to, and a map whose layouts are damaged is refused."""

import struct
import tempfile
import unittest
from pathlib import Path

from harness import run, succeed

SECTIONS = {"layouts": 26, "layout_bytes": 27}


class Layouts(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        succeed("map", "generate", "--segments", 20000, "--metros", 1, "--out", cls.folder / "town.osm.pbf")

    def build(self, *flags):
        succeed("map", "build", self.folder / "town.osm.pbf", "--out", self.folder / "town.map", *flags)
        return (self.folder / "town.map").read_bytes()

    def complaint_about(self, content):
        (self.folder / "bad.map").write_bytes(content)
        done = run("map", "info", self.folder / "bad.map")
        self.assertEqual(done.returncode, 2, done.stderr)
        return done.stderr

    def test_a_small_map_has_them_by_default(self):
        usual = self.build()
        self.assertGreater(len(usual), 1.3 * len(self.build("--no-layouts")))
        self.assertTrue(usual == self.build("--layouts"))

    def test_damage_and_cuts_are_named(self):
        sound = self.build("--layouts")
        for name, index in SECTIONS.items():
            start, size = struct.unpack_from("<QQ", sound, 24 + 24 * index)
            for at in start, start + size // 2, start + size - 1:
                flipped = sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :]
                self.assertIn(f'its section "{name}" has the wrong checksum', self.complaint_about(flipped))
                self.assertIn("is truncated", self.complaint_about(sound[:at]))


if __name__ == "__main__":
    unittest.main()
