#include "ingest/owner/sealer.h"

#include <tbb/task_arena.h>

#include <future>

#include "base/hash.h"
#include "base/memory.h"
#include "ingest/owner/checkpoint_format.h"
#include "ingest/owner/evidence_format.h"
#include "ingest/owner/lent_format.h"
#include "snapshot/format.h"
#include "snapshot/weights/layers.h"
#include "traffic/borrowed_speeds.h"
#include "traffic/long_silent.h"

namespace kestrel::ingest {
namespace {

constexpr size_t kMostKeptSpeeds = 4;
// A smaller region's border takes under 40 ms, and threads that are woken for it spin for longer than they work.
constexpr size_t kSegmentsWorthThreads = 600'000;

store::BlobHash add_blob(std::string blob, auto& blobs) {
  const store::BlobHash hash = hash64(blob);
  blobs[hash] = std::make_shared<const std::string>(std::move(blob));
  return hash;
}

// Returns what lies beneath them.
snapshot::Measured apply_overrides(const std::vector<OverrideSpeeds>& overrides, IdRange<SegmentId> region,
                                   traffic::Estimate& estimate) {
  snapshot::Measured measured{std::move(estimate.speeds), std::move(estimate.waits), std::move(estimate.evidence)};
  snapshot::Measured ranked = measured;
  for (const OverrideSpeeds& set : overrides) snapshot::apply_override(*set, region, measured, ranked);
  estimate.speeds = std::move(ranked.speeds);
  estimate.waits = std::move(ranked.waits);
  estimate.evidence = std::move(ranked.evidence);
  return measured;
}

std::string jams_over(const std::vector<OverrideSpeeds>& files, IdRange<SegmentId> region,
                      const snapshot::Measured& measured) {
  std::vector<std::span<const snapshot::SetSpeed>> rows;
  rows.reserve(files.size());
  for (const OverrideSpeeds& file : files) rows.emplace_back(*file);
  return snapshot::encode_jams(measured, region, rows);
}

// The cars' speeds have been held back already, and taxis would lag by as much again.
void hold_steady(traffic::SteadySpeeds& steady, Draft& draft) {
  traffic::Estimate& estimate = draft.estimate;
  // The next owner goes on from all that the probes have said.
  if (draft.is_checkpoint && draft.unborrowed.empty()) draft.unborrowed = replaceable_part(estimate);
  snapshot::RegionSpeeds latest;
  if (!draft.lent.empty()) latest = {estimate.speeds, estimate.waits};
  steady.apply(estimate, to_ms(snapshot::made_at(draft.seal)));
  for (size_t index = 0; index < draft.lent.size(); ++index) {
    if (draft.lent[index] != traffic::Lent::kAll) continue;
    estimate.speeds[index] = latest.speeds[index];
    estimate.waits[index] = latest.waits[index];
  }
}

}  // namespace

std::vector<OverrideSpeeds> vendors_among(std::vector<OverrideSpeeds> overrides) {
  std::erase_if(overrides, [](const OverrideSpeeds& set) { return set->empty() || !set->front().lies_beneath; });
  return overrides;
}

void Sealer::prepare() {
  if (has_border()) border_.emplace(map_, region_);
}

void Sealer::resume(const snapshot::pb::Seal& previous, snapshot::SealedSpeeds speeds) {
  if (previous.overrides().empty())
    steady_.resume(speeds.values().speeds, speeds.values().waits, to_ms(snapshot::made_at(previous)));
  speeds_.push_back(std::move(speeds));
}

void Sealer::set_speed_files(std::vector<OverrideSpeeds> files) {
  const std::lock_guard lock{mutex_};
  speed_files_ = std::move(files);
}

Keeping Sealer::keeping_for(const snapshot::pb::SealRequest& request) {
  const std::lock_guard lock{mutex_};
  checkpoint_keys_ = request.checkpoint_keys();
  std::vector<store::BlobHash> stored = snapshot::blobs_for_answers(request.previous());
  std::ranges::copy(snapshot::blobs_for_owners(request.previous()), std::back_inserter(stored));
  const bool is_at_hand = std::ranges::all_of(snapshot::speed_blobs(checked_), [&](store::BlobHash blob) {
    return checked_blobs_.contains(blob) || std::ranges::count(stored, blob) != 0;
  });
  // The next map's regions inherit from several, and would count some batches twice if their checkpoints differed.
  const bool bequeaths = !request.other_map().empty() && !request.has_inheritance();
  return {.may_put_off = is_at_hand && !request.rewrite(),
          .state_room = request.state_room(),
          .shared_unix_ms = bequeaths ? std::optional{request.unix_ms()} : std::nullopt};
}

Sealed Sealer::seal(Draft draft, const std::vector<OverrideSpeeds>& overrides, const snapshot::pb::Seal& previous) {
  const std::lock_guard lock{mutex_};
  if (last_.estimate.speeds.empty()) steady_.note_jams(draft.jammed_before);
  if (draft.estimate.speeds.size() >= traffic::SteadySpeeds::kLeastSegments) {
    pass_changes_of(vendors_among(overrides));
    if (has_import_.exchange(false)) {
      for (uint32_t index = 0; index < draft.estimate.speeds.size(); ++index) steady_.let_pass(index);
    }
    hold_steady(steady_, draft);
  }
  last_ = std::move(draft);
  return seal_last(overrides, previous);
}

Sealed Sealer::reseal(const std::vector<OverrideSpeeds>& overrides, const snapshot::pb::Seal& previous) {
  const std::lock_guard lock{mutex_};
  return seal_last(overrides, previous);
}

// A seal lists its vendors' files and is dated by them, so it must have their speeds.
void Sealer::pass_changes_of(std::vector<OverrideSpeeds> vendors) {
  if (vendors == vendors_) return;
  const IdRange<SegmentId> segments = map_.region(region_).segments;
  const auto pass = [&](const OverrideSpeeds& file) {
    for (const snapshot::SetSpeed& set : *file) {
      if (segments.contains(set.segment)) steady_.let_pass(segments.index_of(set.segment));
    }
  };
  std::ranges::for_each(vendors_, pass);
  std::ranges::for_each(vendors, pass);
  vendors_ = std::move(vendors);
}

// A checkpoint is made only once, so it takes the large summary with it.
Draft Sealer::copy_of_last() {
  traffic::Estimate whole = std::exchange(last_.estimate, {});
  Draft draft = last_;
  last_.estimate = {.speeds = whole.speeds, .evidence = whole.evidence, .waits = whole.waits};
  draft.estimate = std::move(whole);
  return draft;
}

Sealed Sealer::seal_last(const std::vector<OverrideSpeeds>& overrides, const snapshot::pb::Seal& previous) {
  Draft draft = copy_of_last();
  std::vector<map::Speed>& speeds = draft.estimate.speeds;
  std::vector<uint8_t>& evidence = draft.estimate.evidence;
  std::vector<map::Wait>& waits = draft.estimate.waits;
  const IdRange<SegmentId> segments = map_.region(region_).segments;
  keeper_.update(overrides, draft.seal.made_unix_ms(), level_);
  std::vector<uint8_t> beneath = std::move(draft.unborrowed);
  if (beneath.empty() && last_.is_checkpoint && (!overrides.empty() || keeper_.rules_set_speeds()))
    beneath = replaceable_part(draft.estimate);
  const bool is_lender = traffic::is_lender(map_, region_);
  // Each copy of a large region's speeds is thousands of page faults.
  const bool needs_measured = !overrides.empty() || is_lender || !speed_files_.empty();
  const snapshot::Measured measured =
      needs_measured ? apply_overrides(overrides, segments, draft.estimate) : snapshot::Measured{};
  keeper_.apply_rules(segments, speeds);

  Sealed sealed{.seal = std::move(draft.seal), .complete_as_of = draft.complete_as_of};
  snapshot::pb::Seal& seal = sealed.seal;
  Blobs blobs;
  seal_speeds({speeds, waits}, previous, seal, blobs);
  // It takes about as long as the border.
  std::future<void> checking;
  if (last_.is_checkpoint) {
    if (traffic::forget_long_silent(draft.estimate)) last_.state = nullptr;
    checking = std::async(std::launch::async, [&, seal, blobs] {
      make_checkpoint(encode_evidence(draft.estimate, std::move(beneath)), seal, blobs);
    });
  }
  seal.set_measured(is_lender ? add_blob(snapshot::encode_measured(measured, {speeds, waits}), blobs) : 0);
  seal.set_lent(draft.lent.empty() ? 0 : add_blob(encode_lent(draft.lent), blobs));
  std::string jams = jams_over(speed_files_, segments, measured);
  seal.set_jams(jams.empty() ? 0 : add_blob(std::move(jams), blobs));
  seal.set_barriers(keeper_.barriers() ? add_blob(keeper_.blob(), blobs) : 0);
  const bool is_same =
      snapshot::speed_blobs(seal) == snapshot::speed_blobs(previous) && seal.barriers() == previous.barriers();
  seal.set_border(is_same ? previous.border() : add_blob(border_of(speeds, waits), blobs));
  if (checking.valid()) checking.get();
  name_checkpoint(seal, blobs);
  // The overlay would be most of the memory of a region in which nothing happens.
  if (border_ && is_same && overrides.empty() && seal.fixes_stamp_ms() == 0 &&
      std::ranges::none_of(evidence, std::identity{})) {
    border_.reset();
    release_free_memory();
  }

  for (const store::BlobHash stored : snapshot::blobs_for_answers(previous)) blobs.erase(stored);
  for (const store::BlobHash stored : snapshot::blobs_for_owners(previous)) blobs.erase(stored);
  for (const auto& [hash, blob] : blobs) sealed.new_blobs.push_back(*blob);
  return sealed;
}

void Sealer::seal_speeds(snapshot::RegionSpeeds speeds, const snapshot::pb::Seal& previous, snapshot::pb::Seal& seal,
                         Blobs& blobs) {
  const auto known = std::ranges::find(speeds_, snapshot::speed_blobs(previous), &snapshot::SealedSpeeds::blobs);
  snapshot::SealedSpeeds next;
  if (known != speeds_.end()) {
    speeds_.erase(speeds_.begin(), known);
    if (speeds_.front().values() == speeds) return speeds_.front().name_in(seal);
    next = speeds_.front();
  }
  add_blob(next.move_to(map_, region_, std::move(speeds)), blobs);
  next.name_in(seal);
  if (speeds_.size() == kMostKeptSpeeds) speeds_.pop_front();
  speeds_.push_back(std::move(next));
}

void Sealer::make_checkpoint(const EvidenceParts& evidence, const snapshot::pb::Seal& seal, const Blobs& speeds) {
  checked_ = seal;
  checked_blobs_ = speeds;
  checked_.set_evidence(add_blob(pack_evidence(evidence.public_part), checked_blobs_));
  snapshot::pb::Checkpoint& checkpoint = *checked_.mutable_checkpoint() = snapshot::checkpoint_of(seal);
  checkpoint.set_private_evidence(add_private_blob(pack_private_evidence(evidence.private_part), checked_blobs_));
  checkpoint.set_state_bytes(last_.state_bytes);
  if (const auto state = std::exchange(last_.state, nullptr)) {
    checkpoint.set_release(own_release());
    for (std::string& blob : encode_state(*state))
      checkpoint.add_state(add_private_blob(std::move(blob), checked_blobs_));
  }
  // It names its own speeds, so it serves a reseal as it is.
  last_.is_checkpoint = false;
}

store::BlobHash Sealer::add_private_blob(std::string blob, Blobs& blobs) const {
  return add_blob(encrypt_blob(std::move(blob), checkpoint_keys_), blobs);
}

void Sealer::name_checkpoint(snapshot::pb::Seal& seal, Blobs& blobs) const {
  blobs.insert(checked_blobs_.begin(), checked_blobs_.end());
  seal.set_evidence(checked_.evidence());
  *seal.mutable_replay_from() = checked_.replay_from();
  if (last_.is_checkpoint) return;
  *seal.mutable_checkpoint() = snapshot::checkpoint_of(checked_);
  if (last_.steps) seal.mutable_checkpoint()->set_steps(add_private_blob(encode_steps(*last_.steps), blobs));
}

std::string Sealer::border_of(const std::vector<map::Speed>& speeds, const std::vector<map::Wait>& waits) {
  // With no way in or no way out, nothing passes through.
  if (!has_border()) return overlay::BorderCosts{}.to_bytes();
  if (!border_) border_.emplace(map_, region_);
  const auto update = [&] { return border_->update(speeds, waits, keeper_.barriers()).to_bytes(); };
  return speeds.size() < kSegmentsWorthThreads ? tbb::task_arena{1}.execute(update) : update();
}

}  // namespace kestrel::ingest
