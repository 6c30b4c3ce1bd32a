# A tunnel's queue vanishes about a minute after its feed stops

Status: open. Found by a tester (a model) while trying to break the fixes for tunnels. It is in 0.6.0 too.

**Seen.** Cars cross a tunnel of 400 m at 3 m/s, and answers carry 92 s of delay. From 40 to 100 s after the feed stops they carry 1 or 2 s, and are
not degraded. A jam whose cars fall silent should last for 5 minutes.

**Cause.** Not traced. The jam may rest only on cars that have come out, and so end as if its last car had left.

**Fix.** None was tried.

**Test.** `Tunnels.ASlowQueueOutlastsItsFeed` is expected to fail.
