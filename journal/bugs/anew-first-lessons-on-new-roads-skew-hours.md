# The first lessons on new roads skew their half hour

Status: open. Found by a tester (a model). It is a case of [week-fleet-on-other-roads-skews-flow](week-fleet-on-other-roads-skews-flow.md), which has its expected failure.
