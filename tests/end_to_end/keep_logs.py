"""usage: keep_logs.py TEST

Runs a file of tests. If one fails, this keeps the logs that their temporary folders held, and prints the end of each.
"""

import os
import runpy
import shutil
import sys
import tempfile
from pathlib import Path

del sys.argv[0]
KEPT = Path(os.environ["KESTREL"]).parent / "test-logs" / f"{Path(sys.argv[0]).stem}-{os.getpid()}"


class Folder(tempfile.TemporaryDirectory):
    def cleanup(self):
        for folder, _, names in os.walk(self.name):
            # A store's table, which has a file CURRENT, has logs of another kind.
            for name in (name for name in names if name.endswith(".log") and "CURRENT" not in names):
                into = KEPT / Path(folder).relative_to(Path(self.name).parent)
                into.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(Path(folder, name), into / name)
        super().cleanup()


tempfile.TemporaryDirectory = Folder
try:
    runpy.run_path(sys.argv[0], run_name="__main__")
except SystemExit as end:
    if end.code:
        for log in sorted(KEPT.rglob("*.log")):
            print(f"--- {log}", *log.read_text(errors="replace").splitlines()[-8:], sep="\n")
        raise
shutil.rmtree(KEPT, ignore_errors=True)
