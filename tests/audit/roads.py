"""Finds places and stretches of road through the public calls alone, and makes up drivers on them."""

import math
import threading
import time
from dataclasses import dataclass

METRES_PER_DEGREE = 111_320
DEFAULT_RADIUS_M = 1000
STRETCH_M = 80
CREEP_M_S = 0.8
CLOSED_STRETCH_M = 40
# A road that takes longer for 20 m is too slow already for a planted jam to stand out.
FLOWING_MS = 4000
# One that takes less is seldom a back street, and the cars that get through it soon clear a planted jam.
QUIET_MS = 3000


def points_of(request):
    if "position" in request:
        return [request["position"], request["destination"]]
    return request.get("points") or request["sources"] + request["targets"]


def near(random, centre, metres):
    """A point within `metres` of `centre`."""
    distance, angle = metres * math.sqrt(random.random()) / METRES_PER_DEGREE, random.uniform(0, math.tau)
    east = distance * math.sin(angle) / math.cos(math.radians(centre["lat"]))
    return {"lon": round(centre["lon"] + east, 6), "lat": round(centre["lat"] + distance * math.cos(angle), 6)}


def decode_polyline(text):
    numbers, number, shift = [], 0, 0
    for letter in text:
        chunk = ord(letter) - 63
        number, shift = number | (chunk & 31) << shift, shift + 5
        if chunk < 32:
            numbers.append(~(number >> 1) if number & 1 else number >> 1)
            number = shift = 0
    points, lat, lon = [], 0, 0
    for north, east in zip(numbers[::2], numbers[1::2]):
        lat, lon = lat + north, lon + east
        points.append((lon / 1e6, lat / 1e6))
    return points


@dataclass(frozen=True)
class Stretch:
    """A straight piece of road, in one direction."""

    start: tuple
    end: tuple

    def _east_north_m(self):
        east = (self.end[0] - self.start[0]) * math.cos(math.radians(self.start[1]))
        return east * METRES_PER_DEGREE, (self.end[1] - self.start[1]) * METRES_PER_DEGREE

    @property
    def metres(self):
        return math.hypot(*self._east_north_m())

    def at(self, metres_from_middle):
        share = 0.5 + metres_from_middle / self.metres
        lon, lat = (round(start + share * (end - start), 7) for start, end in zip(self.start, self.end))
        return {"lon": lon, "lat": lat, "heading": round(math.degrees(math.atan2(*self._east_north_m())) % 360)}

    def creeping_fixes(self, driver, first_m, now_s):
        """A car that drives up to the middle, which tells it from a taxi at a rank, and then creeps for 20 s."""
        driving = [(second, 9, 9 * second + 14) for second in (-6, -4, -2)]
        creeping = [(second, CREEP_M_S, first_m + CREEP_M_S * second) for second in range(0, 21, 4)]
        return [
            {"driver": driver, "speed": speed, "accuracy": 3, "unixMs": int((now_s - 20 + s) * 1000), **self.at(metres)}
            for s, speed, metres in driving + creeping
        ]


def metres_between(one, other):
    return Stretch((one["lon"], one["lat"]), (other["lon"], other["lat"])).metres


def trips_along(stretches):
    """A matrix whose diagonal is 20 m in the middle of each stretch, which no detour can shorten."""
    return {"sources": [each.at(-10) for each in stretches], "targets": [each.at(10) for each in stretches]}


def flows_on_one_segment(reply, site=0, least_ms=1):
    starts, ends = (reply[side][site].get("positions", []) for side in ("sourcePositions", "targetPositions"))
    is_one_segment = len(starts) == len(ends) == 1 and starts[0].get("segment") == ends[0].get("segment")
    # A point in a tunnel may be placed on a street beside it, and then no override can be set there.
    is_placed_there = reply["sourcePositions"][site].get("distanceM", 0) < 1
    along_ms = reply["durationsMs"][site * (len(reply["targetPositions"]) + 1)]
    return is_one_segment and is_placed_there and least_ms <= along_ms < FLOWING_MS


def try_stretch(caller, centre, metres):
    """A stretch within about `metres` of `centre` whose middle is one segment with no jam, or None."""
    start = near(caller.random, centre, metres)
    route = caller.call("Route", {"points": [start, near(caller.random, start, 700)]})
    corners = decode_polyline(route.reply.get("polyline", ""))
    pieces = (Stretch(start, end) for start, end in zip(corners, corners[1:]))
    stretch = next((piece for piece in pieces if piece.metres >= STRETCH_M), None)
    if stretch is None:
        return None
    placed = caller.call("Matrix", {**trips_along([stretch]), "withPositions": True})
    return stretch if placed.ok and flows_on_one_segment(placed.reply) else None


def try_quiet_stretches(caller, centre, metres):
    """The stretches of back street on a short tour that starts within `metres` of `centre`."""
    start = near(caller.random, centre, metres)
    tour = caller.call("Route", {"points": [near(caller.random, start, 500) for _ in range(5)]})
    corners = decode_polyline(tour.reply.get("polyline", ""))
    pieces = [piece for piece in dict.fromkeys(map(Stretch, corners, corners[1:])) if piece.metres >= STRETCH_M][:25]
    if not pieces or not (placed := caller.call("Matrix", {**trips_along(pieces), "withPositions": True})).ok:
        return []
    return [piece for site, piece in enumerate(pieces) if flows_on_one_segment(placed.reply, site, QUIET_MS)]


@dataclass(frozen=True)
class Passage:
    """A short trip between two points on roads, whose fastest route drives through a stretch on the way."""

    trip: list
    stretch: Stretch
    segments: list
    map: str


def try_passage(caller, centre):
    """A passage near `centre`, or None."""
    start = near(caller.random, centre, 1000)
    rough = caller.call("Route", {"points": [start, near(caller.random, start, 1000)]})
    if len(corners := decode_polyline(rough.reply.get("polyline", ""))) < 2:
        return None
    trip = [{"lon": lon, "lat": lat} for lon, lat in (corners[0], corners[-1])]
    route = caller.call("Route", {"points": trip, "withPositions": True})
    corners = decode_polyline(route.reply.get("polyline", ""))
    if not (pieces := [piece for piece in map(Stretch, corners, corners[1:]) if piece.metres >= CLOSED_STRETCH_M]):
        return None
    stretch, segments, map_id = caller.random.choice(pieces), route.reply["segments"], route.reply["snapshot"]["map"]
    placed = caller.call("Matrix", {**trips_along([stretch]), "withPositions": True})
    if not placed.ok or placed.reply["snapshot"]["map"] != map_id or not flows_on_one_segment(placed.reply):
        return None
    is_on_the_way = placed.reply["targetPositions"][0]["positions"][0].get("segment", 0) in segments[1:-1]
    return Passage(trip, stretch, segments, map_id) if is_on_the_way else None


class Claims:
    """Keeps the sites of different planted jams apart, so that one is not taken for another. Threads may share it."""

    # A jam reaches some 200 m along its road. One that is still remembered after this time no longer flows.
    APART_M = 450
    HELD_S = 150

    def __init__(self):
        self._lock = threading.Lock()
        self._claims = []

    def take(self, stretch, owner):
        """Returns whether no other owner had a site nearby that faces the same way."""
        site = stretch.at(0)
        with self._lock:
            while self._claims and self._claims[0][0] < time.time():
                del self._claims[0]
            is_free = not any(other != owner and self._clash(site, theirs) for _, other, theirs in self._claims)
            if is_free:
                self._claims.append((time.time() + self.HELD_S, owner, site))
            return is_free

    def release(self, owner):
        with self._lock:
            self._claims = [claim for claim in self._claims if claim[1] != owner]

    def _clash(self, one, other):
        return (
            abs(one["lat"] - other["lat"]) * METRES_PER_DEGREE < self.APART_M
            and abs((one["heading"] - other["heading"] + 180) % 360 - 180) < 60
            and metres_between(one, other) < self.APART_M
        )


def random_region(caller, regions):
    """Its middle, and about its radius in metres."""
    region = caller.random.choices(regions, [region["segments"] for region in regions])[0]
    return region, 8 * math.sqrt(region["segments"])


def find_jam_sites(caller, regions, count, claims):
    """`count` quiet stretches near each other in a random region, or None if they are not found soon."""
    (centre, metres), found = random_region(caller, regions), set()
    for _ in range(20 * count):
        # Neighbours share their traffic, and would be cleared together.
        for stretch in try_quiet_stretches(caller, centre, metres)[:3]:
            if claims.take(stretch, caller.name):
                if not found:
                    centre, metres = stretch.at(0), 2500
                found.add(stretch)
            if len(found) == count:
                return list(found)
    return None
