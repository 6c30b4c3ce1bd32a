"""A broker for one topic and one member. Unlike librdkafka's mock, it can gain partitions and lose a log's tail."""

import io
import socketserver
import struct
import threading
import time

FETCH, OFFSETS, METADATA, COMMIT, COMMITTED, COORDINATOR, JOIN, SYNC, VERSIONS = 1, 2, 3, 8, 9, 10, 11, 14, 18
# The others are those of producing, a heartbeat and leaving.
NEWEST = {FETCH: 4, OFFSETS: 1, METADATA: 1, COMMIT: 2, COMMITTED: 1, 0: 3}
NEWEST |= dict.fromkeys((COORDINATOR, JOIN, SYNC, VERSIONS, 12, 13), 0)
OUT_OF_RANGE, REBALANCING, UNSUPPORTED_VERSION = 1, 27, 35
NO_ERROR = b"\0\0"


def pack(form, *values):
    return struct.pack(">" + form, *values)


def text(value):
    return pack("h", len(value)) + value


def blob(value):
    return pack("i", len(value)) + value


def array(items):
    return pack("i", len(items)) + b"".join(items)


def varint(number):
    rest, out = number << 1, b""
    while rest > 127:
        rest, out = rest >> 7, out + bytes([rest & 127 | 128])
    return out + bytes([rest])


class Request(io.BytesIO):
    def take(self, form):
        return struct.unpack(">" + form, self.read(struct.calcsize(">" + form)))

    def text(self):
        return self.read(max(0, *self.take("h")))

    def first_pair(self):
        self.take("i")
        return self.text(), self.read(*self.take("i"))

    def each(self, read):
        return array([read() for _ in range(*self.take("i"))])

    def each_partition(self, answer):
        def one():
            (partition,) = self.take("i")
            return pack("i", partition) + answer(self, partition)

        return self.each(lambda: text(self.text()) + self.each(one))


class Connection(socketserver.StreamRequestHandler):
    def handle(self):
        while size := self.rfile.read(4):
            request = Request(self.rfile.read(int.from_bytes(size, "big")))
            kind, version, number = request.take("hhi")
            request.text()
            self.wfile.write(blob(pack("i", number) + self.server.answer(kind, version, request)))


class Broker(socketserver.ThreadingTCPServer):
    daemon_threads = True
    keeps_rebalancing = False

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Connection)
        self.logs, self.committed, self.generation = [[]], {}, 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Consumers are killed."""

    def commit(self, request, partition):
        (self.committed[partition],) = request.take("q")
        request.text()
        return NO_ERROR

    def offset(self, request, partition):
        return pack("hqq", 0, -1, len(self.logs[partition]) if request.take("q") == (-1,) else 0)

    def fetch(self, request, partition):
        first, log, batches = request.take("qi")[0], self.logs[partition][:], b""
        for offset, value in enumerate(log[first:], first):
            record = b"\0\0\0\0" + varint(len(value)) + value + b"\0"
            head = pack("ibIhiqqqhii", 0, 2, 0, 0, 0, 0, 0, -1, 0, 0, 1)
            batches += pack("q", offset) + blob(head + varint(len(record)) + record)
        return pack("hqq", OUT_OF_RANGE if first > len(log) else 0, len(log), len(log)) + array([]) + blob(batches)

    def answer(self, kind, version, request):
        node = pack("i", 1) + text(b"127.0.0.1") + pack("i", self.server_address[1])
        if kind == VERSIONS and version > 0:
            return pack("h", UNSUPPORTED_VERSION) + array([pack("hhh", VERSIONS, 0, 0)])
        if kind == VERSIONS:
            return NO_ERROR + array([pack("hhh", each, 0, newest) for each, newest in NEWEST.items()])
        if kind == METADATA:
            partitions = [pack("hiiiiii", 0, partition, 1, 1, 1, 1, 1) for partition in range(len(self.logs))]
            topics = [NO_ERROR + text(b"fixes") + b"\0" + array(partitions)] if request.take("i")[0] else []
            return array([node + pack("h", -1)]) + pack("i", 1) + array(topics)
        if kind == OFFSETS:
            request.take("i")
            return request.each_partition(self.offset)
        if kind == FETCH:
            time.sleep(0.1)
            request.take("iiiib")
            return pack("i", 0) + request.each_partition(self.fetch)
        request.text()  # The group.
        if kind == COORDINATOR:
            return NO_ERROR + node
        if kind == COMMITTED:
            return request.each_partition(lambda _, partition: pack("qhh", self.committed.get(partition, -1), 0, 0))
        if kind not in (COMMIT, JOIN, SYNC):
            return NO_ERROR
        request.take("i")
        request.text()  # The member.
        if kind == COMMIT:
            request.take("q")
            return request.each_partition(self.commit)
        if kind == SYNC:
            return pack("hi", REBALANCING, 0) if self.keeps_rebalancing else NO_ERROR + blob(request.first_pair()[1])
        request.text()
        protocol, topics = request.first_pair()
        self.generation += 1
        return (
            NO_ERROR + pack("i", self.generation) + text(protocol) + text(b"m") * 2 + array([text(b"m") + blob(topics)])
        )
