#include "ingest/history/vendor_layer.h"

#include <algorithm>

#include "map/road_squares.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/places.h"
#include "traffic/places.h"

namespace kestrel::ingest {

VendorLayer::Files VendorLayer::usable(const snapshot::pb::SealRequest& request, const snapshot::Blobs& blobs,
                                       Stamp now) {
  const Timeline timeline = snapshot::timeline_of(request.timeline());
  Files files;
  for (const snapshot::pb::Override& entry : request.vendors()) {
    File file{&entry};
    if (const int64_t unix_ms = entry.about().measured_unix_ms(); unix_ms != 0) {
      const Moment received = snapshot::received_at(entry);
      file = {&entry, received.date_of(unix_ms), timeline.can_date(received), received.run};
    }
    const bool is_old = file.measured && timeline.earliest(*file.measured) < now - traffic::Places::kOldAfter;
    if (!is_old && blobs.contains(entry.blob())) files.push_back(file);
  }
  std::ranges::stable_sort(files, {}, &File::measured);
  std::ranges::reverse(files);
  return files;
}

void VendorLayer::append_key(const Files& files, const snapshot::pb::SealRequest& request, std::vector<uint64_t>& key) {
  key.insert(key.end(), request.vendor_square_steps().begin(), request.vendor_square_steps().end());
  for (const File& file : files)
    key.insert(key.end(), {file.entry->blob(), file.measured ? 1U : 0U, file.is_of_this_run ? 1U : 0U, file.run});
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
    if (file.is_of_this_run) dated_runs_.insert(file.run);
    const bool dates_places = file.measured && dated_runs_.contains(file.run);
    std::set<Square> squares;
    for (const snapshot::SetSpeed& set :
         snapshot::decode_override(*blobs.at(file.entry->blob())).value_or(std::vector<snapshot::SetSpeed>{})) {
      const uint32_t index = segments.index_of(set.segment);
      if (!segments.contains(set.segment) || expected.is_vendors(index)) continue;
      expected.replaced_paces[index] = expected.roads[index].pace;
      expected.roads[index] = {static_cast<float>(map.segment(set.segment).free_flow.kmh() / set.speed.kmh())};
      if (!dates_places) continue;
      map::add_squares_of(map, set.segment, squares);
      if (std::ranges::binary_search(twins, index, {}, &traffic::BorrowedSpeeds::Twin::index))
        map::add_squares_of(map, set.segment, borrowed);
    }
    snapshot::set_squares(squares, *laid_.emplace_back().mutable_square_steps());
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
    laid_[at].set_vendor(files[at].entry->about().name());
    laid_[at].set_stamp_ms(to_ms(files[at].measured.value_or(Stamp{})));
  }
}

std::vector<snapshot::pb::VendorPlaces> VendorLayer::places() const {
  std::vector<snapshot::pb::VendorPlaces> dated = laid_;
  std::erase_if(dated, [](const snapshot::pb::VendorPlaces& one) { return one.square_steps().empty(); });
  return dated;
}

}  // namespace kestrel::ingest
