"""A map that is large enough for its snapshots to share forecasts, on a node that keeps a metric."""

import json
import subprocess
import time
import unittest

from harness import ClusterTest, command, get, run, stop, succeed, wait_for


class Forecasts(ClusterTest):
    query_nodes = 2
    region_segments = 150_000
    node_flags = ("--snapshot-period", 1, "--keep-metric", "no-motorway", "--keep-metric", "no-toll")

    @classmethod
    def draw_roads(cls):
        osm = cls.folder / "large.osm.pbf"
        succeed("map", "generate", "--segments", 540_000, "--metros", 2, "--seed", 5, "--out", osm)
        return osm

    def test_a_kept_metric_is_there_before_any_call(self):
        wait_for("a ready node", lambda: get(self.url + "/ready")[0] == 200)
        (line,) = [line for line in get(self.url + "/metrics")[1].splitlines() if line.startswith("kestrel_metric_b")]
        self.assertGreater(float(line.split()[1]), 1e6)
        refusal = run("up", "--map", self.map, "--data", self.folder / "other", "--keep-metric", "toll")
        self.assertIn("no-toll", refusal.stderr)

    def test_departures_lag_with_honest_ages_and_are_exact_with_a_new_closure(self):
        fleet = subprocess.Popen(command("simulate", "--map", self.map, "--url", self.url, "--drivers", 10_000))
        self.addCleanup(stop, fleet)
        middle = self.middles[0]
        near = [{axis: middle[axis] + step for axis in middle} for step in (0, 0.01, -0.01, 0.02)]
        live = {"sources": near[1:] + self.middles[1:], "targets": near[:1], "withPositions": True}
        soon = live | {"departUnixMs": int(time.time() * 1000) + 600_000}
        lines = []

        def ask(request):
            lines.append({"matrix": {"request": request, "answer": (answer := self.call("Matrix", request))}})
            return answer

        def lags():
            now, later = (self.call("Matrix", request)["snapshot"] for request in (live, soon))
            return now["id"] == later["id"] and int(later.get("ageMs", 0)) > int(now.get("ageMs", 0)) + 2000

        wait_for("an older forecast", lags)
        self.assertNotIn("moved", ask(soon))
        box = ",".join(str(middle[axis] + step) for step in (-0.004, 0.004) for axis in ("lon", "lat"))
        succeed("override", "close", "works", f"--box={box}", "--for", "2h", "--url", self.url)
        wait_for("the closure", lambda: "moved" in self.call("Matrix", live))
        self.assertIn("moved", ask(soon))
        ask(soon | {"avoid": ["toll"]})
        ask(live | {"avoid": ["motorway"]})

        record = self.folder / "record.jsonl"
        record.write_text("".join(json.dumps(line) + "\n" for line in [{"version": 3}, *lines]))
        verdict = json.loads(run("verify", "--url", self.url, "--map", self.map, "--record", record, "--json").stdout)
        self.assertEqual((verdict["checked"], verdict["different"]), (len(lines), 0), verdict)

        route = self.call("Route", {"points": near[2:], "departUnixMs": soon["departUnixMs"]})
        succeed("snapshot", "archive", "--once", "--url", self.url, "--out", self.folder / "archive")
        start, end = (f"{point['lon']},{point['lat']}" for point in near[2:])
        words = ["explain", route["snapshot"]["id"], "--archive", self.folder / "archive", "--json"]
        explained = succeed(*words, f"--from={start}", f"--to={end}", "--metric", route["snapshot"]["metric"])
        self.assertEqual(json.loads(explained)["durationMs"], route["durationMs"])


if __name__ == "__main__":
    unittest.main()
