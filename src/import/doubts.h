// What to tell the user about an object's tags.
#pragma once

#include <vector>

#include "import/tag_list.h"

namespace kestrel::import {

// Borrows the object's tags.
struct Doubts {
  // For a tag that is not understood, and so bars through traffic.
  void bar_for(Tag tag) {
    unreadable = true;
    name(tag);
  }
  // For any other that is not understood.
  void name(Tag tag) {
    if (std::ranges::count(not_understood, tag) == 0) not_understood.push_back(tag);
  }
  void add(const Doubts& more) {
    unreadable = unreadable || more.unreadable;
    holidays = holidays || more.holidays;
    for (const Tag tag : more.not_understood) name(tag);
  }

  // Some rule cannot be read, and so bars through traffic.
  bool unreadable = false;
  bool holidays = false;
  // Each tag is here once.
  std::vector<Tag> not_understood;
};

}  // namespace kestrel::import
