// Opening hours as mappers write them, put into the words that map::OpeningHours knows.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kestrel::import {

// The two are the same if all of the text was understood.
struct ReadHours {
  // When they may hold; empty for always.
  std::string at_most;
  // When they do; nothing for never. An exception at unknown times, such as "Easter off", is left out.
  std::optional<std::string> at_least;
  bool is_whole = false;
};

ReadHours read_hours(std::string_view text);

// Whether a text names a month, and so holds for only part of the year.
bool names_dates(std::string_view text);

}  // namespace kestrel::import
