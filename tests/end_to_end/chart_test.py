"""Installs the chart on a real API server, whose controllers make its pods. The test runs them in a kubelet's place."""

import base64
import itertools
import json
import os
import re
import sys
from pathlib import Path
from unittest import mock

from containers import HOST, ROOT, TOOLS, ContainerTest, main, output_of
from harness import KESTREL, PATIENCE_S, get, make_certificate, post, succeed, wait_for
from kubernetes_api import KubernetesTest

CHART = ROOT / "deploy/helm/kestrel"
ZONE = "topology.kubernetes.io/zone"
TOKENS = {name: f"{name}-of-this-test" for name in ("secret", "query-token", "ingest-token", "admin-token")}
VALUES = f"image=kestrel:test,zones={{a,b,c}},mapUrl=http://{HOST}:8000/town.map,secretName=tokens"
DNS_CACHE_S = 30
# The names that docs/kubernetes.md asks of a certificate.
TLS_NAMES = ["eta.rides.svc", "*.eta-ingest.rides.svc", "*.rides.pod.cluster.local"]


def role_of(pod):
    return pod["metadata"]["labels"]["app.kubernetes.io/component"]


class Chart(KubernetesTest, ContainerTest):
    def start_kubernetes(self):
        super().start_kubernetes()
        self.kubectl("create", "secret", "generic", "tokens", *(f"--from-literal={k}={v}" for k, v in TOKENS.items()))
        self.addresses = (f"10.1.0.{last}" for last in itertools.count(10))
        self.running = {}

    def make_volume(self, pod_name, volume):
        folder = self.folder / volume.get("persistentVolumeClaim", {}).get("claimName", f"{pod_name}-{volume['name']}")
        folder.mkdir(exist_ok=True)
        if secret := volume.get("secret"):
            data = self.read("secret", secret["secretName"])["data"]
            for item in secret.get("items", [{"key": key, "path": key} for key in data]):
                (folder / item["path"]).write_bytes(base64.b64decode(data[item["key"]]))
                (folder / item["path"]).chmod(secret["defaultMode"])
        if "configMap" in volume:
            for name, text in self.read("configmap", volume["configMap"]["name"])["data"].items():
                (folder / name).write_text(text)
        return folder

    def run_pod(self, pod, address):
        name = pod["metadata"]["name"]
        volumes = {volume["name"]: self.make_volume(name, volume) for volume in pod["spec"]["volumes"]}
        fields = {"metadata.name": name, "spec.nodeName": f"machine-{address}", "status.podIP": address}
        # Before Kubernetes 1.35 a pod has no label for its zone.
        fields[f"metadata.labels['{ZONE}']"] = {"eta-ingest-0": "a", "eta-ingest-1": "b"}.get(name, "")

        def run(container):
            env = {}
            for entry in container.get("env", []):
                env[entry["name"]] = entry.get("value") or fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
            words = [re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], word) for word in container.get("args", [])]
            # A real pod has a network of its own. These share one, so each must keep to its address.
            words = [word.replace("--listen=0.0.0.0:", f"--listen={address}:") for word in words]
            mounts = {mount["mountPath"]: volumes[mount["name"]] for mount in container["volumeMounts"]}
            if container["image"] == "kestrel:test":
                return self.start_container(name, container.get("command"), words, mounts, env)
            here = ["bwrap", "--die-with-parent", "--dev-bind", "/", "/", "--tmpfs", "/run"]
            for path, folder in mounts.items():
                here += ["--bind", folder, path]
            for setting in env.items():
                here += ["--setenv", *setting]
            here += ["--bind", self.folder / "root/etc/resolv.conf", Path("/etc/resolv.conf").resolve()]
            return self.start(name, *here, Path(KESTREL).with_name("haproxy"), *container["command"][1:])

        for container in pod["spec"].get("initContainers", []):
            self.assertEqual(run(container).wait(PATIENCE_S), 0)
        return run(*pod["spec"]["containers"])

    def run_new_pods(self, count):
        def new_pods():
            pods = [pod for pod in self.read("pods")["items"] if pod["metadata"]["name"] not in self.running]
            return len(pods) == count and pods

        pods = wait_for(f"{count} new pods", new_pods)
        services = self.read("services")["items"]
        for pod, address in zip(pods, self.addresses):
            for service in services:
                if service["spec"]["selector"].items() <= pod["metadata"]["labels"].items():
                    self.names.add((f"{service['metadata']['name']}.rides.svc", address))
            if "subdomain" in pod["spec"]:
                self.names.add((f"{pod['spec']['hostname']}.{pod['spec']['subdomain']}.rides.svc", address))
            self.names.add((f"{address.replace('.', '-')}.rides.pod", address))
            self.publish_names()
            self.running[pod["metadata"]["name"]] = pod
            pod |= {"address": address, "process": self.run_pod(pod, address)}
        return pods

    def is_ready(self, pod):
        if pod["process"].poll() is not None:
            pod["process"] = self.run_pod(pod, pod["address"])
        probe = pod["spec"]["containers"][0]["readinessProbe"]["httpGet"]
        return get(f"{probe['scheme'].lower()}://{pod['address']}:8470{probe['path']}")[0] == 200

    def test_its_pods_match_drivers_outlive_the_query_pods_and_back_up(self):
        self.start_kubernetes()
        self.check_release("http", "trustedNetwork=true")

    def test_they_do_so_with_tls(self):
        self.start_kubernetes()
        # The test's own `status` knows no pod's name, and calls the twelfth pod by its address.
        make_certificate(self.folder, "IP:10.1.0.21", *(f"DNS:{name}" for name in TLS_NAMES))
        files = [f"--from-file={self.folder / name}" for name in ("tls.crt", "tls.key", "ca.crt")]
        self.kubectl("create", "secret", "generic", "tls", *files)
        self.enterContext(mock.patch.dict(os.environ, KESTREL_CA_FILE=str(self.folder / "ca.crt")))
        self.check_release("https", "tlsSecretName=tls")

    def check_release(self, scheme, security):
        balancer = f"{scheme}://{HOST}:8480"
        osm, town, admin = self.folder / "town.osm.pbf", self.folder / "town.map", self.folder / "admin-token"
        admin.write_text(TOKENS["admin-token"])
        succeed("map", "generate", "--segments", 20000, "--metros", 1, "--out", osm)
        succeed("map", "build", osm, "--out", town)
        self.start("maps", sys.executable, "-m", "http.server", "--directory", self.folder, "--bind", HOST, 8000)
        helm = [TOOLS / "helm", self.config]
        output_of(
            *helm, "install", "eta", CHART, "--set", f"{VALUES},{security},balancer.replicas=1,acceptUnsafeDisk=true"
        )

        first = self.run_new_pods(11)
        self.assertEqual([pod["process"].wait(PATIENCE_S) for pod in first if role_of(pod) == "init"], [0])
        nodes = [pod for pod in first if role_of(pod) in ("ingest", "traffic", "query")]
        for pod in nodes:
            self.assertGreater(pod["spec"]["containers"][0]["readinessProbe"]["initialDelaySeconds"], DNS_CACHE_S)
        wait_for("the nodes", lambda: all([self.is_ready(pod) for pod in nodes]))
        wait_for("the balancer", lambda: get(f"{balancer}/ready")[0] == 200)

        def call(method, token, body):
            status, reply = post(balancer, method, body, headers={"Authorization": f"Bearer {TOKENS[token]}"})
            self.assertEqual(status, 200, reply)
            return reply

        [region] = json.loads(succeed("map", "info", town, "--json"))["regions"]
        pickup, *drivers = ({"lon": region["lon"] + step / 5000, "lat": region["lat"]} for step in range(51))
        probe = {"driver": "one", "unixMs": int(output_of("date", "+%s000")), **pickup}
        receipt = {"receipt": call("PushProbes", "ingest-token", {"probes": [probe]})["receipt"]}
        floor = wait_for("a snapshot", lambda: call("CheckReceipt", "ingest-token", receipt).get("snapshotId"))
        matching = {"sources": drivers, "targets": [pickup], "minSnapshot": floor}
        times = call("Matrix", "query-token", matching)["durationsMs"]
        self.assertGreater(max(times), 0)

        # A query pod keeps its vote through a crash, but only in memory, which no restore brings back.
        for pod in (pod for pod in nodes if role_of(pod) == "query"):
            [anchor] = [volume for volume in pod["spec"]["volumes"] if volume["name"] == "anchor"]
            self.assertEqual(anchor["emptyDir"]["medium"], "Memory")
            self.assertTrue((self.folder / f"{pod['metadata']['name']}-anchor/node.vote").exists())

        # Nothing but the new pod is left to answer.
        self.kubectl("scale", "deployment", "eta-query-1", "--replicas=2")
        [added] = self.run_new_pods(1)
        url = f"{scheme}://{added['address']}:8470"
        wait_for("the new pod", lambda: self.is_ready(added))
        known = json.loads(succeed("status", "--json", "--url", url, "--token-file", admin, "--trusted-network"))[
            "nodes"
        ]
        zones = {node["node"]["name"]: node["node"].get("zone") for node in known}
        self.assertEqual((zones["eta-ingest-0"], zones[added["metadata"]["name"]]), ("a", "b"))
        scaled_on = self.read("hpa", "eta-query-1")["spec"]["metrics"][0]["pods"]["metric"]["name"]
        metrics = output_of("curl", "--insecure", "--oauth2-bearer", TOKENS["query-token"], f"{url}/metrics")
        self.assertIn(f"\n{scaled_on} ", metrics)
        [log] = self.folder.glob("eta-balancer-*.log")

        def pods_up():
            last_states = dict(re.findall(r"Server patient/(query-\d+) .*?\b(UP|DOWN)\b", log.read_text()))
            return list(last_states.values()).count("UP")

        wait_for("the balancer to find it", lambda: pods_up() == 4)
        for pod in (pod for pod in nodes if role_of(pod) == "query"):
            pod["process"].kill()
            wait_for("its end", lambda: get(f"{scheme}://{pod['address']}:8470/live")[0] == 0)
            self.names.remove(("eta-query.rides.svc", pod["address"]))
        self.publish_names()
        # A call has three tries, which may all meet dead pods until the checks have found those.
        wait_for("the checks", lambda: pods_up() == 1)
        self.assertEqual(call("Matrix", "query-token", matching)["durationsMs"], times)

        self.kubectl("create", "job", "now", "--from=cronjob/eta-backup")
        self.assertEqual(self.run_new_pods(1)[0]["process"].wait(PATIENCE_S), 0)
        [saved] = self.folder.glob("eta-backup/backup/*.map")
        self.assertEqual(saved.read_bytes(), town.read_bytes())

        output_of(*helm, "upgrade", "eta", CHART, "--reuse-values", "--set", "query.cores=2")
        self.assertNotIn("eta-init", self.kubectl("get", "jobs"))

    def test_a_node_listens_on_its_pods_loopback_too(self):
        text = output_of(TOOLS / "helm", "template", CHART, "--set", f"{VALUES},trustedNetwork=true")
        self.assertEqual(set(re.findall(r"--listen=(.*)", text)), {"0.0.0.0:8470"})

    def test_every_node_gets_the_callers_file_if_there_is_one(self):
        for more, has_file in ("", False), (",callersKey=callers.toml", True):
            text = output_of(TOOLS / "helm", "template", CHART, "--set", f"{VALUES},trustedNetwork=true{more}")
            self.assertEqual(
                text.count("- --callers-file=/run/secrets/callers.toml\n"), has_file * text.count("--role=")
            )

    def test_it_refuses_values_that_are_missing_or_misspelt(self):
        for values, named in (VALUES, "trustedNetwork"), (f"{VALUES},trustedNetwork=true,zone=a", "'zone'"):
            with self.assertRaisesRegex(AssertionError, f"(?s)schema.*{named}"):
                output_of(TOOLS / "helm", "template", CHART, "--set", values)


if __name__ == "__main__":
    main()
