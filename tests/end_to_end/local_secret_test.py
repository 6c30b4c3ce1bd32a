"""On loopback, where a proxy's callers look like any other, admin calls and reads of probes need the local secret."""

import os
import subprocess
import unittest

from harness import LOCAL_SECRET, PATIENCE_S, ClusterTest, as_admin, command, get, post, stop, succeed, wait_for

GUARDED = [
    ("kestrel.v1.Kestrel", "SetOverride"),
    ("kestrel.v1.Kestrel", "ListOverrides"),
    ("kestrel.snapshot.pb.Snapshots", "OrderMap"),
    ("kestrel.store.pb.Store", "Salvage"),
    ("kestrel.store.pb.Store", "Read"),
]


class LocalSecret(ClusterTest):
    node_flags = ("--stop-delay", 0.1)

    def node(self, name):
        return next(node for node in self.nodes if node["name"] == name)

    def check_guarded(self, url):
        self.assertEqual(post(url, "ListOverrides", {})[0], 401)
        wait_for("the secret to open it", lambda: post(url, "ListOverrides", {}, headers=as_admin())[0] == 200)

    def test_only_queries_and_pushes_are_open(self):
        for service, method in GUARDED:
            status, reply = post(self.node("ingest-0")["url"], method, {}, service)
            self.assertEqual(status, 401, method)
            self.assertIn("kestrel/secret", reply["message"])
        self.call("Route", {"points": self.middles[:2]})
        self.call("PushProbes", {"probes": []})
        self.assertEqual(LOCAL_SECRET.stat().st_mode & 0o077, 0)

    def test_only_the_same_users_commands_find_it(self):
        succeed("override", "list", "--url", self.url)
        snapshot = self.call("Route", {"points": self.middles[:2]})["snapshot"]["id"]
        succeed("snapshot", "export", snapshot, "--url", self.url, "--map", self.map, "--out", self.folder / "export")
        stranger = {**os.environ, "XDG_STATE_HOME": str(self.folder / "stranger")}
        words = command("override", "list", "--url", self.url)
        done = subprocess.run(words, env=stranger, capture_output=True, text=True, timeout=PATIENCE_S)
        self.assertIn("kestrel/secret", done.stderr)

    def test_a_node_started_again_from_another_environment_has_the_same(self):
        node = self.node("query-3")
        os.kill(node["pid"], 9)
        wait_for("it to die", lambda: get(node["url"] + "/live")[0] == 0)
        self.addCleanup(stop, subprocess.Popen(node["argv"], env={"XDG_STATE_HOME": str(self.folder / "other")}))
        wait_for("it to be ready", lambda: get(node["url"] + "/ready")[0] == 200)
        self.check_guarded(node["url"])

    def test_a_node_started_by_hand_has_the_same(self):
        address = f"127.0.0.1:{self.port + 150}"
        words = ["node", "--role", "traffic", "--name", "new", "--map", self.map, "--data", self.folder / "new"]
        words += ["--listen", address, "--ingest", self.node("ingest-0")["url"], *self.node_flags]
        self.addCleanup(stop, subprocess.Popen(command(*words)))
        wait_for("it to be ready", lambda: get(f"http://{address}/ready")[0] == 200)
        self.check_guarded(f"http://{address}")


if __name__ == "__main__":
    unittest.main()
