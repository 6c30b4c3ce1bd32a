# An upgrade of the chart with --reuse-values fails

Status: fixed. Found by a tester (a model).

**Seen.** From 0.10.0 it failed on `anchor.disk`, and with that given, pods were ready after 5 s and not 35.

**Cause.** With that flag Helm takes the old chart's defaults.

**Fix.** The templates have their own defaults for the values that 0.10.0 lacks.

**Test.** `chart_upgrade_test.py` upgrades with that flag.

**Cost and wrong turns.** Two defaults stand both in `values.yaml` and in a template.
