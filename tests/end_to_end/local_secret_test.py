"""On loopback, where a proxy's callers look like any other, admin calls and reads of probes need the local secret."""

import contextlib
import os
import socket
import subprocess
import time
import unittest

from harness import LOCAL_SECRET, PATIENCE_S, ClusterTest, as_admin, command, get, post, stop, succeed, wait_for

GUARDED = [
    ("kestrel.v1.Kestrel", "SetOverride"),
    ("kestrel.v1.Kestrel", "ListOverrides"),
    ("kestrel.snapshot.pb.Snapshots", "OrderMap"),
    ("kestrel.store.pb.Store", "Salvage"),
    ("kestrel.store.pb.Store", "Read"),
]
NOBODY = 65534


@contextlib.contextmanager
def acting_as(user):
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)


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

    def test_init_may_start_before_a_users_first_node(self):
        address = f"127.0.0.1:{self.port + 151}"
        newcomer = {**os.environ, "XDG_STATE_HOME": str(self.folder / "newcomer")}
        init = subprocess.Popen(command("init", "--ingest", f"http://{address}", "--timeout", PATIENCE_S), env=newcomer)
        self.addCleanup(stop, init)
        time.sleep(1)
        words = ["node", "--role", "ingest", "--name", "first", "--map", self.map, "--data", self.folder / "first"]
        words += ["--listen", address, "--ingest", f"http://{address}", *self.node_flags]
        self.addCleanup(stop, subprocess.Popen(command(*words), env=newcomer))
        self.assertEqual(init.wait(PATIENCE_S), 0)


@unittest.skipUnless(os.geteuid() == 0, "only root can listen as another user")
class AnotherUsersPort(unittest.TestCase):
    def request_to(self, user, host="127.0.0.1", accept_after_s=0.0):
        """The head of the first request that a command sends to a listener of that user."""
        LOCAL_SECRET.parent.mkdir(exist_ok=True)
        if not LOCAL_SECRET.exists():
            LOCAL_SECRET.touch(0o600)
            LOCAL_SECRET.write_text("0123456789abcdef" * 2)
        with acting_as(user):
            listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        listener.settimeout(PATIENCE_S)
        words = command("override", "list", "--url", f"http://{host}:{listener.getsockname()[1]}")
        self.addCleanup(stop, subprocess.Popen(words, stderr=subprocess.DEVNULL))
        time.sleep(accept_after_s)
        with acting_as(user):
            connection = self.enterContext(listener.accept()[0])
        return connection.recv(65536).decode()

    def test_it_gets_the_call_without_the_secret(self):
        for options in ({}, {"host": "localhost"}, {"accept_after_s": 1}):
            self.assertIn("Authorization: Bearer ", self.request_to(0, **options))
            request = self.request_to(NOBODY, **options)
            self.assertIn("ListOverrides HTTP/1.1\r\n", request)
            self.assertNotIn(LOCAL_SECRET.read_text().strip(), request)


if __name__ == "__main__":
    unittest.main()
