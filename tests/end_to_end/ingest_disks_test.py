"""Ingest nodes whose disks go back in time, that are replaced, or whose addresses pass to another cluster."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
import unittest

from harness import as_admin, command, get, post, run, succeed, wait_for
from ingest_nodes import Nodes, UnguardedNodes
from known_bug import expect_known_bug

PACKED_FIX_BYTES = 16


class Disks(UnguardedNodes):
    def stored(self, name):
        found = b""
        for file in (self.folder / name / "store").rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                found += file.read_bytes()
        return found

    def store_a_covered_fix(self, name):
        """Returns its packed form, which is known by being stored many times in a row."""
        self.await_snapshot_of_a_new_batch(name)
        self.await_snapshot_of_a_new_batch(name)
        runs = (match[1] for match in re.finditer(rb"(?s)(.{%d})\1{45}" % PACKED_FIX_BYTES, self.stored(name)))
        return 2 * next(run for run in runs if len(set(run)) > 4)

    def trip_ms_if_all_slow(self):
        """A region whose owner has just changed may get the override a snapshot after the others."""
        route = self.ask("q0", "Route", {"points": self.points})
        return "durationMs" in route and route["distanceM"] / route["durationMs"] * 3600 <= 3.01 and route["durationMs"]

    def lose_an_override(self, query_node_too=False):
        """Leaves i1 and i2 running, and stopped. Returns a trip's time without the override, and with it."""
        self.found(("i0", "i1", "i2"), "q0")
        usual = self.trip_ms("q0")
        self.kill("i2", "i1")
        restore = self.snapshot_volume("i1")
        self.start("i1")
        self.slow_all_roads("i1")
        slow = wait_for("slow roads", self.trip_ms_if_all_slow)
        self.await_snapshot_of_a_new_batch("i0")
        self.forgotten = {"receipt": self.push("i1")}
        self.kill("i0", "i1", *["q0"] * query_node_too)

        restore()
        self.start("i1", "i2", *["q0"] * query_node_too)
        self.await_stop("i1")
        self.assertEqual(self.ask("i1", "CheckReceipt", self.forgotten).get("code"), "unavailable")
        self.assertIn(self.trip_ms("q0"), (slow, None))
        return usual, slow

    def await_stop(self, name):
        report = f"{name}: the store is stopped, as it has lost confirmed data"
        wait_for("the stop", lambda: report in run("status", "--url", self.url(name)).stdout)
        self.assertIn("kestrel_store_stopped 1\n", get(self.url(name) + "/metrics")[1])
        self.assertIn("members salvage", self.ask(name, "ListOverrides", {})["message"])

    def test_a_store_that_lacks_served_snapshots_stops_until_the_third_node_is_back(self):
        _, slow = self.lose_an_override()
        self.await_stop("i2")
        for words in ["snapshot", "export", "newest"], ["speeds", "export"]:
            refused = run(*words, "--url", self.url("i1"), "--out", self.folder / words[0])
            self.assertNotEqual(refused.returncode, 0)
            self.assertIn("there may be a newer snapshot", refused.stderr)
        self.start("i0")
        wait_for("the report", lambda: "old copy of its disk" in run("status", "--url", self.url("i1")).stdout)
        wait_for("the override", lambda: self.ask("i1", "ListOverrides", {}).get("overrides"))
        self.await_snapshot_of_a_new_batch("i0")
        self.assertEqual(wait_for("an answer", lambda: self.trip_ms("q0")), slow)
        wait_for("the forgotten batch", lambda: self.ask("i1", "CheckReceipt", self.forgotten).get("snapshotId"))

    def test_it_stops_though_the_query_node_was_down_too(self):
        _, slow = self.lose_an_override(query_node_too=True)
        self.start("i0")
        self.assertEqual(wait_for("an answer", lambda: self.trip_ms("q0")), slow)

    def return_with(self, folder):
        """A query node with that old folder comes to answer, and the store goes on."""
        shutil.copytree(folder, self.folder / "q1", dirs_exist_ok=True)
        self.start("q1")
        wait_for("answers", lambda: self.trip_ms("q1"))
        self.await_snapshot_of_a_new_batch("i1")
        self.kill("q1")

    def test_a_query_nodes_old_folder_stops_no_store_after_a_salvage_or_a_restore(self):
        self.lose_an_override(query_node_too=True)
        old = shutil.copytree(self.folder / "q0", self.folder / "old", ignore=shutil.ignore_patterns("maps", ".*"))
        succeed("members", "salvage", "--url", self.url("i1"), "--accept-data-loss")
        self.await_snapshot_of_a_new_batch("i1")
        self.return_with(old)

        succeed("backup", "--out", self.folder / "saved", "--url", self.url("i1"))
        for origin in (["--from", self.folder / "saved"], []):
            self.kill(*self.running)
            for name in ("i0", "i1", "i2"):
                shutil.rmtree(self.folder / name)
            self.start("i0", "i1", "i2")
            succeed("init", "--ingest", self.urls("i0", "i1", "i2"), *origin)
            self.kill("i2")
            self.start("i2")
            self.return_with(self.folder / "q0")

    def test_a_query_node_keeps_the_last_change_of_each_ingest_node_across_a_restart(self):
        self.found(("i0", "i1", "i2"), "q0")
        notes = self.folder / "q0/last-order"
        for count, name in enumerate(("i0", "i1", "i2"), 1):
            self.kill("q0")
            self.start("q0")
            wait_for("answers", lambda: self.trip_ms("q0"))
            for _ in range(2):
                self.slow_all_roads(name)
            wait_for("the note", lambda n=count: notes.exists() and len(notes.read_text().splitlines()) == n)

    def test_a_stopped_store_goes_on_with_its_members_once_the_loss_is_accepted(self):
        usual, _ = self.lose_an_override()
        done = succeed("members", "salvage", "--url", self.url("i1"), "--accept-data-loss", "--json")
        self.assertCountEqual(json.loads(done)["ingest"], map(self.url, ("i0", "i1", "i2")))
        self.await_snapshot_of_a_new_batch("i2")

        def is_lost():
            reply = self.ask("i2", "CheckReceipt", self.forgotten)
            self.assertNotIn("snapshotId", reply)
            return reply.get("code") == "data_loss"

        wait_for("the loss", is_lost)
        wait_for("answers without the override", lambda: self.trip_ms("q0") == usual)

    def test_a_backup_of_the_only_ingest_node_stops_until_the_loss_is_accepted(self):
        self.found(("i0",), "q0")
        usual = self.trip_ms("q0")
        self.kill("i0")
        backup = shutil.copytree(self.folder / "i0", self.folder / "backup")
        self.start("i0", ingest=("i0",))
        self.slow_all_roads("i0")
        wait_for("slow roads", lambda: self.trip_ms("q0") not in (usual, None))
        self.kill("i0")
        shutil.rmtree(self.folder / "i0")
        backup.rename(self.folder / "i0")
        self.start("i0", ingest=("i0",))
        self.await_stop("i0")
        succeed("members", "salvage", "--url", self.url("i0"), "--accept-data-loss")
        wait_for("answers without the override", lambda: self.trip_ms("q0") == usual)

    def served_id(self):
        return int(
            wait_for("an answer", lambda: self.ask("q0", "Route", {"points": self.points}).get("snapshot"))["id"]
        )

    def lose_ids_far_ahead(self):
        """Stops all nodes and deletes i0's folder. Returns the last id, which is 51 minutes ahead of both backups."""
        self.found(("i0",), "q0")
        succeed("backup", "--out", self.folder / "saved", "--url", self.url("i0"))
        # Each start from a copy skips 17 minutes.
        for old in ("backup", "second", "third"):
            self.kill("i0", "q0")
            shutil.copytree((self.folder / "i0").rename(self.folder / old), self.folder / "i0")
            self.start("i0", "q0", ingest=("i0",))
            self.await_snapshot_of_a_new_batch("i0")
        last = self.served_id()
        note = self.folder / "q0/last-snapshot"
        noted = note.read_bytes()
        wait_for("q0 to note a later id", lambda: note.read_bytes() != noted)
        self.kill("i0", "q0")
        shutil.rmtree(self.folder / "i0")
        return last

    def test_a_query_nodes_folder_keeps_ids_rising_after_a_restore_of_all_ingest_folders(self):
        last = self.lose_ids_far_ahead()
        shutil.copytree(self.folder / "backup", self.folder / "i0")
        self.start("i0", "q0", ingest=("i0",))
        self.await_stop("i0")
        succeed("members", "salvage", "--url", self.url("i0"), "--accept-data-loss")
        self.assertGreater(self.served_id(), last)

    def test_and_after_a_restore_of_a_backup(self):
        last = self.lose_ids_far_ahead()
        self.start("i0", "q0", ingest=("i0",))
        succeed("init", "--ingest", self.url("i0"), "--from", self.folder / "saved")
        self.assertGreater(self.served_id(), last)

    def test_a_position_leaves_the_files_of_a_node_that_waits_for_its_peers(self):
        self.found(("i0", "i1", "i2"), "q0")
        fix = self.store_a_covered_fix("i0")
        self.kill("i0", "i1", "i2")
        self.start("i0")
        self.await_start("i0")
        wait_for("the position to go", lambda: fix not in self.stored("i0"))

    def set_aside_a_table(self, *lost):
        """Leaves only i0 running, and returns a covered fix that its table holds."""
        self.found(("i0", "i1", "i2"), "q0")
        fix = self.store_a_covered_fix("i0")
        self.kill("i0", "i1", "i2")
        for file in [file for pattern in lost for file in (self.folder / "i0/store/table").glob(pattern)]:
            file.unlink()
        self.was_held = fix in self.stored("i0")
        self.start("i0")
        wait_for("the table to be set aside", (self.folder / "i0/store/set-aside").exists)
        return fix

    def test_a_position_leaves_a_table_that_is_set_aside_while_no_peer_runs(self):
        fix = self.set_aside_a_table("MANIFEST*")
        promised = time.monotonic() + 60
        wait_for("a minute at most", lambda: fix not in self.stored("i0") or time.monotonic() > promised)
        self.assertFalse(fix in self.stored("i0"))

    def test_a_position_leaves_a_table_that_has_lost_its_note_while_no_peer_runs(self):
        fix = self.set_aside_a_table("MANIFEST*", "NOTE")
        if not self.was_held:
            self.skipTest("the node purged the position just before it was killed")
        time.sleep(16)  # A node sifts every 5 s.
        expect_known_bug("service-positions-stay-without-majority", fix not in self.stored("i0"))

    def test_a_peer_says_what_may_go_if_the_table_has_lost_its_own_note_too(self):
        fix = self.set_aside_a_table("MANIFEST*", "NOTE")
        self.start("i2")
        wait_for("the position to go", lambda: fix not in self.stored("i0"))


class YoungCopy(UnguardedNodes):
    snapshot_period = 5

    def test_one_that_lacks_only_an_override_which_no_snapshot_had_stops_the_store(self):
        self.found(("i0", "i1", "i2"), "q0")
        usual = self.trip_ms("q0")
        self.kill("i2")
        self.await_snapshot_of_a_new_batch("i0")
        self.running["i1"].send_signal(signal.SIGSTOP)
        os.waitpid(self.running["i1"].pid, os.WUNTRACED)
        copy = shutil.copytree(self.folder / "i1/store", self.folder / "copy")
        self.running["i1"].send_signal(signal.SIGCONT)
        self.slow_all_roads("i0")
        self.kill("i0", "i1")
        wait_for("q0's note, if its disk is slow", (self.folder / "q0/last-order").exists)
        self.kill("q0")

        shutil.copytree(copy, self.folder / "i1/store", dirs_exist_ok=True)
        self.start("i1", "i2", "q0")
        # With a checkpoint since the copy, i1 distrusts its files.
        wait_for("a stop", lambda: re.search("is stopped|sound disks", run("status", "--url", self.url("i1")).stdout))
        self.assertEqual(self.ask("i1", "ListOverrides", {}).get("code"), "unavailable")
        self.start("i0")
        wait_for("slow roads", lambda: self.trip_ms("q0") not in (usual, None))


class Restart(Nodes):
    def test_a_node_takes_overrides_as_soon_as_it_is_ready(self):
        self.found(("i0",), "q0")
        self.kill("i0")
        self.start("i0", ingest=("i0",))
        wait_for("i0 to be ready", lambda: get(self.url("i0") + "/ready")[0] == 200)
        self.assertIn("version", self.ask("i0", "DrawVersion", {}))


class TwoClusters(Nodes):
    def test_an_address_that_passes_to_another_cluster_links_them_in_no_way(self):
        self.found(("i0", "i1", "i2"), "q0")
        usual = self.trip_ms("q0")
        self.slow_all_roads("i0")
        slow = wait_for("slow roads", lambda: (ms := self.trip_ms("q0")) != usual and ms)
        succeed("members", "set", "--url", self.url("i0"), "--ingest", self.urls("i0", "i1"))
        self.kill("i2")
        shutil.rmtree(self.folder / "i2")

        self.found(("i2",), "q1")
        for _ in range(3):
            self.await_snapshot_of_a_new_batch("i0")
            self.await_snapshot_of_a_new_batch("i2")
            self.assertEqual([wait_for("an answer", lambda q=q: self.trip_ms(q)) for q in ("q0", "q1")], [slow, usual])
        for ingest, names in (("i0", {"i0", "i1", "q0"}), ("i2", {"i2", "q1"})):
            status = json.loads(run("status", "--url", self.url(ingest), "--json").stdout)
            self.assertLessEqual({node["node"]["name"] for node in status["nodes"]} - {"i2"}, names)

    def test_a_backup_is_not_replaced_by_that_of_a_cluster_which_has_taken_one_of_its_urls(self):
        self.found(("i0",), "q0")
        self.slow_all_roads("i0")
        backup = ("backup", "--out", self.folder / "backup", "--url", self.urls("i1", "i0"))
        succeed(*backup)
        saved = (self.folder / "backup/state").read_bytes()
        self.found(("i1",), "q1")
        self.assertIn("are in different clusters", run(*backup).stderr)
        self.assertEqual((self.folder / "backup/state").read_bytes(), saved)

    def test_a_command_waits_for_a_slow_url_before_it_takes_the_cluster_of_a_later_one(self):
        self.found(("i0",), "q0")
        self.slow_all_roads("i0")
        self.found(("i1",), "q1")
        self.running["i0"].send_signal(signal.SIGSTOP)
        words = command("backup", "--json", "--out", self.folder / "backup", "--url", self.urls("i0", "i1"))
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as backup:
            time.sleep(2)
            self.running["i0"].send_signal(signal.SIGCONT)
            self.assertRegex(backup.communicate()[0], 'are in different clusters|"overrides":1')

    def test_a_new_archive_passes_over_a_frozen_url_only_for_that_urls_own_cluster(self):
        self.found(("i0",), "q0")
        self.found(("i1",), "q1")
        self.running["q0"].send_signal(signal.SIGSTOP)
        archive = self.folder / "archive"
        words = ("snapshot", "archive", "--once", "--out", archive, "--url")
        self.assertIn("may be in another cluster", run(*words, self.urls("q0", "i1")).stderr)
        self.assertFalse(any(archive.glob("*/*.speeds")))
        succeed(*words, self.urls("q0", "i0"))
        self.assertTrue(any(archive.glob("*/*.speeds")))

    def test_an_archive_keeps_to_its_cluster_until_another_has_all_of_its_urls(self):
        archive, log = self.folder / "archive", self.folder / "archive.log"
        words = ("snapshot", "archive", "--out", archive, "--url")

        def await_archived(query):
            answer = wait_for("an answer", lambda: self.ask(query, "Route", {"points": self.points}).get("snapshot"))
            wait_for("the archive", lambda: any(archive.glob(f"*/{answer['id']}.speeds")))

        self.found(("i0",), "q0")
        with log.open("w") as out:
            self.running["archiver"] = subprocess.Popen(command(*words, self.urls("i0", "i1")), stderr=out)
        await_archived("q0")
        self.found(("i1",), "q1")
        self.kill("i0")
        wait_for("the refusal", lambda: "is in another" in log.read_text())
        self.start("i0", ingest=("i0",))
        self.await_snapshot_of_a_new_batch("i0")
        await_archived("q0")

        self.kill("archiver", "i0")
        self.assertIn("is in another", run(*words, self.urls("i0", "i1"), "--once").stderr)
        self.running["archiver"] = subprocess.Popen(command(*words, self.url("i1")))
        await_archived("q1")


class OldMaps(Nodes):
    def switch_twice(self):
        """Returns the first map's id."""
        self.found(("i0",), "q0")
        first = json.loads(succeed("map", "info", self.map, "--json"))["id"]
        for size in (1500, 1000):
            self.map = self.folder / f"{size}.map"
            succeed("map", "build", self.folder / "a.osm.pbf", "--out", self.map, "--region-segments", size)
            succeed("map", "stage", self.map, "--url", self.url("i0"))
            succeed("map", "switch", "--url", self.url("i0"))
        return first

    def test_a_change_of_members_waits_for_the_maps_of_old_snapshots(self):
        first = self.switch_twice()
        self.start("i1", ingest=("i0", "i1"))
        self.await_start("i1")
        # A folder in its place holds up this one download, as a large map's size would.
        copy = self.folder / f"i1/maps/{first}.map"
        (copy / "obstacle").mkdir(parents=True)
        change = ("members", "set", "--url", self.url("i0"), "--ingest", self.urls("i0", "i1"))

        def is_held_up():
            attempt = run(*change, "--timeout", 3)
            self.assertNotEqual(attempt.returncode, 0)
            return f"lacks map {first}" in attempt.stderr

        wait_for("the change to wait for the map", is_held_up)
        shutil.rmtree(copy)
        succeed(*change)
        self.assertTrue(copy.is_file())

    def test_a_staged_map_that_no_node_has_does_not_hold_them_up(self):
        first = self.switch_twice()
        lost = self.folder / "lost.map"
        succeed("map", "build", self.folder / "a.osm.pbf", "--out", lost, "--region-segments", 500)
        succeed("map", "stage", lost, "--url", self.url("i0"))
        self.kill("i0", "q0")
        for copy in self.folder.glob(f"*/maps/{json.loads(succeed('map', 'info', lost, '--json'))['id']}.map"):
            copy.unlink()
        self.start("i0", "i1", "q0", ingest=("i0", "i1"))
        self.await_start("i1")
        succeed("members", "set", "--url", self.url("i0"), "--ingest", self.urls("i0", "i1"), "--timeout", 40)
        self.assertTrue((self.folder / f"i1/maps/{first}.map").is_file())

    def test_but_not_for_a_map_that_no_node_has(self):
        first = self.switch_twice()
        self.kill("i0")
        (self.folder / f"i0/maps/{first}.map").unlink()
        self.start("i0", "i1", ingest=("i0", "i1"))
        self.await_start("i1")
        succeed("members", "set", "--url", self.url("i0"), "--ingest", self.urls("i0", "i1"))
        self.assertFalse((self.folder / f"i1/maps/{first}.map").exists())


class Export(Nodes):
    def test_a_node_without_a_majority_does_not_call_its_last_snapshot_the_newest(self):
        self.found(("i0", "i1", "i2"), "q0")
        self.await_snapshot_of_a_new_batch("i0")
        export = ("--url", self.url("i0"), "--map", self.map, "--out", self.folder / "csv")
        succeed("snapshot", "export", "newest", *export)
        self.kill("i1", "i2")
        refused = run("snapshot", "export", "newest", *export)
        self.assertNotEqual(refused.returncode, 0)
        succeed("snapshot", "export", re.search(r"export (\d+)", refused.stderr)[1], *export)


class Drains(Nodes):
    def drain_and_cut_power(self):
        self.start("q1")
        wait_for("the drain", lambda: run("drain", "q1", "--url", self.url("i0")).returncode == 0)
        self.await_snapshot_of_a_new_batch("i0")
        wait_for("q1 to hear of it", (self.folder / "q1/drained").exists)
        self.kill(*self.running)

    def holders(self, name):
        nodes = json.loads(run("status", "--json", "--url", self.url(name)).stdout or "{}").get("nodes", [])
        return {one["node"]["name"]: ("regions" in one, "draining" in one["node"]) for one in nodes}

    def test_one_holds_after_a_power_cut_before_a_majority_is_back(self):
        self.found(("i0", "i1", "i2"), "q0")
        self.drain_and_cut_power()
        (self.folder / "q1/drained").unlink()
        self.start("i0", "q0", "q1")
        wanted = {"i0": (False, False), "q0": (True, False), "q1": (False, True)}
        wait_for("q0 alone to hold the regions", lambda: self.holders("i0") == wanted)

    def test_also_if_the_first_disk_to_return_has_missed_it(self):
        self.found(("i0", "i1", "i2"), "q0")
        self.kill("i2")
        self.drain_and_cut_power()
        self.start("i2", "q1")
        wait_for("a plan for q1", lambda: any(self.holders("i2").get("q1", ())))
        self.assertEqual(self.holders("i2")["q1"], (False, True))

    def test_a_nodes_own_mark_gives_way_to_the_snapshots(self):
        self.found(("i0", "i1", "i2"), "q0")
        self.drain_and_cut_power()
        shutil.rmtree(self.folder / "i0")
        self.found(("i0",), "q1")
        wait_for("the mark to go", lambda: not (self.folder / "q1/drained").exists())


class Replacement(Nodes):
    snapshot_period = 8

    def test_a_change_that_is_overtaken_while_it_waits_for_the_leases_says_so(self):
        self.found(("i0",), "q0")
        self.start("i1", "i2", ingest=("i0", "i1", "i2"))
        self.await_snapshot_of_a_new_batch("i0")
        self.running["q0"].send_signal(signal.SIGSTOP)

        def change_to(name):
            self.await_start(name)
            words = command("members", "set", "--url", self.urls("i0", "i1"), "--ingest", self.url(name))
            process = self.enterContext(subprocess.Popen(words, stderr=subprocess.PIPE, text=True))
            self.addCleanup(process.kill)
            return process

        first = change_to("i1")
        only_i1 = [self.url("i1"), "voter", "serving"]
        wait_for("the change", lambda: run("members", "list", "--url", self.url("i1")).stdout.split() == only_i1)
        change_to("i2")
        self.assertIn("another change", first.communicate(timeout=120)[1])

    def test_snapshots_go_on_though_the_old_node_stops_at_once(self):
        self.found(("i0",), "q0")
        self.start("i1", ingest=("i0", "i1"))
        self.await_start("i1")
        # This makes the blank node ask who the members are, and the change then falls between two snapshots.
        self.await_snapshot_of_a_new_batch("i0")
        post(self.url("i1"), "ListSnapshots", {}, "kestrel.snapshot.pb.Snapshots", as_admin())
        succeed("members", "set", "--url", self.url("i0"), "--ingest", self.url("i1"))
        self.kill("i0")
        self.await_snapshot_of_a_new_batch("i1")


if __name__ == "__main__":
    unittest.main()
