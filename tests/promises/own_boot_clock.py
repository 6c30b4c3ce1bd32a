"""Runs a program with a boot clock that is ahead by so many nanoseconds, as on a machine of its own.

    own_boot_clock.py NANOSECONDS PROGRAM ARGUMENT...

`unshare --time` takes only whole seconds, and nodes' clocks must differ by fractions of a millisecond too.
"""
import ctypes
import os
import sys

LIBC, CLONE_NEWTIME = ctypes.CDLL(None), 0x80

if __name__ == "__main__":
    assert LIBC.unshare(CLONE_NEWTIME) == 0
    with open("/proc/self/timens_offsets", "w") as offsets:
        offsets.write("boottime %d %d" % divmod(int(sys.argv[1]), 10**9))
    assert LIBC.setns(os.open("/proc/self/ns/time_for_children", os.O_RDONLY), CLONE_NEWTIME) == 0
    os.execvp(sys.argv[2], sys.argv[2:])
