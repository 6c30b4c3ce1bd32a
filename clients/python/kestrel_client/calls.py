"""What the calls take, and how it becomes their requests."""

import contextlib
import functools
import math
import operator
from collections.abc import Iterator, Mapping, Sequence, Sized
from dataclasses import dataclass
from datetime import datetime
from typing import Any, TypedDict

import numpy as np
import numpy.typing as npt

from .answers import Navigation, Route
from .messages import Message, pb
from .sizes import is_large, work_of
from .transport import KestrelError

# So that ids may be numbers, and times may come from time.time() * 1000. Other fields are floats.
_FIELD_TYPES: dict[str, type] = {"driver": str, "vehicle": str, "unix_ms": int, "sequence": int}


class _Place(TypedDict):
    unix_ms: float
    lon: float
    lat: float


class Fix(_Place, total=False):
    heading: float
    speed: float
    accuracy: float
    vehicle: str


class _Numbered(Fix, total=False):
    sequence: int


class Probe(_Numbered):
    driver: str | int


@dataclass(frozen=True)
class Point:
    """For a point that has more than (lon, lat, heading)."""

    lon: float
    lat: float
    heading: float | None = None
    # This point's hint from an earlier answer.
    hint: str = ""
    # The driver's earlier fixes, oldest first. The rest count with a trail, and are as in a fix.
    trail: Sequence[Fix] = ()
    unix_ms: float | None = None
    speed: float | None = None
    accuracy: float | None = None
    # For a source of a matrix: its own vehicle, in place of the call's.
    profile: str = ""
    # The whole hint of this driver's previous fix. With `unix_ms` it stands for the trail.
    previous_hint: str = ""
    # For a source of a matrix: the points that it must visit first.
    via: "Points" = ()
    # How long the vehicle stays at one of those, at a point of a route, or at one of `navigate`.
    dwell_ms: int = 0
    # How far from the point a road may be.
    radius_m: float | None = None
    # Arrives or leaves with the point on the kerb side. Off, as it can add a detour. Turn it on for a door or a pin.
    # See journal/pitfalls.md.
    curb: bool = False


Points = npt.ArrayLike | Point | Sequence[Point | npt.ArrayLike]
# Any of "toll", "motorway" and "ferry".
Avoid = str | Sequence[str]
# With its time zone, or as Unix seconds. None is now.
Moment = datetime | float | None


@contextlib.contextmanager
def checked() -> Iterator[None]:
    """What does not fit a message is refused as a node would refuse it."""
    try:
        yield
    except (TypeError, ValueError, OverflowError) as cause:
        raise KestrelError("invalid_argument", str(cause)) from cause


def fields_of(fix: Mapping[str, Any]) -> dict[str, Any]:
    """Leaves out what is unknown, and leaves what is wrong for the cluster to reject, so that the rest is kept."""
    # On the wire, a coordinate that is left out would mean 0.
    fields = {"lon": math.nan, "lat": math.nan}
    for name, value in fix.items():
        if value is not None and (not isinstance(value, (float, np.floating)) or math.isfinite(value)):
            name = "unix_ms" if name == "unixMs" else name
            fields[name] = _FIELD_TYPES.get(name, float)(value)
    # A signed counter that has run over, or -1 for none, says nothing of a fix's order.
    if not 0 <= fields.get("sequence", 0) < 2**64:
        del fields["sequence"]
    return fields


def _fields_of_point(point: Point) -> dict[str, Any]:
    with checked():
        apart = "hint", "trail", "profile", "previous_hint", "via", "dwell_ms", "curb"
        own = fields_of(vars(point) | dict.fromkeys(apart))
        has_via = not isinstance(point.via, (list, tuple)) or len(point.via) > 0
        if not 0 <= point.dwell_ms < 2**32:
            raise ValueError(f"dwell_ms {point.dwell_ms} must be from 0 to a day")
        trail = [pb.Fix(**fields_of(fix)) for fix in point.trail]
        return own | {
            "hint": point.hint,
            "profile": point.profile,
            "trail": trail,
            "previous_hint": point.previous_hint,
            "via": fields_of_points("via", point.via) if has_via else [],
            "dwell_ms": int(point.dwell_ms),
            "curb": bool(point.curb),
        }


def fields_of_points(name: str, points: Points) -> list[dict[str, Any]]:
    given: Any = points
    if isinstance(given, Point):
        return [_fields_of_point(given)]
    if isinstance(given, (list, tuple)):
        if any(isinstance(one, Point) for one in given):
            return [fields for one in given for fields in fields_of_points(name, one)]
        if set(map(operator.length_hint, given)) == {2, 3}:
            given = [[*row, math.nan][:3] for row in given]
    rows = np.atleast_2d(np.asarray(given, dtype=np.float64))
    if rows.ndim != 2 or rows.shape[1] not in (2, 3):
        raise ValueError(f"{name} must be rows of (lon, lat) or (lon, lat, heading), not of shape {rows.shape}")
    lists: Any = rows.tolist()  # NumPy 2's types do not know that there are two dimensions.
    return [
        {"lon": row[0], "lat": row[1], "heading": row[2] if len(row) == 3 and math.isfinite(row[2]) else None}
        for row in lists
    ]


@dataclass
class Query:
    """A request, and what the nodes make of its size."""

    method: str
    request: Message
    is_matching: bool = False
    # Whether it has what a node of 0.8.0 would ignore.
    has_trails: bool = False
    is_mixed: bool = False
    # Whether it is a tour, each of whose legs has a metric of its own.
    has_dwells: bool = False

    @functools.cached_property
    def is_bulk(self) -> bool:
        """Nodes queue larger calls behind each other."""
        return is_large(self.method, self.request)

    @functools.cached_property
    def work(self) -> int:
        """What it costs a node, in single trips. 0 if it cannot be in a batch."""
        return work_of(self.method, self.request)

    @property
    def is_live(self) -> bool:
        """If not, a node may have to customize its metric first."""
        if self.method == "Place":
            return True
        return not self.has_dwells and not (
            self.request.avoid or self.request.depart_unix_ms or getattr(self.request, "arrive_unix_ms", 0)
        )


def _has_trails(points: list[dict[str, Any]]) -> bool:
    return any(point.get("trail") for point in points)


def _has_dwells(points: list[dict[str, Any]]) -> bool:
    return any(point.get("dwell_ms") for point in points)


def on_wire(profile: str) -> str:
    return "" if profile == "car" else profile


def unix_ms_of(moment: Moment) -> int:
    if isinstance(moment, datetime):
        if moment.utcoffset() is None:
            raise ValueError(f"{moment} has no time zone")
        moment = moment.timestamp()
    return 0 if moment is None else round(moment * 1000)


def choose_metric(request: Message, avoid: Avoid, depart: Moment = None, arrive: Moment = None) -> None:
    with checked():
        request.avoid.extend([avoid] if isinstance(avoid, str) else avoid)
        request.depart_unix_ms = unix_ms_of(depart)
        if arrive is not None:
            request.arrive_unix_ms = unix_ms_of(arrive)


@dataclass(frozen=True)
class MatrixCall:
    """The arguments of Client.matrix, for a batch."""

    sources: Points
    targets: Points
    distances: bool = False
    hints: bool = False
    profile: str = "car"
    avoid: Avoid = ()
    depart: Moment = None
    with_range: bool = False

    def query(self) -> Query:
        rows, columns = fields_of_points("sources", self.sources), fields_of_points("targets", self.targets)
        request = pb.MatrixRequest(sources=rows, targets=columns, profile=on_wire(self.profile))
        request.with_distances, request.with_positions = bool(self.distances), bool(self.hints)
        choose_metric(request, self.avoid, self.depart)
        request.with_range = bool(self.with_range)
        is_mixed = any(row.get("profile") not in (None, "", self.profile or "car") for row in rows)
        is_matching = len(rows) > 1 and len(columns) == 1
        return Query("Matrix", request, is_matching, _has_trails(rows + columns), is_mixed)


@dataclass(frozen=True)
class RouteCall:
    """The arguments of Client.route, for a batch."""

    points: Points
    profile: str = "car"
    avoid: Avoid = ()
    depart: Moment = None
    arrive: Moment = None
    with_range: bool = False
    alternatives: int = 0
    steps: bool = False
    continue_straight: bool = False
    segment_times: bool = False

    def query(self) -> Query:
        stops = fields_of_points("points", self.points)
        request = pb.RouteRequest(points=stops, with_positions=True, profile=on_wire(self.profile))
        choose_metric(request, self.avoid, self.depart, self.arrive)
        request.with_range, request.continue_straight = bool(self.with_range), bool(self.continue_straight)
        with checked():
            request.alternatives, request.with_steps = int(self.alternatives), bool(self.steps)
        request.with_segment_times = bool(self.segment_times)
        return Query("Route", request, has_trails=_has_trails(stops), has_dwells=_has_dwells(stops))


@dataclass(frozen=True)
class NavigateCall:
    """The arguments of Client.navigate, for a batch."""

    position: Points
    destination: Points
    route: Route
    stops: Points | None = None
    steps: bool = False
    min_saving: float | None = None
    profile: str | None = None
    avoid: Avoid | None = None
    with_range: bool = False
    depart: Moment = None
    continue_straight: bool = False

    def query(self) -> Query:
        route, stops, progress = self.route, self.stops, self.route.progress
        (start,), (end,) = fields_of_points("position", self.position), fields_of_points(
            "destination", self.destination
        )
        has_stops = not isinstance(stops, Sized) or len(stops) > 0
        ahead = fields_of_points("stops", stops) if stops is not None and has_stops else []
        # An empty `avoid` would mean the one that the token remembers.
        lifts_avoid = self.avoid is not None and len(self.avoid) == 0 and bool(route.snapshot.avoid)
        token = "" if lifts_avoid else progress.token
        # A stop that is no longer listed may have been cancelled, and the token tells whether the driver was there.
        first = 0 if token else -sum(route.leg_segments[-1 - len(ahead) :])
        legs_left = progress.segments or route.segments[first:]
        with checked():
            request = pb.NavigateRequest(position=start, destination=end, segments=legs_left, stops=ahead)
            request.with_steps, request.with_range = bool(self.steps), bool(self.with_range)
            request.map, request.progress = progress.map or route.snapshot.map, token
            request.profile = on_wire(route.snapshot.profile if self.profile is None else self.profile)
            request.continue_straight = bool(self.continue_straight)
            if self.min_saving is not None:
                request.min_saving_ms = round(self.min_saving * 1000)
        choose_metric(request, route.snapshot.avoid if self.avoid is None else self.avoid, self.depart)
        has_trails = bool(request.position.trail or request.destination.trail) or request.position.HasField("accuracy")
        return Query("Navigate", request, has_trails=has_trails, has_dwells=_has_dwells([start, *ahead, end]))

    def take(self, request: Message, reply: Message) -> Navigation:
        """Brings the route's progress up to date."""
        if request.stops and len(reply.best.legs) <= len(request.stops):
            raise KestrelError("failed_precondition", "a node ignored the stops; upgrade the cluster")
        progress = self.route.progress
        progress.token = reply.current.progress or progress.token
        if reply.current.segments:
            progress.map, progress.segments = reply.snapshot.map, list(reply.current.segments)
        if progress.segments:
            # The caller's own segments are of the old map, and are no longer sent.
            reply.current.segments_passed = 0
        elif not reply.current.problem:
            reply.current.segments_passed += len(self.route.segments) - len(request.segments)
        return Navigation.read(reply)
