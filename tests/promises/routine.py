"""Routine work, which is promised to cost nothing. It runs beside the faults, and excuses no failed call."""
import contextlib
import json
import os
import threading
import time

from programs import IMPORT_OFFERED_S, cli, in_background, say, wait_until
from restore import restore

ROUTINE = "switch restart drain members backup".split()


class Routine:
    def __init__(self, nodes, log, rnd, world, tools):
        self.nodes, self.log, self.rnd, self.world, self.tools = nodes, log, rnd, world, tools
        self.busy, self.rebuilding, self.work, self.lock = set(), set(), {}, threading.Lock()
        self.staged, self.served = False, 0
        self.absent_since = {node: 0 for node in nodes.all_ingest if node not in nodes.members}
        self.log("members", t=0, names=nodes.members)

    def take(self, names, count=1):
        """Some of `names` that no other fault is using."""
        with self.lock:
            free = [node for node in names if node not in self.busy]
            taken = self.rnd.sample(free, min(count, len(free)))
            self.busy.update(taken)
        return taken

    def leader(self):
        for node in self.rnd.sample(self.nodes.running(), 3):
            if node not in self.busy and (r := cli("status", "--json", "--url", self.nodes.url(node))).returncode == 0:
                if (name := json.loads(r.stdout).get("controller")) in self.nodes.members:
                    return name
        return self.nodes.members[0]

    def doing(self, name):
        return name in self.work and self.work[name].is_alive()

    def start_job(self, name, job):
        if not self.doing(name):
            self.work[name] = in_background(job)

    def beside(self, name, job):
        self.start_job(name, job)
        time.sleep(self.rnd.uniform(0, 6))
        yield None

    def command(self, name, *words, tries=1, **notes):
        for _ in range(tries):
            t0, r = time.time(), cli(*words)
            text = (r.stdout + r.stderr).strip()[-300:]
            self.log("command", name=name, t0=t0, t1=time.time(), code=r.returncode, text=text, **notes)
            say(f"  {name} ended with {r.returncode}", text if r.returncode else "")
            if r.returncode == 0:
                return True
            time.sleep(3)
        return False

    def via(self):
        return self.nodes.url(
            self.rnd.choice([node for node in self.nodes.running() if node not in self.busy] or self.nodes.members)
        )

    @contextlib.contextmanager
    def routine(self, kind, **what):
        t0 = time.time()
        yield
        self.log("fault", kind=kind, routine=True, t0=t0, t1=time.time(), **what)

    def stage(self):
        path = self.world["maps"][1]["path"]
        self.staged = self.staged or self.command("stage", "map", "stage", path, "--url", self.via(), "--timeout", 120)
        return self.staged

    def change_map(self):
        while not self.stage():
            pass
        verb, other = "rollback" if self.served else "switch", self.world["maps"][1 - self.served]
        with self.routine(verb):
            while not self.command(verb, "map", verb, "--url", self.via(), "--timeout", 120, map=other["id"]):
                time.sleep(3)
        self.served = 1 - self.served

    def switch(self):
        return self.beside("switch", self.change_map)

    def late_switch(self):
        """Begins once the imports of `--weeks` are old. The round's next fault finds the next map's owners at work."""
        imported, snapshots_with_order = f"{self.nodes.folder}/imported", set()

        def is_under_way():
            maps = json.loads(cli("status", "--json", "--url", self.via()).stdout or "{}").get("maps", {})
            if maps.get("wanted"):
                snapshots_with_order.add(maps["asOf"])
            return len(snapshots_with_order) > 1 or not self.doing("switch")

        wait_until(self.stage)
        wait_until(lambda: os.path.exists(imported) and time.time() > os.path.getmtime(imported) + IMPORT_OFFERED_S + 2)
        wait_until(lambda: not self.doing("switch"))
        self.start_job("switch", self.change_map)
        wait_until(is_under_way)
        yield None

    def restart(self):
        def job():
            for group in self.rnd.sample(
                [self.nodes.members, self.nodes.traffic, self.nodes.query, [self.leader()]], 3
            ):
                # A change of members may have removed some of them meanwhile.
                for node in self.take([node for node in group if node in self.nodes.running()]):
                    with self.routine("restart", down=[node]):
                        self.nodes.stop(node)
                        self.nodes.start(node)
                        self.busy.discard(node)
                        self.nodes.wait_ready(node)

        return self.beside("restart", job)

    def drain(self):
        def job():
            node = self.rnd.choice(self.nodes.query + self.nodes.traffic[:1])
            with self.routine("drain", drained=[node]):
                self.command("drain", "drain", self.nodes.name(node), "--url", self.via(), "--timeout", 90, node=node)
                time.sleep(self.rnd.uniform(2, 10))
                while not self.command(
                    "undrain", "drain", self.nodes.name(node), "--undo", "--url", self.via(), "--timeout", 60, node=node
                ):
                    pass

        return self.beside("drain", job)

    def members(self):
        def job():
            if any(node in self.busy or not self.nodes.is_ready(node) for node in self.rebuilding):
                return
            old, spare = self.nodes.members, [node for node in self.nodes.all_ingest if node not in self.nodes.members]
            size = self.rnd.choice([s for s in (3, 5) if s <= len(self.nodes.all_ingest)])
            joining = spare[: max(size - len(old), self.rnd.randint(1, 2))]
            leaving = self.take(old, len(old) + len(joining) - size)
            new = [node for node in old if node not in leaving] + joining
            self.busy.update(joining)
            t0 = time.time()
            # Often a member is replaced because it is lost for good.
            lost = leaving[: self.rnd.randint(0, 1)]
            self.nodes.kill(*lost)
            for node in joining:
                self.nodes.wipe(node)
                self.nodes.start(node)
            self.log("members", t=t0, names=new, also_old=True)
            say("  members", old, "to", new)
            while not self.command(
                "members",
                "members",
                "set",
                "--url",
                self.nodes.urls(old),
                "--ingest",
                self.nodes.urls(new),
                "--timeout",
                120,
            ):
                time.sleep(3)
            self.nodes.members = new
            if lost:
                self.log(
                    "fault", kind="lose_member", down=lost, t0=t0, begun=t0 + 1, ending=time.time(), t1=time.time()
                )
            self.log("members", t=time.time(), names=new)
            with self.routine("remove"):
                self.nodes.kill(*leaving)
            for node in joining:
                self.log(
                    "fault", kind="absent", routine=True, down=[node], t0=self.absent_since.pop(node), t1=time.time()
                )
            self.absent_since.update({node: t0 for node in leaving})
            self.busy.difference_update(joining + leaving)
            self.rebuilding.difference_update(leaving)
            self.command("init", "init", "--ingest", self.nodes.urls(new))

        return self.beside("members", job)

    def backup(self):
        def job():
            folder = self.nodes.disk("backup")
            with self.routine("backup"):
                begun = time.time()
                while not self.command("backup", "backup", "--url", self.via(), "--out", folder):
                    begun = time.time()
                restore(self.nodes, self.tools, self.log, self.world["parks"][4][5], folder, begun)

        return self.beside("backup", job)

    def finish(self):
        for node, since in self.absent_since.items():
            self.log("fault", kind="absent", routine=True, down=[node], t0=since, t1=time.time() + 3600)
