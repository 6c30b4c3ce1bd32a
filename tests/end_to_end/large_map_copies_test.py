"""Only ingest nodes have the whole file of a map in parts, and the operator's commands allow for that."""

import json
import tempfile
import unittest
from pathlib import Path

from harness import command, free_ports, succeed, wait_for
from local_cluster import PORTS_OF_NODE, LocalCluster


class LargeMapCopies(unittest.TestCase):
    def test_a_member_that_lacks_the_staged_map_is_not_called_done(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        first, staged = folder / "first.map", folder / "staged.map"
        succeed("map", "generate", "--segments", 20_000, "--metros", 2, "--out", folder / "roads.osm")
        for file, region_segments in ((first, 40_000), (staged, 5_000)):
            succeed("map", "build", folder / "roads.osm", "--out", file, "--region-segments", region_segments)
        staged_id = json.loads(succeed("map", "info", staged, "--json"))["id"]
        port = free_ports()
        flags = ["--whole-map-size", "0", "--snapshot-period", "1"]
        ports = iter(range(port, port + 100, PORTS_OF_NODE))
        cluster = LocalCluster(Path(command()[0]).parent, first, folder, ports, flags)
        self.addCleanup(lambda: cluster.stop(list(cluster.nodes)))
        cluster.bring_up({"ingest": 1, "traffic": 1, "query": 1})
        url = cluster.urls(["ingest-0"])
        self.assertEqual(cluster.command("map", "stage", staged, "--url", url).returncode, 0)

        # A folder in the file's place keeps the copy from ending.
        cluster.stop(["ingest-0"])
        own = cluster.nodes["ingest-0"].data / "maps" / f"{staged_id}.map"
        own.unlink()
        (own / "obstacle").mkdir(parents=True)
        cluster.start(["ingest-0"])
        listing = ["members", "list", "--url", url]
        wait_for("the lack", lambda: f"copying map {staged_id}" in cluster.command(*listing).stdout)
        setting = ["members", "set", "--url", url, "--ingest", url, "--timeout", 3]
        wait_for("the refusal", lambda: f"lacks map {staged_id}" in cluster.command(*setting).stderr)

        own.rename(folder / "obstacle")
        staged.rename(own)
        wait_for("the map", lambda: "serving" in cluster.command(*listing).stdout)


if __name__ == "__main__":
    unittest.main()
