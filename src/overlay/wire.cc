// Border costs and labels as bytes.
#include "overlay/overlay.pb.h"
#include "overlay/search.h"

namespace kestrel::overlay {
namespace {

constexpr uint32_t kVersion = 1;

pb::CostList list_of(std::span<const uint32_t> times_ms, std::span<const uint64_t> lengths_cm) {
  pb::CostList list;
  list.set_version(kVersion);
  list.mutable_times_ms()->Add(times_ms.begin(), times_ms.end());
  list.mutable_lengths_cm()->Add(lengths_cm.begin(), lengths_cm.end());
  return list;
}

Result<pb::CostList> parse_list(std::string_view bytes, std::string_view what) {
  pb::CostList list;
  if (!list.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return error(Code::kDataLoss, "{} bytes of {} cannot be read", bytes.size(), what);
  }
  if (list.version() != kVersion) {
    return error(Code::kFailedPrecondition, "{} of version {}; this program reads version {}", what, list.version(),
                 kVersion);
  }
  if (std::ranges::any_of(list.times_ms(), [](uint32_t time) { return time > kNoPath; })) {
    return error(Code::kDataLoss, "{} with a time above {} ms", what, kNoPath);
  }
  return list;
}

template <typename T>
std::vector<T> vector_of(const google::protobuf::RepeatedField<T>& field) {
  return {field.begin(), field.end()};
}

}  // namespace

std::string BorderCosts::to_bytes() const { return list_of(times_ms, lengths_cm).SerializeAsString(); }

Result<BorderCosts> BorderCosts::from_bytes(const map::Map& map, RegionId region, std::string_view bytes) {
  const Result<pb::CostList> list = parse_list(bytes, "border costs");
  if (!list) return error_of(list);
  BorderCosts border{vector_of(list->times_ms()), vector_of(list->lengths_cm())};
  const size_t pairs = map.entries(region).size() * map.exits(region).size();
  if (border.times_ms.size() != pairs || border.lengths_cm.size() != pairs) {
    return error(Code::kFailedPrecondition,
                 "border costs with {} times and {} lengths, but region {} needs {}; are they of another map?",
                 border.times_ms.size(), border.lengths_cm.size(), region, pairs);
  }
  return border;
}

std::string Label::to_bytes() const {
  pb::CostList list = list_of(times_ms, lengths_cm);
  list.set_region(region.value);
  list.set_to_target(direction == Direction::kToTarget);
  return list.SerializeAsString();
}

Result<Label> Label::from_bytes(const map::Map& map, std::string_view bytes) {
  const Result<pb::CostList> list = parse_list(bytes, "a label");
  if (!list) return error_of(list);
  Label label{RegionId{list->region()}, list->to_target() ? Direction::kToTarget : Direction::kFromSource,
              vector_of(list->times_ms()), vector_of(list->lengths_cm())};
  if (!map.regions().contains(label.region) || map.region(label.region).segments.empty()) {
    return error(Code::kFailedPrecondition, "a label of region {}, where this map has no roads", label.region);
  }
  const size_t places = (list->to_target() ? map.entries(label.region) : map.exits(label.region)).size();
  if (label.times_ms.size() != places || (!label.lengths_cm.empty() && label.lengths_cm.size() != places)) {
    return error(Code::kFailedPrecondition,
                 "a label with {} times and {} lengths, but region {} needs {}; is it of another map?",
                 label.times_ms.size(), label.lengths_cm.size(), label.region, places);
  }
  return label;
}

}  // namespace kestrel::overlay
