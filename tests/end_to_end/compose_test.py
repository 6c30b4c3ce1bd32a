"""Has Compose read the Compose file, and runs its services from the image."""

import json

from containers import HOST, IMAGE, ROOT, TOOLS, ContainerTest, main, output_of
from harness import PATIENCE_S, post, succeed, wait_for


class Compose(ContainerTest):
    def test_its_services_make_a_cluster_with_drivers(self):
        config = ["-f", ROOT / "deploy/compose/compose.yaml", "config", "--format", "json"]
        services = json.loads(output_of(TOOLS / "docker-compose", *config))["services"]
        [[tag]] = [image["RepoTags"] for image in json.loads(output_of("tar", "xOf", IMAGE, "manifest.json"))]
        self.assertEqual({service["image"] for service in services.values()}, {tag.split("/")[-1]})
        data = self.folder / "data"
        data.mkdir()
        self.names.add(("cluster", HOST))
        self.publish_names()

        def start(name):
            return self.start_container(name, services[name]["entrypoint"], services[name]["command"], {"/data": data})

        self.assertEqual(start("prepare").wait(PATIENCE_S), 0)
        start("cluster")
        check = services["cluster"]["healthcheck"]["test"][1:]
        wait_for("health", lambda: self.start_container("check", check, [], {}).wait() == 0)
        start("drivers")
        wait_for("a report", lambda: "probes ack" in (self.folder / "drivers.log").read_text())
        self.assertRegex((self.folder / "drivers.log").read_text(), r"probes ack +[1-9]\d*/s +0 failed")

        [region] = json.loads(succeed("map", "info", data / "town.map", "--json"))["regions"][:1]
        pickup, driver = ({"lon": region["lon"] + east, "lat": region["lat"]} for east in (0, 0.005))
        call = {"sources": [driver], "targets": [pickup]}
        status, reply = post(f"http://{HOST}:8470", "Matrix", call, headers={"Host": "localhost:8470"})
        self.assertEqual(status, 200, reply)
        self.assertGreater(reply["durationsMs"][0], 0)


if __name__ == "__main__":
    main()
