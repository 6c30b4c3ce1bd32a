// Makes up next week's extract from any OpenStreetMap file, for trying out map updates. docs/maps.md describes it.
#pragma once

#include <cstdint>
#include <filesystem>

namespace kestrel::generate {

struct ReviseOptions {
  // Of the ways with a highway tag, from 0 to 1. Each of these gets one edit.
  double share = 0.02;
  uint64_t seed = 1;
};

// How many ways got each edit.
struct Revisions {
  // Its neighbours are joined where it made their junction.
  uint64_t removed = 0;
  // Its nodes are in the opposite order and its tags the same, so a one-way road runs the other way.
  uint64_t reversed = 0;
  // Its later part has a new id.
  uint64_t split = 0;
  // It has a new node, from which a new dead end leaves.
  uint64_t branched = 0;
  // One of its nodes is up to 4 m from where it was.
  uint64_t moved = 0;
};

// `from` must be sorted by type and id, as extracts are. Writes as generate_map does. Throws a Failure.
Revisions revise_map(const std::filesystem::path& from, const ReviseOptions& options, const std::filesystem::path& to);

}  // namespace kestrel::generate
