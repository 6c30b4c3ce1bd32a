"""Named callers: one that stays far within its share, and one whose tokens keep changing."""
import itertools
import random
import time

from clients.callers import CALLS, times
from clients.common import FOLDER, QUERY, URL, Roamer, going, log, note, pause, thread
from connection import Connection
from named_callers import token_of, write_callers

TURN_S = 15


def as_caller(name, generation=0):
    return {"Authorization": f"Bearer {token_of(name, generation)}"}


def named():
    current = [0]

    def dispatch(node):
        """It has one matching call in flight at most, and never retries."""
        conn = Connection(URL[node], 12)
        while going():
            r = conn.call("Matrix", CALLS["matching"], as_caller("dispatch"))
            note("call", node, r, client=f"dispatch-{node}", front="matrix", name="matching", **times("matching", r.ms))
            time.sleep(random.expovariate(10))

    def turn():
        for generation in itertools.count(1):
            if not pause(TURN_S):
                return
            t0 = time.time()
            write_callers(FOLDER, generation)
            log("tokens", generation=generation, t0=t0, t1=time.time())
            current[0] = generation

    def try_tokens():
        roamer = Roamer()
        while pause(0.2):
            generation = current[0] + random.choice((-1, 0, 1))
            method, body = random.choice((("Matrix", CALLS["near"]), ("PushProbes", {})))
            node, r = roamer.call(method, body, as_caller("turning", generation))
            log("token", node=node, t0=r.t0, t1=r.t1, status=r.status, generation=generation, method=method)

    return [thread(dispatch, node) for node in QUERY] + [thread(turn), thread(try_tokens)]
