"""Runs commands in the image's unpacked files, each container with its own address, behind a DNS server."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from harness import KESTREL, PATIENCE_S, wait_for

ROOT = Path(__file__).resolve().parents[2]
IMAGE = ROOT / "dist/kestrel-image.tar"
TOOLS = ROOT / "build/conda/bin"
HOST = "10.1.0.1"


def main():
    """Runs the tests on a network of their own. Whatever they start ends with them."""
    if os.getpid() != 1:
        unshare = ["unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*unshare, sys.executable, "-B", *sys.argv])
    output_of("ip", "link", "set", "lo", "up")
    output_of("ip", "address", "add", f"{HOST}/24", "dev", "lo")
    unittest.main()


def output_of(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, f"{words}:\n{done.stdout}\n{done.stderr}"
    return done.stdout


@unittest.skipUnless(TOOLS.exists() and Path(KESTREL).parent.name == "release", "needs micromamba and a release build")
class ToolTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))

    def tearDown(self):
        for log in self.folder.glob("*.log"):
            print(log.name, *log.read_text().splitlines()[-8:], sep="\n  ")

    def start(self, name, *words):
        with open(self.folder / f"{name}.log", "a") as log:
            process = subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process


class ContainerTest(ToolTest):
    def setUp(self):
        super().setUp()
        self.assertGreater(IMAGE.stat().st_mtime, Path(KESTREL).stat().st_mtime, "run scripts/image first")
        layout = f"{self.folder}/layout:kestrel"
        output_of("skopeo", "copy", "--insecure-policy", f"docker-archive:{IMAGE}", f"oci:{layout}")
        output_of("umoci", "raw", "unpack", "--rootless", "--image", layout, self.folder / "root")
        self.image = json.loads(output_of("skopeo", "inspect", "--config", f"oci:{layout}"))["config"]
        self.names = set()
        (self.folder / "hosts").touch()
        (self.folder / "root/etc/resolv.conf").write_text(f"nameserver {HOST}\nsearch cluster.local\n")
        alone = ["--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts", "--local=/cluster.local/"]
        self.dns = self.start("dns", "dnsmasq", *alone, f"--addn-hosts={self.folder}/hosts")
        wait_for("DNS", lambda: "read " in (self.folder / "dns.log").read_text())

    def publish_names(self):
        lines = [f"{address} {name}.cluster.local\n" for name, address in self.names]
        (self.folder / "hosts").write_text("".join(lines))
        self.dns.send_signal(signal.SIGHUP)

    def start_container(self, name, entrypoint, arguments, mounts, env={}):
        """Only the mounts can be written."""
        user, group = self.image["User"].split(":")
        words = ["bwrap", "--die-with-parent", "--unshare-user", "--uid", user, "--gid", group, "--clearenv"]
        words += ["--ro-bind", self.folder / "root", "/", "--proc", "/proc", "--dev", "/dev"]
        for path, folder in mounts.items():
            words += ["--bind", folder, path]
        for setting in [*(line.split("=", 1) for line in self.image["Env"]), *env.items()]:
            words += ["--setenv", *setting]
        words += ["--chdir", self.image["WorkingDir"], *(entrypoint or self.image["Entrypoint"]), *arguments]
        return self.start(name, *words)
