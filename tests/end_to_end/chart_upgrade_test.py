"""Upgrades earlier releases of the chart by the manual's own commands, on a real API server with its controllers."""

import json
import os
import re
import subprocess
import time

from containers import ROOT, TOOLS, main, output_of
from harness import PATIENCE_S, wait_for
from kubernetes_api import KubernetesTest

VALUES = "image=old,zones={a,b,c},mapUrl=http://maps.example/town.map,secretName=tokens,trustedNetwork=true"
ROLES = ("ingest", "traffic", "query")


def steps_in_the_manual():
    """The blocks of commands: from 0.11.0, from 0.10.0, and those that follow either."""
    section = (ROOT / "docs/kubernetes.md").read_text().split("## Upgrading")[1].split("\n## ")[0]
    return re.findall(r"(?:^    .*\n)+", section, re.M)


class ChartUpgrade(KubernetesTest):
    def install(self, commit):
        if subprocess.run(["git", "-C", ROOT, "cat-file", "-e", commit], capture_output=True).returncode != 0:
            self.skipTest("the history lacks that release")
        self.start_kubernetes()
        output_of("git", "-C", ROOT, "archive", f"--output={self.folder}/old.tar", commit, "deploy")
        output_of("tar", "-xf", self.folder / "old.tar", "-C", self.folder)
        chart = self.folder / "deploy/helm/kestrel"
        output_of(TOOLS / "helm", self.config, "install", "kestrel", chart, "--set", VALUES)
        wait_for("the first pods", lambda: all(self.ready_images()[role] == ["old"] * 3 for role in ROLES))

    def ready_images(self):
        """The images of each role's ready pods. It then marks the other pods ready, as a kubelet would."""
        images = {role: [] for role in ROLES}
        since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        ready = {"phase": "Running", "conditions": [{"type": "Ready", "status": "True", "lastTransitionTime": since}]}
        for pod in self.read("pods")["items"]:
            role = pod["metadata"]["labels"]["app.kubernetes.io/component"]
            if role in ROLES and pod["status"]["phase"] == "Running":
                images[role].append(pod["spec"]["containers"][0]["image"])
            elif role in ROLES:
                change = ("--subresource=status", "--type=merge", "--patch", json.dumps({"status": ready}))
                self.kubectl("patch", "pod", pod["metadata"]["name"], *change)
        return images

    def upgrade(self, steps):
        settings = {"PATH": f"{TOOLS}:{os.environ['PATH']}", "HOME": self.folder}
        settings["KUBECONFIG"] = self.folder / "kubeconfig"
        shell = subprocess.Popen(["bash", "-ec", steps], cwd=ROOT, env=settings)
        self.addCleanup(shell.kill)

        def has_ended():
            images = self.ready_images()
            self.assertGreaterEqual(len(images["ingest"]), 2)
            for earlier, later in zip(ROLES, ROLES[1:]):
                self.assertFalse("old" in images[earlier] and set(images[later]) - {"old"}, images)
            return shell.poll() is not None

        wait_for("the commands", has_ended, 3 * PATIENCE_S)
        self.assertEqual(shell.returncode, 0)
        new = re.search(r"image=(\S+)", steps)[1]
        wait_for("new pods alone", lambda: self.ready_images() == {role: [new] * 3 for role in ROLES})
        [node] = self.read("deployment", "kestrel-query-0")["spec"]["template"]["spec"]["containers"]
        self.assertEqual(node["readinessProbe"]["initialDelaySeconds"], 35)
        self.kubectl("delete", "pod", "kestrel-ingest-2")
        wait_for("a lost pod to come back", lambda: self.ready_images()["ingest"] == [new] * 3)

    def test_from_0_11_0(self):
        self.install("03246728")
        own, _, rest = steps_in_the_manual()
        self.upgrade(own + rest)

    def test_from_0_10_0(self):
        self.install("773cd518")
        _, own, rest = steps_in_the_manual()
        self.upgrade(own + rest)


if __name__ == "__main__":
    main()
