"""The example in examples/ follows every order to a right fare."""

import math
import os
import re
import subprocess
import sys
import time
import unittest
from dataclasses import replace
from pathlib import Path

from harness import PATIENCE_S, ClusterTest

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "clients/python"), str(ROOT / "examples")]
import dispatcher  # noqa: E402
from kestrel_client import Client, KestrelError, Point  # noqa: E402


class Dispatcher(ClusterTest):
    query_nodes = 2

    def test_free_and_finishing_drivers_serve_every_order_and_are_paid_for_what_they_drove(self):
        words = ["--url", ",".join(self.urls), "--around", *self.middles[0].values(), "--timeout", PATIENCE_S, "--fast"]
        ended = subprocess.run(
            [sys.executable, "-B", ROOT / "examples/run_dispatcher.py", *map(str, words)],
            env=os.environ | {"PYTHONPATH": str(ROOT / "clients/python")},
            capture_output=True,
            text=True,
            timeout=300,
        )
        self.assertEqual(ended.returncode, 0, ended.stderr)
        self.assertEqual(set(re.findall(r"who is (\w+)", ended.stderr)), {"free", "finishing"})
        self.assertNotRegex(ended.stderr, "keeps its route|other_destination|closed")
        fares = re.findall(r"(\d+) m charged, (\d+) m driven", ended.stdout)
        self.assertEqual(len(fares), 12, ended.stderr)
        for charged, driven in fares:
            self.assertAlmostEqual(int(charged), int(driven), delta=50 + int(driven) / 50)

    def start(self, orders):
        """A dispatcher with one driver, who stands at the pickup of equal orders, and the way to their drop-off."""
        client = self.enterContext(Client(self.urls, timeout=PATIENCE_S, bulk_timeout=PATIENCE_S))
        lon, lat = self.middles[0].values()
        way = client.route([(lon, lat), (lon + 0.006, lat + 0.006)])
        now_ms = time.time() * 1000
        fixes = [Point(*at, unix_ms=now_ms + 20_000 * step) for step, at in enumerate(way.coordinates.tolist())]
        desk = dispatcher.Dispatcher(client)
        desk.waiting = [dispatcher.Order(id, fixes[0], fixes[-1]) for id in range(orders)]
        return desk, fixes, way

    def test_fixes_that_are_late_or_have_no_place_do_not_spoil_the_fare(self):
        desk, fixes, way = self.start(orders=1)
        desk.run_round({"ana": fixes[0]})
        desk.rider_got_in("ana")
        for before, fix in zip(fixes, fixes[1:]):
            for sent in replace(fix, lon=math.nan), fix, before:
                desk.run_round({"ana": sent})
        desk.rider_got_out("ana")
        desk.run_round({})
        self.assertGreater(desk.fares[0].confidence, 0)
        self.assertAlmostEqual(desk.fares[0].metres, way.distance, delta=way.distance / 5)

    def test_nor_do_early_fixes_that_come_again_or_a_clock_that_is_put_back(self):
        _, fixes, way = self.start(orders=1)
        half = len(fixes) // 2
        put_back = [replace(fix, unix_ms=fix.unix_ms - 20_000 * half) for fix in fixes[half:]]
        for sent in [*fixes[:-1], *fixes[1:3], fixes[-1]], [*fixes[:-1], *fixes], [*fixes[:half], *put_back]:
            desk, _, _ = self.start(orders=1)
            desk.run_round({"ana": fixes[0]})
            desk.rider_got_in("ana")
            for fix in sent:
                desk.run_round({"ana": fix})
            desk.rider_got_out("ana")
            desk.run_round({})
            self.assertGreater(desk.fares[0].confidence, 0)
            self.assertAlmostEqual(desk.fares[0].metres, way.distance, delta=way.distance / 20)

    def test_a_trip_with_no_trace_is_charged_its_whole_plan_though_it_got_a_new_route(self):
        desk, fixes, _ = self.start(orders=1)
        desk.run_round({"ana": fixes[0]})
        planned = desk.drivers["ana"].trip.route
        desk.rider_got_in("ana")
        desk.run_round({"ana": replace(fixes[-1], lon=fixes[-1].lon + 0.002)})
        self.assertNotEqual(desk.drivers["ana"].trip.route.polyline, planned.polyline)
        desk.rider_got_out("ana")
        desk.run_round({})
        self.assertEqual((desk.fares[0].metres, desk.fares[0].confidence), (planned.legs[-1].distance, 0))

    def test_one_fix_from_the_future_does_not_freeze_its_driver_or_spoil_the_fare(self):
        desk, fixes, way = self.start(orders=1)
        desk.run_round({"ana": fixes[0]})
        desk.rider_got_in("ana")
        for fix in replace(fixes[1], unix_ms=4e12), *fixes[1:]:
            desk.run_round({"ana": fix})
        self.assertEqual(desk.drivers["ana"].fix, fixes[-1])
        desk.rider_got_out("ana")
        desk.run_round({})
        self.assertGreater(desk.fares[0].confidence, 0)

    def test_an_order_is_refused_for_its_own_fault_and_not_for_a_drivers(self):
        desk, fixes, _ = self.start(orders=1)
        sound, astray = desk.waiting[0], dispatcher.Order(1, fixes[0], Point(0, 0))
        desk.run_round({"ana": replace(fixes[0], lon=0, lat=0)})
        desk.drivers["ana"].next_order = desk.waiting.pop()
        desk.run_round({})
        self.assertEqual((desk.waiting, desk.refused), ([sound], []))
        desk.waiting.append(astray)
        desk.run_round({"ana": fixes[1], "ben": fixes[1]})
        self.assertEqual(
            ([driver.trip.order for driver in desk.drivers.values() if driver.trip], desk.refused), ([sound], [astray])
        )

    def test_more_orders_than_a_batch_may_have_are_worked_off(self):
        desk, fixes, _ = self.start(orders=10_001)
        desk.run_round({"ana": fixes[0]})
        self.assertEqual(len(desk.waiting), 10_000)

    def test_a_stop_that_has_overrun_is_refused_as_any_bad_argument(self):
        with Client(self.url) as client, self.assertRaisesRegex(KestrelError, "invalid_argument: dwell_ms -1 "):
            client.route([Point(0, 0, dwell_ms=-1), Point(0, 0)])


if __name__ == "__main__":
    unittest.main()
