# A red light can show as a standstill under poor fixes that are far apart and have no speed

Status: open. Found in replays by an engineer (a model) while trying [standstills under such fixes](traffic-noisy-standstill-fades.md).
It is older than that fix.

**How it shows.** With 25 m of error, a fix every 15 s and neither speed nor accuracy, a red light of 90 s now and then adds several
hundred seconds, and at most 1,897 s. With a fix every 4 or 10 s and 15 to 35 m of error, up to 2% of answers add over 100 s.

**Likely cause.** Such a phone is presumed to have 8 m of error, and the truth is learned fix by fix. Until then its errors pass for
moving up in a queue. These tracks were only a few fixes old at the light.

**Failed attempt.** Taking a phone with over 20 m of error never to move up helped with a fix every 4 s, and is kept. With one every
15 s it changed nothing.

**Test.** `PlainJams.NorDoesItUnderPoorOnesThatAreFarApart` is expected to fail.
