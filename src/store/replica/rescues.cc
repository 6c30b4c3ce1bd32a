#include "store/replica/rescues.h"

#include <ranges>

namespace kestrel::store {
namespace {

// Every message between members carries them.
constexpr size_t kMostRescues = 16;

}  // namespace

std::vector<Rescue> Rescues::all() const {
  const auto values = rescues_ | std::views::values;
  return {values.begin(), values.end()};
}

void Rescues::describe(pb::Roster& roster) const {
  for (const auto& [key, rescue] : rescues_) {
    pb::Rescue& described = *roster.add_rescues();
    described.set_writer(rescue.writer.value);
    described.set_epoch(rescue.epoch);
    described.set_rescuer(rescue.successor.writer.value);
    wire::save(rescue.successor.position, *described.mutable_successor());
    wire::save(rescue.after, *described.mutable_after());
    wire::save(rescue.through, *described.mutable_through());
    described.set_is_finished(rescue.is_finished);
  }
}

bool Rescues::add(const Rescue& rescue) {
  const std::tuple key{rescue.epoch, rescue.writer, rescue.successor.writer};
  const auto rank = [](const Rescue& one) { return std::tie(one.is_finished, one.through, one.successor); };
  if (rescues_.contains(key) && rank(rescue) <= rank(rescues_.at(key))) return false;
  rescues_[key] = rescue;
  if (rescues_.size() > kMostRescues) rescues_.erase(rescues_.begin());
  return rescues_.contains(key);
}

bool Rescues::merge(const pb::Roster& other) {
  bool has_news = false;
  for (const pb::Rescue& theirs : other.rescues()) {
    has_news |= add({.writer = MemberId{theirs.writer()},
                     .epoch = theirs.epoch(),
                     .successor = {MemberId{theirs.rescuer()}, wire::position_in(theirs.successor())},
                     .after = wire::position_in(theirs.after()),
                     .through = wire::position_in(theirs.through()),
                     .is_finished = theirs.is_finished()});
  }
  return has_news;
}

}  // namespace kestrel::store
