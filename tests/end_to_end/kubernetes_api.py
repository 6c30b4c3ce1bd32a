"""A real API server and its controllers, with the namespace `rides`. No kubelet runs the pods that they make."""

import json
import subprocess

from containers import HOST, TOOLS, ToolTest, output_of
from harness import wait_for


class KubernetesTest(ToolTest):
    def start_kubernetes(self):
        key, tokens = self.folder / "key.pem", self.folder / "tokens.csv"
        output_of("openssl", "genrsa", "-out", key, 2048)
        tokens.write_text("a-token,admin,admin,system:masters\n")
        self.config = f"--kubeconfig={self.folder}/kubeconfig"
        self.kubectl("config", "set-cluster", "test", f"--server=https://{HOST}:6443", "--insecure-skip-tls-verify")
        self.kubectl("config", "set-credentials", "admin", "--token=a-token")
        self.kubectl("config", "set-context", "test", "--cluster=test", "--user=admin", "--namespace=rides")
        self.kubectl("config", "use-context", "test")
        etcd = "http://127.0.0.1:2379"
        urls = [f"--listen-client-urls={etcd}", f"--advertise-client-urls={etcd}"]
        self.start("etcd", TOOLS / "etcd", f"--data-dir={self.folder}/etcd", *urls)
        flags = [f"--etcd-servers={etcd}", f"--cert-dir={self.folder}", f"--token-auth-file={tokens}"]
        flags += [f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}"]
        self.start("api", TOOLS / "kube-apiserver", *flags, "--service-account-issuer=test", f"--bind-address={HOST}")
        ready = [TOOLS / "kubectl", self.config, "get", "--raw", "/readyz"]
        wait_for("the API server", lambda: subprocess.run(ready, capture_output=True).returncode == 0)
        used = "--controllers=deployment,replicaset,statefulset,job,serviceaccount,garbagecollector"
        self.start("controllers", TOOLS / "kube-controller-manager", self.config, used, "--leader-elect=false")
        self.kubectl("create", "namespace", "rides")
        self.kubectl("label", "namespace", "rides", "pod-security.kubernetes.io/enforce=restricted")

    def kubectl(self, *words):
        return output_of(TOOLS / "kubectl", self.config, f"--cache-dir={self.folder}/cache", *words)

    def read(self, *what):
        return json.loads(self.kubectl("get", *what, "--output=json"))
