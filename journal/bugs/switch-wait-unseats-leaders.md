# With a long snapshot period, a slow switch unseats leaders

Status: open. Found by a tester (a model).

**Seen.** With `--snapshot-period 15`, and one traffic node 16 s slow, a switch had not ended after 215 s, and the leader changed every 41 s. With 14 s it ends in a minute.

**Cause.** By reading and from logs: `try_switch` can keep commits 28.5 s apart, and a leader is given 25.5 s. At the default period both are 9.5 s.

**Tried.** Nothing yet.

**Test.** None.
