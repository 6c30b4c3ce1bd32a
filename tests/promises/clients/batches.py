"""Large batches of the fixed calls through the C++ library, which splits them among the nodes."""
import json
import random
import subprocess
import time

from clients.callers import CALLS, MIX, times
from clients.common import QUERY, URL, batch, going, note, thread
from connection import STATUS_OF, Reply, token
from programs import BUILD


def batches():
    def send_batches(client):
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        library, floor = subprocess.Popen([BUILD / "promises_batches", URL[random.choice(QUERY)]], **pipes), 0
        print(token(), file=library.stdin)

        def call(_method, request, _headers):
            line, t0 = json.dumps(request), time.time()
            print(line, file=library.stdin, flush=True)
            body = json.loads(library.stdout.readline())
            headers = {"Kestrel-Snapshot": body.get("snapshotId"), "Retry-After": body.get("retryAfterMs")}
            return "library", Reply(STATUS_OF.get(body["code"], 500) if "code" in body else 200, body, headers, t0)

        while going():
            names = random.choices(MIX, k=random.randint(30, 80))
            node, results = batch(call, [("Matrix", CALLS[name]) for name in names])
            # An error of the whole batch is recorded once.
            for r, name in dict(zip(results, names)).items():
                asked = dict(client=client, floor=floor or None, front="library", name=name)
                note("call", node, r, **asked, **times(name, r.ms))
            floor = max(floor, *(r.id for r in results))
            time.sleep(random.expovariate(5))

    return [thread(send_batches, f"splitter-{i}") for i in range(2)]
