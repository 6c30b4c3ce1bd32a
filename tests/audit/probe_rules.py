"""The promises about what is written: batches of probes, and the jams planted in them."""

from answer_rules import CLOCK_SLACK_S, Floor, durations_ms
from roads import metres_between, points_of
from rule import case, rule

FRESH_S = 120
# Planted cars creep, which takes five or more times as long as the traffic around them.
JAM_FACTOR = 4
# Passing cars rightly clear some sites, and other traffic may jam one or two. So four of an area's twenty are proof
# that a batch counts, whether it was acknowledged or refused.
SITES_TO_SHOW = 4
# The traffic model keeps a jam that nobody reports for at least this long, unless cars get through. The
# time of an outage does not count.
JAM_MEMORY_S = 100
# A place hears the fixes within 9 km, and has been silenced this long after the fault began.
HEARD_WITHIN_M = 13_000
SILENCED_AFTER_S = 2


class Batch:
    """An acknowledged push, with the replies about its receipt."""

    def __init__(self, calls):
        self.push = calls[0]
        self.checks = [call for call in calls[1:] if call.ok]
        self.covering = next((check for check in self.checks if "snapshotId" in check.reply), None)
        self.snapshot = self.covering and int(self.covering.reply["snapshotId"])


def batches(record):
    return {name: Batch(calls) for name, calls in record.grouped("batch").items() if calls[0].ok}


class Area:
    """The looks at one area of a planted jam. The first was taken before the push."""

    def __init__(self, looks):
        self._before, *self.looks = [look for look in looks if look.ok]
        self.last_tried = looks[-1].received

    def jammed_sites(self, look):
        diagonal = slice(None, None, len(look.request["targets"]) + 1)
        times = zip(durations_ms(look)[diagonal], durations_ms(self._before)[diagonal])
        return sum(now >= JAM_FACTOR * before > 0 for now, before in times)

    def first_showing(self):
        return next((look for look in self.looks if self.jammed_sites(look) >= SITES_TO_SHOW), None)


def jams(record):
    """Each planted jam's push, and its areas."""
    for calls in record.grouped("jam").values():
        if push := next((call for call in calls if call.method == "PushProbes"), None):
            yield push, [Area([call for call in calls if call.about.get("area") == area]) for area in (0, 1)]


def covered_jams(record, timeline):
    """Each push that was looked for in time under a snapshot that covers it, and whether each area showed it."""
    acknowledged = batches(record)
    for push, areas in jams(record):
        if push.ok and (snapshot := acknowledged[push.about["batch"]].snapshot):
            firsts = [next((look for look in area.looks if look.snapshot >= snapshot), None) for area in areas]
            if all(look and timeline.seconds_with_majority(push.sent, look.received) < JAM_MEMORY_S for look in firsts):
                yield push, [area.first_showing() is not None for area in areas]


@rule("durable")
def acknowledged_jams_reach_answers(record, timeline):
    for push, shown in covered_jams(record, timeline):
        yield case(any(shown), push.received, push, "is covered, and its jam is in no answer")


@rule("whole")
def a_batch_counts_in_all_its_areas(record, timeline):
    for push, shown in covered_jams(record, timeline):
        yield case(all(shown) or not any(shown), push.received, push, "shows in its areas as", shown)


@rule("durable")
def refused_batches_are_not_stored(record, _):
    for push, areas in jams(record):
        is_direct = record.setup.nodes[push.node]["role"] == "ingest"
        if is_direct and push.code not in ("ok", "deadline_exceeded", "no_reply"):
            most = max((area.jammed_sites(look) for area in areas for look in area.looks), default=0)
            yield case(most < SITES_TO_SHOW, push.received, push, "jammed", most, "sites")


@rule("durable")
def covered_batches_stay_covered(record, _):
    for batch in batches(record).values():
        for check in batch.checks:
            if batch.covering and check.sent > batch.covering.received:
                yield case("snapshotId" in check.reply, check.sent, check, "denies", batch.covering)


@rule("one meaning")
def later_batches_get_later_snapshots(record, _):
    floor = Floor(record.calls)
    for batch in batches(record).values():
        if batch.covering:
            seen = floor.at(batch.push.sent)
            yield case(batch.snapshot > seen, batch.push.sent, batch.push, "is in", batch.snapshot, "after", seen)


@rule("whole")
def pushes_reject_the_bad_probes_and_no_other(record, _):
    for batch in batches(record).values():
        push = batch.push
        rejected = [probe.get("index", 0) for probe in push.reply.get("rejected", [])]
        is_counted = push.reply.get("accepted", 0) + len(rejected) == push.request["probes"]
        yield case(is_counted and rejected == push.request["bad"], push.sent, push, "has", push.reply)


@rule("fresh")
def batches_are_in_a_snapshot_within_two_minutes(record, timeline):
    end_of_record = max(call.received for call in record.calls)
    for batch in batches(record).values():
        end = batch.covering.received if batch.covering else end_of_record
        waited_s = timeline.seconds_with_majority(batch.push.received, end)
        if batch.covering or waited_s > FRESH_S:
            yield case(waited_s <= FRESH_S, batch.push.received, batch.push, "waited", waited_s, "s")


@rule("fresh")
def answers_follow_within_two_minutes(record, timeline):
    acknowledged = batches(record)
    for push, areas in jams(record):
        if push.ok and (snapshot := acknowledged[push.about["batch"]].snapshot):
            for area in areas:
                end = next((look.received for look in area.looks if look.snapshot >= snapshot), None)
                waited_s = timeline.seconds_with_majority(push.received, end or area.last_tried)
                yield case(waited_s <= FRESH_S, push.received, push, "was in no answer for", waited_s, "s")


@rule("honest")
def ages_count_from_a_batch_that_is_lacking(record, _):
    for push, areas in jams(record):
        for area in areas:
            showing = push.ok and area.first_showing()
            for look in area.looks if showing else []:
                if look.snapshot < showing.snapshot and not look.degraded and area.jammed_sites(look) == 0:
                    lacked_s = look.sent - push.received
                    yield case(
                        look.age_s + CLOCK_SLACK_S >= lacked_s, look.sent, look, "claims", look.age_s, "s of", lacked_s
                    )


@rule("honest")
def ages_grow_where_the_feed_is_silent(record, _):
    """The pushers' few probes go on meanwhile, and must count for nothing. A planted jam may feed its place."""
    for silence in (fault for fault in record.faults if fault.kind == "silence"):
        calls = [call for call in record.answers() if silence.begin < call.sent and call.received < silence.end]
        planted = {
            (site["lon"], site["lat"]): site
            for call in calls
            if "jam" in call.about
            for site in call.request["sources"][:: len(call.request["sources"]) - 1]
        }.values()
        for call in (call for call in calls if "trip" in call.about and not call.degraded):
            if any(
                all(metres_between(at, site) > HEARD_WITHIN_M for site in planted) for at in points_of(call.request)
            ):
                silent_s = call.sent - silence.begin - SILENCED_AFTER_S
                yield case(call.age_s >= silent_s, call.sent, call, "claims", call.age_s, "s of", silent_s)
