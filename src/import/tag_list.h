#pragma once

#include <algorithm>
#include <initializer_list>
#include <osmium/osm/tag.hpp>
#include <string_view>
#include <vector>

#include "import/vehicle.h"

namespace kestrel::import {

using Words = std::initializer_list<std::string_view>;

template <typename List = Words>
bool is_one_of(std::string_view word, const List& words) {
  return std::ranges::find(words, word) != words.end();
}

// An object's tags as views, measured once, since most look-ups are for keys that are absent. Borrows the vehicle for
// which they are read.
class Tags {
 public:
  explicit Tags(const osmium::TagList& list, const Vehicle& vehicle = Vehicle::of(Profile::kCar)) : vehicle_(&vehicle) {
    for (const osmium::Tag& tag : list) pairs_.emplace_back(tag.key(), tag.value());
  }

  Tags for_another(const Vehicle& vehicle) const {
    Tags same = *this;
    same.vehicle_ = &vehicle;
    return same;
  }
  const Vehicle& vehicle() const { return *vehicle_; }
  const Vehicle::Keys& keys() const { return vehicle_->keys; }

  // The value of the key `stem` + `middle` + `end`; empty if there is none.
  std::string_view get(std::string_view stem, std::string_view middle = "", std::string_view end = "") const {
    for (const auto& [key, value] : pairs_) {
      if (key.size() == stem.size() + middle.size() + end.size() && key.starts_with(stem) &&
          key.substr(stem.size()).starts_with(middle) && key.ends_with(end)) {
        return value;
      }
    }
    return {};
  }
  // Of each key, the form for `direction` goes before the plain one.
  template <typename List = Words>
  std::string_view first_of(const List& keys, std::string_view direction = "") const {
    for (const std::string_view key : keys) {
      for (const std::string_view suffix : {direction, std::string_view{}}) {
        if (const std::string_view value = get(key, suffix); !value.empty()) return value;
      }
    }
    return {};
  }
  // Whether any key that begins so has that value.
  bool has_any(std::string_view start, std::string_view value) const {
    return std::ranges::any_of(pairs_,
                               [&](const auto& tag) { return tag.first.starts_with(start) && tag.second == value; });
  }
  bool says_yes(std::string_view key) const { return !is_one_of(get(key), {"", "no"}); }

 private:
  const Vehicle* vehicle_;
  std::vector<std::pair<std::string_view, std::string_view>> pairs_;
};

}  // namespace kestrel::import
