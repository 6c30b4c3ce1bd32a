"""A route or a matrix says when it passes a shut gate, which it does to reach a pickup behind one."""

import time
import unittest

from harness import ClusterTest

HOUR_S = 3600


def at(metres):
    return {"lon": 10 + metres / 111_195, "lat": 0.01}


class ShutWays(ClusterTest):
    build_flags = ("--profiles", "car,bicycle", "--time-zone", "UTC")
    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        """Ways 1 to 3 are 200 m each. The gate before way 3 opens in three hours, for two hours."""
        cls.start_s = int(time.time()) // 1800 * 1800
        hours = "-".join(time.strftime("%H:%M", time.gmtime(cls.start_s + n * HOUR_S)) for n in (3, 5))
        gate = f'<tag k="barrier" v="gate"/><tag k="opening_hours" v="{hours}"/>'
        nodes = [
            f'<node id="{n + 1}" lon="{at(200 * n)["lon"]:.7f}" lat="0.01">{gate * (n == 2)}</node>' for n in range(4)
        ]
        ways = [
            f'<way id="{n}"><nd ref="{n}"/><nd ref="{n + 1}"/><tag k="highway" v="primary"/></way>' for n in (1, 2, 3)
        ]
        (cls.folder / "street.osm").write_text(f'<osm version="0.6">{"".join(nodes + ways)}</osm>')
        return cls.folder / "street.osm"

    def test_now_at_a_departure_and_in_a_batch(self):
        for profile in "car", "bicycle":
            for hours, end_m, shut in (None, 500, ["3"]), (None, 300, []), (4, 500, []), (8, 500, ["3"]):
                trip = {"points": [at(100), at(end_m)], "profile": profile, "withPositions": True}
                trip |= {} if hours is None else {"departUnixMs": (self.start_s + hours * HOUR_S) * 1000}
                (result,) = self.call("Batch", {"calls": [{"route": trip}]})["results"]
                for route in self.call("Route", trip), result["route"]:
                    self.assertAlmostEqual(route["distanceM"], end_m - 100, delta=2)
                    self.assertEqual(route.get("shutWays", []), shut, trip)
                self.assertEqual(self.call("Route", trip | {"withPositions": False}).get("shutWays", []), shut, trip)
                source, target = trip.pop("points")
                listed = self.call("Matrix", trip | {"sources": [source], "targets": [target]}).get("byShutWays")
                self.assertEqual(bool(listed), bool(shut), trip)


if __name__ == "__main__":
    unittest.main()
