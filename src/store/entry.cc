#include "store/entry.h"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstring>
#include <vector>

namespace kestrel::store {
namespace {

static_assert(std::endian::native == std::endian::little, "entries are stored as they lie in memory");

// An entry is a Head, a Slot for each part, and the parts' bytes.
struct Head {
  Position position;
  Position previous;
  uint32_t part_count = 0;
  MapKey map;
};

struct Slot {
  uint32_t region = 0;
  uint32_t end = 0;  // Counted from the start of the entry.
};

template <typename T>
T load(const std::string& bytes, size_t offset) {
  T value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

template <typename T>
void store(std::string& bytes, size_t offset, const T& value) {
  std::memcpy(bytes.data() + offset, &value, sizeof value);
}

constexpr size_t slot_offset(size_t index) { return sizeof(Head) + index * sizeof(Slot); }

bool is_well_formed(const std::string& bytes) {
  if (bytes.size() < sizeof(Head)) return false;
  const auto head = load<Head>(bytes, 0);
  if (head.part_count > Entry::kMaxRegions || slot_offset(head.part_count) > bytes.size()) return false;
  size_t end = slot_offset(head.part_count);
  for (size_t index = 0, lowest_region = 0; index < head.part_count; ++index) {
    const auto slot = load<Slot>(bytes, slot_offset(index));
    if (slot.end < end || slot.region < lowest_region || slot.region >= Entry::kMaxRegions) return false;
    end = slot.end;
    lowest_region = slot.region + 1;
  }
  return end == bytes.size();
}

}  // namespace

Entry::Entry(std::span<const Part> parts, MapKey map) {
  std::vector<Part> ordered{parts.begin(), parts.end()};
  std::ranges::sort(ordered, {}, &Part::region);
  size_t size = slot_offset(parts.size());
  for (const Part& part : parts) size += part.bytes.size();

  bytes_.reserve(size);
  bytes_.resize(slot_offset(parts.size()));
  store(bytes_, 0, Head{.part_count = static_cast<uint32_t>(parts.size()), .map = map});
  for (size_t index = 0; index < ordered.size(); ++index) {
    bytes_.append(ordered[index].bytes);
    store(bytes_, slot_offset(index), Slot{ordered[index].region.value, static_cast<uint32_t>(bytes_.size())});
  }
  KESTREL_CHECK(is_well_formed(bytes_));
}

Result<Entry> Entry::parse(std::string bytes) {
  if (!is_well_formed(bytes)) return error(Code::kDataLoss, "a log entry of {} bytes is malformed", bytes.size());
  Entry entry;
  entry.bytes_ = std::move(bytes);
  return entry;
}

Position Entry::position() const { return load<Position>(bytes_, offsetof(Head, position)); }
Position Entry::previous() const { return load<Position>(bytes_, offsetof(Head, previous)); }

void Entry::place(Position position, Position previous) {
  store(bytes_, offsetof(Head, position), position);
  store(bytes_, offsetof(Head, previous), previous);
}

MapKey Entry::map() const { return load<MapKey>(bytes_, offsetof(Head, map)); }
size_t Entry::part_count() const { return load<uint32_t>(bytes_, offsetof(Head, part_count)); }

Part Entry::part(size_t index) const {
  const auto slot = load<Slot>(bytes_, slot_offset(index));
  const size_t begin = index == 0 ? slot_offset(part_count()) : load<Slot>(bytes_, slot_offset(index - 1)).end;
  return {RegionId{slot.region}, std::string_view{bytes_}.substr(begin, slot.end - begin)};
}

std::optional<std::string_view> Entry::find(RegionId region) const {
  size_t low = 0;
  for (size_t high = part_count(); low < high;) {
    const size_t middle = (low + high) / 2;
    const Part found = part(middle);
    if (found.region == region) return found.bytes;
    if (found.region < region) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::store
