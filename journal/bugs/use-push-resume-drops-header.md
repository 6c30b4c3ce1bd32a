# `probes push` told its user to go on without the header

Status: fixed. Found by a tester (a model) while reading the command's messages.

**Seen.** A failed push said "push again from line N". Rows cut out by `tail -n +N` have no header, so they are read in the default order. Under the
header `driver,time,lon,lat,speed,heading`, a car at 3 m/s with a heading of 20 became one at 20 m/s, with exit code 0.

**Cause.** The advice was incomplete. The command cannot tell such rows from a file that never had a header.

**Fix.** The message says "under the same header if there is one".

**Test.** `Pusher.GivesUpAndSaysWhereToResume`.

**Cost.** None.
