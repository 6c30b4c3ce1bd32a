# Sealed hints, and the cost of `Place` and trails

## The problem

[A made-up hint had won a match](bugs/lead-made-up-hint-wins-match.md), and since the fix each hint's roads were read, one miss after another. A call with hints cost 1.8 times one without,
and no budget noticed. `Place` took 7 to 11 µs a fix, of which the filter itself was an eighth of the instructions. A trail took 25 µs.

## Method

`kestrel_bench placing` follows 50 simulated cars near each pickup, with 8 m of GPS error, headings and a fix every 4 s. It times `Place` from a request's bytes to its reply's, in calls of 100 drivers from all over the map,
and the placing alone of matching calls. `bench/counts` has the same fleet. The machine's load average was 65 to 145 on 32 cores, so times are about a third above a quiet one's, and only ratios in turn count.

## Hints

**A seal beside the checksum.** The seal is 42 bits of SipHash-2-4 from libsodium, over the map, the rule, the pin and the text, under a key that is derived from the cluster's secret.
With the right seal no road is read. The old checksum stays, and is looked at only if the seal is wrong: it tells a hint of another site or secret, which is then held against the map, from one of another point.
The checks of ranges stay for both. A hint that has passed the map's check may come back sealed, which gives it no more power, as the seal covers its point.

| Option | Verdict |
|---|---|
| Prefetch the roads, and keep the check | Three rounds of misses and the geometry are about what placing anew costs |
| XXH3 with a secret seed | A third of the instructions, but it is no MAC, and callers see many outputs |
| **SipHash** | 339 instructions a hint |
| Seal the memory too | It would launder a made-up memory that comes with a good hint. Its checks cost little once they use the pieces, so it has no key |
| Carry the overlay's leaf or index | It would save the search one overlapped round of misses, about 1 µs a call, which decoding it would cost again. Not built |
| At most 15 characters, so that parsing allocates once | The position and the seal alone fill them. It would save about 2 µs a call |

**The key is derived as a password's is.** At first it was one BLAKE2b of the secret. But a secret need only have 16 characters, and a caller knows all else that a seal covers. So one hint let a holder of the
query token test guesses offline, at two fast hashes each, and the secret opens everything. Now a guess takes Argon2id with libsodium's limits for logins: two passes over 64 MB. Only query nodes derive it, once as they start.
A random key that nodes share leaves nothing to guess, and [0.11.1 has one](random-keys.md).

**A short form.** A driver whom a trail or a memory has put on one road needs that road only once, and its distance follows from the place. With a heading in eighths of a degree and a 24-bit hash of the trail,
such a hint has 36 characters with its seal, for 52 without one before. Other hints grow by the seal's 7. On the wire, 50 hints cost 3 to 4 µs more to parse than plain points, mostly in two allocations each.

Under the last release's rule of placing, hints have neither seal nor short form, so a rolling upgrade sees no change.

## `Place`

These are instructions a fix, on a map of 200,000 segments. Each change was counted by its own functions.

| Part | Before | After | Change |
|---|---|---|---|
| Writing the memory | 3,200 | 790 | A fixed buffer. A float's bits stand for its logarithm |
| Reading it | 2,400 | 600 | One check of its length. It was also read twice, the second time only to list ignored hints |
| Checksums | 1,160 | 540 | The hash of the trail takes the previous hint's checksum, not its whole text |
| The library's sine, cosine and arctangent, and walking along roads | 3,700 | 400 | Nearness is judged on the pieces, the heading comes from the piece, and a place needs no heading |
| Cutting pieces and loading ahead | Little, as this small map was kept | 1,900 | See below |
| The seal | | 340 | |
| The filter | 2,600 | 2,500 | |
| All | 21,200 | 13,600 | |

**Roads are loaded for 16 drivers at once,** in five rounds, up to the points of the roads that leave each segment's end.

**A thread no longer keeps 12 MB of pieces.** With 250,000 kept a fix took 3.95 µs on the 2 M map and 4.27 on Porto, and with 2,000 it took 3.71 and 4.27. The guess was that a real city would repay the large graph, but loading
a kept piece takes as long as cutting it. Only the car's own segment is cut, not all that leave its tail, and the table of junctions no longer allocates.

## Trails

The same changes took a call's trails from 1,210 to 830 µs on the 2 M map, with the same placings. Then fewer fixes were tried. These are the shares of drivers' times that are over 30 s off, from `kestrel_bench trails` on Porto
with 15,000 drivers a cell, and µs a call in brackets.

| Rule | 4 m | 15 m | 30 m | 15 m, place only |
|---|---|---|---|---|
| Seven fixes, or ten with no headings | 0.64 (740) | 1.91 (1,173) | 3.85 (1,831) | 5.83 (1,139) |
| The last 3, or 5, unless another road costs under 3 | 0.64 (478) | 2.15 (846) | 4.25 (1,586) | 6.23 (914) |
| Likewise with 4, or 6, that are sparser with age | 0.61 (562) | 1.93 (958) | 4.11 (1,693) | 5.62 (1,205) |
| The last 2 unless another costs under 4.9, six hypotheses, and no heap | 0.73 (481) | 2.25 (894) | 4.55 (1,618) | 5.86 (1,110) |
| All fixes, five hypotheses and a beam of 4 | 0.65 (751) | 1.95 (1,091) | 4.09 (1,579) | 6.14 (1,061) |

Every short cut costs vague trails their accuracy. So **only a fix with a heading and an error of up to 10 m is settled by its last three,** or for a car that stands by the three that it came with.
With 125,000 drivers, that has 0.67% at 4 m and 1.26% at 8 m, against 0.66% and 1.22%. Taking pieces in turn in place of a heap gained nothing that could be measured.

## Results

In process, before and after in turn, three times each. The last two rows have 30 m of error.

| µs | Before | After |
|---|---|---|
| `Place`, a fix, 20 M | 8.2, 8.4, 8.2 | 4.5, 4.1, 4.1 |
| Porto | 7.2, 7.9, 8.3 | 4.8, 5.0, 5.3 |
| Placing a call by hints, 20 M | 51, 52, 48 | 13, 13, 12 |
| Porto | 48, 46, 54 | 12, 12, 14 |
| Placing a call by trails, 20 M | 1,488, 1,472, 1,404 | 636, 568, 587 |
| Porto | 999, 1,129, 1,249 | 714, 701, 699 |
| Placing a plain call, 20 M | 23, 26, 25 | 26, 23, 24 |
| Vague `Place`, Porto | 11.0, 10.6, 11.3 | 7.3, 7.4, 6.2 |
| Vague trails, Porto | 2,227, 2,334, 2,267 | 2,393, 2,295, 1,871 |

Served over HTTP/1.1 on the 20 M map, as `bench/calls` does it, but with 10,000 drivers and windows of 3 s. Both clusters and the load tool shared three cores, and took turns.
The new program also has the new lengths for distances and the transport's changes of that hour, so these are not the gains of placing alone.

| µs of the answering thread | 773cd518 | Now | Share | Target |
|---|---|---|---|---|
| Plain | 99, 98, 95 | 97, 104, 101 | 1.03 | |
| With hints | 143, 131, 128 | 91, 92, 95 | **0.70** | 0.35, and below a plain call |
| With hints and distances | 239, 233, 240 | 138, 148, 138 | 0.58 | |
| With trails | 1,432, 1,471, 1,502 | 738, 724, 780 | **0.50** | 0.33 |

Three earlier turns, each with a new cluster and before placings were kept, gave 185, 171 and 171 against 98, 93 and 96 with hints, and 1,664, 1,661 and 1,557 against 784, 789 and 753 with trails.
Their plain calls came before the labels were built, and took 133 to 211 µs in both programs.

A call with hints and distances and its 25 fixes' `Place` so come to about 240 µs, or **0.16** of a call with trails before, where the target is 0.1. That is a sum of the two tables, not one run.

## The limits, and what stands in the way

- **Hints.** Fifty take 700 instructions each, half of them the seal, or about 4 µs. The pickup's own four misses in a row take 2 to 3. Eight seals at once in vectors would save about 1.5 µs, with a SipHash of our own.
  In a node's profile, placing is now about 9% of a call with hints and 16% of a plain one. The search is 55% and the kernel 10%, so no change to hints can reach the target.
- **`Place`.** The filter's 2,500 instructions, about 1,000 for the messages and a dozen overlapped misses come to 1.2 µs a fix. The profile is now flat: the search has 12% of the time, cutting pieces 13%, allocations 11%,
  the memory's text with its checksums 9%, and nothing else over 5%. Pieces that are cut in the map's file, and an arena for the messages, are the two steps that are left.
- **Trails.** Parsing 800 fixes takes 80 to 90 µs before any is followed, and each trail starts with a search of the tiles whose misses do not overlap.
  **Vague trails gained nothing that could be measured.** They keep a dozen hypotheses for each fix, and all three ways of keeping fewer misplaced more drivers. `Place` follows such a driver for a sixth of the cost of each trail.

## Checked on real nodes

- Hints and memories from before a change of secret give the same answers after it (`new_secret_test.py`).
- Hinted and repeated calls equal single routes with each profile, `avoid`, a departure, a closure and a map switch (`same_answers_test.py`). They equalled single trips as a timed rule began and ended.
- Two nodes with parts of a map placed 8,000 fixes with made-up memories alike, and no call took over 16 ms.
- `Navigate` with a trail is wrong in 424 calls of [the clean scene's 2,000 drives on three maps](navigate.md), where 406 were recorded before the new rule for trails. With a lone fix it is 2,088 for 2,080, and with a token 14 as before.
