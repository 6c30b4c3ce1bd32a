#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel::import {

// What an import left out, and why.
struct Report {
  struct Skipped {
    uint64_t count = 0;
    // The lowest OSM id among them, for looking one up.
    int64_t example = 0;
  };

  // `reason` starts with the kind of OSM object, as in "ways closed to {}", where the braces stand for `whom`.
  void skip(std::string_view reason, int64_t osm_id);
  // `whose` is the kind of OSM object, as in "ways".
  void note_not_understood(std::string_view whose, std::string_view key, std::string_view value, int64_t osm_id);
  // One indented line for each reason, and then one for each tag that is not understood, the most common first.
  std::string text() const;

  std::string_view whom = "cars";
  std::map<std::string, Skipped, std::less<>> skipped;
  // By texts such as `ways with "motorcar=sometimes"`.
  std::map<std::string, Skipped, std::less<>> not_understood;
  // Turn restrictions that the network obeys.
  uint64_t restrictions = 0;
  // Sentences about options that may not do what was meant.
  std::vector<std::string> warnings;
  // These are the reports of the profiles after the first.
  std::vector<Report> further;
};

}  // namespace kestrel::import
