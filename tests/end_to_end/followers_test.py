"""A region's follower takes over with the owner's state, and a planned move copies that from memory to memory."""

import json
import os
import re
import signal
import subprocess
import unittest

from harness import ClusterTest, command, get, post, stop, succeed, wait_for


class Followers(ClusterTest):
    query_nodes = 1
    traffic_nodes = 3

    def regions(self):
        return json.loads(succeed("status", "--url", self.url, "--json"))["regions"]

    def node(self, name):
        return next(node for node in self.nodes if node["name"] == name)

    def metric(self, name, metric):
        """By region."""
        page = get(self.node(name)["url"] + "/metrics")[1]
        rows = re.findall(rf'(?m)^kestrel_{metric}{{region="(\d+)"}} (\S+)', page)
        return {int(region): float(value) for region, value in rows}

    def await_followers(self):
        def followed():
            regions = self.regions()
            return all(int(region.get("followerLagMs", 9999)) < 3000 for region in regions) and regions

        return wait_for("a follower for each region", followed)

    def await_copied_owners(self, gone, numbers):
        """Returns the new owner of each of those regions."""

        def moved():
            owners = {number: region.get("owner") for number, region in enumerate(self.regions()) if number in numbers}
            return (
                all(
                    owner not in (gone, None) and self.metric(owner, "probes_matched_total").get(number)
                    for number, owner in owners.items()
                )
                and owners
            )

        owners = wait_for(f"new owners for the regions of {gone}", moved)
        for number, owner in owners.items():
            self.assertEqual(self.metric(owner, "region_copied").get(number), 1, f"region {number} on {owner}")
        return owners

    def await_snapshots(self, count):
        seen = set()

        def enough():
            seen.add(json.loads(succeed("status", "--url", self.url, "--json")).get("committedSnapshot"))
            return len(seen) > count

        wait_for("snapshots", enough)

    def test_a_kill_and_then_a_drain(self):
        simulate = command("simulate", "--map", self.map, "--url", self.url, "--drivers", 4000)
        self.addCleanup(stop, subprocess.Popen(simulate, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL))
        self.await_followers()
        self.await_snapshots(3)
        regions = self.await_followers()
        self.assertRegex(succeed("status", "--url", self.url), rf"Followers +{len(regions)} of {len(regions)} regions")
        for region in regions:
            self.assertNotEqual(region["owner"], region["follower"])
        # Each estimate is compared with the owner's, and a difference is logged.
        for node in self.nodes:
            with open(node["log"]) as log:
                self.assertNotIn("differs from the owner's", log.read())

        lost = regions[0]["owner"]
        heirs = {number: region["follower"] for number, region in enumerate(regions) if region["owner"] == lost}
        os.kill(self.node(lost)["pid"], signal.SIGKILL)
        self.await_copied_owners(lost, heirs)

        regions = self.await_followers()
        drained = regions[0]["owner"]
        numbers = [number for number, region in enumerate(regions) if region["owner"] == drained]
        succeed("drain", drained, "--url", self.url)
        self.await_copied_owners(drained, numbers)
        self.assertRegex(succeed("status", "--url", self.url), r"Followers +0 of \d+ regions have one; each needs")

    def test_a_copy_needs_the_secret(self):
        for method in ("Follow", "GetPart"):
            url = self.node("ingest-0")["url"]
            self.assertIn(post(url, method, {}, "kestrel.ingest.pb.Followers")[0], (401, 403))


if __name__ == "__main__":
    unittest.main()
