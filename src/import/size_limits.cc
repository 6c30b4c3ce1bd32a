#include "import/size_limits.h"

#include <ranges>

#include "import/access.h"
#include "import/values.h"

namespace kestrel::import {
namespace {

// The value says that there is no limit, or none but the law's.
bool sets_no_limit(std::string_view value) {
  return is_one_of(value, {"none", "no", "default", "below_default", "unsigned", "no_sign", "no_indications", "unknown",
                           "unlimited", "0"});
}

// Reads the tags of one kind of limit, from the least specific to the most.
class LimitReader {
 public:
  LimitReader(const Tags& tags, const Dimension& dimension, Doubts& doubts)
      : tags_(tags), dimension_(dimension), doubts_(doubts) {}

  Timeline<Access> read(const std::string& key, std::string_view direction) && {
    add_for(key, direction);
    for (const std::string& mode : std::views::reverse(tags_.keys().modes))
      add_for(fmt::format("{}:{}", key, mode), direction);
    return std::move(timeline_);
  }

 private:
  void add_for(const std::string& key, std::string_view direction) {
    add(key, "");
    if (!direction.empty()) add(key, direction);
  }

  void add(const std::string& key, std::string_view suffix) {
    if (const Tag plain = tags_.find(key, suffix); !plain.value.empty()) {
      if (const std::optional<Access> access = access_under(plain.value, plain)) timeline_.set(*access);
    }
    // These are older forms of "none @ destination".
    for (const std::string_view purpose : {":destination", ":delivery"}) {
      const Tag exception = tags_.find(key, suffix, purpose);
      if (!exception.value.empty() && access_under(exception.value, exception) == Access::kYes)
        apply({.purpose = Access::kDestination}, Access::kYes, timeline_);
    }
    const Tag timed = tags_.find(key, suffix, ":conditional");
    Doubts of_conditions;
    bool ever_binds = timeline_.lowest() != Access::kYes;
    for (const Clause& clause : clauses_of(timed, of_conditions, tags_.vehicle())) {
      const std::optional<Access> access = access_under(clause.value, timed);
      if (access) apply(clause, *access, timeline_);
      ever_binds = ever_binds || access == Access::kNo;
    }
    // The conditions of a limit that the vehicle is within make no difference to it.
    if (ever_binds) doubts_.add(of_conditions);
  }

  // The lowest of a list counts. Nothing if any of it cannot be read.
  std::optional<Access> access_under(std::string_view limits, Tag whole) const {
    Access least = Access::kYes;
    for (const std::string_view text : items_of(limits)) {
      if (sets_no_limit(text)) continue;
      const std::optional<double> limit = dimension_.read(text);
      if (!limit) {
        doubts_.name(whole);
        return std::nullopt;
      }
      if (*limit < dimension_.of(tags_.vehicle().size)) least = Access::kNo;
    }
    return least;
  }

  const Tags& tags_;
  const Dimension& dimension_;
  Doubts& doubts_;
  Timeline<Access> timeline_{Access::kYes};
};

}  // namespace

Timeline<Access> access_by_size(const Tags& tags, std::string_view direction, Doubts& doubts) {
  Timeline<Access> timeline{Access::kYes};
  for (const Dimension& dimension : dimensions()) {
    if (!tags.has_key_that_begins("max", dimension.name)) continue;
    // What the structure allows holds beside what the sign does.
    for (const std::string_view kind : {"", ":physical"}) {
      const std::string key = fmt::format("max{}{}", dimension.name, kind);
      timeline.cap(LimitReader{tags, dimension, doubts}.read(key, direction));
    }
  }
  return timeline;
}

}  // namespace kestrel::import
