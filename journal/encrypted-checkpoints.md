# Encrypting drivers' positions: built, and not kept

0.11.1 does encrypt them, [with a key that is kept beside the anchor](random-keys.md). This entry has the first attempt.

## The problem

Whoever has an ingest node's files can read [where held-up cars were](bugs/traffic-seals-keep-positions.md) for 6 to 31 minutes, and each driver's last fix for 10.
Without the secret they cannot tell whose those are. The brief promises nothing about this, and the manual gives those limits.

Lost data is worse than this hole. So the condition was that a changed or lost secret, a restore, a cluster with only the local secret and a rolling upgrade lose no probe, jam or override.

## What was built

About 200 lines put the whole state, its steps and the drivers' part of the evidence into libsodium's secret boxes, from feature level 2 on. The key followed from
[that of drivers' hashes](driver-key.md), which the leader sent to owners wrapped. So it outlasted a change of the secret, and was lost only when all drivers are renamed anyway.
Probes, overrides, lessons and the usual drivers stayed in clear. Backups have no checkpoints.

An owner that lacked the key took the last seal's jams, as after a gap in the probes. On real processes, the stored state was encrypted, `new_secret_test` passed, and a standstill outlasted the loss of the secret.

## Why it was not kept

The replay of `succession_test` has 400 cars, of which about 30% halt for good. The secret was lost at each of ten moments, from 100 to 235 s. The table counts the segments that are
under a quarter of free flow at 300 s with a checkpoint in clear, and not with an encrypted one.

| Spells that stay readable | Takes the last seal's jams | Lost of 235, with a fix every 4 s | Lost of 96, with one every 20 s |
|---|---|---|---|
| None | Yes | 24 | 3 |
| Those heard in the last 15 s, whose probes are on the disk anyway | Yes | 13 | 9 |
| The same, and the known drivers' hashes | Yes | 6 | 9 |
| Those heard in the last 15 s | No | 7 | 7 |
| All: only the whole state is encrypted | Yes | 6 | 9 |
| All | No | 0 | 0 |

Each design that hid a spell lost jams. With none readable, one that was 5 s from showing never showed. Creeping queues differed more, in both directions.

The last row hides the last fixes, but none of the positions that the bug is about. It also leaves a new owner [only the summary](bugs/traffic-new-owner-changes-verdicts.md):
in a shorter replay with sparse fixes, 2 of 148 segments were no longer under an eighth of free flow. So it was not kept either.

A lost secret is no rare case. It is the manual's advice after a leak, and happens at each start of a container that keeps its data but not its local secret.

## Why the condition cannot be met

A cluster that has lost its secret has only the files, just as a thief has. What it can still use, the thief can read.

- A probe that no checkpoint covers must count after that loss, so no probe can be encrypted when it is stored. That rules encryption out for [damaged tables](bugs/service-positions-stay-without-majority.md).
- A jam that has not shown yet is nothing but the places and times of a few cars.

The argument does not cover cars whose jam has already shown. There the attempts failed, and a better rule for holding a jam without its cars might not.
Encrypting the ingest nodes' volumes hides all of it, and leaves the risk of a lost key to the operator.

## A wrong guess

The second row first looked lossless. That replay ended at 200 s and counted only segments under an eighth of free flow.
