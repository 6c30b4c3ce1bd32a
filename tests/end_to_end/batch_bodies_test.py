"""Every batch is answered, whichever thread decodes its body and whichever runs it."""

import contextlib
import random
import sys
import unittest
from pathlib import Path

from google.protobuf import json_format
from harness import ClusterTest, connect

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from kestrel_client.messages import pb  # noqa: E402

# A body of more is decoded on a thread for large calls.
MOST_SMALL_BYTES = 48 << 10


def body_of(batch, as_json, least_bytes):
    if as_json:
        return json_format.MessageToJson(batch, indent=None).encode().ljust(least_bytes)
    body = batch.SerializeToString()
    no_floor = bytes([pb.BatchRequest.MIN_SNAPSHOT_FIELD_NUMBER << 3, 0])
    return body + no_floor * ((least_bytes - len(body) + 1) // 2)


def durations_in(result):
    return list(result.matrix.durations_ms) if result.HasField("matrix") else [result.route.duration_ms]


class BatchBodies(ClusterTest):
    # No node holds the whole map, so batches are also passed on and shared out.
    query_nodes = 3
    node_flags = ("--max-segments", 28000)

    def ask(self, url, body, as_json, **headers):
        with contextlib.closing(connect(url)) as connection:
            fields = {"Content-Type": "application/json" if as_json else "application/proto", **headers}
            connection.request("POST", "/kestrel.v1.Kestrel/Batch", body, fields)
            reply = connection.getresponse()
            status, answer = reply.status, reply.read()
        self.assertEqual(status, 200, answer)
        return json_format.Parse(answer, pb.BatchResponse()) if as_json else pb.BatchResponse.FromString(answer)

    def random_call(self, draw, drivers):
        pickup = draw.choice(self.middles)

        def near():
            return {key: degrees + draw.uniform(-0.003, 0.003) for key, degrees in pickup.items()}

        if drivers == 0:
            return pb.BatchCall(route={"points": [near(), draw.choice(self.middles)]})
        return pb.BatchCall(matrix={"sources": [near() for _ in range(drivers)], "targets": [pickup]})

    def test_a_batch_of_any_size_in_a_body_of_any_size_gets_the_answers_of_its_calls(self):
        draw = random.Random(1)
        kinds = {drivers: [self.random_call(draw, drivers) for _ in range(6)] for drivers in (0, 1, 2, 50, 120)}

        def alone(call):
            body = body_of(pb.BatchRequest(calls=[call]), False, 0)
            return call, durations_in(self.ask(self.url, body, False).results[0])

        kinds = {drivers: [alone(call) for call in calls] for drivers, calls in kinds.items()}
        for _ in range(200):
            mix = draw.choice([[50], [50], [2], [0], [120], list(kinds)])
            chosen = [draw.choice(kinds[draw.choice(mix)]) for _ in range(draw.choice([1, 2, 8, 9, 22, 65, 100]))]
            batch = pb.BatchRequest(calls=[call for call, _ in chosen])
            as_json, url = draw.random() < 0.3, draw.choice(self.urls)
            # Protobuf is passed on with its padding, which the next node must read within a small call's deadline.
            any_size = int(2 ** draw.uniform(15, 22.5 if as_json else 19))
            least_bytes = draw.choice([0, MOST_SMALL_BYTES, MOST_SMALL_BYTES + 1, any_size])
            headers = {"Kestrel-Part": "1"} if draw.random() < 0.2 else {}
            reply = self.ask(url, body_of(batch, as_json, least_bytes), as_json, **headers)
            self.assertEqual([durations_in(result) for result in reply.results], [answer for _, answer in chosen])


if __name__ == "__main__":
    unittest.main()
