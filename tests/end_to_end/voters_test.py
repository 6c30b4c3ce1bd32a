"""Snapshots move on when voters leave or their seats expire, and nodes with no lease do as they were told."""

import itertools
import json
import signal
import tempfile
import time
import unittest
from pathlib import Path

from harness import BROKEN_OFF, KESTREL, free_ports, post, succeed, wait_for
from local_cluster import PORTS_OF_NODE, LocalCluster

SEAT_S = 60


class Voters(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        osm, cls.map = cls.folder / "small.osm.pbf", cls.folder / "small.map"
        succeed("map", "generate", "--segments", 5000, "--metros", 1, "--seed", 5, "--out", osm)
        succeed("map", "build", osm, "--out", cls.map)
        region = json.loads(succeed("map", "info", cls.map, "--json"))["regions"][0]
        cls.middle = {"lon": region["lon"], "lat": region["lat"]}
        cls.ports = itertools.count(free_ports(), PORTS_OF_NODE)

    def bring_up(self, query, stop_delay=0.1, more=(), anchored=()):
        flags = ["--snapshot-period", "1", "--stop-delay", str(stop_delay), *more]
        self.cluster = LocalCluster(Path(KESTREL).parent, self.map, self.folder / self.id(), self.ports, flags)
        self.cluster.anchored_roles = anchored
        self.addCleanup(lambda: self.cluster.stop(list(self.cluster.nodes)))
        self.cluster.bring_up({"ingest": 3, "query": query})
        self.ingest, self.queries = self.cluster.named("ingest"), self.cluster.named("query")
        self.wait_for_switches(self.queries[0])

    def add(self, role):
        name = self.cluster.add(role)
        self.cluster.start([name])
        return name

    def ask(self, name, service, method, body):
        """Nothing if the call fails."""
        headers = {"Authorization": f"Bearer {self.cluster.secret_file.read_text()}"}
        try:
            status, reply = post(self.cluster.nodes[name].url, method, body, f"kestrel.{service}", headers)
        except BROKEN_OFF:
            return {}
        return reply if status == 200 else {}

    def in_service(self, name):
        """0 unless the node is ready, and so holds a lease."""
        nodes = self.ask(name, "cluster.pb.Cluster", "Status", {}).get("nodes", [])
        reports = [node["report"] for node in nodes if node["node"]["name"] == name]
        return int(reports[0].get("inService", 0)) if reports and self.cluster.is_ready(name) else 0

    def wait_for_switches(self, name, **patience):
        seen = {0}
        wait_for("newer snapshots", lambda: seen.add(self.in_service(name)) or len(seen) > 3, **patience)

    def command(self, through, *words):
        return self.cluster.command(*words, "--url", self.cluster.nodes[through].url)

    def fails_to_hand_over(self, new):
        done = self.command(self.ingest[0], "members", "set", "--timeout", 15, "--ingest", self.cluster.urls(new))
        self.assertEqual(done.returncode, 3, done.stdout)
        return done.stderr

    def match(self, name):
        """The status of a call with no floor, its reply, and the seconds that it took."""
        headers = {"Authorization": f"Bearer {self.cluster.secret_file.read_text()}"}
        body, began = {"sources": [self.middle], "targets": [self.middle]}, time.monotonic()
        return *post(self.cluster.nodes[name].url, "Matrix", body, headers=headers), time.monotonic() - began

    def snapshot_on(self, name):
        return self.match(name)[1].get("snapshot", {})


class VotersTest(Voters):
    def test_a_new_node_answers_while_the_seats_of_a_lost_pool_expire_and_then_moves_on(self):
        self.bring_up(query=2, more=["--snapshot-history", "3"])
        # To the others, a frozen process is like one that is dead or cut off.
        self.cluster.send(self.queries, signal.SIGSTOP)
        lost_at = time.monotonic()
        new = self.add("query")
        probe = self.middle | {"driver": "one", "unixMs": int(1000 * time.time())}
        pushed = wait_for("a receipt", lambda: self.ask(new, "v1.Kestrel", "PushProbes", {"probes": [probe]}))
        words = "seats of silent voters expire (query-0, query-1)"
        wait_for("the status to say why it waits", lambda: words in self.command(new, "status").stdout)
        receipt = {"receipt": pushed["receipt"]}
        covering = wait_for("a snapshot", lambda: self.ask(new, "v1.Kestrel", "CheckReceipt", receipt))
        self.assertTrue(covering.get("notInService"))

        wait_for("an answer from it", lambda: int(self.snapshot_on(new).get("id", 0)) >= int(covering["snapshotId"]))
        self.assertLess(time.monotonic() - lost_at, 90)
        seen = int(self.snapshot_on(new)["id"])
        self.cluster.send(self.queries, signal.SIGCONT)
        for name in self.queries:
            self.assertGreaterEqual(int(wait_for("its first answer", lambda: self.snapshot_on(name))["id"]), seen)

    def test_by_default_calls_with_no_floor_are_refused_at_once_when_leases_have_lapsed(self):
        self.bring_up(query=3)
        self.cluster.stop(self.ingest[1:] + self.queries[2:])
        wait_for("the leases to lapse", lambda: not any(map(self.cluster.is_ready, self.queries[:2])))

        def check_refusals(name):
            statuses, replies, times = zip(*(self.match(name) for _ in range(9)))
            self.assertEqual(set(statuses), {503})
            self.assertIn("for lack of a lease", replies[-1]["message"])
            self.assertLess(min(times), 0.05)

        check_refusals(self.ingest[0])
        check_refusals(self.queries[0])
        self.cluster.send(self.queries[1:2] + self.ingest[:1], signal.SIGSTOP)
        check_refusals(self.queries[0])

    def test_they_are_not_held_for_the_switch_that_brings_the_leases_back(self):
        self.bring_up(query=3)
        lost = self.ingest[1:] + self.queries[2:]

        def longest_call():
            self.wait_for_switches(self.queries[2])
            self.cluster.stop(lost)
            wait_for("the leases to lapse", lambda: not any(map(self.cluster.is_ready, self.queries[:2])))
            self.cluster.start(lost)
            calls = []
            wait_for("an answer", lambda: calls.append(self.match(self.queries[0])) or calls[-1][0] == 200)
            return max(seconds for _, _, seconds in calls)

        # A switch takes 1.5 s every time, and a crowded machine stands still only now and then.
        self.assertTrue(any(longest_call() < 1 for _ in range(3)))

    def test_a_node_that_may_answer_without_a_lease_stays_ready_and_marks_its_answers(self):
        self.bring_up(query=2, more=["--without-lease", "answer"])
        last, before = self.queries[0], self.snapshot_on(self.queries[0])
        self.assertNotIn("noLease", before)
        self.cluster.stop(self.ingest + self.queries[1:])
        wait_for("a marked answer", lambda: self.match(last)[1]["snapshot"].get("noLease"))
        time.sleep(1)
        self.assertTrue(self.cluster.is_ready(last))
        self.assertGreaterEqual(int(self.snapshot_on(last)["id"]), int(before["id"]))
        self.cluster.start(self.ingest)
        wait_for("an answer with no mark", lambda: "noLease" not in self.match(last)[1]["snapshot"])

    def test_voters_say_that_they_are_gone_as_they_leave(self):
        def recorded():
            manifest = self.ask(self.ingest[0], "snapshot.pb.Snapshots", "GetSnapshot", {})["manifest"]
            electorate = manifest["electorate"]
            voters = [voter for group in electorate["current"][1:] for voter in group["voters"]]
            return all(voter["life"] in electorate.get("gone", []) for voter in voters)

        self.bring_up(query=2, stop_delay=1000)
        self.cluster.send(self.queries, signal.SIGTERM)
        wait_for("a manifest to record it", recorded)
        self.cluster.send(self.queries, signal.SIGSTOP)
        self.cluster.stop(self.ingest)
        self.cluster.start(self.ingest)
        self.wait_for_switches(self.add("query"), within_s=SEAT_S - 5)

    def test_the_old_members_are_not_needed_once_members_set_has_returned(self):
        self.bring_up(query=1)
        new = [self.add("ingest") for _ in self.ingest]
        self.command(self.ingest[0], "members", "set", "--ingest", self.cluster.urls(new)).check_returncode()
        self.cluster.send(self.ingest, signal.SIGSTOP)
        self.wait_for_switches(self.queries[0])

    def test_members_set_fails_while_the_old_members_are_needed_for_silent_voters(self):
        self.bring_up(query=1)
        new = [self.add("ingest") for _ in self.ingest]
        replace = ["members", "set", "--ingest", self.cluster.urls(new)]
        self.cluster.send(self.queries, signal.SIGSTOP)
        self.assertIn("Keep them running", self.fails_to_hand_over(new))
        self.cluster.send(self.queries, signal.SIGCONT)
        self.command(self.ingest[0], *replace).check_returncode()
        self.cluster.send(self.ingest, signal.SIGSTOP)
        self.wait_for_switches(self.queries[0])

    def test_query_nodes_that_were_all_away_are_found_by_the_new_members(self):
        self.bring_up(query=1)
        new = [self.add("ingest") for _ in self.ingest]
        self.cluster.send(self.queries, signal.SIGSTOP)
        self.assertIn(f"the ingest nodes are now {self.cluster.nodes[new[0]].url}", self.fails_to_hand_over(new))
        self.cluster.stop(self.ingest)
        forget = ["members", "forget", "--json"]
        forgotten = json.loads(self.command(new[0], *forget).stdout)["forgotten"]
        self.assertTrue(forgotten)
        self.assertLessEqual(set(forgotten), set(self.ingest))
        self.cluster.send(self.queries, signal.SIGCONT)
        self.wait_for_switches(self.queries[0])

    def test_any_minority_may_fail_once_members_set_has_added_nodes(self):
        self.bring_up(query=1)
        grown = self.ingest + [self.add("ingest") for _ in range(2)]
        self.command(self.ingest[0], "members", "set", "--ingest", self.cluster.urls(grown)).check_returncode()
        self.cluster.send(self.ingest[1:], signal.SIGSTOP)
        self.wait_for_switches(self.queries[0])

    def test_a_salvage_declares_the_other_ingest_nodes_gone(self):
        self.bring_up(query=1)
        self.cluster.send(self.ingest[1:], signal.SIGSTOP)
        salvage = ["members", "salvage", "--accept-data-loss"]
        wait_for("the salvage", lambda: self.command(self.ingest[0], *salvage).returncode == 0)
        self.wait_for_switches(self.queries[0])

    def test_and_those_that_were_killed_a_moment_ago(self):
        self.bring_up(query=1)
        self.wait_for_switches(self.queries[0])
        self.cluster.send(self.ingest[1:], signal.SIGKILL)
        salvage = ["members", "salvage", "--accept-data-loss"]
        wait_for("the salvage", lambda: self.command(self.ingest[0], *salvage).returncode == 0)
        self.wait_for_switches(self.queries[0])

    def test_the_new_nodes_of_a_failed_change_get_no_vote(self):
        self.bring_up(query=1)
        new = [self.cluster.add("ingest") for _ in range(2)]
        # They answer, but can store nothing, and so never catch up.
        for name in new:
            self.cluster.nodes[name].data.mkdir()
            (self.cluster.nodes[name].data / "store").touch()
        self.cluster.start(new)

        def fails_with_learners():
            grow = ["members", "set", "--timeout", 3, "--ingest", self.cluster.urls(self.ingest + new)]
            self.assertNotEqual(self.command(self.ingest[0], *grow).returncode, 0)
            return "learner" in [member["role"] for member in self.cluster.member_states()]

        wait_for("the learners", fails_with_learners)
        self.wait_for_switches(self.queries[0])
        self.cluster.send(new + self.ingest[2:], signal.SIGSTOP)
        self.wait_for_switches(self.queries[0])


if __name__ == "__main__":
    unittest.main()
