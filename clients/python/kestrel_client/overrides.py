"""An admin's calls, which close roads and set their speeds."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import datetime

from .answers import read_moment
from .calls import Moment, Points, checked, fields_of_points, unix_ms_of
from .messages import Message, pb


@dataclass(frozen=True)
class Roads:
    # Whole OSM ways, in both directions.
    ways: Sequence[int] = ()
    # Each is two or more OSM nodes in driving order.
    paths: Sequence[Sequence[int]] = ()
    # The road at each point: in the direction of its heading, or in both if it has none.
    points: Points | None = None
    # Every road that touches a (west, south, east, north).
    boxes: Sequence[Sequence[float]] = ()

    def message(self) -> Message:
        return pb.Roads(
            ways=self.ways,
            paths=[{"nodes": nodes} for nodes in self.paths],
            points=[] if self.points is None else fields_of_points("points", self.points),
            boxes=[dict(zip(("west", "south", "east", "north"), box, strict=True)) for box in self.boxes],
        )


@dataclass(frozen=True)
class VendorSpeeds:
    """They lie beneath the probes, and so decide only where those are few."""

    speed_file: str
    # When the vendor measured them. With None they date no place.
    measured: Moment = None


@dataclass(frozen=True)
class MissingRoads:
    """Roads of an override that a map lacks."""

    map: str
    count: int
    # At most 20 of them.
    ways: list[int]
    # The map is not yet served.
    staged: bool


@dataclass(frozen=True)
class Override:
    name: str
    # "close", "speed", "ignore_live", "speed_file" or "vendor".
    action: str
    speed_kmh: float
    # How many it affects.
    segments: int
    note: str
    profiles: list[str]
    set_at: datetime | None
    start: datetime | None
    expires: datetime | None
    measured: datetime | None
    # In a list: whether all of its roads have it in that snapshot, and the roads that maps lack.
    in_effect: bool
    missing: list[MissingRoads]

    @staticmethod
    def read(one: Message) -> "Override":
        return Override(
            one.name,
            one.action,
            one.speed_kmh,
            one.segments,
            one.note,
            list(one.profiles),
            read_moment(one.set_unix_ms),
            read_moment(one.start_unix_ms),
            read_moment(one.expires_unix_ms),
            read_moment(one.measured_unix_ms),
            one.in_effect,
            [MissingRoads(roads.map, roads.count, list(roads.ways), roads.staged) for roads in one.missing],
        )


@dataclass(frozen=True)
class SkippedRows:
    """Rows of a speed file that changed nothing, for one reason."""

    reason: str
    count: int
    first_line: int


@dataclass(frozen=True)
class OverrideSet:
    override: Override
    # Of a speed file.
    rows_used: int
    skipped: list[SkippedRows]


@dataclass(frozen=True)
class OverrideList:
    snapshot_id: int
    overrides: list[Override]


class Overrides:
    """Get it from Client.overrides. A change draws its version first, so no retry can undo a later change."""

    def __init__(self, call: Callable[[str, Message, bool], Message]) -> None:
        self._call = call

    def set(
        self,
        name: str,
        duration: float,
        roads: Roads | None = None,
        *,
        close: bool = False,
        speed_kmh: float | None = None,
        ignore_live: bool = False,
        speed_file: str | None = None,
        vendor: VendorSpeeds | None = None,
        note: str = "",
        profiles: Sequence[str] = (),
        start: Moment = None,
        version: int | None = None,
    ) -> OverrideSet:
        """Replaces any override of that name for `duration` seconds, and returns once that is durable.

        Give one of `close`, `speed_kmh`, `ignore_live`, `speed_file` and `vendor`. A speed file is the text of OSRM's
        rows, and names its own roads. To repeat a change whose outcome is unknown, pass both calls one `version`.
        """
        with checked():
            of_vendor = vendor and {"speed_file": vendor.speed_file, "measured_unix_ms": unix_ms_of(vendor.measured)}
            actions = {"close": close or None, "speed_kmh": speed_kmh, "ignore_live": ignore_live or None}
            given = actions | {"speed_file": speed_file, "vendor": of_vendor}
            if sum(value is not None for value in given.values()) != 1:
                raise ValueError(f"give exactly one of {', '.join(given)}")
            request = pb.SetOverrideRequest(name=name, roads=roads and roads.message(), note=note, **given)
            request.duration_s, request.start_unix_ms = round(duration), unix_ms_of(start)
            request.profiles.extend([profiles] if isinstance(profiles, str) else profiles)
        request.version = version or self.draw_version()
        reply = self._call("SetOverride", request, True)
        skipped = [SkippedRows(rows.reason, rows.count, rows.first_line) for rows in reply.skipped]
        return OverrideSet(Override.read(reply.override), reply.rows_used, skipped)

    def remove(self, name: str, *, version: int | None = None) -> bool:
        """Whether the newest snapshot had it. If not, it is misspelt, has expired, or was only just set."""
        request = pb.RemoveOverrideRequest(name=name, version=version or self.draw_version())
        return bool(self._call("RemoveOverride", request, True).was_listed)

    def draw_version(self) -> int:
        """One change's place in the order of changes. It is good for at least three minutes."""
        return int(self._call("DrawVersion", pb.DrawVersionRequest(), False).version)

    def list(self) -> OverrideList:
        reply = self._call("ListOverrides", pb.ListOverridesRequest(), False)
        return OverrideList(reply.snapshot_id, [Override.read(one) for one in reply.overrides])
