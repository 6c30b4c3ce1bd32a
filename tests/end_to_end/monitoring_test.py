"""A real Prometheus scrapes a cluster with the shipped rules."""

import json
import os
import re
import signal
import subprocess
import time
import unittest
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from harness import KESTREL, ClusterTest, command, get, stop, wait_for

ROOT = Path(__file__).parents[2]
RULES = ROOT / "deploy/prometheus/alerts.yml"
DASHBOARD = ROOT / "deploy/grafana/kestrel.json"
PROMETHEUS, PROMTOOL = (Path(KESTREL).with_name(name) for name in ("prometheus", "promtool"))


def metrics_named_in(text):
    return set(re.findall(r"\b(?:kestrel|process)_[a-z_]+", text))


def promtool(*words, text=None):
    done = subprocess.run([PROMTOOL, *words], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


class Rules(unittest.TestCase):
    def test_they_pass_their_own_tests(self):
        promtool("check", "config", RULES.with_name("prometheus.yml"))
        promtool("test", "rules", RULES.with_name("alerts_test.yml"))

    def test_each_is_tested_and_explained(self):
        for alert in re.findall(r"alert: (\w+)", RULES.read_text()):
            self.assertIn(alert, RULES.with_name("alerts_test.yml").read_text())
            self.assertIn(alert, (ROOT / "docs/monitoring.md").read_text())


class Scraped(ClusterTest):
    """The tests run in the order of their names, and the last takes the cluster apart."""

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        job = {"job_name": "kestrel", "static_configs": [{"targets": [urlsplit(url).netloc for url in cls.urls]}]}
        every = {"scrape_interval": "1s", "evaluation_interval": "1s"}
        config = cls.folder / "prometheus.yml"
        config.write_text(json.dumps({"global": every, "rule_files": [str(RULES)], "scrape_configs": [job]}))
        cls.address = f"127.0.0.1:{cls.port + 150}"
        flags = [f"--config.file={config}", f"--storage.tsdb.path={cls.folder}/tsdb", "--log.level=warn"]
        cls.addClassCleanup(stop, subprocess.Popen([PROMETHEUS, *flags, f"--web.listen-address={cls.address}"]))
        drivers = command("simulate", "--map", cls.map, "--url", cls.url, "--drivers", 2000)
        cls.addClassCleanup(stop, subprocess.Popen(drivers, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL))
        wait_for("Prometheus", lambda: get(f"http://{cls.address}/-/ready")[0] == 200)

    def query(self, expression):
        status, text = get(f"http://{self.address}/api/v1/query?{urlencode({'query': expression})}")
        self.assertEqual(status, 200, text)
        return json.loads(text)["data"]["result"]

    def test_calls_are_counted_by_method_and_status(self):
        for _ in range(7):
            self.call("Route", {"points": self.middles[:2]})
        get(f"{self.url}/no/such/page")
        get(f"{self.url}/table/v1/driving/nowhere")
        text = get(f"{self.url}/metrics")[1]
        self.assertIn('kestrel_calls_total{method="Kestrel/Route",status="200"} 7\n', text)
        self.assertIn('kestrel_call_seconds_bucket{method="Kestrel/Route",le="+Inf"} 7\n', text)
        self.assertIn('kestrel_calls_total{method="/table/*",status="400"} 1\n', text)
        self.assertIn('kestrel_calls_total{method="other",status="404"} 1\n', text)

    def test_every_metric_is_well_formed_and_documented(self):
        documented = metrics_named_in((ROOT / "docs/monitoring.md").read_text())
        for url in self.urls:
            text = get(f"{url}/metrics")[1]
            promtool("check", "metrics", text=text)
            self.assertLessEqual(set(re.findall(r"# TYPE (\w+)", text)), documented)

    def test_every_metric_that_rules_and_dashboard_name_exists(self):
        for name in metrics_named_in(RULES.read_text() + DASHBOARD.read_text()):
            wait_for(name, lambda: self.query(name))

    def test_every_panel_gets_data(self):
        self.call("Matrix", {"sources": self.middles, "targets": self.middles})
        get(f"{self.url}/route/v1/driving/nowhere")
        for panel in json.loads(DASHBOARD.read_text())["panels"]:
            expression = panel["targets"][0]["expr"].replace("$__rate_interval", "1m")
            wait_for(panel["title"], lambda: self.query(expression))

    def test_logs_are_json_lines(self):
        for node in self.nodes:
            entries = [json.loads(line) for line in Path(node["log"]).read_text().splitlines()]
            self.assertEqual({tuple(entry) for entry in entries}, {("time", "level", "message")})
            self.assertEqual(entries[0]["time"][:2], time.strftime("%C"))

    def test_the_loss_of_a_majority_raises_an_alert(self):
        wait_for("a healthy cluster", lambda: self.query("sum(kestrel_ready) == 8") and not self.query("ALERTS"))
        *victims, survivor = [node for node in self.nodes if node["role"] == "ingest"]
        for node in victims:
            os.kill(node["pid"], signal.SIGKILL)
        wait_for("the alert", lambda: self.query('ALERTS{alertname="KestrelNoMajority", alertstate="firing"}'))
        self.assertEqual(get(f"{survivor['url']}/ready"), (503, "cut off from a majority of ingest nodes\n"))
        self.assertEqual(get(f"{survivor['url']}/live")[0], 200)
        self.assertEqual(get(f"{self.url}/ready")[0], 200)


if __name__ == "__main__":
    unittest.main()
