// Who has got through each segment.
#include <algorithm>
#include <cmath>
#include <utility>

#include "traffic/arithmetic.h"
#include "traffic/estimate/spells.h"

namespace kestrel::traffic {
namespace {

// Under poor GPS a jammed street always seems to have passers. They count once they have built up a lead, which each
// second of a driver who is held up there wears down.
constexpr float kLeadPerPasser = 64;
constexpr float kLeadNeeded = 128;
constexpr float kMostLead = 200;
constexpr float kLeadPerHeldS = 5;

// Counts of passers fade over these times.
constexpr float kJustNowS = 25;
constexpr float kLatelyS = 90;

// A road that has had a fading count of so many passers has stopped flowing once so many more have failed to come.
constexpr float kSteadyPassers = 3;
constexpr float kMissingPassers = 4;

void fade(Gate& gate, int32_t until) {
  const auto elapsed_s = static_cast<float>(until - std::exchange(gate.counted, until));
  gate.just_now *= faded(elapsed_s * (1 / kJustNowS));
  gate.lately *= faded(elapsed_s * (1 / kLatelyS));
  gate.earlier *= faded(elapsed_s * (1 / Gate::kEarlierS));
}

void count(const Gate::Passer& passer, Gate& gate) {
  const int32_t left = passer.entered + passer.took_s;
  fade(gate, std::max(left, gate.counted));
  const auto age_s = static_cast<float>(gate.counted - left);
  gate.just_now += faded(age_s * (1 / kJustNowS));
  gate.lately += faded(age_s * (1 / kLatelyS));
  gate.earlier += 1;
  if (gate.overtaking != 0) --gate.overtaking;
}

}  // namespace

float Spells::lead_of_passers(uint32_t index) const { return static_cast<float>(gates_[index].lead) / kMostLead; }

float Spells::last_passers_per_s(uint32_t index) const {
  const Gate& gate = gates_[index];
  if (gate.passers[0].entered == Gate::kNever) return 0;
  const auto faded_s = static_cast<float>(gate.counted - gate.passers[0].entered - gate.passers[0].took_s);
  return gate.earlier * std::exp(std::clamp(faded_s, 0.F, kRememberedS) / Gate::kEarlierS) / Gate::kEarlierS;
}

bool Spells::have_passers_ceased(uint32_t index) const {
  const float per_s = last_passers_per_s(index);
  const Passer& last = gates_[index].passers[0];
  return per_s * Gate::kEarlierS > kSteadyPassers &&
         per_s * static_cast<float>(now() - last.entered - last.took_s) > kMissingPassers;
}

bool Spells::is_often_passed(uint32_t index) const {
  const auto& [later, earlier] = gates_[index].passers;
  return earlier.entered != Gate::kNever && later.entered - earlier.entered <= kRarePasserS &&
         now() - later.entered - later.took_s <= kRarePasserS;
}

Gate Spells::gate(uint32_t index) const {
  Gate gate = gates_[index];
  fade(gate, std::max(now(), gate.counted));
  gate.shift(-now());
  return gate;
}

Spells::Crossing Spells::crossing_of(const Pass& pass) const {
  const auto took_s = static_cast<uint16_t>(std::clamp<float>(pass.seconds, 0, UINT16_MAX));
  return {segments_.index_of(pass.segment),
          {seconds_ago(pass.age_s + took_s), static_cast<DriverTag>(pass.driver), took_s},
          pass.is_certain};
}

void Spells::let_through(const Crossing& crossing) {
  Gate& gate = gates_.edit(crossing.index);
  auto& [later, earlier] = gate.passers;
  if (later.driver != crossing.passer.driver) count(crossing.passer, gate);
  uint8_t& lead = gate.lead;
  lead = static_cast<uint8_t>(std::min<float>(lead + kLeadPerPasser, kMostLead));
  Passer& slot = later.driver == crossing.passer.driver ? later : earlier;
  if ((crossing.is_certain || lead >= kLeadNeeded) && crossing.passer.entered > slot.entered) slot = crossing.passer;
  if (earlier.entered > later.entered) std::swap(later, earlier);
}

void Spells::wear_lead(uint32_t index, float weight, float held_s) {
  uint8_t& lead = gates_.edit(index).lead;
  lead -= static_cast<uint8_t>(std::min<float>(lead, kLeadPerHeldS * weight * held_s));
}

// One passage is a full lead, as leads do not fade.
void Spells::presume_passers(uint32_t index, float passages) {
  gates_.edit(index) = {.counted = now(),
                        .just_now = passages * kJustNowS / kLatelyS,
                        .lately = passages,
                        .earlier = passages * Gate::kEarlierS / kLatelyS};
  // This is about when the latest came, if they come at random. With none, any halt there would look more like a jam.
  const auto ago_s = static_cast<int32_t>(kLatelyS * std::log(1 + 1 / passages));
  gates_.edit(index).passers[0] = {now() - ago_s, kNameless, 0};
  gates_.edit(index).lead = static_cast<uint8_t>(kMostLead * std::min(passages, 1.F));
}

Whereabouts Spells::last_overtakers() const {
  Whereabouts all;
  for (const Entry& entry : entries_) {
    if (entry.spell.overtakers == 0) continue;
    for (const Spell::Mark& mark : entry.spell.marks) all.emplace_back(segments_[mark.index], entry.spell.overtaker);
  }
  std::ranges::sort(all);
  return all;
}

// Without its name, an overtaker would count again on each of the held car's segments.
void Spells::redact(uint32_t index, Gate& gate, int32_t time, const Whereabouts& overtakers) const {
  for (Passer& passer : gate.passers) {
    const bool is_gone = passer.entered != Gate::kNever && passer.entered + passer.took_s < time - kWayKeptS;
    if (is_gone && !std::ranges::binary_search(overtakers, std::pair{segments_[index], passer.driver}))
      passer.driver = kNameless;
  }
}

void Spells::redact(std::span<SavedGate> gates) const {
  const Whereabouts overtakers = last_overtakers();
  for (auto& [index, gate] : gates) redact(index, gate, 0, overtakers);
}

void Spells::serialize(Serializer& serializer) {
  const Whereabouts overtakers = serializer.redacts() ? last_overtakers() : Whereabouts{};
  gates_.serialize(serializer, [&](uint32_t index, Gate& gate) { redact(index, gate, now(), overtakers); });
  serializer(ramps_, on_ramps_, doubted_, underground_, entries_, index_, ended_, unheard_jams_, tunnel_lanes_, blind_,
             inherited_gaps_, now_s_, reviewed_s_);
}

void Spells::restore(const SavedGate& saved) {
  gates_.edit(saved.index) = saved.gate;
  gates_.edit(saved.index).shift(now());
}

}  // namespace kestrel::traffic
