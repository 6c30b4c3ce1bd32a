#include "query/staging/label_choice.h"

#include <algorithm>

namespace kestrel::query {
namespace {

using Seconds = LabelOffer::Seconds;

// Calls come and go, and a region's first labels must fault their memory in, which costs as much as three more.
constexpr double kGainToStart = 1.5;
constexpr double kGainToKeep = 0.75;
// A quicker call is worth a little CPU that no call waits for. So what repays this part of its work may be subsidized.
constexpr double kPartToSubsidize = 0.3;
// Sizes move a little with each snapshot, so what is new must leave this part of the memory free.
constexpr uint64_t kPartLeftByNew = 32;

// One or both parts of an offer.
struct Lot {
  void add(const LabelOffer::Part& part) {
    merit += part.saved / (part.is_held ? kGainToKeep : kGainToStart);
    work += part.work;
    bytes += part.bytes;
    is_new |= !part.is_held;
  }
  double merit_a_byte() const { return merit.count() / static_cast<double>(bytes + 1); }

  Seconds merit{};
  Seconds work{};
  uint64_t bytes = 0;
  bool is_new = false;
};

enum class Level : uint8_t { kNone, kLabels, kLengths };

Lot lot_between(const LabelOffer& offer, Level from, Level to) {
  Lot lot;
  if (from == Level::kNone) lot.add(offer.labels);
  if (to == Level::kLengths) lot.add(offer.lengths);
  return lot;
}

// A step raises a region to a level, from whichever it has by then.
struct Step {
  double merit_a_byte = 0;
  size_t offer = 0;
  Level level = Level::kNone;
};

// Lengths that save more for each byte than their labels bring those along.
std::vector<Step> best_first(std::span<const LabelOffer> offers) {
  std::vector<Step> steps;
  for (size_t at = 0; at < offers.size(); ++at) {
    const auto rate = [&](Level from, Level to) { return lot_between(offers[at], from, to).merit_a_byte(); };
    steps.push_back({rate(Level::kNone, Level::kLabels), at, Level::kLabels});
    steps.push_back(
        {std::min(rate(Level::kNone, Level::kLengths), rate(Level::kLabels, Level::kLengths)), at, Level::kLengths});
  }
  std::ranges::stable_sort(steps, std::greater{}, &Step::merit_a_byte);
  return steps;
}

}  // namespace

LabelChoice choose_labels(std::span<const LabelOffer> offers, uint64_t bytes, Seconds subsidy) {
  const uint64_t left_by_new = bytes / kPartLeftByNew;
  std::vector<Level> levels(offers.size());
  std::vector<bool> lacks_room(offers.size());
  std::vector<size_t> order;
  for (const auto& [merit_a_byte, at, level] : best_first(offers)) {
    if (levels[at] >= level) continue;
    const Lot lot = lot_between(offers[at], levels[at], level);
    const Seconds subsidized = offers[at].is_still ? Seconds{} : std::max(Seconds{}, lot.work - lot.merit);
    if (merit_a_byte <= 0 || lot.merit < kPartToSubsidize * lot.work || subsidized > subsidy) continue;
    if (lot.bytes + (lot.is_new ? left_by_new : 0) > bytes) {
      lacks_room[at] = lacks_room[at] || lot.merit >= lot.work;
      continue;
    }
    bytes -= lot.bytes;
    subsidy -= subsidized;
    if (levels[at] == Level::kNone) order.push_back(at);
    levels[at] = level;
  }
  LabelChoice choice{.without_room = static_cast<size_t>(std::ranges::count(lacks_room, true))};
  for (const size_t at : order) choice.picks.push_back({offers[at].region, levels[at] == Level::kLengths});
  return choice;
}

}  // namespace kestrel::query
