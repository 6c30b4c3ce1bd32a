#pragma once

#include <algorithm>
#include <initializer_list>
#include <osmium/osm/tag.hpp>
#include <span>
#include <string_view>
#include <vector>

#include "import/vehicle.h"

namespace kestrel::import {

using Words = std::initializer_list<std::string_view>;

template <typename List = Words>
bool is_one_of(std::string_view word, const List& words) {
  return std::ranges::find(words, word) != words.end();
}

struct Tag {
  bool operator==(const Tag&) const = default;

  std::string_view key;
  std::string_view value;
};

// An object's tags as views, measured once, since most look-ups are for keys that are absent. Borrows the vehicle for
// which they are read.
class Tags {
 public:
  explicit Tags(const osmium::TagList& list, const Vehicle& vehicle = Vehicle::of(Profile::kCar)) : vehicle_(&vehicle) {
    for (const osmium::Tag& tag : list) pairs_.push_back({tag.key(), tag.value()});
  }

  Tags for_another(const Vehicle& vehicle) const {
    Tags same = *this;
    same.vehicle_ = &vehicle;
    return same;
  }
  const Vehicle& vehicle() const { return *vehicle_; }
  const Vehicle::Keys& keys() const { return vehicle_->keys; }

  std::span<const Tag> all() const { return pairs_; }
  // The tag whose key is `stem` + `middle` + `end`; empty if there is none.
  Tag find(std::string_view stem, std::string_view middle = "", std::string_view end = "") const {
    for (const auto& [key, value] : pairs_) {
      if (key.size() == stem.size() + middle.size() + end.size() && key.starts_with(stem) &&
          key.substr(stem.size()).starts_with(middle) && key.ends_with(end)) {
        return {key, value};
      }
    }
    return {};
  }
  std::string_view get(std::string_view stem, std::string_view middle = "", std::string_view end = "") const {
    return find(stem, middle, end).value;
  }
  bool has_key_that_begins(std::string_view stem, std::string_view more = "") const {
    return std::ranges::any_of(
        pairs_, [&](Tag tag) { return tag.key.starts_with(stem) && tag.key.substr(stem.size()).starts_with(more); });
  }
  // For each key, the form for `direction` goes before the plain one.
  template <typename List = Words>
  Tag find_first(const List& keys, std::string_view direction = "") const {
    for (const std::string_view key : keys) {
      for (const std::string_view suffix : {direction, std::string_view{}}) {
        if (const Tag tag = find(key, suffix); !tag.value.empty()) return tag;
      }
    }
    return {};
  }
  template <typename List = Words>
  std::string_view first_of(const List& keys, std::string_view direction = "") const {
    return find_first(keys, direction).value;
  }
  // Whether any key that begins so has that value.
  bool has_any(std::string_view start, std::string_view value) const {
    return std::ranges::any_of(pairs_, [&](Tag tag) { return tag.key.starts_with(start) && tag.value == value; });
  }
  bool says_yes(std::string_view key) const { return !is_one_of(get(key), {"", "no"}); }

 private:
  const Vehicle* vehicle_;
  std::vector<Tag> pairs_;
};

}  // namespace kestrel::import
