// The map file: a header, then one section for each array. docs/map-format.md gives the bytes.
//
// To add a section, add its span to Map::Arrays and a line at the end of `for_each_section`. Files that lack it read as
// if it were empty, and a program that does not know it refuses only the files that have something in it or after it.
#pragma once

#include <filesystem>
#include <functional>

#include "map/map.h"

namespace kestrel::map {

constexpr uint32_t kMapVersion = 4;

// Writes `file` aside, syncs it and renames it into place. Throws a Failure that names the cause.
// `check` is given the draft, and may throw to keep it from being put in place.
void write_map_file(const Map::Arrays& arrays, const std::filesystem::path& file,
                    const std::function<void(const std::filesystem::path&)>& check);

struct MapFile {
  // Keeps the arrays mapped.
  std::shared_ptr<const void> storage;
  std::string_view bytes;
  Map::Arrays arrays;
  uint32_t version = 0;
  uint64_t checksum = 0;
};

// Maps a file into memory and checks its version and checksums. Its bytes then stay as they are, even if the file is
// written to. Throws as Map::open does.
MapFile read_map_file(const std::filesystem::path& file);
// For bytes that are checked in another way. Reads and checks only the header.
MapFile view_map_file(std::shared_ptr<const void> storage, std::string_view bytes, const std::filesystem::path& file);

struct Records {
  size_t size() const { return bytes.size() / bytes_each; }

  std::span<const char> bytes;
  size_t bytes_each = 0;
};
// Of a file that has been read.
std::vector<Records> sections_in(std::string_view bytes);

std::string map_id_of(uint64_t checksum);
// Checks only the header. Throws likewise.
std::string read_map_id(const std::filesystem::path& file);

}  // namespace kestrel::map
