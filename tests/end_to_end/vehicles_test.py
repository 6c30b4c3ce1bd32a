"""Cars count, also under the operator's own labels, and both sender and operator are told of every other label."""

import json
import re
import time
import unittest

from harness import ClusterTest, get, run, succeed, wait_for

CARS = ["taxi", "sedan", "SUV", "van", ""]
OTHERS = ["bicycle", "<b>vélo\x1b[2J"]


class Vehicles(ClusterTest):
    node_flags = ("--car-labels", "sedan,suv")

    def counted(self):
        pages = "".join(get(f"{node['url']}/metrics")[1] for node in self.nodes if node["role"] == "ingest")
        found = re.findall(r'kestrel_probes_total{outcome="(\w+)"} (\d+)', pages)
        return {outcome: sum(int(count) for name, count in found if name == outcome) for outcome, _ in found}

    def test_every_way_in_says_how_many_were_left_out(self):
        lon, lat, now = self.middles[0]["lon"], self.middles[0]["lat"], int(time.time() * 1000)
        probes = [{"driver": f"d-{name}", "unixMs": now, "lon": lon, "lat": lat} for name in CARS + OTHERS]
        named = list(zip(probes, CARS + OTHERS))
        reply = self.call("PushProbes", {"probes": [{**probe, "vehicle": name} for probe, name in named] + [{}]})
        self.assertEqual((reply["accepted"], reply.get("ignored"), len(reply["rejected"])), (7, 2, 1))
        self.assertEqual(reply["ignoredVehicles"], OTHERS)

        table, lines = self.folder / "probes.csv", self.folder / "probes.jsonl"
        rows = [f"{probe['driver']},{now},{lon},{lat},{name}\n" for probe, name in named]
        table.write_text("driver,time,lon,lat,vehicle_type\n" + "".join(rows))
        lines.write_text("".join(json.dumps({**probe, "vehicle_type": name}) + "\n" for probe, name in named))
        done = run("probes", "push", table, "--url", self.url)
        self.assertIn("5 probes stored, 0 rows refused, 2 ignored", done.stdout)
        self.assertIn("not a car", done.stderr)
        self.assertEqual(done.returncode, 2)
        table.write_text(f"driver,time,lon,lat,vehicle\na,{now},{lon},{lat},tram\n")
        done = run("probes", "push", table, "--url", self.url, "--ignore-vehicles", "bus,tram")
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(json.loads(run("probes", "push", lines, "--url", self.url, "--json").stdout)["ignored"], 2)
        self.assertEqual(self.counted(), {"accepted": 15, "rejected": 1, "ignored": 6})
        named = r'"<b>vélo\x1b[2J", "bicycle"'
        wait_for("status to name them", lambda: named in succeed("status", "--url", self.url))


if __name__ == "__main__":
    unittest.main()
