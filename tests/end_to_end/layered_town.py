"""A small town with every profile, every kind of rule and every layer of speeds, for the tests of upgrades."""

import hashlib
import itertools
import json
import random
import time
from unittest import mock
from xml.etree import ElementTree

from harness import succeed

HOUR_S = 3600
PROBES_END_MS = 1_700_000_000_000
PROFILES = ["car", "taxi", "motorbike", "bicycle"]
# The share of roads that get each tag.
RULES = [
    (0.06, "toll", "yes"),
    (0.06, "access", "private"),
    (0.12, "access:conditional", "destination @ (00:01-23:59)"),
    (0.06, "oneway:conditional", "yes @ (06:00-18:00)"),
    (0.3, "lanes:psv", "1"),
]


def add_rules(osm):
    """Gives a generated town tolls, timed rules and lanes for taxis. Returns each side street's nodes, by its id."""
    dice, tree, roads = random.Random(1), ElementTree.parse(osm), {}
    for way in tree.iterfind("way/tag[@k='highway']/.."):
        if way.find("tag[@v='residential']") is not None:
            roads[way.get("id")] = [node.get("ref") for node in way.iter("nd")]
        for share, key, value in RULES:
            if dice.random() < share and way.find(f"tag[@k='{key}']") is None:
                ElementTree.SubElement(way, "tag", k=key, v=value)
    tree.write(osm)
    return roads


def as_of_now(rows):
    """Leaves out the fixes of phones whose clocks are wrong."""
    now_ms = int(time.time()) * 1000
    yield rows[0]
    for driver, unix_ms, rest in (row.split(",", 2) for row in rows[1:]):
        if 0 <= (age_ms := PROBES_END_MS - int(unix_ms)) < 300_000:
            yield f"{driver},{now_ms - age_ms},{rest}"


class LayeredTown:
    """`program` draws the town and builds its map in `folder`."""

    def __init__(self, program, folder):
        self.folder, self.osm, self.map = folder, folder / "town.osm", folder / "town.map"
        with mock.patch("harness.KESTREL", program):
            succeed("map", "generate", "--segments", 4000, "--metros", 1, "--seed", 5, "--lanes", "--out", self.osm)
            self.roads = add_rules(self.osm)
            profiles = ["--profiles", ",".join(PROFILES)]
            succeed("map", "build", self.osm, *profiles, "--region-segments", 2500, "--out", self.map)
        middle = json.loads(succeed("map", "info", self.map, "--json"))["regions"][0]
        self.dice = dice = random.Random(2)
        self.points = [{axis: middle[axis] + dice.uniform(-0.01, 0.01) for axis in ("lon", "lat")} for _ in range(20)]

    def fill(self, do):
        """Gives a cluster weeks, live probes and overrides. `do` runs a command against that cluster."""
        dice, roads, probes = self.dice, self.roads, self.folder / "probes.csv"
        generate = ["probes", "generate", "--map", self.map, "--until", PROBES_END_MS]
        succeed(*generate, "--drivers", 3, "--days", 2.5, "--out", self.folder / "week.csv")
        do("history", "import", self.folder / "week.csv")
        # This reaches the taxis too, and leaves most of their lanes undriven.
        pieces = [
            piece for way in dice.sample(sorted(roads), len(roads) // 4) for piece in itertools.pairwise(roads[way])
        ]
        probes.write_text("".join(f"{tail},{head}{f',{dice.randint(8, 20)}' * 168}\n" for tail, head in pieces))
        do("history", "import-speeds", probes)
        (self.folder / "typical.csv").write_text("".join(f"{tail},{head}{',14' * 168}\n" for tail, head in pieces[:20]))
        succeed(*generate, "--drivers", 100, "--days", 0.002, "--out", probes)
        probes.write_text("".join(as_of_now(probes.read_text().splitlines(keepends=True))))
        do("probes", "push", probes)
        self.set_overrides(do)

    def set_overrides(self, do):
        dice, roads, file = self.dice, self.roads, self.folder / "speeds.csv"
        later = time.strftime("%FT%TZ", time.gmtime(time.time() + 0.7 * HOUR_S))
        for name, start in ("now", []), ("later", ["--from", later]):
            for verb, *more in ["close"], ["speed", "--kmh", 7], ["ignore"], ["load"], ["vendor"]:
                ways = dice.sample(sorted(roads), 8)
                pieces = [piece for way in ways for piece in itertools.pairwise(roads[way])]
                file.write_text("".join(f"{tail},{head},{dice.choice([0, 9, 15, 40])}\n" for tail, head in pieces))
                which = [file] if verb in ("load", "vendor") else ["--way", ",".join(ways)]
                if verb != "vendor" or not start:
                    do("override", verb, f"{verb}-{name}", *which, *more, *start, "--for", "100m")


def metrics_from(unix_s):
    """Metrics for now and for departures after that time: each one's name, and the fields that ask for it."""
    for avoid, hours in itertools.product([[], ["toll"]], [None, 0.7, 1.2, 2, 9, 30]):
        start_s = None if hours is None else int(unix_s + hours * HOUR_S) // 1800 * 1800
        slot = [time.strftime("%FT%H:%MZ", time.gmtime(start_s))] if start_s else []
        for profile in PROFILES:
            name = [profile] * (profile != "car") + [f"no-{kind}" for kind in avoid] + slot
            yield ",".join(name), {"profile": profile, "avoid": avoid, "departUnixMs": 1000 * (start_s or 0)}


def hash_exports(do, snapshot, unix_s, folder):
    """A hash of each file that a snapshot exports under those metrics. An export has the roads of every profile."""
    hashes, out = {}, folder / "export"
    for name in (name for name, fields in metrics_from(unix_s) if fields["profile"] == "car"):
        do("snapshot", "export", snapshot, "--metric", name, "--out", out)
        for file in out.iterdir():
            hashes[f"{name}/{file.name}"] = hashlib.sha256(file.read_bytes()).hexdigest()[:16]
    return hashes
