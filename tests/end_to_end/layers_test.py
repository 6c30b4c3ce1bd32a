"""Compares exported weights with layers_model.py, under random mixes of layers, profiles and slots.

Roads come in families that have the same week, vendors and probes. A family's first road has no other override. It is
checked against the table's last three rows, and tells the model what lies beneath the overrides of the others.
To try other mixes, set KESTREL_TEST_SEED.
"""

import csv
import itertools
import os
import random
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from unittest import mock

import layers_model as model
from harness import ClusterTest, as_admin, post, succeed, wait_for
from layers_model import MOTOR, PROFILES, SLOT_S, Override
from upgrade_test import clock_at

SEED = int(os.environ.get("KESTREL_TEST_SEED", 1))
MIXES = 3
SETTLES_WITHIN_S = 60
METRES_PER_DEGREE = 111_195
# The cluster's calendar starts at 10:10 on a Wednesday.
TEN = int(datetime(2027, 3, 10, 10, tzinfo=UTC).timestamp())
START = TEN + 600
SLOTS = [TEN + SLOT_S * n for n in (0, 1, 2, 10)]
# Overrides start and end at these times: on the edges of slots, on whole minutes and within minutes.
MOMENTS = [TEN + s for s in (1380, 1530, 1800, 1845, 2400, 2430, 3000, 3600, 4510, 5400, 18600, 19800, 90000)]
TIMED_RULE = Override("close", 0, MOTOR, TEN + 4200, TEN + 4500)
STRETCH_M = 300
APPROACH_KMH = 50
# A third of free flow.
HELD_UP_KMH = 18
OVERRIDES_KMH = (4, 10, 22, 36, 70, 110)


@dataclass(frozen=True)
class Family:
    week_kmh: int | None
    cars_kmh: int | None
    motorbikes_kmh: int | None = None
    has_taxi_lane: bool = False

    def usual_kmh(self, unix_s):
        """Afternoons are faster."""
        return self.week_kmh and self.week_kmh + 8 * (unix_s // 3600 % 24 >= 14)

    def in_own_lane(self, profile):
        return self.has_taxi_lane and profile == "taxi"

    def vendors_kmh(self):
        """Beneath a jam a standstill would count, and then a rounding by 0.5 km/h would tell siblings apart."""
        return (12, 22, 36, 55) if self.cars_kmh and self.cars_kmh < HELD_UP_KMH else (0, 3, 12, 22, 36, 55)

    def probes_kmh(self, profile):
        if profile == "bicycle" or self.in_own_lane(profile):
            return None
        return (profile == "motorbike" and self.motorbikes_kmh) or self.cars_kmh


FAMILIES = [Family(*speeds) for speeds in itertools.product((None, 25, 45), (None, 8, 15, 28, 46))]
FAMILIES += [Family(None, 8, motorbikes_kmh=28), Family(None, None, motorbikes_kmh=28)]
FAMILIES += [Family(None, None, has_taxi_lane=True), Family(25, 8, has_taxi_lane=True)]
SIBLINGS = 12
ROADS = range(len(FAMILIES) * SIBLINGS)


def family_of(road):
    return FAMILIES[road // SIBLINGS]


def has_timed_rule(road):
    return road % SIBLINGS == 1


def nodes_of(road):
    """A road has three stretches in a row. The layers are compared on the middle one, eastwards."""
    return 10 * road + 2, 10 * road + 3


def at(road, east_m, north_m=0):
    """Roads lie too far apart to lean on each other."""
    row, column = divmod(road, SIBLINGS)
    return {"lon": column / 10 + east_m / METRES_PER_DEGREE, "lat": row / 10 + north_m / METRES_PER_DEGREE}


def speed_file(speeds):
    return "".join("{},{},{}\n".format(*nodes_of(road), kmh) for road, kmh in speeds.items())


def fixes(road, vehicle, kmh, second):
    """A vehicle sets out every 20 s. Those that are held up are so only on the middle stretch."""
    outer_m_s, middle_m_s = (APPROACH_KMH if kmh < HELD_UP_KMH else kmh) / 3.6, kmh / 3.6
    outer_s, middle_s = STRETCH_M / outer_m_s, STRETCH_M / middle_m_s
    for driven_s in range(second % 20, int(2 * outer_s + middle_s), 20):
        in_middle_s = min(max(driven_s - outer_s, 0), middle_s)
        place = at(road, in_middle_s * middle_m_s + (driven_s - in_middle_s) * outer_m_s)
        speed = middle_m_s if 0 < in_middle_s < middle_s else outer_m_s
        who = {"driver": f"{vehicle}-{road}-{second - driven_s}", "vehicle": vehicle}
        yield who | place | {"unixMs": second * 1000, "heading": 90, "speed": speed, "accuracy": 4}


class Layers(ClusterTest):
    build_flags = ("--profiles", ",".join(PROFILES), "--time-zone", "UTC")
    node_flags = ("--snapshot-period", 1)
    query_nodes = 1

    @classmethod
    def setUpClass(cls):
        cls.enterClassContext(mock.patch.dict(os.environ, clock_at(START)))
        super().setUpClass()

    @classmethod
    def draw_roads(cls):
        lines, ways = [], []
        for road in ROADS:
            a, b, c, d, *behind = range(10 * road + 1, 10 * road + 9)
            for n in range(8):
                place = at(road, n % 4 * STRETCH_M, n // 4 * STRETCH_M)
                lines.append('<node id="{}" lon="{lon:.7f}" lat="{lat:.7f}"/>'.format(a + n, **place))
            lane = {"lanes": 3, "lanes:psv:forward": 1} if family_of(road).has_taxi_lane else {}
            hours = {"motor_vehicle:conditional": "no @ (11:10-11:15)"} if has_timed_rule(road) else {}
            ways += [([a, b], lane), ([b, c], lane | hours), ([c, d], lane), (behind, {})]
            ways += [(rung, {}) for rung in zip((a, b, c, d), behind)]
            if road:
                ways.append(([behind[0], behind[-1] - 10 * (1 if road % SIBLINGS else SIBLINGS)], {}))
        for id, (nodes, tags) in enumerate(ways, 1):
            lines += [f'<way id="{id}">', *(f'<nd ref="{node}"/>' for node in nodes), '<tag k="highway" v="primary"/>']
            lines += [*(f'<tag k="{key}" v="{value}"/>' for key, value in tags.items()), "</way>"]
        (cls.folder / "roads.osm").write_text(f'<osm version="0.6">{"".join(lines)}</osm>')
        return cls.folder / "roads.osm"

    def setUp(self):
        self.set_at = {}
        self.ways_in = {p: list(zip(self.segments_at(150, p), self.segments_at(450, p))) for p in PROFILES}

    def now(self):
        return time.time() + int(os.environ["KESTREL_TEST_SHIFT_S"])

    def admin(self, method, body):
        status, reply = post(self.url, method, body, headers=as_admin())
        self.assertEqual(status, 200, reply)
        return reply

    def push(self, seconds):
        fleets = [(road, "car", family_of(road).cars_kmh) for road in ROADS]
        fleets += [(road, "motorbike", family_of(road).motorbikes_kmh) for road in ROADS]
        probes = [fix for second in seconds for fleet in fleets if fleet[-1] for fix in fixes(*fleet, second)]
        return self.admin("PushProbes", {"probes": probes})["receipt"]

    def start_driving(self):
        """Sends the last six minutes' probes, and goes on until the test ends."""
        now, ended = int(self.now()) // 4 * 4, threading.Event()
        for minute in range(now - 360, now, 60):
            receipt = {"receipt": self.push(range(minute, minute + 60, 4))}

        def drive():
            for second in itertools.count(now, 4):
                if ended.wait(second - self.now()):
                    return
                self.push([second])

        self.addCleanup(self.enterContext(ThreadPoolExecutor()).submit(drive).result)
        self.addCleanup(ended.set)
        wait_for("the probes", lambda: self.admin("CheckReceipt", receipt).get("snapshotId"))

    def segments_at(self, east_m, profile):
        points = [at(road, east_m) | {"heading": 90} for road in ROADS]
        reply = self.call(
            "Matrix", {"sources": points, "targets": points[:1], "profile": profile, "withPositions": True}
        )
        return [point["positions"][0].get("segment", 0) for point in reply["sourcePositions"]]

    def export(self):
        """The speeds of one snapshot, by profile and slot and then by road. A closed road has 0."""
        snapshot = self.call("Matrix", {"sources": [at(0, 50)], "targets": [at(0, 90)]})["snapshot"]["id"]
        out, speeds = self.folder / "export", {}

        def pairs(file):
            return [(int(row[0]), int(row[1])) for row in csv.reader((out / file).read_text().splitlines()[1:])]

        for slot in None, *SLOTS:
            metric = ["--metric", f"{datetime.fromtimestamp(slot, UTC):%Y-%m-%dT%H:%MZ}"] if slot else []
            succeed("snapshot", "export", snapshot, *metric, "--map", self.map, "--url", self.url, "--out", out)
            weights_ms, turns = dict(pairs("segments.csv")), set(pairs("turns.csv"))
            for profile, ways_in in self.ways_in.items():
                speeds[profile, slot] = [(turn in turns) * STRETCH_M * 3600 / weights_ms[turn[1]] for turn in ways_in]
        return speeds

    def set_override(self, name, override, speeds):
        """Returns the override with the times that the cluster gave it."""
        roads = {"roads": {"paths": [{"nodes": nodes_of(road)} for road in speeds]}}
        body = {
            "close": roads | {"close": True},
            "speed": roads | {"speedKmh": override.kmh},
            "ignore": roads | {"ignoreLive": True},
            "file": {"speedFile": speed_file(speeds)},
            "vendor": {"vendor": {"speedFile": speed_file(speeds), "measuredUnixMs": override.measured * 1000}},
        }[override.kind]
        body |= {"startUnixMs": override.start * 1000, "durationS": int(override.end - (override.start or self.now()))}
        made = self.admin("SetOverride", body | {"name": name, "profiles": override.profiles})["override"]
        self.set_at[name] = made["setUnixMs"]
        start, end = override.start or int(made["setUnixMs"]) / 1000, int(made["expiresUnixMs"]) / 1000
        return replace(override, start=start, end=end)

    def set_mix(self, dice):
        """Replaces every override, and returns those of each road in the order of setting."""
        of_road = [[TIMED_RULE] if has_timed_rule(road) else [] for road in ROADS]
        kinds = 2 * ["close"] + 3 * ["speed"] + 3 * ["ignore"] + 6 * ["file"] + 4 * ["vendor"]
        measured = [0, *(int(self.now()) - age_s for age_s in (10, 100, 600))]
        dice.shuffle(kinds)
        dice.shuffle(measured)
        for number, kind in enumerate(kinds):
            start, end = sorted(dice.sample(MOMENTS, 2))
            profiles = tuple(dice.sample(PROFILES, dice.choice((0, 0, 0, 1, 2, 3))))
            override = Override(kind, dice.choice(OVERRIDES_KMH), profiles, dice.choice((0, start)), end)
            if kind == "vendor":
                override = replace(override, profiles=(), start=0, measured=measured.pop())
                of_family = {family: dice.choice(family.vendors_kmh()) for family in dice.sample(FAMILIES, 6)}
                speeds = {road: of_family[family_of(road)] for road in ROADS if family_of(road) in of_family}
            else:
                choices = (0, *OVERRIDES_KMH * 3) if kind == "file" else [override.kmh]
                roads = dice.sample([road for road in ROADS if road % SIBLINGS], 15 if kind == "close" else 40)
                speeds = {road: dice.choice(choices) for road in roads}
            override = self.set_override(f"layer-{number}", override, speeds)
            for road, kmh in speeds.items():
                of_road[road].append(replace(override, kmh=kmh))
        wait_for("the overrides", self.are_all_used)
        return of_road

    def are_all_used(self):
        listed = self.admin("ListOverrides", {}).get("overrides", [])

        def is_too_old(one):
            """A vendor's file of over nine minutes must be listed, but not as in effect."""
            return "measuredUnixMs" in one and int(one["setUnixMs"]) - int(one["measuredUnixMs"]) > 540_000

        used = [one for one in listed if one.get("inEffect", False) != is_too_old(one) or "startUnixMs" in one]
        return {one["name"]: one["setUnixMs"] for one in used} == self.set_at

    def disagreements(self, overrides):
        """Exports a snapshot, and describes each speed in it that the model does not allow."""
        now, found, wrong = self.now(), self.export(), {}
        for (profile, slot), road in itertools.product(found, ROADS):
            family, first = family_of(road), road - road % SIBLINGS
            own = [o for o in overrides[road] if o.is_for(profile, family.in_own_lane(profile))]
            probes, kmh = family.probes_kmh(profile), found[profile, slot][road]
            traffic = model.Traffic(
                free=self.free[profile, None][road],
                live=found[profile, None][first],
                in_slot=found[profile, slot][first],
                week_in_slot=self.week[profile, slot][road],
                has_probes=bool(probes),
                shows_jam=bool(probes) and probes < HELD_UP_KMH,
            )
            # Speeds are rounded, and those of probes are estimates.
            slack = 0.02
            if road != first:
                least, most = model.speed_within(0.12 if probes else 0, own, traffic, now, slot)
            elif slot:
                least, most = model.faded(traffic.live, traffic.week_in_slot, now, slot)
            elif profile == "motorbike" and not family.motorbikes_kmh:
                least, most = model.of_motorbikes(found["car", None][road], traffic.free)
                slack = 0.15 if probes else slack
            else:
                beneath = model.vendors_speed(own, now) or traffic.week_in_slot
                least, most = model.measured(probes, traffic.shows_jam, beneath)
                slack = 0.25 if traffic.shows_jam else 0.15 if probes else slack
            if not least * (1 - slack) - 0.3 <= kmh <= most * (1 + slack) + 0.3:
                wrong[profile, slot, road] = f"{kmh:.1f} is not {least:.1f} to {most:.1f} at {now}: {traffic} {own}"
        return wrong

    def lasting_disagreements(self, overrides):
        """A change reaches taxis and motorbikes late, and a minute may end during an export."""
        give_up, wrong = self.now() + SETTLES_WITHIN_S, self.disagreements(overrides)
        while wrong and self.now() < give_up:
            wrong = {key: text for key, text in self.disagreements(overrides).items() if key in wrong}
        return wrong

    def import_week(self):
        weeks = {road: [family_of(road).usual_kmh(hour * 3600) for hour in range(168)] for road in ROADS}
        typical = self.folder / "typical.csv"
        typical.write_text(speed_file({road: ",".join(map(str, week)) for road, week in weeks.items() if week[0]}))
        succeed("history", "import-speeds", typical, "--url", self.url)

    def test_exports_agree_with_the_table(self):
        self.free = self.export()
        self.import_week()
        self.week = self.export()
        for (profile, slot), road in itertools.product(self.week, ROADS):
            has_week = profile in MOTOR and not family_of(road).in_own_lane(profile)
            usual = (has_week and family_of(road).usual_kmh(slot or TEN)) or self.free[profile, None][road]
            if kmh := self.week[profile, slot][road]:
                self.assertAlmostEqual(kmh / usual, 1, delta=0.1, msg=(profile, slot, family_of(road)))
        self.start_driving()
        for mix in range(MIXES):
            wrong = self.lasting_disagreements(self.set_mix(random.Random(f"{SEED} {mix}")))
            lines = [f"{key} {family_of(key[-1])}: {text}" for key, text in wrong.items()]
            self.assertEqual(len(wrong), 0, "\n".join([f"seed {SEED}, mix {mix}", *lines[:20]]))


if __name__ == "__main__":
    unittest.main()
