"""Says, from the recorded faults, when the conditions of the conditional promises held."""

RECOVERY_S = 20
# These are routine work and no failures. They excuse nothing but a call to the very node that is away.
PLANNED = ("restart", "switch")


class Timeline:
    def __init__(self, record):
        self._faults = record.faults
        self._roles = {name: node["role"] for name, node in record.setup.nodes.items()}
        self._ingest_nodes = list(self._roles.values()).count("ingest")

    def during(self, begin, end):
        """The faults that were in force, or not yet recovered from, at some time between the two."""
        return [
            fault
            for fault in self._faults
            if fault.begin <= end and begin <= fault.end + (0 if fault.kind in PLANNED else RECOVERY_S)
        ]

    def is_calm(self, begin, end):
        return all(fault.kind in PLANNED for fault in self.during(begin, end))

    def struck(self, begin, end, role=None):
        nodes = {node for fault in self.during(begin, end) for node in fault.nodes}
        return {node for node in nodes if role in (None, self._roles.get(node))}

    def failed(self, begin, end, role):
        """Those of the struck nodes that are not away for routine work."""
        nodes = {node for fault in self.during(begin, end) if fault.kind not in PLANNED for node in fault.nodes}
        return nodes & self.struck(begin, end, role)

    def must_answer(self, node, begin, end):
        return self.is_calm(begin, end) and node not in self.struck(begin, end)

    def has_majority(self, begin, end):
        return 2 * len(self.struck(begin, end, "ingest")) < self._ingest_nodes

    def seconds_with_majority(self, begin, end):
        return sum(self.has_majority(begin + second, begin + second + 1) for second in range(int(end - begin)))

    def describe(self, instant):
        """Places an instant among the faults, for a reader of the verdict."""
        earlier = [fault for fault in self._faults if fault.begin <= instant]
        if not earlier:
            return "before any fault"
        fault = max(earlier, key=lambda fault: fault.begin)
        name = " ".join([fault.kind, *fault.nodes[:4]])
        if instant <= fault.end:
            return f"{instant - fault.begin:.1f} s into {name}"
        return f"{instant - fault.end:.1f} s after {name}"
