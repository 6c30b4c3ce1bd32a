"""A bicycle is walked through a street in the hours when it may not be ridden there."""

import time
import unittest

from harness import ClusterTest

HOUR_S = 3600
STREET_M = 200


def at(metres):
    return {"lon": 10 + metres / 111_195, "lat": 0.01}


class WalkedHours(ClusterTest):
    build_flags = ("--profiles", "car,bicycle", "--time-zone", "UTC")
    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        cls.start_s = int(time.time()) // 1800 * 1800
        hours = "-".join(time.strftime("%H:%M", time.gmtime(cls.start_s + n * HOUR_S)) for n in (-1, 1))
        rule = f'<tag k="bicycle:conditional" v="dismount @ ({hours})"/>'
        nodes = [f'<node id="{n + 1}" lon="{at(STREET_M * n)["lon"]:.7f}" lat="0.01"/>' for n in range(4)]
        ways = [
            f'<way id="{n}"><nd ref="{n}"/><nd ref="{n + 1}"/><tag k="highway" v="primary"/>{rule * (n == 2)}</way>'
            for n in (1, 2, 3)
        ]
        (cls.folder / "street.osm").write_text(f'<osm version="0.6">{"".join(nodes + ways)}</osm>')
        return cls.folder / "street.osm"

    def test_now_and_in_each_slot(self):
        trip = {"sources": [at(STREET_M - 1)], "targets": [at(2 * STREET_M + 1)], "profile": "bicycle"}
        for hours, kmh in (None, 4), (0.5, 4), (1, 18), (12, 18), (24, 4):
            leaving = {} if hours is None else {"departUnixMs": int(self.start_s + hours * HOUR_S) * 1000}
            (time_ms,) = self.call("Matrix", trip | leaving)["durationsMs"]
            self.assertAlmostEqual(3600 * STREET_M / time_ms, kmh, delta=0.5, msg=hours)

    def test_steps_say_when_to_walk(self):
        trip = {"points": [at(STREET_M - 50), at(2 * STREET_M + 50)], "profile": "bicycle", "withSteps": True}
        night = {"departUnixMs": (self.start_s + 12 * HOUR_S) * 1000}
        for leaving, modes in ({}, ["cycling", "pushing bike", "cycling"]), (night, ["cycling"]):
            (leg,) = self.call("Route", trip | leaving)["legs"]
            self.assertEqual([step["mode"] for step in leg["steps"][:-1]], modes)


if __name__ == "__main__":
    unittest.main()
