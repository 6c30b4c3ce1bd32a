"""What the recorded clients share."""
import json
import os
import random
import sys
import time
import traceback

from connection import Connection
from programs import in_background
from record import Log

FOLDER, GROUP = sys.argv[1:]
RUN = json.load(open(f"{FOLDER}/run.json"))
URL, QUERY, WORLD = RUN["urls"], RUN["query"], RUN["world"]
PARKS = WORLD["parks"]
log = Log(FOLDER, GROUP)
random.seed(f'{RUN["seed"]}{GROUP}')


def going():
    return not os.path.exists(f"{FOLDER}/stop")


def starting():
    return not os.path.exists(f"{FOLDER}/wind-down") and not os.path.exists(f"{FOLDER}/quiet")


def pause(seconds):
    """Gives whether the run still goes on after it."""
    end = time.time() + seconds
    while going() and (left := end - time.time()) > 0:
        time.sleep(min(left, 0.5))
    return going()


def thread(job, *args):
    def guarded():
        try:
            job(*args)
        except Exception:
            log("recorder-error", t=time.time(), text=traceback.format_exc())

    return in_background(guarded)


def note(e, node, r, **more):
    """Records a reply: its error, or the snapshot that it names."""
    if r.ok and r.snap:
        more = dict(
            id=r.id,
            age=r.age,
            map=r.snap.get("map"),
            header=r.headers.get("Kestrel-Snapshot"),
            degraded=r.degraded or None,
            no_lease=r.snap.get("noLease"),
            reason=r.snap.get("degradedReason"),
            **more,
        )
    elif not r.ok:
        more = dict(
            code=r.body.get("code"),
            error=str(r.body.get("message") or r.body)[:200],
            retry_after=r.headers.get("Retry-After"),
            in_batch=r.in_batch or None,
            **more,
        )
    log(e, node=node, t0=r.t0, t1=r.t1, status=r.status, **more)


def batch(call, calls, headers={}, **terms):
    """Sends pairs of method and request as one. Gives the node, and for each call its result or the batch's error."""
    node, r = call("Batch", {"calls": [{method.lower(): body} for method, body in calls], **terms}, headers)
    results = r.results() if r.ok else [r] * len(calls)
    if r.ok:
        ids = [x.id if x.ok else None for x in results]
        log("batch", node=node, t0=r.t0, t1=r.t1, of=int(r.body.get("snapshotId", 0)), asked=len(calls), ids=ids)
    return node, results


def with_hints(request, reply):
    """The same request, with the hints of an earlier reply to it."""
    hints = {
        f"{side}s": [x.get("hint", "") for x in reply.get(f"{side}Positions", [])] for side in ("source", "target")
    }
    hints["points"] = reply.get("hints")
    return request | {
        side: [{**p, "hint": hint} for p, hint in zip(request[side], some, strict=True)]
        for side, some in hints.items()
        if some
    }


class Roamer:
    """Calls any node, and keeps away for a moment from those that have just failed."""

    def __init__(self, names=URL, timeout=1.5):
        self.conns, self.failed = {n: Connection(URL[n], timeout) for n in names}, {}

    def call(self, method, body, headers={}):
        node = random.choice([n for n in self.conns if self.failed.get(n, 0) < time.time() - 3] or list(self.conns))
        r = self.conns[node].call(method, body, headers)
        if r.status in (0, 503, 504):
            self.failed[node] = r.t1
        return node, r
