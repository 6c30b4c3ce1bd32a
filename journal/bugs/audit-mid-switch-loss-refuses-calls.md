# Losing most query nodes during a switch stopped the rest from answering

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Two of three query nodes died just after a switch's roll call. The third refused every call with no
floor, although all ingest nodes were up.

**Cause.** The ingest nodes had stopped granting the old snapshot, and the new one needed the consent of half of the query
voters.

**Fix.** [Any one voter's consent is enough](service-minority-loss-freezes-answers.md). The window remains only for
[the loss of all of them](service-every-voter-lost.md).

**Test.** `ServiceStory.TheLastQueryNodeMovesOnIfTheOthersDieInTheMiddleOfASwitch`.
