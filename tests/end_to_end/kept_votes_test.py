"""A node keeps its vote across a restart only where a restored disk cannot take a promise back."""

import contextlib
import signal
import time
import unittest

from harness import wait_for
from voters_test import Voters


class KeptVotes(Voters):
    @contextlib.contextmanager
    def cut(self, some, others):
        links = frozenset(pair for a in some for b in others for pair in [(a, b), (b, a)])
        self.cluster.links.cut(links)
        try:
            yield
        finally:
            self.cluster.links.mend(links)

    def served(self, name):
        """0 if the call fails."""
        reply = self.ask(name, "v1.Kestrel", "Matrix", {"sources": [self.middle], "targets": [self.middle]})
        return int(reply.get("snapshot", {}).get("id", 0))

    def lives(self):
        manifest = self.ask(self.ingest[0], "snapshot.pb.Snapshots", "GetSnapshot", {}).get("manifest", {})
        groups = manifest.get("electorate", {}).get("current", [])
        return {voter["name"]: voter.get("life") for group in groups for voter in group["voters"]}

    def voters_that_outlast_a_crash(self, **settings):
        self.bring_up(query=1, **settings)
        before = self.lives()
        self.cluster.stop(self.cluster.everyone())
        self.cluster.start(self.cluster.everyone())
        self.wait_for_switches(self.queries[0])
        return {name for name, life in wait_for("the voters", self.lives).items() if life == before[name]}

    def test_a_query_node_needs_an_anchor(self):
        self.assertEqual(self.voters_that_outlast_a_crash(), set(self.ingest))

    def test_with_one_it_keeps_its_vote(self):
        kept = self.voters_that_outlast_a_crash(anchored=("ingest", "query"))
        self.assertEqual(kept, {*self.ingest, *self.queries})

    def test_no_node_does_if_anchors_may_be_restored(self):
        kept = self.voters_that_outlast_a_crash(anchored=("ingest", "query"), more=["--cautious-restart"])
        self.assertEqual(kept, set())

    def test_members_that_are_stopped_and_then_replaced_while_no_query_node_runs_hold_up_nothing(self):
        self.bring_up(query=1)
        self.cluster.stop(self.queries, signal.SIGTERM)
        for old in self.ingest[:2]:
            self.cluster.stop([old], signal.SIGTERM)
            self.cluster.members = [name for name in self.cluster.members if name != old] + [self.add("ingest")]
            members = self.cluster.urls(self.cluster.members)
            self.command(self.ingest[2], "members", "set", "--ingest", members).check_returncode()
        self.cluster.start(self.queries)
        self.wait_for_switches(self.queries[0])

    def check_a_restore_after_a_farewell(self, anchored):
        """One ingest node hears the farewell, and the other two meet the restored node."""
        self.bring_up(query=1, anchored=anchored)
        [query], [hearer, *others] = self.queries, self.ingest
        files = {file: file.read_bytes() for file in self.cluster.nodes[query].data.iterdir() if file.is_file()}
        with self.cut([hearer], others):
            self.cluster.stop(others)
            self.cluster.stop([query], signal.SIGTERM)
            for file, contents in files.items():
                file.write_bytes(contents)
            self.enterContext(self.cut([query], [hearer]))
            self.cluster.start([query, *others])
            wait_for("a lease", lambda: self.served(query))
            new = self.cluster.add("query")
            self.enterContext(self.cut([query], [*others, new]))
        self.cluster.start([new])
        wait_for("an answer from the new node", lambda: self.served(new))
        for _ in range(80):
            seen = self.served(new)
            self.assertGreaterEqual(self.served(query) or seen, seen)
            time.sleep(0.1)

    def test_a_restored_query_node_takes_back_no_farewell(self):
        self.check_a_restore_after_a_farewell(anchored=())

    def test_nor_does_one_with_an_anchor(self):
        self.check_a_restore_after_a_farewell(anchored=("query",))


if __name__ == "__main__":
    unittest.main()
