#include "query/kept_placings.h"

#include <atomic>
#include <bit>
#include <random>

#include "base/hash.h"
#include "base/huge_pages.h"
#include "base/prefetch.h"
#include "base/priority.h"
#include "map/barriers.h"
#include "map/placing/pin_key.h"

namespace kestrel::query {
namespace {

// A lone trip gains nothing, as its look-up would be one more miss in a row.
constexpr size_t kFewestKeptPins = 8;
constexpr size_t kKeptAtOnce = 64;
constexpr size_t kMostKeptPositions = 4;
constexpr float kLuckRate = 1.F / 256;

uint64_t random_seed() {
  std::random_device random;
  return uint64_t{random()} << 32 | random();
}

uint64_t folded_product(uint64_t one, uint64_t other) {
  const __uint128_t product = static_cast<__uint128_t>(one) * other;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

// Which pins are in the sample depends on their place alone, so that counts of instructions repeat.
bool is_in_sample(const map::Pin& pin) { return std::bit_cast<uint64_t>(pin.place) * 0x9e3779b97f4a7c15 >> 60 == 0; }

// The keys of the sample are the lowest sixteenth.
uint64_t key_of_pin(const map::Map& map, uint64_t of_map, const map::Pin& pin) {
  const auto [setting, place, aim] = map::key_of(map, pin);
  const uint64_t key = mix64(mix64(mix64(of_map + 2 * setting + uint64_t{pin.is_car()}) ^ place) ^ aim);
  return is_in_sample(pin) ? key >> 4 : key;
}

// As for a hint, only such a snap holds under other barriers.
bool owes_nothing_to_barriers(const map::Map& map, const map::Snapping& one) {
  return !one.pin->is_car() || !one.pin->starts_under->touch(map, one.snap->asked_about);
}

}  // namespace

KeptPlacings::KeptPlacings(int bits)
    : bits_(bits), seed_(random_seed()), entries_(static_cast<Entry*>(map_huge(sizeof(Entry) << bits))) {}

KeptPlacings::~KeptPlacings() { unmap_huge(entries_, sizeof(Entry) << bits_); }

KeptPlacings& KeptPlacings::of_process() {
  static KeptPlacings& kept = *new KeptPlacings;
  return kept;
}

// Asking the kernel to populate them would lock out every mapping of the process meanwhile.
void KeptPlacings::take_pages_if_wanted() {
  constexpr size_t kEntriesOfAPage = 4096 / sizeof(Entry);
  Pages pages = Pages::kTakenByCalls;
  if (pages_.compare_exchange_strong(pages, Pages::kUnwanted) || pages != Pages::kWanted) return;
  for (size_t entry = 0; entry < size_t{1} << bits_; entry += kEntriesOfAPage) {
    std::atomic_ref{entries_[entry].back()}.store(0, std::memory_order_relaxed);
    let_calls_in();
  }
  pages_ = Pages::kTaken;
}

bool KeptPlacings::may_go_beyond_sample() {
  Pages pages = pages_.load(std::memory_order_relaxed);
  if (pages == Pages::kUnwanted) pages_.compare_exchange_strong(pages, Pages::kWanted);
  return pages == Pages::kTakenByCalls || pages == Pages::kTaken;
}

size_t KeptPlacings::snap_each(const map::Map& map, std::span<const map::Snapping> all, Luck& luck) {
  if (all.size() < kFewestKeptPins) {
    map::snap_each(map, all);
    return 0;
  }
  size_t found = 0;
  for (size_t first = 0; first < all.size(); first += kKeptAtOnce)
    found += snap_some(map, all.subspan(first, std::min(kKeptAtOnce, all.size() - first)), luck);
  return found;
}

[[gnu::flatten]] size_t KeptPlacings::snap_some(const map::Map& map, std::span<const map::Snapping> some, Luck& luck) {
  struct Sought {
    uint64_t key;
    map::Snapping one;
  };
  std::array<Sought, kKeptAtOnce> sought;
  std::array<map::Snapping, kKeptAtOnce> searches;
  size_t sought_count = 0, search_count = 0, missed = 0;
  const uint64_t of_map = hash64(map.id(), seed_);
  for (const bool seeks_all = luck.is_good() && may_go_beyond_sample(); const map::Snapping& one : some) {
    if ((seeks_all || is_in_sample(*one.pin)) && !one.pin->road.segment.valid()) {
      sought[sought_count++] = {key_of_pin(map, of_map, *one.pin), one};
    } else {
      searches[search_count++] = one;
    }
  }
  for (const Sought& pin : std::span{sought}.first(sought_count)) prefetch(&entry_of(pin.key));
  for (const Sought& pin : std::span{sought}.first(sought_count)) {
    const bool is_found = take(pin.key, *pin.one.snap) && owes_nothing_to_barriers(map, pin.one);
    if (is_in_sample(*pin.one.pin)) luck.found_share += kLuckRate * (static_cast<float>(is_found) - luck.found_share);
    if (is_found) continue;
    searches[search_count++] = pin.one;
    sought[missed++] = pin;
  }
  map::snap_each(map, {searches.data(), search_count});
  for (const Sought& pin : std::span{sought}.first(missed)) {
    if (pin.one.snap->count <= kMostKeptPositions && owes_nothing_to_barriers(map, pin.one))
      keep(pin.key, *pin.one.snap);
  }
  return sought_count - missed;
}

uint64_t KeptPlacings::check_of(uint64_t key, const Entry& words) const {
  const uint64_t salt = mix64(key ^ seed_);
  return folded_product(words[0] ^ salt, words[1] ^ seed_) + folded_product(words[2] ^ salt * 3, words[3] ^ seed_ * 3) +
         folded_product(words[4] ^ salt * 5, words[5] ^ seed_ * 5) + folded_product(words[6] ^ salt * 7, seed_ * 7);
}

bool KeptPlacings::take(uint64_t key, map::Snap& snap) const {
  Entry &entry = entry_of(key), words;
#pragma GCC unroll 8
  for (size_t i = 0; i < words.size(); ++i) words[i] = std::atomic_ref{entry[i]}.load(std::memory_order_relaxed);
  if (words.back() != check_of(key, words)) return false;
  snap.place = std::bit_cast<Coordinate>(words[0]);
  snap.distance_m = std::bit_cast<float>(static_cast<uint32_t>(words[1]));
  snap.count = words[1] >> 32;
  snap.asked_about = std::bit_cast<IdRange<SegmentId>>(words[2]);
#pragma GCC unroll 4
  for (size_t i = 0; i < kMostKeptPositions; ++i)
    snap.slots[i] = {SegmentId{static_cast<uint32_t>(words[3 + i])}, static_cast<uint16_t>(words[3 + i] >> 32)};
  return true;
}

void KeptPlacings::keep(uint64_t key, const map::Snap& snap) const {
  Entry words{std::bit_cast<uint64_t>(snap.place),
              uint64_t{snap.count} << 32 | std::bit_cast<uint32_t>(snap.distance_m),
              std::bit_cast<uint64_t>(snap.asked_about)};
#pragma GCC unroll 4
  for (size_t i = 0; i < kMostKeptPositions; ++i)
    words[3 + i] = uint64_t{snap.slots[i].offset} << 32 | snap.slots[i].segment.value;
  words.back() = check_of(key, words);
  Entry& entry = entry_of(key);
#pragma GCC unroll 8
  for (size_t i = 0; i < words.size(); ++i) std::atomic_ref{entry[i]}.store(words[i], std::memory_order_relaxed);
}

}  // namespace kestrel::query
