#include "store/replica/reads.h"

#include <numeric>

namespace kestrel::store {
namespace {

constexpr size_t kMaxBounds = 64;
// For each log. Regions whose cursors lie close together share a page.
constexpr size_t kReadPageBytes = size_t{8} << 20;
constexpr size_t kRegionBytes = size_t{1} << 20;

template <typename Visit>
void for_each_selected(const Entry& entry, const pb::Cursor& cursor, Visit visit) {
  const auto visit_region = [&](uint32_t region) {
    if (const std::optional<std::string_view> part = entry.find(RegionId{region})) visit(*part);
  };
  const pb::Selection& selection = cursor.selection();
  if (entry.map().value == selection.map()) return visit_region(cursor.region());
  for (const pb::Overlap& overlap : selection.overlaps()) {
    if (entry.map().value != overlap.map()) continue;
    for (const uint32_t region : overlap.regions()) visit_region(region);
    return;
  }
  if (!selection.all_of_other_maps()) return;
  for (size_t index = 0; index < entry.part_count(); ++index) visit(entry.part(index).bytes);
}

// Orders have a region above all those of probes, so a reader of orders needs only the stretches that have one.
bool may_select(const Log::Stretch& stretch, const pb::Cursor& cursor) {
  const pb::Selection& selection = cursor.selection();
  if (stretch.map.value == selection.map()) return stretch.region_bytes.ids().contains(RegionId{cursor.region()});
  return selection.all_of_other_maps() || !selection.overlaps().empty();
}

// Copies the cursor's parts after `from` into the reply, and returns how far it got.
Position copy_parts(const Log::Page& page, Receipt from, const pb::Cursor& cursor, size_t most_bytes,
                    pb::RegionRead& read, std::string& data) {
  const size_t start = data.size();
  pb::Run* run = nullptr;
  for (const EntryPtr& entry : page.entries) {
    const Position position = entry->position();
    if (position <= from.position) continue;
    const bool foreign = entry->map().value != cursor.selection().map();
    for_each_selected(*entry, cursor, [&](std::string_view part) {
      if (run == nullptr || run->epoch() != position.epoch || run->foreign() != foreign) {
        run = read.add_runs();
        run->set_writer(from.writer.value);
        run->set_epoch(position.epoch);
        run->set_offset(data.size());
        run->set_foreign(foreign);
      }
      run->add_indexes(position.index);
      run->add_sizes(part.size());
      data.append(part);
    });
    if (data.size() - start >= most_bytes) return position;
  }
  return page.through;
}

}  // namespace

void Reads::tick() {
  note_bound();
  advance();
}

net::Task<Result<pb::ReadReply>> Reads::on_read(pb::ReadRequest& request) {
  advance();
  const Coverage limits = settled_;
  const std::optional<Instant> complete_as_of = complete_as_of_;

  pb::ReadReply reply;
  limits.save(*reply.mutable_limits());
  std::vector<Coverage> cursors;
  for (const pb::Cursor& cursor : request.cursors()) {
    cursors.emplace_back(cursor.from());
    reply.add_regions();
  }
  for (const Receipt& limit : limits.ends()) co_await read_log(limit, request, cursors, reply);
  if (request.whole_or_nothing() && std::ranges::any_of(reply.regions(), &pb::RegionRead::skipped)) {
    // It only says what it lacks. The reader asks again if that is less than its own copy does.
    reply.clear_data();
    for (pb::RegionRead& read : *reply.mutable_regions()) read.clear_runs();
  }
  for (int index = 0; index < reply.regions_size(); ++index) {
    pb::RegionRead& read = *reply.mutable_regions(index);
    cursors[index].save(*read.mutable_coverage());
    read.set_more(!cursors[index].covers(limits));
    if (!read.more()) continue;
    const pb::Cursor& asked = request.cursors(index);
    read.set_unread_bytes(
        logs_.bytes_beyond(cursors[index], MapKey{asked.selection().map()}, RegionId{asked.region()}));
  }
  if (complete_as_of)
    reply.set_complete_age_us(std::chrono::ceil<std::chrono::microseconds>(scope_.now() - *complete_as_of).count());
  co_return reply;
}

void Reads::note_bound() {
  Bound bound{.time = peers_.quorum_heard()};
  if (bound.time == Instant::min() || (!bounds_.empty() && bound.time <= bounds_.back().time)) return;
  for (const Member& member : roster_.membership().everyone()) {
    const MemberLinks::Peer peer = peers_.view_of(member.id);
    if (peer.counts && peer.asked >= bound.time) bound.ends.extend(peer.ends);
  }
  if (bounds_.size() == kMaxBounds) bounds_.erase(bounds_.begin() + kMaxBounds / 2);
  bounds_.push_back(std::move(bound));
}

void Reads::advance() {
  const Coverage synced = logs_.synced_ends();
  for (const Receipt& end : synced.ends()) settled_.extend(Receipt{end.writer, settle(end)});
  const auto newest = std::find_if(bounds_.rbegin(), bounds_.rend(), std::bind_front(&Reads::has_reached, this));
  if (newest == bounds_.rend()) return;
  complete_as_of_ = std::max(complete_as_of_.value_or(newest->time), newest->time);
  bounds_.erase(bounds_.begin(), newest.base());
}

// An entry is settled if a quorum held it before any of them knew of a later cutoff, because the writer's next start
// then finds it. What a cutoff or a snapshot names, another node has found to be so.
Position Reads::settle(const Receipt& end) {
  Log& log = logs_.of(end.writer);
  const Cutoff cutoff = roster_.cutoff(end.writer);
  if (end.position.epoch >= cutoff.epoch) log.settle(peers_.held_by_quorum(end.writer, end.position.epoch));
  log.settle(cutoff.last);
  log.settle(logs_.covered_anywhere().of(end.writer));
  return log.settled();
}

bool Reads::has_reached(const Bound& bound) const {
  return std::ranges::all_of(bound.ends.ends(),
                             [this](const Receipt& end) { return roster_.cut_off(end) <= settled_.of(end.writer); });
}

net::Task<> Reads::read_log(Receipt limit, const pb::ReadRequest& request, std::vector<Coverage>& cursors,
                            pb::ReadReply& reply) {
  std::vector<int> order(cursors.size());
  std::iota(order.begin(), order.end(), 0);
  for (const int index : order) {
    const auto needs = [&](const Log::Stretch& stretch) { return may_select(stretch, request.cursors(index)); };
    const Position from = cursors[index].of(limit.writer);
    cursors[index].extend(Receipt{limit.writer, logs_.of(limit.writer).pass_over(from, limit.position, needs)});
  }
  std::ranges::sort(order, {}, [&](int index) { return cursors[index].of(limit.writer); });

  const size_t shares = std::max<size_t>(cursors.size() * Coverage{reply.limits()}.ends().size(), 1);
  const size_t region_bytes =
      request.most_bytes() == 0 ? kRegionBytes : std::clamp<size_t>(request.most_bytes() / shares, 1, kRegionBytes);
  Log::Page page;
  for (const int index : order) {
    const Receipt from{limit.writer, cursors[index].of(limit.writer)};
    if (from.position >= limit.position) break;
    if (from.position >= page.through)
      page = co_await logs_.of(limit.writer).read(from.position, limit.position, kReadPageBytes);
    pb::RegionRead& read = *reply.mutable_regions(index);
    // A reader that is as far as the newest snapshot could get no further by starting again.
    const bool ends_in_a_loss = page.after <= logs_.written_off().of(limit.writer);
    const Position trimmed = ends_in_a_loss ? std::min(page.after, logs_.covered().of(limit.writer)) : page.after;
    if (from.position < trimmed) {
      read.set_skipped(true);
      Coverage skipped_to{read.skipped_to()};
      skipped_to.extend(Receipt{limit.writer, trimmed});
      skipped_to.save(*read.mutable_skipped_to());
    }
    const Position reached = copy_parts(page, from, request.cursors(index), region_bytes, read, *reply.mutable_data());
    cursors[index].extend(Receipt{limit.writer, reached});
  }
}

}  // namespace kestrel::store
