# Dating a place by a quorum of drivers

## The problem

0.8.0 [judged a feed by the fixes that arrived in each round](ages-by-place.md). Arrivals depend on how senders batch, so each
kind of batch, burst and backlog got a rule, and six known issues were left. The rule for the end of a shift took five minutes
at a fortieth of the volume as the new usual. On a running cluster with 95% of a town's feed lost or twelve minutes late, the age
grew to 359 s and fell back to 3 s, and a trip of 430 s was answered as 152 s, unmarked. A jam's clock stopped in an outage,
but the age was that of the newest fixes, so a jam of 15 minutes ago was served as 4 s old. Three parked phones kept a town fresh.

## The choice

[Five sentences](../docs/snapshots.md#ages) that speak only of drivers and of the fixes' own times. Only the chosen rows below
were built. The others were dropped on paper, for the reasons given.

### Counting different drivers

| Option | Why not |
|---|---|
| Each driver's newest fix | A cache miss for each probe, and about 5 more bytes a driver in every seal. A car that has left no longer counts, so a country road never has three |
| A histogram of such times for each region | A driver who crosses a border counts twice |
| For each square, the sightings that are among the 32 highest tags since their time (chosen) | |

That sketch merges as a set does, so order, repeats and overlapping regions cannot matter. With 16 tags the error is 27%, too
much to tell the 30 drivers that are left of a town's 200 in ten minutes from its quorum of 48. With 32 they are counted exactly.

### The usual drivers

A minute's drivers need no names. Each followed leg adds one to every multiple of 10 s that it spans, and a minute has the least
of seven such ticks. That is the same whether phones send each second or each minute, and a burst of under 60 s adds nothing. Each
region counts only the legs that end on its own ground, under its own name, so counts add up across regions and maps.

| "Usually" without a week | Why not |
|---|---|
| The most in any minute of the last fresh hour | A crowd of 80 s would degrade its town for days |
| The median of the last hour | A collapse is usual after 30 minutes |
| The median of the last 60 fresh minutes | A collapse is fresh for its first ten minutes, which outvote a young feed |
| The median of the last 60 minutes that had a quarter of the usual (chosen) | |

It stands in for each missing day of the week, so a young and an old cluster have one rule. The week itself counts every minute
with drivers. Otherwise a shift that ends each evening would never be expected.

A large feed that falls after 90 s, and a crowd of 90 s in a new cluster's first minutes, are the same fixes. Both are now
degraded, and `--usual-drivers` is the way out.

Ticks with no driver at all are left out of those seven, and so are dips beside them. Probes that waited out a restart of all ingest nodes count too,
though they date nothing. Without either, two power cuts left a young feed no whole minute, and its loss then passed as fresh (`YoungFeed.IsLearned*`).
The price is that two short bursts in an empty place add up.

Ticks were first 20 s apart, so a feed with a fix every 4 s had to last about 85 s to be surely usual. With 10 s that is about 75 s,
for twice the counts in a census. Ticks of 5 s would double them again to gain 5 s.

### Fixes out of order

The matcher follows a driver's fixes in order, on at most eight tracks. Of a batch in 20 chunks, newest first, it follows eight
chunks and none of the legs between them. A minute then had about a third of its drivers. That became usual, and eight prompt cars
were the quorum of 68.

| Option | Why not |
|---|---|
| More spare tracks | The legs between chunks are still missing |
| Hold fixes back, and sort them | Every probe waits, and no wait is long enough |
| Count every overtaken fix | Repeats and parked phones would raise the usual |
| Two bits for each driver and tick of the last 21 minutes: heard, and counted (chosen) | |

An overtaken fix so [counts the ticks](../src/traffic/match/presence.h) between its neighbours in time, if its car has driven on from
there. That takes 56 bytes a driver. They are not sealed. A new owner takes all before a driver's newest fix as counted, so a repeat
adds nothing, and nor does the rest of an upload that was under way. Such a fix dates a place only if it was followed, which can only
make an age greater.

That left phones that upload every two minutes, newest first and one fix at a time. Each fix began a track, so none was followed and the age grew
without end. One run had shown an age of about 230 s, and was taken for a cure. Two more runs, of a build from before the rules for [history](#history-and-late-feeds), did not.

| Option | Why not |
|---|---|
| Let an overtaken fix date its place | The place would be fresh with no speeds measured |
| Keep such fixes until the gap closes | More positions in checkpoints |
| Once two or more tracks hold one fix each, and span 50 s or are all eight, the oldest follows the others' fixes (chosen) | |

That needs no new state, and `bench/counts` does not move. Only the newest part of each upload gives speeds. At first it took three tracks, so uploads of two fixes left their place degraded.
`BackwardUploads.*` test it.

### Uploads of history

By its own times, an upload is a sender that joined and failed. One of 500 s outvoted the 500 s before it, and degraded a feed
of 20 minutes for good.

| Option | Why not |
|---|---|
| The lower of two middle minutes | Mends only a tie, and misses a sender that fails in a feed's third minute |
| A minute also counts by the usual of ten minutes before | A prompt sender would have to last five minutes longer for its loss to show |
| Minutes that counted when they passed stay counted | A late sender stays hidden for twice as long |
| A driver's first batch never outvotes others | The size of batches would change ages, and a fleet that uploads whole trips would never be usual |
| Fixes over ten minutes late count only once their driver has been received for a minute | It still added ten minutes, and [degraded a feed of under 22](bugs/traffic-upload-ages-young-feed.md) for days |

### History and late feeds

[A later design](feeds.md) replaced these rules.

Fixes over ten minutes late first counted only in minutes that had prompt cars too, and those over 20 not at all. That kept a fleet fresh
beside another's backfill, but hid a feed that was late from its start. The two are the same fixes, and doubt must degrade, so
both rules are gone. A fix now counts however late it is, as if at most 18 minutes.

What tells an upload from a late feed is that it ends. A fix that is over a minute old is history, until its driver's fixes have come for a minute with
none over ten minutes late. History becomes usual only once it has outnumbered the feed for an hour. If a place began with it, it is also taken for a late feed
while any of it is under 22 minutes old. So a first late batch counts at once, and a backfill does no harm after a feed's start.

| Option | Why not |
|---|---|
| History is only a driver's first minute, and stands in where no other driver is | A backfill of minutes degraded a young cluster for four days |
| Count drivers by when they are received | A late feed is unseen until its second batch |
| All that is over a minute late is history | A young feed of two-minute batches could be lost unnoticed |
| History never becomes usual | A large sender that is always 12 minutes late would never show |

Only the first was built. The price of the choice is paid by a sender that was never under ten minutes late. If it joins a living place, it [shows only after ten minutes](bugs/traffic-late-sender-passes-as-fresh.md).
If it dies in its first hour, or is over 18 minutes late and pauses for over four, the place goes by its prompt drivers. None of its fixes could have made that place fresh.

### Fast clocks

A fix was dated by the earlier of its stamp and its receipt. Under a clock 280 s fast, any that came late or again looked that much younger.

| Option | Why not |
|---|---|
| Remember every driver five minutes longer | Stops repeats, but not new fixes that come late, and enlarges every seal |
| Take each fix that is over five minutes late as five older | Degrades true clocks at half the limit |
| Keep the most by which a driver's fix has come early, and keep such a driver that much longer (chosen) | |

An upload whose [newest fix](bugs/feeds-fast-batching-phones-hide-loss.md) is within 15 s of its stamp clears that lead, or a clock that is put right would age its driver for good. So a delay that grows slowly
through the lead is taken for that, and a driver who was never prompt has none.

No rule can mend that. A clock that is 200 s fast, behind a link that takes 200 s, gives the same stamps and receipts as a true clock and a prompt link. To allow for it, every age would have to be five minutes more.

### Rounded places

Once repeats are left out, a car whose places are rounded to 0.01° is one that reports every minute. Only the digits tell them
apart, so such a fix is as vague as one with a poor `accuracy`. One true fix in a million is lost to that.

### Borders

| Option | Why not |
|---|---|
| Each region judges by its own share, as before | Shares change with the map, and learning them again hid a collapse. Two drivers on each side make no quorum |
| The publisher merges all squares | Every square's sketch through one node, and a new durable state there |
| Owners exchange the squares near each other's places, through the publisher's requests (chosen) | |

Every owner so knows the whole of each of its places, one round late. The news is not stored, and losing it only delays.

### Old jams

Each jam carries the time of its newest fix. At nine minutes it goes, unless its place's time is within five minutes of that fix.
Then it stays and dates the place, so the answer is marked at ten. A seal also names its oldest younger jam, by which a query node
marks a region whose seals have stopped. Listing those jams by place instead would have made every matrix measure its paths.

### Seals of 0.8.0

Their times may be those of a feed's last 5%, and nothing in them tells. So they count as unknown, and query nodes are upgraded last.
A new owner takes their usual fixes, divided by 30, as one minute's drivers. Dividing by 15 would put the quorum out of reach of
phones that send each second.

## Measurements

The docs have the figures for the cabs. 0.8.0 degraded 4% to 11% of pickups under such faults.

Counting in any order, with ticks of 10 s, moved none of them by 0.01 points. The city's places take 31.4 kB of its seals, for 29.7.
`kestrel_bench traffic` on that map took 2,121 / 1,772, 1,658 / 1,760 and 1,716 / 1,524 ns a fix, before / after. The machine was too
busy to show a cost of a few percent.

## Wrong guesses

- That late fixes could be weighed against prompt ones square by square. The prompt cars are often in the next square.
- That a step back of the calendar can be read off two successive times. It hides the 5 s between them, and a neighbour's
  news then made a silent place that much younger. The simulation's check of ages caught it.
- That eight drivers are enough for an alarm after 75 s, as 120 fixes a minute had been. Cabs send once a minute, and the alarm
  was on for 1.3% to 2.0% of a healthy fortnight. A smaller place now waits longer, which leaves 0.2% to 0.3%.

## History in the minute in which a feed begins

`ages_test` failed once: a feed that began with 90 s of history fell to 5% seconds later, and stayed fresh. Its history counted only in minutes with no prompt
count, so it was ignored if the prompt fixes began in the same minute. Six runs of that test did not show it again. `FeedThatBeginsWithHistory.*` starts at 20
seconds of a minute, and five of those fail with the code before d1256749.
