// Places in the store's logs. Each ingest node is the only writer of one log, which every ingest node copies.
#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/map_key.h"

namespace kestrel::store {

namespace pb {
class Coverage;
}

// Batches and manifests say which map's regions they mean. The map that a cluster began with goes by this key.
constexpr MapKey kFirstMap{0};

// An ingest node, by a hash of its URL.
using MemberId = Id<struct MemberTag>;
MemberId member_at(std::string_view url);

// A place in one log. The writer takes a higher epoch at every start, so no position ever has two meanings, even if
// the writer lost its disk. The default lies before every entry.
struct Position {
  auto operator<=>(const Position&) const = default;

  uint64_t epoch = 0;
  uint64_t index = 0;
};

// Names one batch.
struct Receipt {
  static Result<Receipt> parse(std::string_view text);
  std::string text() const;
  auto operator<=>(const Receipt&) const = default;

  MemberId writer;
  Position position;
};

// A stretch of one log, without its two ends, that readers pass over. An acknowledged batch lies there only after a
// fork or a salvage.
struct Gap {
  auto operator<=>(const Gap&) const = default;
  bool holds(const Receipt& receipt) const {
    return receipt.writer == writer && receipt.position > after && receipt.position < before;
  }

  Position before;
  Position after;
  MemberId writer;
};

// What one node brings back of the batches that a writer forgot at its start `epoch`.
struct Rescue {
  bool is_storing() const { return successor.position == Position{}; }
  bool holds(Position position) const { return position > after && position <= through; }

  MemberId writer;
  uint64_t epoch = 0;
  // In the rescuer's log. A snapshot that covers it has the writer's batches in (after, through].
  Receipt successor;
  Position after;
  Position through;
  // Until then that stretch is empty.
  bool is_finished = false;
};

// How far into each log someone has got: one position for each node that has ever been an ingest node.
// The default covers nothing.
class Coverage {
 public:
  Coverage() = default;
  explicit Coverage(const pb::Coverage& stored);
  void save(pb::Coverage& stored) const;

  Position of(MemberId writer) const;
  // Ordered by writer.
  std::span<const Receipt> ends() const { return ends_; }

  bool covers(const Receipt& receipt) const { return receipt.position <= of(receipt.writer); }
  // No lower than `other` in any log. This is a partial order: neither of two may cover the other.
  bool covers(const Coverage& other) const;
  bool operator==(const Coverage&) const = default;

  // Makes it cover its argument too.
  void extend(const Receipt& receipt);
  void extend(const Coverage& other);
  // Keeps only what `other` covers too.
  void intersect(const Coverage& other);

 private:
  std::vector<Receipt> ends_;
};

}  // namespace kestrel::store
