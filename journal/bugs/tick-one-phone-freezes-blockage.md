# One phone that went off froze a blockage's price

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** Drivers kept away from a blocked tunnel, and one phone went off before it as the last car went in. Answers fell to 385 s, and without that phone rose to 601 s.

**Cause.** One silent car on the approach passed for [a stalled sender](ages-stalled-sender-blocks-slow-tunnel.md).

**Fix.** It takes two, as for any other verdict.

**Test.** `Tunnels.AlsoIfOnePhoneGoesOffAsTheLastCarGoesIn`.

**Cost.** A stall with only one probe on the approach is no longer told from a blockage. Two phones that go off together still freeze the price.
