"""Asks for routes through the repository's Python library, and records what it returns."""

import importlib
import sys
import time
from pathlib import Path

import numpy_stand_in
from caller import TIMEOUT_S, call_ids
from record import LIBRARY, Call

sys.modules["numpy"] = sys.modules["numpy.typing"] = numpy_stand_in
sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python"))
kestrel_client = importlib.import_module("kestrel_client")


class LibraryCaller:
    """One library object, which is given the URLs of all `nodes`. Threads may share it."""

    def __init__(self, name, nodes, log, token):
        self._name, self._log = name, log
        self._node = next(iter(nodes)) if len(nodes) == 1 else "any node"
        self._client = kestrel_client.Client([node["url"] for node in nodes.values()], token=token, timeout=TIMEOUT_S)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._client.close()

    def route(self, request, about):
        """Takes the `points` and `minSnapshot` of a Route's request."""
        sent = time.time()
        if "minSnapshot" in request:
            self._client.raise_floor(int(request["minSnapshot"]))
        try:
            route = self._client.route([(point["lon"], point["lat"]) for point in request["points"]])
            code, reply = "ok", self._as_reply(route)
        except kestrel_client.KestrelError as error:
            code, reply = error.code, {"message": error.message}
        span = sent, time.time()
        call = Call(
            next(call_ids), self._name, self._node, LIBRARY, request, *span, code, reply, None, self._name, about
        )
        self._log.add(call)
        return call

    def _as_reply(self, route):
        used = route.snapshot
        snapshot = {"id": used.id, "ageMs": round(used.age * 1000), "map": used.map}
        snapshot |= {"degraded": used.degraded, "degradedReason": used.degraded_reason}
        return {"snapshot": snapshot, "durationMs": round(route.duration * 1000), "floor": self._client.floor}
