"""Beyond loopback, nothing starts that would give drivers' positions away, unless the network is called trusted."""

import os
import subprocess
import unittest

from harness import ClusterTest, command, get, run, stop, wait_for

os.environ.pop("KESTREL_TRUSTED_NETWORK", None)


class Exposure(ClusterTest):
    def setUp(self):
        self.secret = self.folder / "secret"
        self.secret.write_text("sixteen-characters")
        self.exposed = f"0.0.0.0:{self.port + 150}"
        self.node = ["node", "--role", "query", "--name", "new", "--map", self.map, "--data", self.folder / "new"]

    def test_each_refusal_names_the_remedy(self):
        node = [*self.node, "--listen", self.exposed, "--ingest", self.urls[1]]
        tls = ["--tls-cert", self.secret, "--tls-key", self.secret]
        for words, remedy in (
            (node, "--tls-cert"),
            ([*node, *tls], "--query-token-file"),
            ([*self.node, "--ingest", f"http://{self.exposed}"], "use https"),
            (["up", "--map", self.map, "--data", self.folder / "new", "--host", "0.0.0.0"], "--tls-cert"),
        ):
            with self.subTest(words=words):
                done = run(*words, "--secret-file", self.secret)
                self.assertEqual(done.returncode, 2)
                self.assertIn(remedy, done.stderr)
                self.assertIn("--trusted-network", done.stderr)

    def test_a_trusted_network_needs_only_the_secret(self):
        file = self.folder / "node.toml"
        url = f"http://127.0.0.1:{self.port + 150}"
        words = [*self.node, "--config", file, "--listen", self.exposed, "--advertise", url, "--ingest", self.urls[1]]
        for text, cause in (("false", "--tls-cert"), ("'yes'", "expected true or false"), ("true", "needs a secret")):
            file.write_text(f"trusted-network = {text}")
            self.assertIn(cause, run(*words).stderr)

        self.addCleanup(stop, subprocess.Popen(command(*words, "--secret-file", self.secret, "--stop-delay", 0.1)))
        wait_for("the node", lambda: get(f"{url}/live")[0] == 200)

    def test_probes_are_closed_to_the_machines_other_users(self):
        for node in self.nodes:
            if node["role"] == "ingest":
                self.assertEqual(os.stat(f"{node['data']}/store").st_mode & 0o077, 0)


if __name__ == "__main__":
    unittest.main()
