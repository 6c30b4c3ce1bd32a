"""The table in docs/overrides.md, "What a road's speed comes from", written from the manual and not from the code.

Times are Unix seconds and speeds km/h. Where the manual gives no exact speed, the model gives the least and the most.
"""

from dataclasses import dataclass, replace
from statistics import harmonic_mean

MOTOR = ("car", "taxi", "motorbike")
PROFILES = (*MOTOR, "bicycle")
SLOT_S = 1800
CLOSED = (0, 0)


@dataclass(frozen=True)
class Override:
    """What one override says of one road. The kinds are close, speed, file, ignore and vendor."""

    kind: str
    kmh: float
    profiles: tuple
    start: float
    end: float
    measured: float = 0

    def closes(self):
        return self.kind == "close" or (self.kind == "file" and self.kmh == 0)

    def is_for(self, profile, in_own_lane):
        profiles = self.profiles or (PROFILES if self.closes() else MOTOR)
        spares_lanes = self.kind in ("file", "vendor") and not self.closes() and "car" in profiles
        return profile in profiles and not (in_own_lane and spares_lanes)


@dataclass(frozen=True)
class Traffic:
    """A road's speeds with no closure, set speed, file or `ignore`."""

    free: float
    live: float
    in_slot: float
    week_in_slot: float
    has_probes: bool
    shows_jam: bool

    def jam_below(self, file_kmh):
        """The live speed under which a file gives way."""
        return file_kmh / (1 if self.shows_jam else 2)


def between(*speeds):
    return min(speeds), max(speeds)


def faded(today, usual, now, slot):
    """Today's speed holds in the slot under way, shows in the next, and has gone in three hours."""
    if slot is None or slot <= now:
        return today, today
    if slot > now + 3 * 3600:
        return usual, usual
    return between(today, harmonic_mean([today, usual], [1, 9]) if slot < now + SLOT_S else usual)


def vendors_speed(overrides, now):
    """That of the file which was measured last, or None."""
    files = [o for o in overrides if o.kind == "vendor" and o.start <= now < o.end]
    files = [o for o in files if not o.measured or now - o.measured <= 9 * 60]
    return max(max(files, key=lambda o: o.measured).kmh, 1) if files else None


def measured(probes, shows_jam, beneath):
    """The live speed of a road that has no probes or many, over that of a vendor or the week."""
    if not probes:
        return between(beneath)
    if shows_jam:
        return between(probes, min(probes, beneath))
    return between(probes, harmonic_mean([probes, max(beneath, probes / 2)], [4, 1]))


def of_motorbikes(cars, free):
    """Where they have no probes of their own."""
    return between(cars, max(cars, free / 2))


def deciding(overrides, traffic):
    """The override that decides, if any, and whether a jam prevails over it. They are in the order of setting."""
    speeds = [o for o in overrides if o.kind in ("speed", "file")]
    if not speeds:
        return next((o for o in overrides if o.kind == "ignore"), None), False
    is_jam = traffic.has_probes and traffic.live < traffic.jam_below(speeds[-1].kmh)
    return speeds[-1], is_jam and not any(o.kind in ("speed", "ignore") for o in overrides)


def speed(overrides, traffic, now, slot=None):
    """The least and the most speed of a road: live, or in the slot that starts at `slot`."""
    present = [o for o in overrides if o.start <= now < o.end]
    on_top_now, jam_prevails_now = deciding(present, traffic)
    is_closed = any(o.closes() for o in present)
    is_hidden = is_closed or (on_top_now and not jam_prevails_now)

    def under(these):
        on_top, jam_prevails = deciding(these, traffic)
        if not on_top:
            return between(traffic.week_in_slot if is_hidden else traffic.in_slot)
        if jam_prevails and not is_hidden:
            return faded(traffic.live, on_top.kmh, now, slot)
        return between(traffic.free if on_top.kind == "ignore" else on_top.kmh)

    if slot is None:
        return CLOSED if is_closed else under(present)
    if any(o.closes() and o.start < slot + SLOT_S and o.end > slot for o in overrides):
        return CLOSED
    minutes = [(max(start, now), start + 60) for start in range(slot, slot + SLOT_S, 60) if start + 60 > now]
    speeds = [under([o for o in overrides if o.start <= start and end <= o.end]) for start, end in minutes]
    return tuple(map(harmonic_mean, zip(*speeds)))


def speed_within(error, overrides, traffic, now, slot=None):
    """The same, if today's speeds may be off by that share. It jumps where a file gives way, so both sides count."""
    jumps = [traffic.jam_below(o.kmh) / traffic.live for o in overrides if o.kind == "file"]
    sides = [jump + step for jump in jumps if abs(jump - 1) < error for step in (-1e-9, 1e-9)]
    factors = (1 - error, 1 + error, *sides)
    alike = [replace(traffic, live=traffic.live * by, in_slot=traffic.in_slot * by) for by in factors]
    return between(*(end for one in alike for end in speed(overrides, one, now, slot)))
