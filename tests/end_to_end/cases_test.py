"""Tiny maps with a trap in each, and the answers that a driver would give. Every case gets a cluster of its own.

A folder of cases/ holds `map.osm`, any other files, and `case.json` with `expected` in words and a list of `steps`:

- `route`: the rest of a URL of OSRM's route service. Its reply must have the `code` (by default `Ok`), a `duration` and
  a `distance` within the ranges given, and the steps' `roads` by name. With `eventually` it is asked until it does.
- `run`: a command's words, where `{url}` and `{map}` are filled in. It must succeed, print the text `prints`, and use
  under `cpu_s` of processor time. `in_effect` names an override that later steps then see.
- `make_recent`: a file of probes whose times are moved to the present.

Run one with `cases_test.py Cases.test_NAME`.
"""

import contextlib
import csv
import json
import resource
import shutil
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from harness import PATIENCE_S, as_admin, command, free_ports, get, post, stop, succeed, wait_for

CASES = Path(__file__).parent / "cases"


def children_cpu_s():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def make_recent(file):
    rows = list(csv.DictReader(Path(file).read_text().splitlines()))
    shift_ms = round(time.time() * 1000) - max(int(row["unix_ms"]) for row in rows)
    with open(file, "w") as out:
        writer = csv.DictWriter(out, rows[0].keys())
        writer.writeheader()
        writer.writerows({**row, "unix_ms": int(row["unix_ms"]) + shift_ms} for row in rows)


class Cases(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.port = free_ports()

    def play(self, case):
        folder = self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-"))
        shutil.copytree(case, folder, dirs_exist_ok=True)
        self.enterContext(contextlib.chdir(folder))
        succeed("map", "build", "map.osm", "--out", "case.map")
        self.url = self.start_cluster()
        for step in json.loads(Path("case.json").read_text())["steps"]:
            if "make_recent" in step:
                make_recent(step["make_recent"])
            elif "run" in step:
                self.run_command(step)
            else:
                self.ask_for_route(step)

    def start_cluster(self):
        words = ["up", "--map", "case.map", "--data", "cluster", "--ingest", 1, "--query", 1, "--port", self.port]
        up = subprocess.Popen(command(*words), stdout=subprocess.DEVNULL)
        self.addCleanup(stop, up)
        listing = Path("cluster/cluster.json")
        wait_for("the cluster", lambda: listing.exists() or up.poll() is not None)
        return next(node["url"] for node in json.loads(listing.read_text())["nodes"] if node["role"] == "query")

    def run_command(self, step):
        before_s = children_cpu_s()
        printed = succeed(*(word.format(url=self.url, map="case.map") for word in step["run"].split()))
        self.assertLess(children_cpu_s() - before_s, step.get("cpu_s", PATIENCE_S))
        self.assertIn(step.get("prints", ""), printed)
        if "in_effect" in step:
            wait_for("the override", lambda: self.is_in_effect(step["in_effect"]))

    def is_in_effect(self, name):
        reply = post(self.url, "ListOverrides", {}, headers=as_admin())[1]
        return any(each["name"] == name and each.get("inEffect") for each in reply.get("overrides", []))

    def ask_for_route(self, step):
        deadline = time.monotonic() + (PATIENCE_S if step.get("eventually") else 0)
        while time.monotonic() < deadline:
            with contextlib.suppress(AssertionError):
                return self.check_route(step)
            time.sleep(0.2)
        self.check_route(step)

    def check_route(self, step):
        reply = json.loads(get(f"{self.url}/route/v1/driving/{step['route']}")[1])
        self.assertEqual(reply["code"], step.get("code", "Ok"), reply)
        if reply["code"] != "Ok":
            return
        route = reply["routes"][0]
        roads = [each["name"] for each in route["legs"][0]["steps"][:-1]]
        got = f"{route['duration']} s, {route['distance']} m by {roads}"
        for field in {"duration", "distance"} & step.keys():
            self.assertTrue(step[field][0] <= route[field] <= step[field][1], got)
        self.assertEqual(roads, step.get("roads", roads), got)


for each_case in sorted(CASES.iterdir()):
    setattr(Cases, f"test_{each_case.name.replace('-', '_')}", lambda self, case=each_case: self.play(case))

if __name__ == "__main__":
    unittest.main()
