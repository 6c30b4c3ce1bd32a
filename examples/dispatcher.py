"""A small dispatcher, to read and to copy. docs/dispatch.md walks through it, and run_dispatcher.py runs it."""

import heapq
import logging
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain, pairwise, starmap

from kestrel_client import Client, Fix, Fleet, KestrelError, MatrixCall, NavigateCall, Point, Route

# So many of the nearest drivers in a straight line nearly always include the fastest.
CANDIDATES = 50
# A driver whose rider gets out within this time may be given the next order.
FINISHING_S = 180
BOARDING_MS = 30_000
ALIGHTING_MS = 20_000
# This many calls keep a batch within its limits.
BATCH_CALLS = 1000

log = logging.getLogger("dispatcher")


@dataclass(frozen=True)
class Order:
    id: int
    pickup: Point
    dropoff: Point


@dataclass
class Trip:
    order: Order
    route: Route
    # Until the drop-off, as last estimated.
    seconds_left: float
    # From the pickup to the drop-off, as first planned.
    planned_m: float
    has_rider: bool = False
    # All that have come since the rider got in, late ones too.
    fixes: list[Point] = field(default_factory=list)

    @property
    def stops(self) -> list[Point]:
        return [] if self.has_rider else [replace(self.order.pickup, dwell_ms=BOARDING_MS)]


@dataclass
class Driver:
    fix: Point
    trip: Trip | None = None
    # The order that is theirs once they have no trip.
    next_order: Order | None = None

    @property
    def may_take_order(self) -> bool:
        is_finishing = self.trip is not None and self.trip.has_rider and self.trip.seconds_left < FINISHING_S
        return self.next_order is None and (self.trip is None or is_finishing)


@dataclass(frozen=True)
class Fare:
    order: Order
    metres: float
    # Below about 0.5, a person should look at the trip.
    confidence: float


def metres_apart(one: Point, other: Point) -> float:
    return 111_200 * math.hypot((one.lon - other.lon) * math.cos(math.radians(one.lat)), one.lat - other.lat)


def trace_of(fixes: Sequence[Point]) -> list[Fix]:
    """Match needs a trace in the order of driving, which is the one that draws the shorter line.

    That is the order of the times if fixes have come late. If the phone's clock was set, it is the order in which they
    came, and the times are of no use.
    """
    as_come = list({(fix.unix_ms, fix.lon, fix.lat): fix for fix in fixes}.values())
    by_time = sorted(as_come, key=lambda fix: fix.unix_ms or 0)
    if sum(starmap(metres_apart, pairwise(as_come))) < sum(starmap(metres_apart, pairwise(by_time))):
        return [{"unix_ms": 0, "lon": fix.lon, "lat": fix.lat} for fix in as_come]
    return [{"unix_ms": fix.unix_ms or 0, "lon": fix.lon, "lat": fix.lat} for fix in by_time]


class Dispatcher:
    """All state is here, and none is in Kestrel. So whatever a round fails to do, the next one does."""

    def __init__(self, client: Client) -> None:
        self.drivers: dict[str, Driver] = {}
        self.waiting: list[Order] = []
        self.fares: list[Fare] = []
        self.refused: list[Order] = []
        self._client = client
        self._fleet = Fleet(client)
        self._unpriced: list[Trip] = []

    def rider_got_in(self, name: str) -> None:
        if trip := self.drivers[name].trip:
            trip.has_rider = True

    def rider_got_out(self, name: str) -> None:
        driver = self.drivers[name]
        if driver.trip:
            self._unpriced.append(driver.trip)
        driver.trip = None

    def run_round(self, fixes: Mapping[str, Point]) -> None:
        """Call it every 2 s, with the fixes that have come meanwhile. Each needs its `unix_ms`."""
        # One fix with no place would have a whole trace refused.
        fixes = {name: fix for name, fix in fixes.items() if abs(fix.lon) <= 180 and abs(fix.lat) <= 90}
        for name, fix in fixes.items():
            trip = self.drivers.setdefault(name, Driver(fix)).trip
            if trip and trip.has_rider:
                trip.fixes.append(fix)
        for step in lambda: self._place(fixes), self._follow_trips, self._assign, self._start_trips, self._price:
            try:
                step()
            except KestrelError as failure:
                log.warning("left for the next round: %s", failure)

    def _place(self, fixes: Mapping[str, Point]) -> None:
        try:
            self._fleet.update(fixes)
        finally:
            # The fleet has each driver's newest fix, even if its call has failed.
            for name in fixes:
                self.drivers[name].fix = replace(self._fleet[name], hint="")

    def _follow_trips(self) -> None:
        trips = [(driver.fix, driver.trip) for driver in self.drivers.values() if driver.trip]
        calls = [NavigateCall(fix, trip.order.dropoff, trip.route, trip.stops) for fix, trip in trips]
        parts = (calls[first : first + BATCH_CALLS] for first in range(0, len(calls), BATCH_CALLS))
        for (_, trip), advice in zip(trips, chain.from_iterable(map(self._client.batch, parts))):
            if isinstance(advice, KestrelError):
                log.warning("order %d keeps its route: %s", trip.order.id, advice)
            elif advice.change_route:
                trip.route, trip.seconds_left = advice.best, advice.best.legs[-1].arrival
                log.info("order %d has a new route (%s)", trip.order.id, advice.problem or "it is faster")
            else:
                trip.route, trip.seconds_left = (
                    trip.route.without_first(advice.segments_passed),
                    advice.legs[-1].arrival,
                )

    def _as_source(self, name: str) -> Point:
        trip = self.drivers[name].trip
        via = [replace(trip.order.dropoff, dwell_ms=ALIGHTING_MS)] if trip else []
        return replace(self._fleet[name], via=via)

    def _assign(self) -> None:
        available = {name: driver for name, driver in self.drivers.items() if driver.may_take_order}
        if not available or not self.waiting:
            return
        orders = self.waiting[:BATCH_CALLS]
        candidates = [
            heapq.nsmallest(CANDIDATES, available, lambda name: metres_apart(available[name].fix, order.pickup))
            for order in orders
        ]
        calls = [MatrixCall([*map(self._as_source, names)], order.pickup) for order, names in zip(orders, candidates)]
        # All times of a batch are under one snapshot, so they can be compared between orders.
        offers: list[tuple[float, str, Order]] = []
        for order, names, times in zip(orders, candidates, self._client.batch(calls)):
            if isinstance(times, KestrelError) or ("target", 0) in times.problems:
                self._refuse_if_at_fault(order)
            else:
                offers += [(seconds, name, order) for name, seconds in zip(names, times.durations[:, 0])]
        for seconds, name, order in sorted(offers, key=lambda offer: offer[0]):
            if math.isfinite(seconds) and name in available and order in self.waiting:
                driver = available.pop(name)
                driver.next_order = order
                self.waiting.remove(order)
                state = "finishing" if driver.trip else "free"
                log.info("order %d goes to %s, who is %s and %.0f s away", order.id, name, state, seconds)

    def _start_trips(self) -> None:
        for name, driver in self.drivers.items():
            order = driver.next_order
            if driver.trip or not order:
                continue
            points = [self._fleet[name], replace(order.pickup, dwell_ms=BOARDING_MS), order.dropoff]
            try:
                route = self._client.route(points, continue_straight=True, with_range=True)
            except KestrelError as failure:
                if failure.code not in ("not_found", "invalid_argument"):
                    raise
                self.waiting.insert(0, order)
                driver.next_order = None
                self._refuse_if_at_fault(order)
            else:
                pickup, dropoff = route.legs
                driver.trip = Trip(order, route, dropoff.arrival, dropoff.distance)
                window = dropoff.low or 0, dropoff.high or 0
                log.info("order %d: pickup in %.0f s, drop-off in %.0f to %.0f s", order.id, pickup.arrival, *window)
            driver.next_order = None

    def _price(self) -> None:
        while self._unpriced:
            trip = self._unpriced[0]
            try:
                trace = self._client.match(trace_of(trip.fixes))
                fare = Fare(trip.order, trace.distance, trace.confidence)
            except KestrelError as failure:
                if failure.code not in ("not_found", "invalid_argument"):
                    raise
                # The fixes were too few or off the map, so the plan has to do.
                fare = Fare(trip.order, trip.planned_m, 0)
            self.fares.append(fare)
            self._unpriced.pop(0)
            log.info("order %d is over: %.0f m, with confidence %.2f", fare.order.id, fare.metres, fare.confidence)

    def _refuse_if_at_fault(self, order: Order) -> None:
        """An order that merely finds no driver who can reach it waits for the next round."""
        try:
            self._client.route([order.pickup, order.dropoff])
        except KestrelError as failure:
            if failure.code not in ("not_found", "invalid_argument"):
                raise
            self.waiting.remove(order)
            self.refused.append(order)
            log.warning("order %d is refused: %s", order.id, failure.message)
