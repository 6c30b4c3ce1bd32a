#include "query/regions/piece_shapes.h"

#include <algorithm>

namespace kestrel::query {
namespace {

template <typename Id>
bool are_among(IdRange<Id> all, const google::protobuf::RepeatedField<uint32_t>& ids) {
  return std::ranges::all_of(ids, [&](uint32_t id) { return all.contains(Id{id}); });
}

bool is_on(const map::Map& map, uint32_t segment) { return map.segments().contains(SegmentId{segment}); }

}  // namespace

bool fits(const map::Map& /*map*/, const pb::LabelRequest& piece, const pb::LabelResponse& reply) {
  return reply.labels_size() == piece.ends_size();
}

bool fits(const map::Map& map, const pb::BlockRequest& piece, const pb::BlockResponse& reply) {
  const int64_t pairs = int64_t{piece.sources_size()} * piece.targets_size();
  return reply.times_ms_size() == pairs && (!piece.with_lengths() || reply.lengths_cm_size() == pairs) &&
         are_among(map.regions(), reply.regions());
}

bool fits(const map::Map& map, const pb::LegRequest& piece, const pb::LegResponse& reply) {
  if (!are_among(map.regions(), reply.regions())) return false;
  if (!reply.found()) return reply.gaps().empty();
  bool has_source = is_on(map, reply.source().segment()), has_target = is_on(map, reply.target().segment());
  for (const pb::Gap& gap : reply.gaps()) {
    if (!map.regions().contains(RegionId{gap.region()})) return false;
    if (!piece.as_lines() && std::cmp_greater(gap.at(), reply.segments_size())) return false;
    has_source |= !SegmentId{gap.entry()}.valid();
    has_target |= !SegmentId{gap.exit()}.valid();
  }
  if (piece.as_lines()) return reply.lines_size() == reply.gaps_size() + 1;
  return has_source && has_target && are_among(map.segments(), reply.segments());
}

bool fits(const map::Map& map, const pb::FillRequest& piece, const pb::FillResponse& reply) {
  const bool has_end = !SegmentId{piece.gap().entry()}.valid() || !SegmentId{piece.gap().exit()}.valid();
  return are_among(map.segments(), reply.segments()) && (!has_end || is_on(map, reply.position().segment()));
}

bool fits(const map::Map& /*map*/, const pb::WeighRequest& piece, const pb::WeighResponse& reply) {
  return reply.weights_size() == piece.segments_size();
}

bool fits(const map::Map& map, const pb::PlateauRequest& /*piece*/, const pb::PlateauResponse& reply) {
  const auto is_sound = [&](const auto& plateau) { return is_on(map, plateau.first()) && is_on(map, plateau.last()); };
  return are_among(map.regions(), reply.regions()) &&
         std::all_of(reply.plateaus().begin(), reply.plateaus().end(), is_sound);
}

bool fits(const map::Map& map, const pb::DrawRequest& /*piece*/, const pb::DrawResponse& reply) {
  constexpr int kMostLevels = 24;
  const auto is_sound = [&](const auto& crossing) { return is_on(map, crossing.first); };
  const bool has_whole_rows = reply.votes().empty() || (reply.width() > 0 && reply.votes().size() % reply.width() == 0);
  return has_whole_rows && reply.width() >= 0 && reply.level() >= 0 && reply.level() < kMostLevels &&
         are_among(map.regions(), reply.regions()) &&
         std::all_of(reply.onward().begin(), reply.onward().end(), is_sound);
}

}  // namespace kestrel::query
