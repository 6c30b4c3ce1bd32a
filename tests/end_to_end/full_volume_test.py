"""An ingest node whose volume has no byte left deletes its probes, and comes back, by itself."""

import os
import shutil
import subprocess
import sys
import time
import unittest

from harness import get, wait_for
from ingest_nodes import Nodes

MIB = 1 << 20


class FullVolume(Nodes):
    def test_the_node_opens_its_table_and_frees_the_room_of_its_probes(self):
        volume = self.folder / "i2"
        volume.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", volume], check=True)
        self.addCleanup(subprocess.run, ["umount", "--lazy", volume], check=True)
        self.found(("i0", "i1", "i2"), "q0")
        probes = [{"driver": f"d-{at}", "unixMs": int(time.time() * 1000), **self.points[0]} for at in range(20_000)]
        wait_for("the spare room", lambda: shutil.disk_usage(volume).used > 32 * MIB)
        before = shutil.disk_usage(volume).used

        def probe_bytes():
            return shutil.disk_usage(volume).used - before

        wait_for("the probes", lambda: self.ask("i0", "PushProbes", {"probes": probes}) and probe_bytes() > 8 * MIB)
        self.kill("i2")
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(volume).used}", volume], check=True)
        self.assertEqual(shutil.disk_usage(volume).free, 0)
        self.start("i2")
        wait_for("the probes to go", lambda: shutil.disk_usage(volume).free > 35 * MIB)
        subprocess.run(["mount", "-o", "remount,size=1g", volume], check=True)
        wait_for("the node", lambda: get(self.url("i2") + "/ready")[0] == 200)
        self.push("i2")
        wait_for("the spare room again", (volume / "store/SPARE").exists)


if __name__ == "__main__":
    if os.environ.get("KESTREL_HAS_OWN_MOUNTS") is None:
        os.environ["KESTREL_HAS_OWN_MOUNTS"] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv])
    unittest.main()
