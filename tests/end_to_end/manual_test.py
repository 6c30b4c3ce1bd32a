"""The demo, the tutorial's commands, the links between pages, and what a package holds beside the program."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import KESTREL, PATIENCE_S, free_ports, get

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(KESTREL).parent


def anchors_in(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(pages):
    for page in pages:
        for path, anchor in re.findall(r"\]\(([^)\s#:]*)(?:#([^)\s]+))?\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors_in(target)):
                yield f"{page}: {path}#{anchor}"


def manual_in(folder):
    return [folder / "README.md", folder / "CHANGELOG.md", *folder.glob("docs/*.md")]


def end_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


class Manual(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))

    def test_the_tutorial_feeds_a_cluster_closes_a_road_and_stops(self):
        port = free_ports()
        blocks = re.findall(r"^```sh\n(.*?)^```", (ROOT / "docs/tutorial.md").read_text(), re.M | re.S)
        output = self.folder / "output"
        shell = subprocess.Popen(
            ["bash", "-ec", "".join(blocks).replace("8470", str(port))],
            cwd=self.folder,
            env={**os.environ, "PATH": f"{BUILD}:{os.environ['PATH']}"},
            stdout=self.enterContext(output.open("w")),
            start_new_session=True,
        )
        self.addCleanup(end_group, shell)
        self.assertEqual(shell.wait(PATIENCE_S), 0, output.read_text())

        unfed, fed, closed = re.findall(r".*durationsMs.*", output.read_text())
        self.assertIn('"degraded":true', unfed)
        self.assertNotRegex(fed, "degraded|moved|unplaced|unreachable")
        self.assertIn('"moved":[{"side":"target"', closed)
        self.assertIn("1 probes stored", output.read_text())
        self.assertEqual(get(f"http://127.0.0.1:{port}/live")[0], 0)

    def test_the_demo_gives_its_drivers_times_under_live_traffic(self):
        scripts = shutil.copytree(ROOT / "scripts", self.folder / "scripts")
        (scripts / "build").write_text(f"#!/bin/sh\nmkdir -p build && ln -s '{BUILD.resolve()}' build/release\n")
        demo = subprocess.Popen(
            [scripts / "demo"],
            env={**os.environ, "PORT": str(free_ports())},
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        self.addCleanup(end_group, demo)
        answer = json.loads(next(line for line in self.enterContext(demo.stdout) if "durationsMs" in line))
        self.assertNotIn("degraded", answer["snapshot"])
        self.assertGreater(sum(ms > 0 for ms in answer["durationsMs"]), 45)

    def test_no_link_is_dead(self):
        folders = ("experiments", "journal", "src", "tests")
        others = [page for folder in folders for page in (ROOT / folder).rglob("*.md")]
        self.assertEqual(list(dead_links(manual_in(ROOT) + others)), [])

    @unittest.skipUnless(BUILD.name == "release", "only that build is packaged")
    def test_a_package_has_no_dead_link_and_has_the_python_client(self):
        def succeed(*words, cwd=None):
            subprocess.run(words, check=True, cwd=cwd, stdout=subprocess.DEVNULL, timeout=PATIENCE_S)

        share, site = self.folder / "a prefix/share", self.folder / "site"
        succeed("cmake", "--install", BUILD, "--prefix", share.parent)
        self.assertEqual(list(dead_links(manual_in(share / "doc/kestrel"))), [])

        offline = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation"]
        succeed(sys.executable, "-m", "pip", "install", *offline, "--target", site, share / "kestrel/clients/python")
        succeed(sys.executable, "-c", "from kestrel_client import Client", cwd=site)


if __name__ == "__main__":
    unittest.main()
