"""A burst of fixes that are slow to match is taken only in part, and in steps that snapshots show."""

import json
import random
import time
import unittest

from harness import ClusterTest, post, wait_for


class CostlyBurstTest(ClusterTest):
    node_flags = ("--threads", 1)

    def sparse_fixes(self):
        """45,000 of them, 70 s apart and up to 300 m off. Drivers' names have an @, to be made unique."""
        rng, now, middle = random.Random(1), int(time.time() * 1000), self.middles[0]

        def fix(driver, step):
            place = {axis: round(middle[axis] + rng.uniform(-0.003, 0.003), 5) for axis in ("lon", "lat")}
            return {"driver": f"@{driver}", "unixMs": now - 70_000 * (45 - step), "speed": 20, **place}

        return json.dumps({"probes": [fix(driver, step) for driver in range(1000) for step in range(45)]}).encode()

    def test_is_refused_long_before_it_could_take_two_minutes(self):
        url = next(node["url"] for node in self.nodes if node["role"] == "ingest")
        body, receipts = self.sparse_fixes(), []
        for batch in range(60):
            status, reply = post(url, "PushProbes", body.replace(b"@", b"%d-" % batch))
            if status != 200:
                break
            receipts.append(reply["receipt"])
        self.assertIn("send this batch later", reply.get("message", "all were taken"))
        wait_for("a snapshot", lambda: "snapshotId" in post(url, "CheckReceipt", {"receipt": receipts[-1]})[1])
        wait_for("more to be taken", lambda: post(url, "PushProbes", body)[0] == 200)


if __name__ == "__main__":
    unittest.main()
