"""The admin token reads snapshots, but no driver's fix or hash."""

import tempfile
import time
import unittest

from harness import LOCAL_SECRET, ClusterTest, post, wait_for

TOKEN = "a-token-for-operators"
SNAPSHOTS = "kestrel.snapshot.pb.Snapshots"


class AdminToken(ClusterTest):
    query_nodes = 1

    @classmethod
    def setUpClass(cls):
        file = cls.enterClassContext(tempfile.NamedTemporaryFile("w", prefix="kestrel-"))
        print(TOKEN, file=file, flush=True)
        cls.node_flags = ("--secret-file", LOCAL_SECRET, "--admin-token-file", file.name)
        super().setUpClass()

    def ask(self, url, method, body, service=SNAPSHOTS):
        return post(url, method, body, service, {"Authorization": f"Bearer {TOKEN}"})

    def seal(self):
        """One with a whole checkpoint, which takes probes, or None."""
        probes = [{"driver": str(place), "unixMs": int(time.time() * 1000), **place} for place in self.middles]
        self.ask(self.url, "PushProbes", {"probes": probes}, "kestrel.v1.Kestrel")
        seals = self.ask(self.url, "GetSnapshot", {})[1].get("manifest", {}).get("seals", [])
        return next((seal for seal in seals if "state" in seal.get("checkpoint", {})), None)

    def test_no_node_gives_it_a_checkpoints_state(self):
        wait_for("a whole checkpoint", self.seal)
        for node in self.nodes:
            if node["role"] == "traffic":
                continue
            url, seal = node["url"], self.seal()
            state = {"hash": seal["checkpoint"]["state"][0]}
            self.assertEqual(self.ask(url, "GetBlob", state)[0], 403, node["role"])
            status, reply = self.ask(url, "GetBlob", {"hash": seal["speeds"], "more": [state]})
            self.assertEqual((status, reply.get("more", [])), (200, []))
            if node["role"] == "ingest":
                self.assertEqual(self.ask(url, "GetBlob", state, "kestrel.store.pb.Store")[0], 403)

    def test_nor_the_evidence_with_its_cars_in_queues(self):
        wait_for("a whole checkpoint", self.seal)
        for node in self.nodes:
            if node["role"] == "traffic":
                continue
            url, seal = node["url"], self.seal()
            private = {"hash": seal["checkpoint"]["privateEvidence"]}
            self.assertEqual(self.ask(url, "GetBlob", private)[0], 403, node["role"])
            # Exports need the rest. succession_test.cc checks that it tells only of roads.
            status, reply = self.ask(url, "GetBlob", {"hash": seal["evidence"], "more": [private]})
            self.assertEqual((status, reply.get("more", [])), (200, []))


if __name__ == "__main__":
    unittest.main()
