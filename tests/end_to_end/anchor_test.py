"""Ingest nodes with anchors, whose volumes are restored or who are salvaged apart."""

import json
import os
import shutil
import signal
import tempfile
import time
import unittest
from unittest import mock

from harness import command, get, run, wait_for
from ingest_nodes import Nodes

ALL = ("i0", "i1", "i2")


class Anchors(Nodes):
    def flags_of(self, name):
        return ["--anchor", self.folder / "anchors" / name] if name[0] == "i" else []

    def await_status(self, name, words):
        wait_for(f"status to say '{words}'", lambda: words in run("status", "--url", self.url(name)).stdout)

    def nodes_with_a_warning(self):
        nodes = json.loads(run("status", "--url", self.url("i0"), "--json").stdout or "{}").get("nodes", [])
        return {one["node"]["name"] for one in nodes if "anchorWarning" in one.get("report", {})}

    def salvage(self, name):
        self.await_start(name)
        words = ["members", "salvage", "--url", self.url(name), "--accept-data-loss"]
        wait_for("the salvage", lambda: run(*words).returncode == 0)

    def test_a_restored_volume_waits_for_the_peer_though_no_query_node_knows_better(self):
        self.found(ALL, "q0")
        self.await_status("i0", "i0, i1, i2: the anchor may be on the data's disk")
        wait_for("the same in JSON", lambda: self.nodes_with_a_warning() == set(ALL))
        usual = self.trip_ms("q0")
        self.kill("i2", "i1", "q0")
        restore = self.snapshot_volume("i1")
        self.start("i1")
        self.slow_all_roads("i1")
        receipt = {"receipt": self.push("i1")}
        self.kill("i0", "i1")
        restore()
        shutil.rmtree(self.folder / "q0")

        self.start("i1", "i2", "q0")
        self.await_status("i1", "its own is an old copy")
        time.sleep(2)
        for name in ("i1", "i2"):
            self.assertEqual(self.ask(name, "ListOverrides", {}).get("code"), "unavailable")
        self.assertIsNone(self.trip_ms("q0"))
        self.start("i0")
        wait_for("the batch", lambda: self.ask("i1", "CheckReceipt", receipt).get("snapshotId"))
        wait_for("slow roads", lambda: self.trip_ms("q0") not in (usual, None))

        self.kill(*ALL)
        self.start("i1", "i2")
        self.await_snapshot_of_a_new_batch("i1")

    def test_the_only_ingest_node_waits_for_a_salvage_after_a_restore(self):
        self.found(("i0",), "q0")
        usual = self.trip_ms("q0")
        self.kill("i0")
        restore = self.snapshot_volume("i0")
        self.start("i0", ingest=("i0",))
        self.slow_all_roads("i0")
        wait_for("slow roads", lambda: self.trip_ms("q0") not in (usual, None))
        self.kill("i0")
        restore()
        self.start("i0", ingest=("i0",))
        self.await_status("i0", "members salvage")
        self.salvage("i0")
        wait_for("answers without the override", lambda: self.trip_ms("q0") == usual)

    def test_of_two_salvaged_stores_the_one_that_returns_stops(self):
        self.found(ALL, "q0")
        usual = self.trip_ms("q0")
        self.kill("i1", "i2")
        self.salvage("i0")
        self.await_snapshot_of_a_new_batch("i0")
        self.kill("q0")
        self.running["i0"].send_signal(signal.SIGSTOP)
        self.start("i1")
        self.salvage("i1")
        self.slow_all_roads("i1")
        self.running["i0"].send_signal(signal.SIGCONT)

        def confirming():
            return [name for name in ("i0", "i1") if "version" in self.ask(name, "DrawVersion", {})]

        wait_for("a store to stop", lambda: len(confirming()) < 2)
        self.kill("i0")
        self.start("q0")
        # The query node has served the other store, so this one waits for the operator's choice.
        self.await_status("i1", "If two nodes were salvaged")
        self.salvage("i1")
        wait_for("slow roads", lambda: self.trip_ms("q0") not in (usual, None))
        self.start("i0")
        wait_for("i0 to stop", lambda: "is stopped" in self.ask("i0", "DrawVersion", {}).get("message", ""))
        self.await_snapshot_of_a_new_batch("i1")
        self.assertEqual(confirming(), ["i1"])

    def test_a_node_starts_with_a_read_only_anchor_and_still_heeds_it(self):
        self.found(("i0",), "q0")
        self.kill("i0")
        restore = self.snapshot_volume("i0")
        self.start("i0", ingest=("i0",))
        self.slow_all_roads("i0")
        self.kill("i0")

        anchors = self.folder / "anchors"
        sandbox = ["bwrap", "--die-with-parent", "--dev-bind", "/", "/", "--ro-bind", anchors, anchors]
        with mock.patch("ingest_nodes.command", lambda *words: sandbox + command(*words)):
            self.start("i0", ingest=("i0",))
            self.await_status("i0", f"cannot write the anchor {anchors / 'i0'}: Read-only file system")
            self.await_snapshot_of_a_new_batch("i0")
            self.kill("i0")
            wait_for("the node to end", lambda: get(self.url("i0") + "/live")[0] != 200)
            restore()
            self.start("i0", ingest=("i0",))
            self.await_status("i0", "its disk is an old copy")

    def test_no_node_starts_with_an_unfit_anchor(self):
        self.start("i0")
        self.await_start("i0")
        (self.folder / "short").write_text("hello")
        faults = {"n/anchor": "lies in the data folder", "short": "is not an anchor", "short/anchor": "cannot open"}
        faults["anchors/i0"] = "is in use"
        for role in ("ingest", "query"):
            for anchor, words in faults.items():
                place = ["--data", self.folder / "n", "--anchor", self.folder / anchor, "--listen", "127.0.0.1:0"]
                refused = run(
                    "node", "--role", role, "--name", "n", "--map", self.map, "--ingest", self.url("i0"), *place
                )
                self.assertNotEqual(refused.returncode, 0)
                self.assertIn(words, refused.stderr)


class DefaultAnchors(Nodes):
    waived = ()

    def flags_of(self, name):
        return ["--trust-disk"] * (name in self.waived)

    def await_state(self, name, words):
        wait_for(f"status to say '{words}'", lambda: words in run("status", "--url", self.url(name)).stdout)
        self.assertEqual(self.ask(name, "DrawVersion", {}).get("code"), "unavailable")

    def test_two_of_three_go_on_after_a_crash_and_with_a_query_node_or_a_waiver_after_a_power_cut(self):
        self.found(ALL, "q0")
        self.assertNotIn("anchor", run("status", "--url", self.url("i0")).stdout)
        self.anchor_in_memory("i1").unlink()
        wait_for("the anchor to be made again", self.anchor_in_memory("i1").exists)
        self.kill(*ALL, "q0")
        self.start("i0", "i1")
        self.await_snapshot_of_a_new_batch("i1")

        self.start("q0")
        wait_for("answers", lambda: self.trip_ms("q0"))
        self.cut_power("i0", "i1", "q0")
        self.start("i0", "i1")
        self.await_state("i0", "start it once with --trust-disk")
        self.start("q0")
        self.await_snapshot_of_a_new_batch("i1")

        self.cut_power("i0", "i1", "q0")
        self.waived = ALL
        self.start("i0", "i1")
        self.await_snapshot_of_a_new_batch("i1")
        wait_for("the warning", lambda: "--trust-disk is on" in run("status", "--url", self.url("i0")).stdout)

    def test_a_volume_that_is_restored_across_a_reboot_waits_for_the_peer(self):
        self.found(ALL, "q0")
        usual = self.trip_ms("q0")
        self.kill("i2", "i1")
        restore = self.snapshot_volume("i1")
        self.start("i1")
        self.slow_all_roads("i1")
        wait_for("slow roads", lambda: self.trip_ms("q0") not in (usual, None))
        self.cut_power("i0", "i1", "q0")
        restore()
        self.start("i1", "i2", "q0")
        self.await_state("i1", "query nodes have seen later data")
        self.start("i0")
        wait_for("slow roads", lambda: self.trip_ms("q0") not in (usual, None))
        self.assertNotIn("went on from an old copy", run("status", "--url", self.url("i1")).stdout)


class UnsafeDisk(Nodes):
    def test_init_refuses_it_unless_it_is_told(self):
        (self.folder / "i0").symlink_to(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.start("i0", ingest=("i0",))
        self.addCleanup(self.kill, "i0")
        with mock.patch.dict(os.environ):
            del os.environ["KESTREL_ACCEPT_UNSAFE_DISK"]
            init = ("init", "--ingest", self.url("i0"))
            self.assertIn("a power cut can lose confirmed data", run(*init).stderr)
            self.assertIn("Made a new cluster", run(*init, "--accept-unsafe-disk").stdout)
            self.assertIn("nothing was changed", run(*init).stdout)

    def test_members_set_adds_it_only_if_it_is_told(self):
        (self.folder / "i1").symlink_to(self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm")))
        for name in ("i0", "i1"):
            self.start(name, ingest=("i0",))
            self.addCleanup(self.kill, name)
        self.assertIn("Made a new cluster", run("init", "--ingest", self.url("i0")).stdout)
        with mock.patch.dict(os.environ):
            del os.environ["KESTREL_ACCEPT_UNSAFE_DISK"]
            change = ("members", "set", "--url", self.url("i0"), "--ingest", f"{self.url('i0')},{self.url('i1')}")
            self.assertIn("a power cut can lose confirmed data", run(*change).stderr)
            self.assertNotIn(self.url("i1"), run("members", "list", "--url", self.url("i0")).stdout)
            self.assertIn("The ingest nodes are now", run(*change, "--accept-unsafe-disk").stdout)
            self.assertIn("The ingest nodes are now", run(*change).stdout)


if __name__ == "__main__":
    unittest.main()
