#include "ingest/owner/evidence_tracks.h"

#include <bit>
#include <numeric>
#include <utility>

namespace kestrel::ingest {
namespace {

using traffic::DeviceSummary;
using traffic::KnownDriver;

// The sizes are part of the format, and `bit_cast` checks them.
using DeviceRow = std::array<int16_t, 7>;
using SlowingRow = std::array<int16_t, 22>;
using GapsRow = std::array<uint16_t, 8>;
using RhythmRow = std::array<uint8_t, 16>;

// `columns` has room for `rows` values of each member.
template <typename Row>
void put_row(const Row& values, size_t row, size_t rows, auto& columns) {
  for (size_t column = 0; column < values.size(); ++column) columns[column * rows + row] = values[column];
}

template <typename Row>
Row row_at(size_t row, size_t rows, const auto& columns) {
  Row values;
  for (size_t column = 0; column < values.size(); ++column) values[column] = columns[column * rows + row];
  return values;
}

size_t count_slowed(std::span<const KnownDriver> drivers) {
  return std::ranges::count_if(drivers,
                               [](const KnownDriver& one) { return one.track.device.has(DeviceSummary::kIsSlowed); });
}

}  // namespace

void encode_tracks(std::span<const KnownDriver> drivers, pb::KnownDrivers& out) {
  const size_t slowed = count_slowed(drivers);
  out.mutable_devices()->Resize(static_cast<int>(drivers.size() * DeviceRow{}.size()), 0);
  out.mutable_slowings()->Resize(static_cast<int>(slowed * SlowingRow{}.size()), 0);
  out.mutable_gaps()->Resize(static_cast<int>(drivers.size() * GapsRow{}.size()), 0);
  out.mutable_rhythms()->resize(drivers.size() * RhythmRow{}.size());
  for (size_t row = 0, slowed_row = 0; row < drivers.size(); ++row) {
    const auto& [device, slowing, rhythm] = drivers[row].track;
    put_row(std::bit_cast<DeviceRow>(device), row, drivers.size(), *out.mutable_devices());
    if (device.has(DeviceSummary::kIsSlowed))
      put_row(std::bit_cast<SlowingRow>(slowing), slowed_row++, slowed, *out.mutable_slowings());
    put_row(std::bit_cast<GapsRow>(drivers[row].gaps), row, drivers.size(), *out.mutable_gaps());
    auto steps = std::bit_cast<RhythmRow>(rhythm);
    std::adjacent_difference(steps.begin(), steps.end(), steps.begin(), std::bit_xor<uint8_t>{});
    put_row(steps, row, drivers.size(), *out.mutable_rhythms());
  }
}

Result<> decode_tracks(const pb::KnownDrivers& in, std::span<KnownDriver> drivers) {
  if (in.devices().empty()) return {};
  const auto damaged = [] { return error(Code::kDataLoss, "the drivers' tracks in a KEV4 blob are damaged"); };
  if (std::cmp_not_equal(in.devices_size(), drivers.size() * DeviceRow{}.size()) ||
      in.rhythms().size() != drivers.size() * RhythmRow{}.size() ||
      (!in.gaps().empty() && std::cmp_not_equal(in.gaps_size(), drivers.size() * GapsRow{}.size())))
    return damaged();
  for (size_t row = 0; row < drivers.size(); ++row) {
    drivers[row].track.device = std::bit_cast<DeviceSummary>(row_at<DeviceRow>(row, drivers.size(), in.devices()));
    if (!in.gaps().empty())
      drivers[row].gaps = std::bit_cast<traffic::GapSummaries>(row_at<GapsRow>(row, drivers.size(), in.gaps()));
    auto steps = row_at<RhythmRow>(row, drivers.size(), in.rhythms());
    std::partial_sum(steps.begin(), steps.end(), steps.begin(), std::bit_xor<uint8_t>{});
    drivers[row].track.rhythm = std::bit_cast<traffic::RhythmSummary>(steps);
  }
  const size_t slowed = count_slowed(drivers);
  if (std::cmp_not_equal(in.slowings_size(), slowed * SlowingRow{}.size())) return damaged();
  for (size_t row = 0; KnownDriver & one : drivers) {
    if (one.track.device.has(DeviceSummary::kIsSlowed))
      one.track.slowing = std::bit_cast<traffic::SlowingSummary>(row_at<SlowingRow>(row++, slowed, in.slowings()));
  }
  return {};
}

}  // namespace kestrel::ingest
