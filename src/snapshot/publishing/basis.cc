#include "snapshot/publishing/basis.h"

#include <algorithm>

#include "snapshot/format.h"
#include "snapshot/overrides/override_log.h"
#include "snapshot/service/electorate.h"

namespace kestrel::snapshot {
namespace {

// Below it, the store takes a new map's seals only if they reach as far into the logs as the last orders did.
constexpr uint32_t kOrdersApartLevel = 4;

pb::Manifest blank_manifest(const std::string& map_id, size_t region_count) {
  pb::Manifest blank;
  blank.set_map(map_id);
  for (size_t region = 0; region < region_count; ++region) blank.add_seals();
  return blank;
}

}  // namespace

Result<Basis> Basis::from(const store::Accepted& accepted, const map::Map& initial) {
  std::vector<store::ManifestPtr> all = accepted.furthest;
  if (accepted.newest_committed) all.insert(all.begin(), accepted.newest_committed);
  Basis basis;
  basis.era_ = accepted.era;
  for (const store::ManifestPtr& stored : all) {
    Result<pb::Manifest> manifest = from_stored(*stored);
    if (!manifest) return error_of(manifest);
    if (stored->id > basis.last_id_) basis.last_drawn_unix_ms_ = manifest->provenance().drawn_unix_ms();
    basis.last_id_ = std::max(basis.last_id_, stored->id);
    basis.last_term_ = std::max(basis.last_term_, stored->term);
    basis.known_.push_back({std::move(*manifest), stored, stored->covered_anywhere(), stored->probes_anywhere()});
  }
  if (basis.known_.empty()) {
    basis.committed_ = blank_manifest(initial.id(), initial.regions().size());
  } else {
    const pb::Manifest& first = basis.known_.front().manifest;
    basis.committed_ = accepted.newest_committed ? first : blank_manifest(first.map(), first.seals_size());
  }
  // Any of them may turn out committed, and so have raised the feature level, or had its voters give leases. Its
  // seals may have to be kept, with their overrides.
  for (const Known& known : basis.known_) {
    if (known.manifest.id() == basis.committed_.id()) continue;
    basis.committed_.set_version(std::max(basis.committed_.version(), known.manifest.version()));
    succeed(*basis.committed_.mutable_electorate(), known.manifest.electorate(), known.manifest.id());
    for (const auto* entries : {&known.manifest.overrides().overrides(), &known.manifest.overrides().lingering()})
      basis.committed_.mutable_overrides()->mutable_looming()->MergeFrom(*entries);
  }
  const store::Coverage covered = basis.covered_anywhere();
  for (const store::Receipt& end : covered.ends()) {
    if (std::ranges::any_of(accepted.losses, [&](const store::Gap& loss) { return loss.holds(end); }))
      basis.lost_.extend(end);
  }
  basis.losses_.assign(accepted.losses.begin(), accepted.losses.end());
  return basis;
}

void Basis::skip_lost(store::pb::Coverage& read) const {
  store::Coverage coverage{read};
  for (const store::Receipt& end : lost_.ends()) {
    store::Receipt next{end.writer, coverage.of(end.writer)};
    ++next.position.index;
    if (std::ranges::any_of(losses_, [&](const store::Gap& loss) { return loss.holds(next) && loss.holds(end); }))
      coverage.extend(end);
  }
  read.Clear();
  coverage.save(read);
}

bool Basis::has_manifest_of(std::string_view map_id) const {
  return std::ranges::any_of(known_, [&](const Known& known) { return known.manifest.map() == map_id; });
}

store::Coverage Basis::at_least(std::string_view map_id, RegionId region) const {
  const bool are_orders_apart = level_of(committed_) >= kOrdersApartLevel;
  store::Coverage coverage;
  for (const Known& known : known_) {
    coverage.extend(known.manifest.map() == map_id ? known.stored->coverage[region]
                    : are_orders_apart             ? known.probes_anywhere
                                                   : known.covered_anywhere);
  }
  return coverage;
}

store::Coverage Basis::orders_at_least(const pb::Manifest& manifest) const {
  store::Coverage coverage;
  for (const Known& known : known_) {
    const bool is_same_map = known.manifest.map() == manifest.map();
    coverage.extend(is_same_map ? known.stored->coverage[RegionId(manifest.seals_size())] : known.covered_anywhere);
  }
  return coverage;
}

store::Coverage Basis::covered_anywhere() const {
  store::Coverage coverage;
  for (const Known& known : known_) coverage.extend(known.covered_anywhere);
  return coverage;
}

const pb::Manifest* Basis::far_enough(std::string_view map_id, RegionId region) const {
  const store::Coverage needed = at_least(map_id, region);
  const auto found = std::ranges::find_if(known_, [&](const Known& known) {
    return known.manifest.map() == map_id && known.stored->coverage[region].covers(needed);
  });
  return found == known_.end() ? nullptr : &found->manifest;
}

void Basis::hand_orders_to(pb::Manifest& manifest) const {
  for (const Known& known : known_) {
    if (known.manifest.id() != committed_.id()) adopt_orders(manifest, known.manifest);
  }
}

}  // namespace kestrel::snapshot
