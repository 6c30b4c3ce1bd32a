"""Connect calls over HTTP, retried on other nodes within one deadline."""

import contextlib
import http.client
import json
import math
import os
import queue
import random
import ssl
import sys
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple
from urllib.parse import SplitResult, urlsplit

from .connection import Connection

PROTO = "application/proto"

CODES = """canceled unknown invalid_argument deadline_exceeded not_found already_exists permission_denied
    resource_exhausted failed_precondition aborted out_of_range unimplemented internal unavailable data_loss
    unauthenticated""".split()
# What Connect makes of an error that has none of those, as from a proxy.
CODE_OF_STATUS = {400: "internal", 401: "unauthenticated", 403: "permission_denied", 404: "unimplemented"}
CODE_OF_STATUS |= dict.fromkeys((429, 502, 503, 504), "unavailable")
RETRIED_CODES = {"unavailable", "deadline_exceeded", "aborted"}
# These may come from one wrong server, or from a node whose tokens are being changed, so the others get a try.
LOCAL_CODES = {"unauthenticated", "permission_denied", "unimplemented", "unknown", "internal"}
# A node's limit. A balancer may hang up on a larger body before the node's refusal is read.
MAX_BODY_BYTES = 16 << 20
# Sockets and locks cannot wait for math.inf.
MAX_TIMEOUT_S = 7 * 86_400
FIRST_PAUSE_S = 0.01
# Retries after a refusal may add a tenth to the calls, so that they cannot keep an overload going.
BUDGET_PER_CALL = 0.1
MAX_BUDGET = 20.0
# While answers come from a node with no lease, or in another zone, one call this often tries another node first.
SCOUT_PERIOD_S = 1.0
# The most that a call loses by looking whether the caller's zone is back.
HEAD_START_S = 0.05
# A client that has left the node that it drew asks this often whether that is ready again, and then returns to it.
HOMING_PERIOD_S = 10.0
HEALTH_CHECK = "/grpc.health.v1.Health/Check"
SERVING = b"\x08\x01"

# Guards the state of every client. A fork waits for it, so that no child inherits it from a thread that is gone.
LOCK = threading.Lock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=LOCK.acquire, after_in_parent=LOCK.release, after_in_child=LOCK.release)


class KestrelError(Exception):
    """A failed call. `code` is a Connect code such as "not_found", and `retry_after` is in seconds.

    "not_found" is an answer, so it has the `snapshot_id` under which there is no route.
    """

    def __init__(
        self, code: str, message: str, retry_after: float | None = None, snapshot_id: int | None = None
    ) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.retry_after = retry_after
        self.snapshot_id = snapshot_id

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.code, self.message, self.retry_after), self.__dict__


class _BrokenOff(KestrelError):
    """The request was sent, and no node's reply came."""


class _Reply(NamedTuple):
    body: bytes
    # None unless it names a snapshot.
    lacks_lease: bool | None


# The method, the body and the headers.
_Request = tuple[str, bytes, dict[str, str]]
Outcomes = queue.SimpleQueue[tuple[int, _Reply | KestrelError]]


def _telling(cause: KestrelError, failures: list[KestrelError], writes: bool, is_awaited: bool) -> KestrelError:
    """A refusal says nothing of a write's other attempts, unless every node would make it."""
    doubts = [one for one in failures if isinstance(one, _BrokenOff) or one.code == "deadline_exceeded"]
    if writes and (doubts or is_awaited) and cause.code != "invalid_argument":
        reason = (doubts or [cause])[0].message
        return KestrelError("deadline_exceeded", f"{reason}; the call may or may not have been carried out")
    return KestrelError(cause.code, cause.message, cause.retry_after, cause.snapshot_id)


def _parse_url(url: str) -> SplitResult:
    with contextlib.suppress(ValueError):
        parts = urlsplit(url if "://" in url else f"http://{url}")
        # Encoding loads a module, which a fork must not catch a calling thread at.
        if parts.scheme in ("http", "https") and parts.hostname and parts.hostname.encode("idna") and parts.port != 0:
            return parts
    raise ValueError(f"give URLs such as http://127.0.0.1:8470, not {url!r}")


def _authorization(token: str | None) -> dict[str, str]:
    """Takes a token as it is read from its file. A byte order mark is sent too, as it counts in a cluster's secret."""
    token = (token or "").strip()
    visible = token.removeprefix("\ufeff")
    if not (visible.isascii() and visible.isprintable()):
        raise ValueError("the token must be one line of ASCII text")
    return {"Authorization": f"Bearer {token}".encode().decode("latin-1")} if visible else {}


def _error_in(response: http.client.HTTPResponse, body: bytes) -> KestrelError:
    wait = response.getheader("Retry-After", "")
    retry_after = float(wait) if wait.isdigit() else None
    named = response.getheader("Kestrel-Snapshot", "")
    snapshot_id = int(named) if named.isdecimal() else None
    with contextlib.suppress(ValueError):
        reply = json.loads(body)
        if isinstance(reply, dict) and reply.get("code") in CODES:
            return KestrelError(reply["code"], reply.get("message", response.reason), retry_after, snapshot_id)
    message = f"HTTP {response.status}: {body[:200].decode(errors='replace') or response.reason}"
    kind = _BrokenOff if response.status in (502, 504) else KestrelError
    return kind(CODE_OF_STATUS.get(response.status, "unknown"), message, retry_after)


def _start_thread(work: Callable[[], None]) -> bool:
    """A program that is ending gets none. By its version, Python refuses one or waits for it for ever."""
    if not sys.is_finalizing():
        with contextlib.suppress(RuntimeError):
            threading.Thread(target=work, daemon=True).start()
            return True
    return False


class Transport:
    """Keeps idle connections to each node. Safe to share between threads, and to inherit through a fork."""

    def __init__(self, urls: Sequence[str], token: str | None, ca_file: str | None, *, near: int = 0) -> None:
        """The first `near` URLs are in the caller's zone."""
        self._near = near
        self._nodes = [_parse_url(url) for url in urls]
        if not self._nodes:
            raise ValueError("give one or more URLs such as http://127.0.0.1:8470")
        self._headers = {"Content-Type": PROTO} | _authorization(token)
        uses_tls = any(node.scheme == "https" for node in self._nodes)
        self._tls = ssl.create_default_context(cafile=ca_file) if uses_tls else None
        self._idle: list[list[Connection]] = [[] for _ in self._nodes]
        self._process = os.getpid()
        self._home = self._preferred = random.randrange(near or len(self._nodes))
        self._next_homing = time.monotonic() + HOMING_PERIOD_S
        self._home_is_ready = False
        self._budget = MAX_BUDGET
        self._lacks_lease = False
        self._scouted = self._preferred
        self._next_scout = 0.0

    def call(
        self, method: str, body: bytes, timeout: float, *, writes: bool = False, is_gathered: bool = False
    ) -> bytes:
        """A call that `writes` fails with deadline_exceeded if any attempt may have been carried out. A batch that
        `is_gathered` fails as soon as a node turns it down, as that node may take its calls singly."""
        deadline = time.monotonic() + min(timeout, MAX_TIMEOUT_S)
        headers = self._headers | ({"Kestrel-Gathered": "1"} if is_gathered else {})
        if len(body) > MAX_BODY_BYTES:
            message = f"a body of {len(body)} bytes is over the limit of {MAX_BODY_BYTES}; split the request"
            raise KestrelError("invalid_argument", message)
        with LOCK:
            self._budget = min(MAX_BUDGET, self._budget + BUDGET_PER_CALL)
            order = self._order()
            first = self._preferred
            is_coming_home = order[0] < self._near <= self._preferred
            looks_home = self._preferred != self._home and time.monotonic() >= self._next_homing
            if looks_home or self._preferred == self._home:
                self._next_homing = time.monotonic() + HOMING_PERIOD_S
        if looks_home:
            _start_thread(self._go_home_if_ready)
        outcomes: Outcomes = queue.SimpleQueue()
        untried, pause, due = order.copy(), FIRST_PAUSE_S, 0.0
        awaited: list[int] = []
        failures: list[KestrelError] = []
        while (now := time.monotonic()) < deadline and (awaited or due < deadline):
            if now >= due:
                untried = untried or [node for node in order if node not in awaited]
                if awaited or failures:
                    self._preferred = untried[0]
                awaited.append(untried.pop(0))
                # In case this node is frozen, the next is called too after half of the time left.
                due = (now + deadline) / 2 if untried else math.inf
                if is_coming_home:
                    due, is_coming_home = min(due, now + HEAD_START_S), False
                self._start(awaited[-1], (method, body, headers), deadline, due, outcomes)
            try:
                node, outcome = outcomes.get(timeout=min(due, deadline) - now)
            except queue.Empty:
                continue
            awaited.remove(node)
            if not isinstance(outcome, KestrelError):
                if outcome.lacks_lease is not None:
                    self._lacks_lease = outcome.lacks_lease
                # A call that only ends where it began says nothing against a move that was made meanwhile.
                if (outcome.lacks_lease is not None or node < self._near) and (node != first or failures or awaited):
                    self._preferred = node
                return outcome.body
            failures.append(outcome)
            tried_again = RETRIED_CODES if is_gathered else RETRIED_CODES | LOCAL_CODES
            if outcome.code not in tried_again and outcome.retry_after is None:
                raise _telling(outcome, failures, writes, bool(awaited)) from outcome.__cause__
            is_refused = any(failure.code in LOCAL_CODES for failure in failures)
            if (is_refused and not untried) or not self._may_retry(outcome):
                due = math.inf
            elif untried:
                due = 0.0
            else:
                due = time.monotonic() + max(pause * random.uniform(1, 1.5), outcome.retry_after or 0)
                pause *= 2
        if awaited or not failures:
            silent = self._nodes[(awaited or order)[0]].geturl()
            failures.append(KestrelError("deadline_exceeded", f"no answer from {silent}: timed out"))
        cause = next((failure for failure in failures if failure.code in LOCAL_CODES), failures[-1])
        raise _telling(cause, failures, writes, bool(awaited)) from cause.__cause__

    def close(self) -> None:
        for node in range(len(self._nodes)):
            self._close_idle(node)

    def _order(self) -> list[int]:
        if self._home_is_ready:
            self._preferred, self._home_is_ready = self._home, False
        count = len(self._nodes)
        order = [(self._preferred + step) % count for step in range(count)]
        if order[0] < self._near < count:
            # The whole zone may be lost, and a call has time for few silent nodes.
            order.insert(1, order.pop(order.index(random.randrange(self._near, count))))
        others = order[1:] if self._lacks_lease else [node for node in order if node < self._near <= order[0]]
        if others and time.monotonic() >= self._next_scout:
            self._next_scout = time.monotonic() + SCOUT_PERIOD_S
            self._scouted = min(others, key=lambda node: (node - self._scouted - 1) % count)
            order.remove(self._scouted)
            order.insert(0, self._scouted)
        return order

    def _close_idle(self, node: int) -> None:
        with LOCK:
            idle, self._idle[node] = self._idle[node], []
        for connection in idle:
            connection.close()

    def _may_retry(self, failure: KestrelError) -> bool:
        if failure.retry_after is None:
            return True
        with LOCK:
            allowed = self._budget >= 1
            self._budget -= allowed
            return allowed

    def _connection(self, node: int, deadline: float) -> Connection:
        # Two processes on one connection would read each other's answers.
        if self._process != os.getpid():
            self.close()
            self._process = os.getpid()
        with LOCK:
            if self._idle[node]:
                return self._idle[node].pop()
        return Connection(self._nodes[node], self._tls, deadline)

    def _start(self, node: int, request: _Request, deadline: float, next_due: float, outcomes: Outcomes) -> None:
        """On a thread, so that a slow attempt can still win, and a look-up, which takes no timeout, be left behind."""

        def attempt(until: float) -> None:
            try:
                outcomes.put((node, self._attempt(node, request, until)))
            except KestrelError as failure:
                outcomes.put((node, failure))

        if not _start_thread(lambda: attempt(deadline)):
            attempt(min(next_due, deadline))

    def _go_home_if_ready(self) -> None:
        deadline = time.monotonic() + 1
        with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
            with contextlib.closing(Connection(self._nodes[self._home], self._tls, deadline)) as connection:
                if connection.post(HEALTH_CHECK, b"", self._headers, deadline)[1] == SERVING:
                    self._home_is_ready = True

    def _attempt(self, node: int, request: _Request, deadline: float) -> _Reply:
        method, body, headers = request
        patience = deadline - time.monotonic()
        # The node is told to give up a little sooner, so that its reason arrives in time.
        headers = headers | {"Connect-Timeout-Ms": str(max(1, int(patience * 900)))}
        connection = None
        try:
            connection = self._connection(node, deadline)
            response, content = connection.post(f"/kestrel.v1.Kestrel/{method}", body, headers, deadline)
            if response.status == 200 and response.headers.get_content_type() != PROTO:
                raise ValueError("the reply is not protobuf")
        except (OSError, http.client.HTTPException, ValueError) as cause:
            if connection:
                connection.close()
            timed_out = isinstance(cause, TimeoutError)
            # After a restart or a long silence the node has closed the others too, and each would cost a retry.
            if not timed_out:
                self._close_idle(node)
            code = "deadline_exceeded" if timed_out else "unavailable"
            kind = _BrokenOff if connection else KestrelError
            raise kind(code, f"no answer from {self._nodes[node].geturl()}: {cause}") from cause
        if response.will_close:
            connection.close()
        else:
            with LOCK:
                self._idle[node].append(connection)
        is_answer = response.getheader("Kestrel-Snapshot") is not None  # "No route" is one too.
        lacks_lease = response.getheader("Kestrel-No-Lease") is not None
        if response.status != 200:
            if is_answer:
                self._preferred, self._lacks_lease = node, lacks_lease
            raise _error_in(response, content)
        return _Reply(content, lacks_lease if is_answer else None)
