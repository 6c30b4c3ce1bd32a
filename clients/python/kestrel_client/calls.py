"""What the calls take, and how it becomes their requests."""

import contextlib
import math
import operator
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any, TypedDict

import numpy as np
import numpy.typing as npt

from .messages import Message, pb
from .transport import KestrelError

# A node takes a batch of more work for a large call.
MAX_WORK = 64
# Placing more points is a large call.
MAX_QUICK_PLACINGS = 256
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
    # For a source of a matrix: the points that it must visit first, and for each of those how long it stays.
    via: "Points" = ()
    dwell_ms: int = 0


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
    except (TypeError, ValueError) as cause:
        raise KestrelError("invalid_argument", str(cause)) from cause


def fields_of(fix: Mapping[str, Any]) -> dict[str, Any]:
    """Leaves out what is unknown, and leaves what is wrong for the cluster to reject, so that the rest is kept."""
    # On the wire, a coordinate that is left out would mean 0.
    fields = {"lon": math.nan, "lat": math.nan}
    for name, value in fix.items():
        if value is not None and (not isinstance(value, (float, np.floating)) or math.isfinite(value)):
            name = "unix_ms" if name == "unixMs" else name
            fields[name] = _FIELD_TYPES.get(name, float)(value)
    return fields


def _fields_of_point(point: Point) -> dict[str, Any]:
    with checked():
        apart = "hint", "trail", "profile", "previous_hint", "via", "dwell_ms"
        own = fields_of(vars(point) | dict.fromkeys(apart))
        has_via = not isinstance(point.via, (list, tuple)) or len(point.via) > 0
        trail = [pb.Fix(**fields_of(fix)) for fix in point.trail]
        return own | {
            "hint": point.hint,
            "profile": point.profile,
            "trail": trail,
            "previous_hint": point.previous_hint,
            "via": fields_of_points("via", point.via) if has_via else [],
            "dwell_ms": int(point.dwell_ms),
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
    # Nodes queue larger calls behind each other.
    is_bulk: bool
    # What it costs a node, in single trips. 0 if it cannot be in a batch.
    work: int = 0
    is_matching: bool = False
    # Whether it has what a node of 0.8.0 would ignore.
    has_trails: bool = False
    is_mixed: bool = False

    @property
    def is_live(self) -> bool:
        """If not, a node may have to customize its metric first."""
        if self.method == "Place":
            return True
        return not (self.request.avoid or self.request.depart_unix_ms or getattr(self.request, "arrive_unix_ms", 0))


def _work_of_trails(points: list[dict[str, Any]]) -> int:
    return sum(3 for point in points if point.get("trail"))


def on_wire(profile: str) -> str:
    return "" if profile == "car" else profile


def _unix_ms(moment: Moment) -> int:
    if isinstance(moment, datetime):
        if moment.utcoffset() is None:
            raise ValueError(f"{moment} has no time zone")
        moment = moment.timestamp()
    return 0 if moment is None else round(moment * 1000)


def choose_metric(request: Message, avoid: Avoid, depart: Moment = None, arrive: Moment = None) -> None:
    with checked():
        request.avoid.extend([avoid] if isinstance(avoid, str) else avoid)
        request.depart_unix_ms = _unix_ms(depart)
        if arrive is not None:
            request.arrive_unix_ms = _unix_ms(arrive)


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
        pairs, of_trails = len(rows) * len(columns), _work_of_trails(rows + columns)
        is_bulk = pairs > (10 if self.distances and len(columns) > 1 else 100) or (
            len(columns) > 1 and of_trails > MAX_WORK
        )
        work = (1 + pairs // 7) * (2 if self.distances else 1) + of_trails
        is_mixed = any(row.get("profile") not in (None, "", self.profile or "car") for row in rows)
        is_matching = len(rows) > 1 and len(columns) == 1
        return Query("Matrix", request, is_bulk, work, is_matching, of_trails > 0, is_mixed)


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

    def query(self) -> Query:
        stops = fields_of_points("points", self.points)
        request = pb.RouteRequest(points=stops, with_positions=True, profile=on_wire(self.profile))
        choose_metric(request, self.avoid, self.depart, self.arrive)
        request.with_range, request.continue_straight = bool(self.with_range), bool(self.continue_straight)
        with checked():
            request.alternatives, request.with_steps = int(self.alternatives), bool(self.steps)
        is_bulk = len(stops) > (3 if request.continue_straight else 8) or request.alternatives > 0 or request.with_steps
        of_trails = _work_of_trails(stops)
        return Query("Route", request, is_bulk, 3 * max(len(stops) - 1, 1) + of_trails, has_trails=of_trails > 0)
