"""What the calls give. Times are in seconds and distances in metres."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, field, fields, replace
from datetime import datetime, timezone
from typing import Any, NamedTuple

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
    # The vendors whose live speeds date a place of the answer, where probes do not.
    vendors: tuple[str, ...] = ()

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
            tuple(cited.vendors),
        )


def read_moment(unix_ms: int) -> datetime | None:
    return datetime.fromtimestamp(unix_ms / 1000, timezone.utc) if unix_ms else None


def read_range(trip: Message) -> tuple[float | None, float | None]:
    return (trip.low_ms / 1000, trip.high_ms / 1000) if trip.high_ms else (None, None)


# ("source", "target" or "point", index). A point of a source's `via` is ("source", index, its index in `via`).
Which = tuple[str, int] | tuple[str, int, int]


def _which(listed: Message) -> Which:
    return (listed.side, listed.index, listed.via) if listed.HasField("via") else (listed.side, listed.index)


def read_reasons(points: Sequence[Message]) -> dict[tuple[str, int], str]:
    return {(point.side, point.index): point.reason for point in points}


@dataclass(frozen=True, kw_only=True)
class Remarks:
    """What an answer says of the call's points."""

    # The new (lon, lat) of each point that a closure has moved, and how far that is from the point.
    moved: dict[Which, tuple[float, float]] = field(default_factory=dict)
    moved_distances: dict[Which, float] = field(default_factory=dict, repr=False)
    # The time on foot between each point that is far from its road and that road, which no duration includes, and the
    # length of that walk.
    off_road: dict[Which, float] = field(default_factory=dict)
    off_road_distances: dict[Which, float] = field(default_factory=dict, repr=False)


def read_remarks(reply: Message) -> dict[str, Any]:
    if not reply.moved and not reply.off_road:
        return {}
    return {
        "moved": {_which(at): (at.lon, at.lat) for at in reply.moved},
        "moved_distances": {_which(at): at.distance_m for at in reply.moved},
        "off_road": {_which(at): at.duration_ms / 1000 for at in reply.off_road},
        "off_road_distances": {_which(at): at.distance_m for at in reply.off_road},
    }


class Position(NamedTuple):
    segment: int
    # 0 at the segment's start, 65535 at its end.
    offset: int

    @staticmethod
    def read(position: Message) -> "Position":
        return Position(position.segment, position.offset)


class Placement(NamedTuple):
    """A point's place on its road, and how far that is from the point."""

    lon: float
    lat: float
    distance: float
    positions: list[Position]


def read_placements(placements: Sequence[Message]) -> list[Placement | None]:
    return [
        Placement(at.lon, at.lat, at.distance_m, [*map(Position.read, at.positions)]) if at.positions else None
        for at in placements
    ]


def _read_other_placements(reply: Message) -> dict[tuple[str, int, str], Placement | None]:
    return {
        (side, index, reply.metrics[metric]): read_placements([other])[0]
        for side, placements in (("source", reply.source_positions), ("target", reply.target_positions))
        for index, placement in enumerate(placements)
        for other in placement.others
        for metric in other.metric_indexes
    }


@dataclass(frozen=True)
class Matrix(Remarks):
    """A row a source and a column a target. A pair with no answer is infinite, so it sorts last."""

    snapshot: Snapshot
    durations: Floats
    distances: Floats | None
    # Why a point has no answers, by ("source" or "target", index).
    problems: dict[tuple[str, int], str]
    # If they were asked for: each point's `hint`.
    source_hints: list[str] = field(default_factory=list, repr=False)
    target_hints: list[str] = field(default_factory=list, repr=False)
    # With `with_range`: four real trips in five take between these.
    low: Floats | None = None
    high: Floats | None = None
    # Each pair's metric, if they use several.
    metrics: npt.NDArray[np.object_] | None = field(default=None, repr=False)
    # They come with the hints. A point off the map has None.
    source_placements: list[Placement | None] = field(default_factory=list, repr=False)
    target_placements: list[Placement | None] = field(default_factory=list, repr=False)
    # Why a point's `previous_hint` was of no use.
    ignored_hints: dict[tuple[str, int], str] = field(default_factory=dict)
    # By ("source" or "target", index, metric): where the closures of a later slot place a point otherwise.
    other_placements: dict[tuple[str, int, str], Placement | None] = field(default_factory=dict, repr=False)
    # The sources whose fixes are over five minutes older than the snapshot.
    old_fixes: dict[tuple[str, int], str] = field(default_factory=dict)
    # The points whose trips may pass a gate or a road that is shut at this hour.
    by_shut_ways: dict[tuple[str, int], str] = field(default_factory=dict)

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
            read_reasons((*reply.unplaced, *reply.unreachable)),
            [placement.hint for placement in reply.source_positions],
            [placement.hint for placement in reply.target_positions],
            low=table(reply.low_ms, 1000) if reply.low_ms else None,
            high=table(reply.high_ms, 1000) if reply.high_ms else None,
            metrics=names[list(reply.metric_indexes)].reshape(rows, -1) if reply.metrics else None,
            source_placements=read_placements(reply.source_positions),
            target_placements=read_placements(reply.target_positions),
            ignored_hints=read_reasons(reply.ignored_hints),
            other_placements=_read_other_placements(reply) if reply.metrics else {},
            old_fixes=read_reasons(reply.old_fixes),
            by_shut_ways=read_reasons(reply.by_shut_ways),
            **read_remarks(reply),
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
class Placements(Remarks):
    snapshot: Snapshot
    # Each point's (lon, lat) on its road, or NaN, and its hint, or "".
    coordinates: Floats
    hints: list[str] = field(repr=False)
    # By a point's index: why it has no place, and why its `previous_hint` was of no use.
    problems: dict[int, str]
    ignored_hints: dict[int, str]
    # The map that the hints are good on.
    map: str
    _placements: Sequence[Message] = field(repr=False)

    @property
    def placements(self) -> list[Placement | None]:
        """As in Matrix. They are read only if they are wanted, as a fleet's update has no use for them."""
        return read_placements(self._placements)

    @staticmethod
    def read(reply: Message) -> "Placements":
        return Placements(
            Snapshot.read(reply),
            np.array([(at.lon, at.lat) if at.positions else (np.nan, np.nan) for at in reply.placements]),
            [at.hint for at in reply.placements],
            {point.index: point.reason for point in reply.unplaced},
            {point.index: point.reason for point in reply.ignored_hints},
            reply.map,
            reply.placements,
            **read_remarks(reply),
        )


@dataclass(frozen=True)
class Isochrone(Remarks):
    snapshot: Snapshot
    # A FeatureCollection, with a feature for each time.
    geojson: dict[str, Any] = field(repr=False)
    # As in Matrix.
    ignored_hints: dict[tuple[str, int], str] = field(default_factory=dict)

    @staticmethod
    def read(reply: Message) -> "Isochrone":
        ignored = read_reasons(reply.ignored_hints)
        return Isochrone(Snapshot.read(reply), json.loads(reply.geojson), ignored, **read_remarks(reply))


@dataclass
class Progress:
    """What the next call to `navigate` needs of the last one."""

    token: str = ""
    # Once the cluster has another map: that map, and the rest of the route on it.
    map: str = ""
    segments: list[int] = field(default_factory=list)


@dataclass(frozen=True)
class Leg:
    """The way between two successive points."""

    duration: float
    distance: float
    # The time from the route's start until this leg's end is reached, with the dwells before it.
    arrival: float
    # With `with_range`: four real trips in five have an arrival between these.
    low: float | None
    high: float | None
    # In a route with any dwell, each leg is a trip of its own, and this names its weights as a Snapshot does.
    metric: str
    # What is left of a route has none of these.
    start: Position | None = field(repr=False)
    end: Position | None = field(repr=False)
    steps: list[Step] = field(repr=False)

    @staticmethod
    def read_all(trip: Message) -> list["Leg"]:
        legs: list[Leg] = []
        for leg in trip.legs:
            duration = leg.duration_ms / 1000
            # Until an upgrade from 0.10.0 is complete, only a route with dwells has its arrivals.
            arrival = leg.arrival_ms / 1000 or duration + (legs[-1].arrival if legs else 0)
            start, end = map(Position.read, (leg.start, leg.end)) if leg.HasField("start") else (None, None)
            steps = [Step.read(step) for step in leg.steps]
            low, high = read_range(leg)
            legs.append(Leg(duration, leg.distance_m, arrival, low, high, leg.metric, start, end, steps))
        return legs


@dataclass(frozen=True)
class Route(Remarks):
    snapshot: Snapshot
    duration: float
    distance: float
    # Encoded, with precision 6.
    polyline: str = field(repr=False)
    segments: list[int] = field(repr=False)
    # Each point's `hint`.
    hints: list[str] = field(default_factory=list, repr=False)
    # As in Matrix.
    low: float | None = None
    high: float | None = None
    # With `arrive`, when to leave. With any dwell, the time that the legs' arrivals count from.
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
    legs: list[Leg] = field(default_factory=list, repr=False)
    # If they were asked for: the time on each of `segments`, and in the turn that follows.
    segment_times: list[float] = field(default_factory=list, repr=False)
    ignored_hints: dict[tuple[str, int], str] = field(default_factory=dict)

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
        legs = Leg.read_all(reply)
        return Route(
            snapshot,
            *path,
            list(reply.hints),
            *read_range(reply),
            depart=read_moment(reply.depart_unix_ms),
            tolls=read_tolls(reply),
            steps=[step for leg in legs for step in leg.steps],
            alternatives=[Route.read(other, snapshot) for other in reply.alternatives],
            leg_segments=[leg.segment_count for leg in reply.legs],
            progress=Progress(reply.progress),
            shut_ways=list(reply.shut_ways),
            legs=legs,
            segment_times=[ms / 1000 for ms in reply.segment_times_ms],
            ignored_hints=read_reasons(reply.ignored_hints),
            **read_remarks(reply),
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
    # What is left to each stop ahead from the one before, and then to the destination.
    legs: list[Leg] = field(default_factory=list)
    # With `with_range`: four real trips in five have between these left.
    low: float | None = None
    high: float | None = None
    remaining_distance: float | None = None
    ignored_hints: dict[tuple[str, int], str] = field(default_factory=dict)
    # Whether another place on the route fits the driver about as well.
    ambiguous: bool = False

    @staticmethod
    def read(reply: Message) -> "Navigation":
        snapshot, current = Snapshot.read(reply), reply.current
        return Navigation(
            snapshot,
            None if current.problem else current.duration_ms / 1000,
            current.problem,
            Route.read(reply.best, snapshot),
            reply.change_route,
            current.segments_passed,
            Leg.read_all(current),
            *read_range(current),
            remaining_distance=None if current.problem else current.distance_m,
            ignored_hints=read_reasons(reply.ignored_hints),
            ambiguous=current.ambiguous,
        )


class MatchedFix(NamedTuple):
    """Where on the path one fix was taken."""

    lon: float
    lat: float
    position: Position
    # Which of the trace's `segments` it is on, and how far along the path.
    segment_index: int
    distance: float
    # The car turned round in the road here.
    turns_round: bool

    @staticmethod
    def read(fix: Message) -> "MatchedFix | None":
        if not fix.HasField("position"):
            return None
        position = Position.read(fix.position)
        return MatchedFix(fix.lon, fix.lat, position, fix.segment_index, fix.distance_m, fix.turns_round)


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
    # What each gap adds to the distance.
    gap_distances: dict[tuple[int, int], float] = field(default_factory=dict, repr=False)
    # With `positions`. A fix that was left out has None.
    segments: list[int] = field(default_factory=list, repr=False)
    fixes: list[MatchedFix | None] = field(default_factory=list, repr=False)

    @property
    def coordinates(self) -> Floats:
        return _decode(self.polyline)

    @staticmethod
    def read(reply: Message) -> "Trace":
        gaps = {(gap.from_index, gap.to_index): gap.reason for gap in reply.gaps}
        return Trace(
            Snapshot.read(reply),
            reply.distance_m,
            reply.confidence,
            reply.polyline,
            gaps,
            read_tolls(reply),
            {(gap.from_index, gap.to_index): gap.distance_m for gap in reply.gaps},
            list(reply.segments),
            [MatchedFix.read(fix) for fix in reply.fixes],
        )


@dataclass(frozen=True)
class Receipt:
    receipt: str
    accepted: int
    # The reason for each index that was left out.
    rejected: dict[int, str]
    # How many of the accepted probes were left out because the map has no profile for their vehicle.
    ignored: int = 0
    # The first few of their labels.
    ignored_vehicles: tuple[str, ...] = ()

    @staticmethod
    def read(reply: Message) -> "Receipt":
        rejected = {probe.index: probe.reason for probe in reply.rejected}
        return Receipt(reply.receipt, reply.accepted, rejected, reply.ignored, tuple(reply.ignored_vehicles))
