#include "ingest/history/vendor_layer.h"

#include <algorithm>

#include "map/road_squares.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/places.h"
#include "snapshot/source_dates.h"
#include "traffic/places.h"

namespace kestrel::ingest {
namespace {

bool has_had_dated_probes(const snapshot::pb::SealRequest& request, Stamp resumed) {
  const auto has_any = [&](const snapshot::pb::Seal& seal) {
    return snapshot::made_at(seal) >= resumed && snapshot::SourceDates::of(seal).has_dated_probes();
  };
  return has_any(request.previous()) || std::ranges::any_of(request.lenders(), has_any, &snapshot::pb::Lender::seal);
}

}  // namespace

VendorLayer::Files VendorLayer::usable(const snapshot::pb::SealRequest& request, const snapshot::Blobs& blobs,
                                       Stamp now, bool has_new_probes) {
  const Timeline timeline = snapshot::timeline_of(request.timeline());
  Files files;
  for (const snapshot::pb::Override& entry : request.vendors()) {
    File file{&entry};
    if (const int64_t unix_ms = entry.about().measured_unix_ms(); unix_ms != 0) {
      const Moment received = snapshot::received_at(entry);
      if (timeline.can_date(received)) dated_runs_.insert(received.run);
      const std::optional<Stamp> date = dated_runs_.contains(received.run)
                                            ? received.date_of(unix_ms)
                                            : snapshot::date_from_earlier_run(received, unix_ms, request.timeline());
      file = {&entry, date.value_or(received.date_of(unix_ms)), !date};
    }
    const bool is_old = file.measured && timeline.earliest(*file.measured) < now - traffic::Places::kOldAfter;
    if (!is_old && blobs.contains(entry.blob())) files.push_back(file);
  }
  const auto is_dated = [](const File& file) { return file.measured && !file.is_of_unknown_age; };
  const auto is_never_dated = [&](const File& file) {
    return file.is_of_unknown_age &&
           (!request.has_timeline() || snapshot::received_at(*file.entry).run == snapshot::kOfAnotherCalendar);
  };
  if (std::ranges::any_of(files, is_never_dated) &&
      (has_new_probes || std::ranges::any_of(files, is_dated) || has_had_dated_probes(request, timeline.resumed))) {
    std::erase_if(files, is_never_dated);
  }
  std::ranges::stable_sort(files, {}, &File::measured);
  std::ranges::reverse(files);
  return files;
}

void VendorLayer::append_key(const Files& files, const snapshot::pb::SealRequest& request, std::vector<uint64_t>& key) {
  key.insert(key.end(), request.vendor_square_steps().begin(), request.vendor_square_steps().end());
  for (const File& file : files)
    key.insert(key.end(), {file.entry->blob(), file.measured ? 1U : 0U, file.is_of_unknown_age ? 1U : 0U});
}

void VendorLayer::lay(const Files& files, const snapshot::Blobs& blobs, const map::Map& map, RegionId region,
                      std::span<const traffic::BorrowedSpeeds::Twin> twins, traffic::Expected& expected) {
  laid_.clear();
  needs_no_loan_.clear();
  if (files.empty()) return;
  const IdRange<SegmentId> segments = map.region(region).segments;
  expected.roads.resize(segments.size());
  expected.replaced_paces.resize(segments.size());
  std::set<Square> dated;
  std::set<Square> borrowed;
  for (const File& file : files) {
    const bool dates_places = file.measured && !file.is_of_unknown_age;
    std::set<Square> squares;
    bool has_roads = false;
    for (const snapshot::SetSpeed& set :
         snapshot::decode_override(*blobs.at(file.entry->blob())).value_or(std::vector<snapshot::SetSpeed>{})) {
      const uint32_t index = segments.index_of(set.segment);
      if (!segments.contains(set.segment) || expected.is_vendors(index)) continue;
      expected.replaced_paces[index] = expected.roads[index].pace;
      expected.roads[index] = {static_cast<float>(map.segment(set.segment).free_flow.kmh() / set.speed.kmh())};
      has_roads = true;
      if (!dates_places) continue;
      map::add_squares_of(map, set.segment, squares);
      if (std::ranges::binary_search(twins, index, {}, &traffic::BorrowedSpeeds::Twin::index))
        map::add_squares_of(map, set.segment, borrowed);
    }
    laid_.push_back({.is_listed = file.measured && has_roads});
    snapshot::set_squares(squares, *laid_.back().places.mutable_square_steps());
    dated.merge(squares);
  }
  expected.vendor_squares.assign(dated.begin(), dated.end());
  std::ranges::set_difference(dated, borrowed, std::inserter(needs_no_loan_, needs_no_loan_.end()));
  redate(files);
}

void VendorLayer::yield(const snapshot::pb::SealRequest& request, traffic::Expected& expected) {
  std::set<Square> all = yielded_ = snapshot::squares_in(request.vendor_square_steps());
  all.insert(expected.vendor_squares.begin(), expected.vendor_squares.end());
  expected.vendor_squares.assign(all.begin(), all.end());
}

void VendorLayer::redate(const Files& files) {
  for (size_t at = 0; at < laid_.size(); ++at) {
    const File& file = files[at];
    laid_[at].places.set_vendor(file.entry->about().name());
    laid_[at].places.set_stamp_ms(
        to_ms(file.is_of_unknown_age ? snapshot::SourceDates::kUnknownAge : file.measured.value_or(Stamp{})));
  }
}

std::vector<snapshot::pb::VendorPlaces> VendorLayer::places() const {
  std::vector<snapshot::pb::VendorPlaces> listed;
  for (const Laid& file : laid_) {
    if (file.is_listed) listed.push_back(file.places);
  }
  return listed;
}

}  // namespace kestrel::ingest
