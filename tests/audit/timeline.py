"""Says, from the recorded faults, when the conditions of the conditional promises held."""

RECOVERY_S = 20
# These are routine work and no failures. They excuse nothing but a call to the very node that is away.
PLANNED = ("restart", "switch", "members")


class Timeline:
    def __init__(self, record):
        self._faults = record.faults
        self._roles = {name: node["role"] for name, node in record.setup.nodes.items()}
        self._changes = sorted(
            (fault for fault in record.faults if fault.joined or fault.left), key=lambda fault: fault.begin
        )
        joined = {node for change in self._changes for node in change.joined}
        self._first_members = {node for node, role in self._roles.items() if role == "ingest"} - joined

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

    def away(self, begin, end):
        """The nodes that need not answer: those struck, and those that are leaving or have left."""
        return self.struck(begin, end).union(*(change.left for change in self._changes if change.begin <= end))

    def failed(self, begin, end, role):
        """Those of the struck nodes that are not away for routine work."""
        nodes = {node for fault in self.during(begin, end) if fault.kind not in PLANNED for node in fault.nodes}
        return nodes & self.struck(begin, end, role)

    def must_answer(self, node, begin, end):
        return self.is_calm(begin, end) and node not in self.away(begin, end)

    def members(self, instant):
        members = self._first_members
        for change in self._changes:
            if change.end < instant:
                members = members.union(change.joined).difference(change.left)
        return members

    def has_majority(self, begin, end):
        """While the members change, it takes a majority of the old ones and of the new."""
        struck, in_force = self.struck(begin, end), [self._first_members]
        for change in self._changes:
            if change.begin <= end:
                members = in_force[-1].union(change.joined).difference(change.left)
                in_force = [members] if change.end < begin else [*in_force, members]
        return all(2 * len(struck & members) < len(members) for members in in_force)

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
