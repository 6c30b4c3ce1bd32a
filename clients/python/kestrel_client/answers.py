"""What the calls give. Times are in seconds and distances in metres."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field, fields, replace
from typing import Any
from datetime import datetime, timezone

import numpy as np
import numpy.typing as npt

from .messages import Message

Floats = npt.NDArray[np.float64]


@dataclass(frozen=True)
class Snapshot:
    id: int
    age: float
    degraded: bool
    degraded_reason: str
    map: str
    # Names the weights within the snapshot. Empty for a car that leaves now.
    metric: str = ""
    # The node could not be sure that this snapshot is the one in service.
    no_lease: bool = False

    @property
    def profile(self) -> str:
        first = self.metric.split(",")[0]
        return first if first.isalpha() else "car"

    @property
    def avoid(self) -> list[str]:
        return [word.removeprefix("no-") for word in self.metric.split(",") if word.startswith("no-")]

    @staticmethod
    def read(reply: Message) -> "Snapshot":
        cited = reply.snapshot
        return Snapshot(
            cited.id,
            cited.age_ms / 1000,
            cited.degraded,
            cited.degraded_reason,
            cited.map,
            cited.metric,
            cited.no_lease,
        )


# By ("source", "target" or "point", index).
Moves = dict[tuple[str, int], tuple[float, float]]


def read_moves(reply: Message) -> Moves:
    return {(at.side, at.index): (at.lon, at.lat) for at in reply.moved}


# The time on foot between each point that is far from its road and that road. No duration includes it.
Walks = dict[tuple[str, int], float]


def read_walks(reply: Message) -> Walks:
    return {(at.side, at.index): at.duration_ms / 1000 for at in reply.off_road}


@dataclass(frozen=True)
class Matrix:
    """A row a source and a column a target. A pair with no answer is infinite, so it sorts last."""

    snapshot: Snapshot
    durations: Floats
    distances: Floats | None
    # Why a point has no answers, by ("source" or "target", index).
    problems: dict[tuple[str, int], str]
    # The new (lon, lat) of each point that a closure has moved.
    moved: Moves = field(default_factory=dict)
    off_road: Walks = field(default_factory=dict)
    # If they were asked for: each point's `hint`.
    source_hints: list[str] = field(default_factory=list, repr=False)
    target_hints: list[str] = field(default_factory=list, repr=False)
    # With `with_range`: four real trips in five take between these.
    low: Floats | None = None
    high: Floats | None = None
    # Each pair's metric, if they use several.
    metrics: npt.NDArray[np.object_] | None = field(default=None, repr=False)

    @staticmethod
    def read(reply: Message, rows: int) -> "Matrix":
        def table(values: Sequence[float], unit: float) -> Floats:
            numbers = np.fromiter(values, np.float64, len(values)).reshape(rows, -1)
            return np.where(numbers < 0, np.inf, numbers / unit)

        names = np.array(reply.metrics, dtype=object)
        return Matrix(
            Snapshot.read(reply),
            table(reply.durations_ms, 1000),
            table(reply.distances_m, 1) if reply.distances_m else None,
            {(point.side, point.index): point.reason for point in (*reply.unplaced, *reply.unreachable)},
            read_moves(reply),
            read_walks(reply),
            [placement.hint for placement in reply.source_positions],
            [placement.hint for placement in reply.target_positions],
            low=table(reply.low_ms, 1000) if reply.low_ms else None,
            high=table(reply.high_ms, 1000) if reply.high_ms else None,
            metrics=names[list(reply.metric_indexes)].reshape(rows, -1) if reply.metrics else None,
        )


def _decode(polyline: str) -> Floats:
    groups = np.frombuffer(polyline.encode(), dtype=np.uint8).astype(np.int64) - 63
    # A number is groups of five bits, the lowest first, and ends with a group below 32.
    sizes = np.diff(np.flatnonzero(groups < 32), prepend=-1)
    starts = sizes.cumsum() - sizes
    shifts = 5 * (np.arange(len(groups)) - starts.repeat(sizes))
    zigzags = np.add.reduceat((groups & 31) << shifts, starts)
    lat_lon: Floats = ((zigzags >> 1) ^ -(zigzags & 1)).reshape(-1, 2).cumsum(axis=0) / 1e6
    return lat_lon[:, ::-1]


@dataclass(frozen=True)
class Step:
    """One manoeuvre, and the road from there to the next. The words are OSRM's."""

    duration: float
    distance: float
    type: str
    modifier: str
    lon: float
    lat: float
    bearing_before: int
    bearing_after: int
    exit: int
    name: str
    ref: str
    exits: str
    destinations: str
    rotary_name: str
    mode: str
    driving_side: str
    polyline: str = field(repr=False)

    @staticmethod
    def read(step: Message) -> "Step":
        return Step(step.duration_ms / 1000, step.distance_m, *(getattr(step, one.name) for one in fields(Step)[2:]))


@dataclass(frozen=True)
class Toll:
    """An unbroken stretch of toll road."""

    # How far along the path it begins.
    start: float
    distance: float
    ways: list[int]
    polyline: str = field(repr=False)


def read_tolls(reply: Message) -> list[Toll] | None:
    if reply.tolls_unknown:
        return None
    return [Toll(toll.start_m, toll.distance_m, list(toll.ways), toll.polyline) for toll in reply.tolls]


@dataclass(frozen=True)
class Placements:
    snapshot: Snapshot
    # Each point's (lon, lat) on its road, or NaN, and its hint, or "".
    coordinates: Floats
    hints: list[str] = field(repr=False)
    # By a point's index: why it has no place, and why its `previous_hint` was of no use.
    problems: dict[int, str]
    ignored_hints: dict[int, str]

    @staticmethod
    def read(reply: Message) -> "Placements":
        return Placements(
            Snapshot.read(reply),
            np.array([(at.lon, at.lat) if at.positions else (np.nan, np.nan) for at in reply.placements]),
            [at.hint for at in reply.placements],
            {point.index: point.reason for point in reply.unplaced},
            {point.index: point.reason for point in reply.ignored_hints},
        )


@dataclass(frozen=True)
class Isochrone:
    snapshot: Snapshot
    # A FeatureCollection, with a feature for each time.
    geojson: dict[str, Any] = field(repr=False)
    moved: Moves
    off_road: Walks

    @staticmethod
    def read(reply: Message) -> "Isochrone":
        return Isochrone(Snapshot.read(reply), json.loads(reply.geojson), read_moves(reply), read_walks(reply))


@dataclass
class Progress:
    """What the next call to `navigate` needs of the last one."""

    token: str = ""
    # Once the cluster has another map: that map, and the rest of the route on it.
    map: str = ""
    segments: list[int] = field(default_factory=list)


@dataclass(frozen=True)
class Route:
    snapshot: Snapshot
    duration: float
    distance: float
    # Encoded, with precision 6.
    polyline: str = field(repr=False)
    segments: list[int] = field(repr=False)
    moved: Moves = field(default_factory=dict)
    off_road: Walks = field(default_factory=dict)
    # Each point's `hint`.
    hints: list[str] = field(default_factory=list, repr=False)
    # As in Matrix.
    low: float | None = None
    high: float | None = None
    # With `arrive`: when to leave.
    depart: datetime | None = None
    # None if the map was built before 0.9.0, and so does not know them.
    tolls: list[Toll] | None = None
    # If they were asked for. Each leg's steps run from "depart" to "arrive".
    steps: list[Step] = field(default_factory=list, repr=False)
    alternatives: list["Route"] = field(default_factory=list)
    # How many segments each leg has.
    leg_segments: list[int] = field(default_factory=list, repr=False)
    # `navigate` keeps this up to date, so a route follows one driver. Copies made by `without_first` share it.
    progress: Progress = field(default_factory=Progress, repr=False, compare=False)
    # The OSM ways that it enters through a shut gate, or while they are shut to through traffic. Known with `segments`.
    shut_ways: list[int] = field(default_factory=list)

    @property
    def coordinates(self) -> Floats:
        """The line, as rows of (lon, lat)."""
        return _decode(self.polyline)

    def without_first(self, segments: int) -> "Route":
        """For the next call to `navigate`. Only `segments` changes."""
        return replace(self, segments=self.segments[segments:])

    @staticmethod
    def read(reply: Message, snapshot: Snapshot) -> "Route":
        path = reply.duration_ms / 1000, reply.distance_m, reply.polyline, list(reply.segments)
        low, high = (reply.low_ms / 1000, reply.high_ms / 1000) if reply.high_ms else (None, None)
        depart = datetime.fromtimestamp(reply.depart_unix_ms / 1000, timezone.utc) if reply.depart_unix_ms else None
        return replace(
            Route(snapshot, *path, read_moves(reply), read_walks(reply), list(reply.hints), low, high, depart),
            tolls=read_tolls(reply),
            steps=[Step.read(step) for leg in reply.legs for step in leg.steps],
            alternatives=[Route.read(other, snapshot) for other in reply.alternatives],
            leg_segments=[leg.segment_count for leg in reply.legs],
            progress=Progress(reply.progress),
            shut_ways=list(reply.shut_ways),
        )


@dataclass(frozen=True)
class Navigation:
    snapshot: Snapshot
    # The time left on the route being driven, or None and the reason.
    remaining: float | None
    problem: str
    best: Route
    change_route: bool
    # How many of the route's segments are behind the driver. See Route.without_first.
    segments_passed: int = 0
    # The time left to each stop ahead from the one before, and then to the destination.
    legs: list[float] = field(default_factory=list)
    # With `with_range`: four real trips in five have between these left.
    low: float | None = None
    high: float | None = None

    @staticmethod
    def read(reply: Message) -> "Navigation":
        snapshot = Snapshot.read(reply)
        current, best = reply.current, Route.read(reply.best, snapshot)
        remaining = None if current.problem else current.duration_ms / 1000
        legs = [leg.duration_ms / 1000 for leg in current.legs]
        low, high = (current.low_ms / 1000, current.high_ms / 1000) if current.high_ms else (None, None)
        passed = current.segments_passed
        return Navigation(snapshot, remaining, current.problem, best, reply.change_route, passed, legs, low, high)


@dataclass(frozen=True)
class Trace:
    """The path on which a car made its fixes."""

    snapshot: Snapshot
    distance: float
    # From 0 to 1.
    confidence: float
    # As in Route.
    polyline: str = field(repr=False)
    # Why the way between two fixes is not known, by their indexes.
    gaps: dict[tuple[int, int], str]
    # As in Route.
    tolls: list[Toll] | None = None

    @property
    def coordinates(self) -> Floats:
        return _decode(self.polyline)

    @staticmethod
    def read(reply: Message) -> "Trace":
        gaps = {(gap.from_index, gap.to_index): gap.reason for gap in reply.gaps}
        return Trace(Snapshot.read(reply), reply.distance_m, reply.confidence, reply.polyline, gaps, read_tolls(reply))


@dataclass(frozen=True)
class Receipt:
    receipt: str
    accepted: int
    # The reason for each index that was left out.
    rejected: dict[int, str]
    # How many of the accepted probes were left out because the map has no profile for their vehicle.
    ignored: int = 0

    @staticmethod
    def read(reply: Message) -> "Receipt":
        rejected = {probe.index: probe.reason for probe in reply.rejected}
        return Receipt(reply.receipt, reply.accepted, rejected, reply.ignored)
