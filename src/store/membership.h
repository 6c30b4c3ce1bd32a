#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "store/coverage.h"

namespace kestrel::store {

namespace pb {
class Membership;
}

using MemberSet = std::set<MemberId>;

struct Member {
  explicit Member(std::string address) : id(member_at(address)), url(std::move(address)) {}
  bool operator==(const Member&) const = default;

  MemberId id;
  std::string url;
};

using Members = std::vector<Member>;

constexpr size_t kMaxVoters = 9;

// Checks an operator's list of ingest nodes, and gives each URL in its one spelling, sorted.
Result<Members> parse_members(const std::vector<std::string>& urls);
std::vector<std::string> urls_of(const Members& members);

// Who the ingest nodes are. Of two memberships, the one with the higher version holds.
struct Membership {
  struct Version {
    auto operator<=>(const Version&) const = default;

    uint64_t ballot = 0;
    uint32_t step = 0;
  };

  static Membership from(const pb::Membership& stored);
  static Version version_of(const pb::Membership& stored);
  void save(pb::Membership& stored) const;

  // Each once, sorted by URL.
  Members everyone() const;
  // The same without the learners.
  Members all_voters() const;
  bool lists(MemberId member) const;

  // A majority of the voters, and during a change also of the next voters.
  bool is_quorum(const MemberSet& members) const;
  // True if every quorum has one of them.
  bool meets_every_quorum(const MemberSet& members) const;

  // The highest value that each member of some quorum has reached.
  template <typename T, typename ValueOf>
  T reached_by_quorum(const ValueOf& value_of) const {
    const auto reached_by_majority = [&](const Members& group) {
      std::array<T, kMaxVoters> values{};
      std::ranges::transform(group, values.begin(), value_of, &Member::id);
      const auto middle = values.begin() + group.size() / 2;
      std::nth_element(values.begin(), middle, values.begin() + group.size(), std::greater{});
      return *middle;
    };
    const T reached = reached_by_majority(voters);
    return next_voters.empty() ? reached : std::min(reached, reached_by_majority(next_voters));
  }

  Version version;
  Members voters;
  // Not empty only during a change.
  Members next_voters;
  // Nodes that are copying the data before they become voters.
  Members learners;
};

}  // namespace kestrel::store
