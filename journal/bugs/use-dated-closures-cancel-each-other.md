# Dated closures that shared a day cancelled each other

Status: fixed.

Found by a tester (a model) while trying to break the fix of
[`use-unread-condition-bars-always`](use-unread-condition-bars-always.md).

**Seen.** At noon on January 6, routes used a road with
`no @ (2027 Jan 03 08:00-2027 Jan 09 18:00; 2027 Jan 06 22:00-2027 Jan 11 05:00)`. A period cancelled that day's hours of
any earlier rule. A day that was `off` between two periods was closed.

**Cause.** The import spelt a period as whole days less some hours that were `off`, and `off` takes from every earlier rule.

**Fix.** `OpeningHours` reads a period as a rule of its own. It replaces no other rule, and only a later `off` takes from
it. Periods are now also read after a comma, with `off` or a comment, and in a list with no brackets.

**Failed attempt.** Adding the first and last days of earlier periods again after each later one. That missed their
middle days and all other rules, and undid an `off` between them.

**Tests.** `DatedSpans.CancelNoOtherRuleAndOutliveNoOff`. `DatedSpans.AgreeWithAPaintedCalendar` compares 2,000 random
lists of rules with a calendar that is filled in hour by hour, also over New Year and both kinds of February.

**Cost.** 0.5.0 cannot serve a new map that has such a period, as with sun times.
