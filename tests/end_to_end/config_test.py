"""Nodes that are set up by file, as the systemd units do it."""

import json
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import KESTREL, ClusterTest, command, get, run, stop, succeed, wait_for


class Config(ClusterTest):
    def write(self, text):
        file = self.folder / "node.toml"
        file.write_text(text)
        return file

    def start(self, argv, **more):
        process = subprocess.Popen(argv, **more)
        self.addCleanup(stop, process)
        return process

    def test_a_node_takes_its_options_from_the_file_and_the_command_line_wins(self):
        ingest = [node["url"] for node in self.nodes if node["role"] == "ingest"]
        name = 'Zürich "1"\\'
        file = self.write(
            f"role = 'query'  # A comment.\nname = '{name}'\nmap = '{self.map}'\ndata = '{self.folder}/new'\n"
            f"listen = '127.0.0.1:1'\ningest = {ingest}\nthreads = 3\nstop-delay = 0.5\nprobe-disk = '3GB'\n"
        )
        address = f"127.0.0.1:{self.port + 150}"
        node = self.start(command("node", "--config", file, "--listen", address), stderr=subprocess.PIPE)
        wait_for("the node", lambda: get(f"http://{address}/ready")[0] == 200)
        metrics = get(f"http://{address}/metrics")[1]
        self.assertIn("kestrel_threads 3\n", metrics)
        self.assertIn('name="Zürich \\"1\\"\\\\"', metrics)
        node.terminate()
        log = node.communicate()[1].decode()
        self.assertEqual(node.returncode, 0)
        self.assertIn(f"{name} is stopping", [json.loads(line)["message"] for line in log.splitlines()])

    def test_mistakes_are_named(self):
        for name, text, cause in (
            ("node", "role = 'query'\nthraeds = 2", "node.toml, line 2: unknown key 'thraeds'"),
            ("node", "[node]\nthreads = 2", "unknown key 'node'"),
            ("node", "config = 'other.toml'", "unknown key 'config'"),
            ("node", "role = query", "node.toml, line 1"),
            ("node", "role = 'queery'", "--role: queery"),
            ("node", "threads = 0", "--threads"),
            ("node", "threads = true", "line 1: expected a string"),
            ("node", "role = 'query'", "--name is required"),
        ):
            with self.subTest(text=text):
                done = run(name, "--config", self.write(text))
                self.assertEqual(done.returncode, 2)
                self.assertIn(cause, done.stderr)

    def test_a_lone_ingest_node_waits_for_its_init(self):
        secret = self.folder / "secret"
        secret.write_text("a-secret-of-the-lone-node")
        url = f"http://127.0.0.1:{self.port + 160}"
        file = self.write(
            f"role = 'ingest'\nname = 'lone'\nmap = '{self.map}'\ndata = '{self.folder}/lone'\n"
            f"listen = '{url[7:]}'\ningest = ['{url}']\nsecret-file = '{secret}'\n"
        )
        self.start(command("node", "--config", file))
        wait_for("the reason", lambda: "init" in get(f"{url}/ready")[1])
        self.assertEqual(get(f"{url}/ready")[0], 503)
        succeed("init", "--ingest", url, "--secret-file", secret)
        wait_for("the store", lambda: get(f"{url}/ready")[0] == 200)


def system_calls_in(names):
    """Expands systemd's groups."""
    calls = {name for name in names if not name.startswith("@")}
    for group in set(names) - calls:
        listing = subprocess.check_output(["systemd-analyze", "syscall-filter", group], text=True)
        calls |= system_calls_in(re.findall(r"^ +([@\w-]+)$", listing, re.M))
    return calls


class Units(unittest.TestCase):
    @unittest.skipUnless(shutil.which("systemd-analyze"), "there is no systemd here")
    def test_systemd_finds_no_fault(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for unit in (Path(__file__).parents[2] / "deploy/systemd").iterdir():
            copy = folder / unit.name.replace("@", "@query")
            copy.write_text(unit.read_text().replace("ExecStart=kestrel", f"ExecStart={KESTREL}"))
            done = subprocess.run(["systemd-analyze", "verify", copy], capture_output=True, text=True)
            self.assertEqual(done.returncode, 0, done.stderr)
            self.assertNotIn("kestrel", done.stderr)

    @unittest.skipUnless(shutil.which("systemd-analyze"), "there is no systemd here")
    def test_the_filter_allows_what_a_node_calls(self):
        root = Path(__file__).parents[2]
        # The linker's list covers the rare paths too, which a running node would not show.
        imports = subprocess.check_output(["nm", "--dynamic", "--undefined-only", KESTREL], text=True)
        names = set(re.findall(r" (\w+?)(?:64)?(?:@.*)?$", imports, re.M))
        for source in (root / "src").rglob("*.cc"):
            names |= set(re.findall(r"\bSYS_(\w+)", source.read_text()))
        # These are system calls only on old architectures.
        called = (names & system_calls_in(["@known"])) - {"execv", "gethostname", "getpagesize", "syscall"}
        self.assertIn("sched_setattr", called)
        unit = (root / "deploy/systemd/kestrel@.service").read_text()
        allowed = system_calls_in(" ".join(re.findall(r"^SystemCallFilter=(.*)$", unit, re.M)).split())
        self.assertEqual(called - allowed, set())


if __name__ == "__main__":
    unittest.main()
