#include "snapshot/sealed_speeds.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "base/hash.h"
#include "snapshot/format.h"
#include "snapshot/packed_bytes.h"

namespace kestrel::snapshot {
namespace {

constexpr std::string_view kChangesMagic = "KSC1";

// A reader that has nothing fetches up to so many. Regions differ, so that few are sent whole at once.
size_t most_blobs(RegionId region) { return 24 + region.value % 12; }

// The values are speeds or waits, which take a byte each.
template <typename T>
std::span<uint8_t> bytes_of(std::vector<T>& values) {
  static_assert(sizeof(T) == 1);
  return {reinterpret_cast<uint8_t*>(values.data()), values.size()};
}

pb::ByteChanges changes_between(std::span<const uint8_t> before, std::span<const uint8_t> after) {
  std::vector<uint8_t> marks((after.size() + 7) / 8);
  std::vector<uint8_t> steps;
  for (size_t first = 0; first < after.size(); first += 8) {
    if (first + 8 <= after.size() && std::memcmp(&before[first], &after[first], 8) == 0) continue;
    for (size_t at = first; at < std::min(first + 8, after.size()); ++at) {
      if (before[at] == after[at]) continue;
      marks[at / 8] |= 1U << at % 8;
      steps.push_back(after[at] - before[at]);
    }
  }
  pb::ByteChanges changes;
  changes.set_marks(pack_bytes({}, marks));
  changes.set_steps(pack_bytes({}, steps));
  return changes;
}

// A count is a call in portable code, so it takes a word at a time.
size_t bits_set_in(std::span<const uint8_t> bytes) {
  size_t count = 0;
  for (uint64_t word = 0; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    count += std::popcount(word);
  }
  return std::transform_reduce(bytes.begin(), bytes.end(), count, std::plus{}, std::popcount<uint8_t>);
}

struct Changes {
  static Result<Changes> unpack(const pb::ByteChanges& stored, size_t size) {
    Result<std::vector<uint8_t>> marks = unpack_bytes({}, stored.marks(), (size + 7) / 8);
    if (!marks) return error_of(marks);
    if (size % 8 != 0) marks->back() &= (1U << size % 8) - 1;
    return unpack_bytes({}, stored.steps(), bits_set_in(*marks)).map([&](std::vector<uint8_t> steps) {
      return Changes{std::move(*marks), std::move(steps)};
    });
  }

  void apply_to(std::span<uint8_t> bytes) const {
    auto step = steps.begin();
    for (size_t group = 0; group < marks.size(); ++group) {
      for (unsigned left = marks[group]; left != 0; left &= left - 1)
        bytes[8 * group + std::countr_zero(left)] += *step++;
    }
  }

  std::vector<uint8_t> marks;
  std::vector<uint8_t> steps;
};

Result<> apply_changes(std::string_view bytes, RegionSpeeds& values) {
  pb::SpeedChanges stored;
  const bool is_parsed = stored.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  const Result<Changes> speeds = Changes::unpack(stored.speeds(), values.speeds.size());
  const Result<Changes> waits = Changes::unpack(stored.waits(), values.waits.size());
  if (!is_parsed || !speeds || !waits || values.speeds.empty())
    return error(Code::kDataLoss, "a {} blob does not fit the speeds before it", kChangesMagic);
  speeds->apply_to(bytes_of(values.speeds));
  waits->apply_to(bytes_of(values.waits));
  return {};
}

}  // namespace

std::vector<store::BlobHash> SealedSpeeds::lacking(std::vector<store::BlobHash> wanted) const {
  const auto [own, other] = std::ranges::mismatch(blobs_, wanted);
  if (own == blobs_.end()) wanted.erase(wanted.begin(), other);
  return wanted;
}

Result<> SealedSpeeds::add(const map::Map& map, RegionId region, std::string_view blob) {
  if (blob.starts_with(kChangesMagic))
    return apply_changes(blob.substr(kChangesMagic.size()), values_).map([&] { blobs_.push_back(hash64(blob)); });
  return decode_speeds(map, region, blob).map([&](RegionSpeeds whole) {
    values_ = std::move(whole);
    blobs_ = {hash64(blob)};
    whole_bytes_ = blob.size();
  });
}

std::string SealedSpeeds::move_to(const map::Map& map, RegionId region, RegionSpeeds next) {
  RegionSpeeds before = std::exchange(values_, std::move(next));
  std::string blob;
  if (!blobs_.empty() && blobs_.size() < most_blobs(region) && before.waits.size() == values_.waits.size()) {
    pb::SpeedChanges changes;
    *changes.mutable_speeds() = changes_between(bytes_of(before.speeds), bytes_of(values_.speeds));
    *changes.mutable_waits() = changes_between(bytes_of(before.waits), bytes_of(values_.waits));
    blob = std::string{kChangesMagic} + changes.SerializeAsString();
  }
  if (blob.empty() || blob.size() > whole_bytes_ / 2) {
    blob = encode_speeds(map, region, values_.speeds, values_.waits);
    blobs_.clear();
    whole_bytes_ = blob.size();
  }
  blobs_.push_back(hash64(blob));
  return blob;
}

}  // namespace kestrel::snapshot
