"""`probes push --kafka`, against librdkafka's mock cluster, which speaks Kafka's protocol on loopback."""

import json
import os
import re
import signal
import subprocess
import time
import unittest
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition
from harness import PATIENCE_S, ClusterTest, command, get, run, wait_for
from kafka_broker import Broker

PARTITIONS = 4
NESTED = ["--field", "driver=car.id", "--field", "lon=at.0", "--field", "lat=at.1"]


class Kafka(ClusterTest):
    def setUp(self):
        # The mock keeps 5 MiB of each partition.
        self.producer = Producer(
            {"test.mock.num.brokers": 3, "compression.type": "zstd", "linger.ms": 200, "message.max.bytes": 20 << 20}
        )
        brokers = self.producer.list_topics(timeout=PATIENCE_S).brokers.values()
        self.brokers = ",".join(f"{broker.host}:{broker.port}" for broker in brokers)
        self.onlooker = Consumer({"bootstrap.servers": self.brokers, "group.id": "kestrel"})
        self.addCleanup(self.onlooker.close)
        self.produced = 0

    def produce(self, count):
        rest = '"time":%d,"at":[%f,%f]}' % (time.time(), self.middles[0]["lon"], self.middles[0]["lat"])
        for number in range(self.produced, self.produced + count):
            self.producer.produce("fixes", '{"car":{"id":%d},%s' % (number % 5000, rest), partition=number % PARTITIONS)
            if number % 50_000 == 0:
                self.producer.flush()
        self.producer.flush()
        self.produced += count

    def words(self, *more):
        topic = ["--kafka", self.brokers, "--topic", "fixes", "--group", "kestrel"]
        return ["probes", "push", *topic, "--url", self.url, *NESTED, *more]

    def consume(self, *more):
        self.reports = self.folder / f"reports-{time.monotonic()}"
        with self.reports.open("w") as out, self.reports.with_suffix(".log").open("w") as log:
            words = self.words("--json", "--report", 0.5, "--kafka-option", "auto.commit.interval.ms=50", *more)
            process = subprocess.Popen(command(*words), stdout=out, stderr=log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def lags(self):
        return [json.loads(line).get("lag") for line in self.reports.read_text().split("\n")[:-1]]

    def committed(self):
        partitions = [TopicPartition("fixes", number) for number in range(PARTITIONS)]
        return sum(max(one.offset, 0) for one in self.onlooker.committed(partitions, timeout=PATIENCE_S))

    def acknowledged(self):
        """By the ingest nodes, since they started."""
        pages = "".join(get(node["url"] + "/metrics")[1] for node in self.nodes if node["role"] == "ingest")
        return sum(map(float, re.findall(r'kestrel_probes_total\{.*"accepted".*\} (\S+)', pages)))

    def test_none_of_a_million_is_lost_when_the_consumer_and_the_cluster_are_killed(self):
        before = self.acknowledged()
        self.produce(500_000)
        consumer = self.consume()
        wait_for("a commit", self.committed)
        consumer.kill()
        self.assertLessEqual(first := self.committed(), self.acknowledged() - before)

        self.produce(300_000)
        consumer = self.consume()
        wait_for("the next member to go on", lambda: self.committed() > first + 10_000)
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGKILL)
        wait_for("the nodes to end", lambda: not any(Path(f"/proc/{node['pid']}").exists() for node in self.nodes))
        self.produce(200_000)
        reports = len(self.lags())
        wait_for("five seconds of reports", lambda: len(self.lags()) > reports + 10)
        wait_for("the lag to be reported", lambda: self.lags()[-1] == 1_000_000 - self.committed())
        consumer.kill()
        self.assertGreaterEqual(waiting := 1_000_000 - self.committed(), 200_000)

        consumer = self.consume()
        for node in self.nodes:
            process = subprocess.Popen(node["argv"])
            self.addClassCleanup(process.wait)
            self.addClassCleanup(process.kill)
        wait_for("the rest", lambda: self.lags()[-1:] == [0])
        self.assertEqual(self.committed(), 1_000_000)
        self.assertGreaterEqual(self.acknowledged(), waiting)
        consumer.terminate()
        self.assertEqual(consumer.wait(PATIENCE_S), 0)
        totals = json.loads(self.reports.read_text().splitlines()[-1])
        self.assertEqual((totals["accepted"], totals["rejected"]), (waiting, 0))

    def test_a_bad_message_is_named_and_holds_up_no_other(self):
        far = json.dumps({"car": {"id": 1}, "time": int(time.time()), "at": [100, 5]})
        for message in (b"\xff{", None, '{"car": {}}', far):
            self.producer.produce("fixes", message, partition=2)
        self.produce(8)
        consumer = self.consume()
        wait_for("all to be committed", lambda: self.committed() == 12)
        consumer.terminate()
        self.assertEqual(consumer.wait(PATIENCE_S), 0)
        named = re.findall(r"fixes partition 2 offset (\d): (\w+)", self.reports.with_suffix(".log").read_text())
        self.assertEqual(named, [("0", "malformed"), ("2", "driver"), ("3", "off")])

    def log(self):
        return self.reports.with_suffix(".log").read_text()

    def test_json_from_a_schema_registrys_serializer_is_read(self):
        before = self.acknowledged()
        fix = {"car": {"id": 1}, "time": int(time.time()), "at": [self.middles[0]["lon"], self.middles[0]["lat"]]}
        for schema in (1, ord("{"), 0x7FFFFFFF):
            self.producer.produce("fixes", b"\0" + schema.to_bytes(4, "big") + json.dumps(fix).encode(), partition=0)
        self.produce(1)
        self.consume()
        wait_for("all to be committed", lambda: self.committed() == 4)
        self.assertEqual(self.acknowledged() - before, 4)

    def test_swapped_fields_commit_nothing_and_a_path_to_nowhere_is_named(self):
        self.produce(8)
        consumer = self.consume("--field", "lon=at.1", "--field", "lat=at.0", "--field", "vehicle=car.type")
        wait_for("all to be rejected", lambda: self.log().count("off the map") == 8)
        consumer.terminate()
        consumer.wait(PATIENCE_S)
        self.assertEqual(self.committed(), 0)
        self.assertEqual(self.log().count("vehicle where /car/type is missing"), 1)

    def test_a_group_that_skips_history_commits_where_it_starts(self):
        self.produce(8)
        self.consume("--kafka-option", "auto.offset.reset=latest")
        wait_for("its partitions", lambda: set(self.lags()) - {None})
        self.assertEqual(self.committed(), 8)

    def own_broker(self):
        broker = self.enterContext(Broker())
        self.addCleanup(broker.shutdown)
        self.brokers = "%s:%d" % broker.server_address
        return broker

    def broker_with_commit(self):
        broker = self.own_broker()
        fix = {"car": {"id": 1}, "time": int(time.time()), "at": [self.middles[0]["lon"], self.middles[0]["lat"]]}
        broker.logs[0] = [json.dumps(fix).encode()] * 20
        self.consume()
        wait_for("a commit", lambda: broker.committed.get(0) == 20)
        return broker

    def test_the_commit_goes_back_with_a_log_that_has_lost_its_tail(self):
        broker = self.broker_with_commit()
        del broker.logs[0][5:]
        wait_for("the commit to go back", lambda: broker.committed[0] == 5)

    def test_a_new_partition_is_soon_read(self):
        broker = self.broker_with_commit()
        broker.logs.append(broker.logs[0][:3])
        wait_for("its commit", lambda: broker.committed.get(1) == 3)

    def test_a_sticky_member_stops_cleanly_in_its_first_rebalance(self):
        broker = self.own_broker()
        broker.keeps_rebalancing = True
        consumer = self.consume("--kafka-option", "partition.assignment.strategy=cooperative-sticky")
        wait_for("it to join", lambda: broker.generation)
        consumer.terminate()
        self.assertEqual(consumer.wait(PATIENCE_S), 0)

    def test_a_message_too_large_for_a_call_is_skipped(self):
        huge = {"car": {"id": "x" * (17 << 20)}, "time": int(time.time()), "at": [1, 2]}
        self.producer.produce("fixes", json.dumps(huge), partition=0)
        self.produce(4)
        consumer = self.consume()
        wait_for("all to be committed", lambda: self.committed() == 5 or consumer.poll() is not None)
        self.assertIn("partition 0 offset 0: longer than 4 MiB", self.log())
        self.assertEqual(self.committed(), 5)

    def test_a_log_that_cannot_be_written_stops_nothing(self):
        self.producer.produce(
            "fixes", json.dumps({"car": {"id": "a"}, "time": int(time.time()), "at": [1, 2]}), partition=0
        )
        self.produce(4)
        with open("/dev/full", "w") as full:
            consumer = subprocess.Popen(command(*self.words()), stdout=subprocess.DEVNULL, stderr=full)
        self.addCleanup(consumer.wait)
        self.addCleanup(consumer.kill)
        wait_for("all to be committed", lambda: self.committed() == 5 or consumer.poll() is not None)
        self.assertIsNone(consumer.poll())

    def test_the_lag_costs_two_requests_a_broker_however_many_partitions_it_leads(self):
        self.produce(8)
        self.consume("--kafka-option", "debug=protocol")
        wait_for("no lag", lambda: 0 in self.lags())
        start = len(self.log())
        wait_for("some reports", lambda: self.log()[start:].count("Sent OffsetFetchRequest") >= 3)
        one_report = self.log()[start:].split("Sent OffsetFetchRequest")[1]
        self.assertIn(one_report.count("Sent ListOffsetsRequest"), (2, 4, 6))

    def test_a_misshapen_setting_keeps_its_password_secret(self):
        for start in ["sasl.password: ", "sasl.password ", "sasl.mechanism=PLAIN,sasl.password=", "debug="]:
            done = run(*self.words("--kafka-option", start + "c2VjcmV0=="))
            self.assertEqual(done.returncode, 2, done.stderr)
            self.assertNotIn("c2VjcmV0", done.stderr)

    def test_settings_reach_librdkafka_and_bad_ones_are_refused(self):
        settings = self.folder / "kafka.properties"
        settings.write_bytes(b"\xef\xbb\xbf# TLS\r\nsecurity.protocol = SSL\r\n\r\nssl.ca.location=/no/such.pem\r\n")
        for more, cause in [
            (["--kafka-config", settings], "ssl.ca.location failed"),
            (["--kafka-option", "security.protocol=sasl_ssl", "--kafka-option", "sasl.mechanism=PLAIN"], "sasl.user"),
            (["--kafka-option", "sasl.jaas=1"], "sasl.jaas"),
            (["--kafka-option", "enable.auto.offset.store=true"], "cannot be set"),
            (["--field", "colour=a"], "FIELD=PATH"),
        ]:
            done = run(*self.words(*more))
            self.assertEqual(done.returncode, 2, done.stderr)
            self.assertIn(cause, done.stderr)


if __name__ == "__main__":
    unittest.main()
