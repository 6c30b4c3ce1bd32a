# A cycle lane that is not there opened a one-way street

Status: fixed. A tester (a model) gave the lead.

**Seen.** With `cycleway:left=no` and `cycleway:left:oneway=no`, a bicycle was ridden against a one-way street.

**Cause.** A lane's `oneway` counted whatever the lane was.

**Fix.** It does not count if the lane is `no`, `none` or `separate`.

**Test.** `Profiles.OneWaysHaveTheirExceptions`.

**Cost.** Maps must be built again.
