"""A class's `serialize` (base/serializer.h) names each of its data members, or this file says why it need not.

A member that is left out would make a follower, or a new owner, differ from the owner that it was copied from.
"""

import re
import unittest
from pathlib import Path

SOURCES = Path(__file__).parents[2] / "src"
FOLDERS = ("traffic", "match", "history")

# These follow from the map and the options, or are rebuilt from what is loaded.
DERIVED = {
    "BySquare": "numbers_",
    "Drivers": "graph_",
    "Flow": "bare_ free_flow_ map_",
    "HeldJams": "segments_",
    "JamFloor": "besides_ is_watched_ ways_",
    "Jams": "corridors_",
    "LessonBook": "map_ region_",
    "Matcher": "lists_matches_",
    "Parts": "copies_ map_ options_ region_ segments_ threads_",
    "Patch": "centre neighbours",
    "Place": "earlier earlier_overdue neighbours set_drivers",
    "Places": "counter_ map_ region_",
    "Rewinds": "count_ most_ pool_",
    "SparseArray": "room_",
    "Tunnels": "has_very_long_one_ mouths_",
    "Zone": "end_segment first_segment patch squares touched_squares",
    "Zones": "patch_at_ starts_",
}
# These hold nothing between two steps of a tracker.
SCRATCH = {
    "Drivers": "arrivals_ has_named_fixes_",
    "HeldJams": "renamed_ago_s_",
    "Jams": "found_ survey_",
    "Matcher": "far_fixes_lost_ follower_ output_ parting_ unused_",
    "Places": "arrivals_ late_queues_ sighted_ ticked_",
    "Senders": "ended_",
    "Shard": "jobs_ queue_ rewind_due_ sort_space_",
}
# The tracker keeps these, and sets them before it loads the rest.
GIVEN = {"Flow": "expected_", "Parts": "renamed_", "Places": "timeline_ vendor_squares_"}
# These change no estimate that a node makes.
UNUSED = {"Parts": "counts_ other_jams_"}

KEEP = re.compile(r"void (?:\w+::)*?(?:(\w+)::)?serialize\((?:Serializer|auto)& serializer[^)]*\) *([{;])")


def block_at(text, brace):
    """What lies between the brace at that index and its partner."""
    depth = 0
    for found in re.finditer(r"[{}]", text[brace:]):
        depth += 1 if found[0] == "{" else -1
        if depth == 0:
            return text[brace + 1 : brace + found.start()]
    raise ValueError("a brace has no partner")


def without_blocks(body):
    while (brace := body.find("{")) >= 0:
        body = body[:brace] + "@" + body[brace + len(block_at(body, brace)) + 2 :]
    return body


def members_of(body):
    """Without constants and references, which no step can change."""
    flat = re.sub(r"\b(public|private):|\b(class|struct|enum)\b[^;@]*@;", "", without_blocks(body))
    # A function's body ends it, as a semicolon does.
    flat = re.sub(r"\)[\w\s]*@", ");", flat)
    for statement in flat.split(";"):
        head = re.split(r"[=@]| : \d", re.sub(r"<.*>", " ", statement, flags=re.S))[0]
        if (
            not re.search(r"[()&]|\b(class|struct|static|using|const|friend|template|operator)\b", head)
            and len(head.split()) > 1
        ):
            yield head.split()[-1]


def classes_in(text):
    for found in re.finditer(r"\b(?:class|struct) (?:\w+::)?(\w+)[^;{()<>]*\{", text):
        yield found[1], block_at(text, found.end() - 1)


def left_out(texts):
    """As CLASS::MEMBER."""
    bodies = {
        found[1]: block_at(text, found.end() - 1) for text in texts for found in KEEP.finditer(text) if found[2] == "{"
    }
    for name, body in (one for text in texts for one in classes_in(text)):
        own = [
            found
            for found in KEEP.finditer(body)
            if body.count("{", 0, found.start()) == body.count("}", 0, found.start())
        ]
        if not own:
            continue
        keep = block_at(body, own[0].end() - 1) if own[0][2] == "{" else bodies[name]
        # A binding of all members does not compile unless it has each.
        if "] = *this;" in keep:
            continue
        yield from (f"{name}::{member}" for member in members_of(body) if not re.search(rf"\b{member}\b", keep))
        # It may also pick out the members of its own structs.
        for inner, inner_body in classes_in(body):
            picked = {member: re.search(rf"\b{inner.lower()}\.{member}\b", keep) for member in members_of(inner_body)}
            if sum(map(bool, picked.values())) > 1 and not KEEP.search(inner_body) and "redacted" not in keep:
                yield from (f"{inner}::{member}" for member, is_named in picked.items() if not is_named)


class KeptMembers(unittest.TestCase):
    maxDiff = None

    def test_each_member_is_kept_or_accounted_for(self):
        files = [file for folder in FOLDERS for file in (SOURCES / folder).rglob("*") if file.suffix in (".h", ".cc")]
        found = set(left_out([re.sub(r"//.*", "", file.read_text()) for file in files]))
        tables = (DERIVED, SCRATCH, GIVEN, UNUSED)
        known = {
            f"{name}::{member}" for table in tables for name, members in table.items() for member in members.split()
        }
        self.assertEqual(
            sorted(found - known), [], "name these in their class's `serialize`, or list them in this file"
        )

    def test_a_new_member_is_noticed(self):
        text = """class Gates { public: Gates(int n) : n_(n) {} int size() const { return n_; }
                  void serialize(Serializer& serializer);
                  private: const Map& map_; int n_ = 0; std::map<int, std::pair<int, int>> passers_; float since_{}; };
                  void Gates::serialize(Serializer& serializer) { serializer(n_); }"""
        self.assertEqual(list(left_out([text])), ["Gates::passers_", "Gates::since_"])


if __name__ == "__main__":
    unittest.main()
