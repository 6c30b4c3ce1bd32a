"""`kestrel up` on a folder whose map no node has, as when a folder of 0.5.0 meets a map that was built again."""

import json
import shutil
import subprocess
import unittest

from harness import ClusterTest, stop, succeed, wait_for


class LostMap(ClusterTest):
    def test_up_names_the_map_and_a_remedy_that_works(self):
        lost = json.loads(succeed("map", "info", self.map, "--json"))["id"]
        wait_for("a snapshot", lambda: json.loads(succeed("status", "--url", self.url, "--json"))["maps"].get("asOf"))
        stop(self.launcher)
        for node in self.nodes:
            shutil.rmtree(f"{node['data']}/maps")
        succeed("map", "build", self.osm, "--out", self.map, "--region-segments", 5000)

        log = self.folder / "again.log"
        with log.open("w") as out:
            self.addCleanup(stop, subprocess.Popen(self.launcher.args, stdout=out, stderr=out))
        wait_for("the advice", lambda: f"no node has map {lost}" in log.read_text(), within_s=60)
        self.assertIn("map switch --force", log.read_text())
        succeed("map", "stage", self.map, "--url", self.url)
        succeed("map", "switch", "--force", "--url", self.url)
        wait_for("the start", lambda: "Kestrel is answering" in log.read_text())


if __name__ == "__main__":
    unittest.main()
