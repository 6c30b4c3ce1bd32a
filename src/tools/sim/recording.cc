#include "tools/sim/recording.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "map/placing/snap.h"

namespace kestrel::sim {
namespace {

constexpr std::string_view kMagic = "kestrel drives 1";
constexpr double kCellM = 20;
constexpr int64_t kCellMs = 10'000;
constexpr int64_t kFixIntervalMs = 4000;
static_assert(sizeof(Recording::Row) == 32);

std::vector<Recording::Sample> read_samples(const std::filesystem::path& file) {
  std::ifstream input{file, std::ios::binary};
  std::string magic(kMagic.size(), 0);
  if (!input.read(magic.data(), kMagic.size()) || magic != kMagic) {
    fail(Code::kInvalidArgument, "cannot read {} as a recording; bench/record_sumo makes one", file.string());
  }
  std::vector<Recording::Sample> samples;
  for (Recording::Row row; input.read(reinterpret_cast<char*>(&row), sizeof row);) samples.push_back({row});
  if (input.gcount() != 0) fail(Code::kInvalidArgument, "{} is cut short", file.string());
  return samples;
}

// The nearest road of the row's way that runs the car's way. Inside a junction any way will do.
map::Position position_of(const map::Map& map, const Recording::Row& row) {
  constexpr float kWithinM = 25;
  constexpr double kLeastAlignment = 0.3;
  const double east = std::sin(row.heading * kRadiansPerDegree);
  const double north = std::cos(row.heading * kRadiansPerDegree);
  std::array<map::NearRoad, 12> roads;
  for (const map::NearRoad& road : map::roads_near(map, row.place, kWithinM, roads)) {
    const double alignment = east * road.east + north * road.north;
    const map::Position position = alignment > 0 ? road.forward_position() : road.backward_position();
    if (!position.segment.valid() || std::abs(alignment) < kLeastAlignment) continue;
    if (row.osm_way == 0 || map.road(map.segment(position.segment).road).osm_way == row.osm_way) return position;
  }
  return {};
}

}  // namespace

Recording::Recording(const map::Map& map, const std::filesystem::path& file) : map_(map), samples_(read_samples(file)) {
  tbb::parallel_for(size_t{0}, samples_.size(),
                    [&](size_t i) { samples_[i].position = position_of(map, samples_[i].row); });
  samples_off_the_map_ = std::erase_if(samples_, [](const Sample& one) { return !one.position.segment.valid(); });
  if (samples_.size() <= samples_off_the_map_) {
    fail(Code::kInvalidArgument, "the cars of {} are not on this map; build it from the same extract", file.string());
  }
  std::ranges::stable_sort(samples_, {}, [](const Sample& one) { return one.row.second; });

  for (const auto& [row, position] : samples_) {
    if (row.habit != Habit::kDriving) continue;
    const map::Segment& segment = map.segment(position.segment);
    std::vector<Cell>& cells = cells_[position.segment];
    cells.resize(cell_of(segment.length_cm / 100.0, length_ms()) + 1);
    Cell& cell = cells[cell_of(map::part_cm(segment, position.offset) / 100.0, row.second * int64_t{1000})];
    cell.speeds_mps += row.speed_cm_s / 100.F;
    ++cell.samples;
  }
}

size_t Recording::cell_of(double along_m, int64_t ms) const {
  return static_cast<size_t>(along_m / kCellM) * (length_ms() / kCellMs + 1) + std::min(ms, length_ms()) / kCellMs;
}

double Recording::speed_mps(SegmentId original, double along_m, int64_t ms) const {
  const map::Segment& segment = map_.segment(original);
  if (const auto found = cells_.find(original); found != cells_.end()) {
    const Cell& cell = found->second[cell_of(std::min(along_m, segment.length_cm / 100.0), ms)];
    if (cell.samples > 0) return cell.speeds_mps / cell.samples;
  }
  return segment.free_flow.kmh() / 3.6;
}

RecordedFleet::RecordedFleet(const Places& places, const Recording& recording, double probe_share, uint64_t seed,
                             int64_t start_ms, Quirks quirks)
    : places_(places),
      recording_(recording),
      probe_share_(probe_share),
      seed_(seed),
      start_ms_(start_ms),
      quirks_(std::move(quirks)),
      random_(seed, hash64("phones")) {}

bool RecordedFleet::has_phone(const Recording::Row& row) const {
  return row.habit == Habit::kQueueing || row.habit == Habit::kFakingJam || Random{seed_, row.car}.chance(probe_share_);
}

void RecordedFleet::advance(int64_t until_ms, std::vector<Upload>& uploads) {
  for (const auto& samples = recording_.samples(); next_ < samples.size(); ++next_) {
    const auto& [row, position] = samples[next_];
    const int64_t ms = row.second * int64_t{1000};
    if (start_ms_ + ms > until_ms) break;
    if ((ms / Recording::kSampleMs + row.car) % (kFixIntervalMs / Recording::kSampleMs) != 0) continue;
    if (!has_phone(row) || places_.map().segment(position.segment).has(map::Segment::kTunnel)) continue;
    const Motion motion{start_ms_ + ms,
                        {row.place, static_cast<double>(row.heading)},
                        0,
                        row.speed_cm_s / 100.F,
                        places_.is_downtown(row.place)};
    const uint64_t driver = mix64(row.car + 1);
    Phone& phone = phones_.try_emplace(row.car, random_, quirks_.of(driver)).first->second;
    const std::optional<Reading> reading = phone.report(phone.read(motion, kFixIntervalMs / 1000.0, random_));
    if (!reading) continue;
    uplink_.transmit({driver, *reading, Truth{motion.unix_ms, position, row.car, 0, row.habit, motion.downtown}},
                     random_, uploads);
  }
  uplink_.deliver(until_ms, uploads);
}

}  // namespace kestrel::sim
