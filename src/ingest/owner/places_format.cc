#include "ingest/owner/places_format.h"

#include <algorithm>

#include "ingest/owner/places.pb.h"
#include "snapshot/packed_bytes.h"

namespace kestrel::ingest {
namespace {

constexpr std::string_view kPlacesMagic = "KPL1";

void encode(const traffic::SquareCensus& square, pb::SquareCensus& out) {
  int64_t last = 0;
  for (const int64_t sighting : square.sightings) out.add_sighting_steps(sighting - std::exchange(last, sighting));
  int64_t tick = 0;
  uint32_t counter = 0;
  for (const auto& [key, drivers] : square.under_way) {
    out.add_tick_steps(key.first - std::exchange(tick, key.first));
    out.add_counters(key.second ^ std::exchange(counter, key.second));
    out.add_drivers(drivers);
  }
}

std::string pack(const traffic::Census& census, pb::PlacesMemory& stored) {
  std::vector<uint32_t> keys;
  for (const auto& [key, square] : census) keys.push_back(key);
  std::ranges::sort(keys);
  for (const uint32_t key : keys) {
    pb::SquareCensus& out = *stored.add_census();
    out.set_square(key);
    encode(census.at(key), out);
  }
  std::vector<uint8_t> bytes(stored.ByteSizeLong());
  stored.SerializeWithCachedSizesToArray(bytes.data());
  return snapshot::pack_bytes(kPlacesMagic, bytes);
}

Result<pb::PlacesMemory> unpack(std::string_view blob) {
  const Result<std::vector<uint8_t>> bytes = snapshot::unpack_bytes(kPlacesMagic, blob);
  if (!bytes) return error_of(bytes);
  const auto has_whole_counts = [](const pb::SquareCensus& one) {
    return one.tick_steps_size() == one.drivers_size() && one.counters_size() == one.drivers_size();
  };
  const auto has_whole_week = [](const pb::UsualDrivers& one) {
    return one.week().empty() || one.week_size() == traffic::UsualDrivers::kHalfHoursInWeek;
  };
  pb::PlacesMemory stored;
  if (stored.ParseFromArray(bytes->data(), static_cast<int>(bytes->size())) &&
      std::ranges::all_of(stored.census(), has_whole_counts) && std::ranges::all_of(stored.usual(), has_whole_week))
    return stored;
  return error(Code::kDataLoss, "a {} blob is damaged", kPlacesMagic);
}

traffic::Census census_of(const pb::PlacesMemory& stored) {
  traffic::Census census;
  for (const pb::SquareCensus& in : stored.census()) {
    traffic::SquareCensus& square = census[in.square()];
    int64_t sighting = 0;
    for (const int64_t step : in.sighting_steps()) square.sightings.push_back(sighting += step);
    int64_t tick = 0;
    uint32_t counter = 0;
    for (int i = 0; i < in.drivers_size(); ++i)
      square.under_way[{tick += in.tick_steps(i), counter ^= in.counters(i)}] = in.drivers(i);
  }
  return census;
}

traffic::Places::Memory memory_of(const pb::PlacesMemory& stored) {
  traffic::Places::Memory memory{census_of(stored)};
  for (const pb::UsualDrivers& in : stored.usual()) {
    memory.usual[Square{in.square()}] = {.minutes_learned = in.minutes_learned(),
                                         .last_minute = in.last_minute(),
                                         .hour = {in.hour().begin(), in.hour().end()},
                                         .week = {in.week().begin(), in.week().end()},
                                         .pending_drivers = in.pending_drivers(),
                                         .pending_minutes = in.pending_minutes(),
                                         .overdue_minutes = in.history_minutes(),
                                         .overdue_until = in.history_until(),
                                         .old_fixes = in.old_fixes()};
  }
  for (const pb::PlacesMemory::Jam& jam : stored.jams()) memory.jam_heard[Square{jam.square()}] = jam.heard_stamp_s();
  if (stored.has_senders_lead_ms()) memory.senders_lead_ms = stored.senders_lead_ms();
  return memory;
}

}  // namespace

std::string encode_places(const traffic::Places::Memory& memory) {
  pb::PlacesMemory stored;
  for (const auto& [square, usual] : memory.usual) {
    pb::UsualDrivers& out = *stored.add_usual();
    out.set_square(square.key);
    out.set_minutes_learned(usual.minutes_learned);
    out.set_last_minute(usual.last_minute);
    out.mutable_hour()->Assign(usual.hour.begin(), usual.hour.end());
    out.mutable_week()->Assign(usual.week.begin(), usual.week.end());
    out.set_pending_drivers(usual.pending_drivers);
    out.set_pending_minutes(usual.pending_minutes);
    out.set_history_minutes(usual.overdue_minutes);
    out.set_history_until(usual.overdue_until);
    out.set_old_fixes(usual.old_fixes);
  }
  for (const auto& [square, heard] : memory.jam_heard) {
    pb::PlacesMemory::Jam& jam = *stored.add_jams();
    jam.set_square(square.key);
    jam.set_heard_stamp_s(heard);
  }
  if (memory.senders_lead_ms) stored.set_senders_lead_ms(*memory.senders_lead_ms);
  return pack(memory.census, stored);
}

Result<traffic::Places::Memory> decode_places(std::string_view bytes) {
  if (bytes.empty()) return traffic::Places::Memory{};
  return unpack(bytes).map(memory_of);
}

std::string encode_news(const traffic::Places::News& news) {
  pb::PlacesMemory stored;
  stored.set_made_stamp_ms(to_ms(news.made));
  return pack(news.census, stored);
}

Result<traffic::Places::News> decode_news(std::string_view bytes) {
  return unpack(bytes).map([](const pb::PlacesMemory& stored) {
    return traffic::Places::News{stamp_from_ms(stored.made_stamp_ms()), census_of(stored)};
  });
}

}  // namespace kestrel::ingest
