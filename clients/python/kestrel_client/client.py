"""The calls."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, overload

import numpy as np

from .answers import Isochrone, Matrix, Navigation, Placements, Receipt, Route, Snapshot, Trace
from .calls import (
    Avoid,
    Fix,
    MatrixCall,
    Moment,
    NavigateCall,
    Points,
    Probe,
    Query,
    RouteCall,
    checked,
    choose_metric,
    fields_of,
    fields_of_points,
    on_wire,
)
from .gatherer import Gatherer, batch_of
from .messages import Message, decode_reply, outcome_of, pb
from .overrides import Overrides
from .sizes import MAX_WORK
from .transport import LOCK, KestrelError, Transport

Urls = str | Sequence[str]
Call = MatrixCall | RouteCall | NavigateCall


def _listed(urls: Urls) -> list[str]:
    return [urls] if isinstance(urls, str) else list(urls)


def _split_by_zone(urls: Urls | Mapping[str, Urls], zone: str | None) -> tuple[list[str], list[str]]:
    """The URLs in the zone, and the others."""
    if not isinstance(urls, Mapping):
        if zone:
            raise ValueError(f"with a zone, give the URLs by zone, as in {{{zone!r}: ['http://127.0.0.1:8470']}}")
        return [], _listed(urls)
    near = [url for name, some in urls.items() if name == zone for url in _listed(some)]
    return near, [url for name, some in urls.items() if name != zone for url in _listed(some)]


def _query_or_error(call: Call) -> Query | KestrelError:
    try:
        with checked():
            return call.query()
    except KestrelError as failure:
        return failure


def _read_result(result: Message, call: Call, query: Query) -> Matrix | Route | Navigation | KestrelError:
    reply = outcome_of(result)
    if isinstance(reply, KestrelError):
        return reply
    if isinstance(call, NavigateCall):
        return call.take(query.request, reply)
    if isinstance(call, RouteCall):
        return Route.read(reply, Snapshot.read(reply))
    return Matrix.read(reply, len(query.request.sources))


class Client:
    """Calls a cluster through any of `urls`. Safe to share between threads, which then share one snapshot floor.

    A point is (lon, lat), (lon, lat, heading) or a Point, where a heading of NaN is unknown. Points are a list or an
    array of them, or one alone. Every call is retried on the other URLs until its timeout, and then raises
    KestrelError. Small calls that many threads make at once travel together.

    `urls` may be a dict with the URLs of each zone. Calls then go to those of the caller's `zone` while they work.
    """

    def __init__(
        self,
        urls: Urls | Mapping[str, Urls],
        *,
        zone: str | None = None,
        token: str | None = None,
        ca_file: str | None = None,
        timeout: float = 0.3,
        bulk_timeout: float = 10.0,
        # The least for a call with `avoid` or a time, whose costs a node may have to customize first.
        metric_timeout: float = 3.0,
        # Keeps a caller from acting on old traffic, a gain that is not measured. Off, as dispatch prefers an old time
        # to none. Turn it on where a stale time is worse, as in a fare. See journal/defaults.md.
        refuse_degraded: bool = False,
    ) -> None:
        """`bulk_timeout` is for probes, and for what the API's limits list as large calls."""
        near, far = _split_by_zone(urls, zone)
        self._transport = Transport(near + far, token, ca_file, near=len(near))
        self._gatherer = Gatherer(self._transport)
        self._timeout = timeout
        self._bulk_timeout = bulk_timeout
        self._metric_timeout = metric_timeout
        self._refuse_degraded = refuse_degraded
        self._floor = 0

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    @property
    def floor(self) -> int:
        """The newest snapshot seen. No call is answered from an older one."""
        return self._floor

    @property
    def overrides(self) -> Overrides:
        """Closures and set speeds. The client's token must be an admin's."""
        return Overrides(lambda method, request, writes: self._call(method, request, self._bulk_timeout, writes=writes))

    def raise_floor(self, snapshot_id: int) -> None:
        with LOCK:
            self._floor = max(self._floor, snapshot_id)

    # `distances` adds each pair's length. Off, as a matching call then takes 172 to 180 µs of a node's CPU, against 73
    # to 83. Turn it on if you rank or price by distance. See journal/matching-call.md.
    # `hints` adds each point's hint, which saves a node placing that point again. Off, as it enlarges the reply. Turn
    # it on if the same points come in several calls. See journal/batches.md.
    def matrix(
        self,
        sources: Points,
        targets: Points,
        *,
        distances: bool = False,
        hints: bool = False,
        profile: str = "car",
        avoid: Avoid = (),
        depart: Moment = None,
        with_range: bool = False,
    ) -> Matrix:
        query = MatrixCall(sources, targets, distances, hints, profile, avoid, depart, with_range).query()
        return Matrix.read(self._ask(query), len(query.request.sources))

    def place(self, points: Points, *, profile: str = "car") -> Placements:
        """Places drivers as a matrix does its sources, and gives their hints. A Fleet keeps those."""
        fields = fields_of_points("points", points)
        with checked():
            request = pb.PlaceRequest(points=fields, profile=on_wire(profile))
        return Placements.read(self._ask(Query("Place", request)))

    # `steps` adds directions. Off, as it makes a large call. Turn it on for a driver. See journal/steps.md.
    def route(
        self,
        points: Points,
        *,
        profile: str = "car",
        avoid: Avoid = (),
        depart: Moment = None,
        arrive: Moment = None,
        with_range: bool = False,
        alternatives: int = 0,
        steps: bool = False,
        continue_straight: bool = False,
        segment_times: bool = False,
    ) -> Route:
        """If any point has a `dwell_ms`, each leg is a trip of its own that leaves after the stop before it."""
        call = RouteCall(
            points, profile, avoid, depart, arrive, with_range, alternatives, steps, continue_straight, segment_times
        )
        reply = self._ask(call.query())
        return Route.read(reply, Snapshot.read(reply))

    @overload
    def batch(self, calls: Iterable[MatrixCall]) -> list[Matrix | KestrelError]:
        pass

    @overload
    def batch(self, calls: Iterable[RouteCall]) -> list[Route | KestrelError]:
        pass

    @overload
    def batch(self, calls: Iterable[NavigateCall]) -> list[Navigation | KestrelError]:
        pass

    @overload
    def batch(self, calls: Iterable[Call]) -> list[Any]:
        pass

    def batch(self, calls: Iterable[Call]) -> list[Any]:
        """Each call's answer, or the error that it would raise alone. All are under one snapshot."""
        listed = list(calls)
        made = [_query_or_error(call) for call in listed]
        queries = [query for query in made if isinstance(query, Query)]
        results = self._ask_together(queries) if queries or not listed else []
        sent = [call for call, query in zip(listed, made) if isinstance(query, Query)]
        answers = iter([_read_result(*each) for each in zip(results, sent, queries, strict=True)])
        return [next(answers) if isinstance(query, Query) else query for query in made]

    def _ask_together(self, queries: list[Query]) -> list[Message]:
        for query in queries:
            query.request.refuse_degraded = self._refuse_degraded
        request = batch_of(queries)
        request.min_snapshot = self._floor
        is_bulk = any(query.is_bulk for query in queries) or sum(query.work for query in queries) > MAX_WORK
        reply = self._call("Batch", request, self._timeout_for(is_bulk, all(query.is_live for query in queries)))
        self.raise_floor(reply.snapshot_id)
        return list(reply.results)

    def navigate(
        self,
        position: Points,
        destination: Points,
        route: Route,
        *,
        stops: Points | None = None,
        steps: bool = False,
        min_saving: float | None = None,
        profile: str | None = None,
        avoid: Avoid | None = None,
        with_range: bool = False,
        depart: Moment = None,
        continue_straight: bool = False,
    ) -> Navigation:
        """`min_saving` is how many seconds the best route must save for `change_route` to be set. By default, `profile`
        and `avoid` are the route's. The route remembers the driver's progress from call to call."""
        call = NavigateCall(
            position,
            destination,
            route,
            stops,
            steps,
            min_saving,
            profile,
            avoid,
            with_range,
            depart,
            continue_straight,
        )
        query = call.query()
        return call.take(query.request, self._ask(query))

    def isochrone(
        self,
        point: Points,
        seconds: float | Sequence[float],
        *,
        inbound: bool = False,
        profile: str = "car",
        avoid: Avoid = (),
        depart: Moment = None,
    ) -> Isochrone:
        """The area that is reached from the point within each time, or with `inbound` the area that reaches it."""
        (centre,) = fields_of_points("point", point)
        with checked():
            request = pb.IsochroneRequest(point=centre, inbound=bool(inbound), profile=on_wire(profile))
            request.seconds.extend(round(float(time)) for time in np.atleast_1d(seconds))
        choose_metric(request, avoid, depart)
        return Isochrone.read(self._ask(Query("Isochrone", request)))

    # `keep_to_roads` drives round where the map lacks a road, so that nearly every trace is in one piece. Off, as a
    # fare would include the detour. Turn it on for directions. See journal/trips-from-traces.md.
    def match(
        self, fixes: Iterable[Fix], *, keep_to_roads: bool = False, profile: str = "car", positions: bool = False
    ) -> Trace:
        """The path of a whole trip of any date, whose fixes are oldest first. `positions` adds its segments, and where
        each fix lies on them."""
        listed = list(fixes)
        with checked():
            request = pb.MatchRequest(fixes=[fields_of(fix) for fix in listed], profile=on_wire(profile))
            request.keep_to_roads, request.with_positions = keep_to_roads, positions
        return Trace.read(self._ask(Query("Match", request)))

    def push_probes(self, probes: Iterable[Probe], *, backfill: bool = False, sender: str = "") -> Receipt:
        """Returns once a majority of ingest nodes has synced the accepted probes.

        `backfill` marks old fixes that say nothing of the feed's health. `sender` names the gateway.
        """
        listed = list(probes)
        with checked():
            request = pb.PushProbesRequest(probes=map(fields_of, listed), backfill=backfill, sender=sender)
        return Receipt.read(self._call("PushProbes", request, self._bulk_timeout, writes=True))

    def check_receipt(self, receipt: Receipt) -> int | None:
        """The id of a published snapshot that covers the batch, if one does yet."""
        reply = self._call("CheckReceipt", pb.CheckReceiptRequest(receipt=receipt.receipt), self._bulk_timeout)
        if not reply.not_in_service:
            self.raise_floor(reply.snapshot_id)
        return int(reply.snapshot_id) if reply.HasField("snapshot_id") else None

    def _call(self, method: str, request: Message, timeout: float, *, writes: bool = False) -> Message:
        return decode_reply(method, self._transport.call(method, request.SerializeToString(), timeout, writes=writes))

    def _timeout_for(self, is_bulk: bool, is_live: bool) -> float:
        return max(self._bulk_timeout if is_bulk else self._timeout, 0 if is_live else self._metric_timeout)

    def _ask(self, query: Query) -> Message:
        query.request.min_snapshot, query.request.refuse_degraded = self._floor, self._refuse_degraded
        try:
            reply = self._gatherer.call(query, self._timeout_for(query.is_bulk, query.is_live))
        except KestrelError as failure:
            self.raise_floor(failure.snapshot_id or 0)
            raise
        self.raise_floor(reply.snapshot.id)
        if query.is_live and (metric := query.request.profile) != reply.snapshot.metric:
            raise KestrelError("failed_precondition", f"a node did not answer under the metric '{metric}'")
        if not query.is_live and not query.has_dwells and not reply.snapshot.metric:
            raise KestrelError("failed_precondition", "a node ignored `avoid` or the trip's time; upgrade the cluster")
        if query.is_mixed and not reply.metrics:
            raise KestrelError("failed_precondition", "a node ignored the sources' profiles; upgrade the cluster")
        if query.has_trails and not reply.snapshot.with_trails:
            raise KestrelError("failed_precondition", "a node ignored a trail or an accuracy; upgrade the cluster")
        return reply
