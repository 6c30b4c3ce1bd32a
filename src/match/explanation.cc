#include "match/explanation.h"

#include <algorithm>
#include <deque>
#include <memory_resource>

#include "match/odds.h"
#include "match/stand.h"

namespace kestrel::match {
namespace {

// What a long stand costs to begin with, on the way and at the first fix.
constexpr float kStandCost = 9;
constexpr float kFirstStandCost = 7;
// A fix that costs a stand less than this bears it out.
constexpr float kUsualStandCost = 1.5F;
// The search's costs for turns and detours overstate how rare those are, so they count by this share against a fault.
constexpr float kRoadsWeight = 0.85F;
// They count for less again beyond this time, as a longer drive has more ways to go.
constexpr float kUsualDriveS = 20;
// A fix may be vague, and not stray, only after this long. Then even a rough place tells which way the car went.
constexpr float kVagueAfterS = 8;
// A longer line whose time is not known is not worth a search of the roads.
constexpr float kFarthestSkipM = 2000;
// The car is given at least this long for such a line, as its way may have been a loop.
constexpr double kLeastSkipS = 60;
// Two skips within this time may be the way to a run of strays and back.
constexpr float kPairedSkipsS = 300;

// An explanation that may cost at most this much more than the best is tried, as its rival.
constexpr float kRivalCost = 3;
// One that has been found, and costs at most this much more, may still win by how it fits the next reading.
constexpr float kRunnerUpCost = 10;
// Costs overstate the evidence by about this factor.
constexpr float kOverstatement = 1.5F;

// These bound the work. A chain is given up once it costs the first more than the best. A reading is not tried as true
// if that will cost the second more by the end of the trace.
constexpr float kGivenUpCost = 20;
constexpr float kFutureCost = 12;
constexpr size_t kMostSearchesOverStrays = 2;
constexpr size_t kMostOpenChains = 12;
constexpr size_t kMostChainsOfReading = 3;
constexpr size_t kMostOpenStands = 4;
// Even the widest scatter soon has a step as short as this, with which a stand can begin.
constexpr float kLongestFirstStepM = 25;

// If two fixes are further apart in time than the straight line takes at a crawl, the car stood for the rest.
double driving_s(double elapsed_s, double line_m) {
  constexpr double kLongestIdleS = 90;
  constexpr double kSlowSpeed = 5;
  return std::min(elapsed_s, kLongestIdleS + line_m / kSlowSpeed);
}

// That of an explanation which costs so much more than the best.
float chance_of(float more_cost) { return 1 / (1 + std::exp(more_cost / kOverstatement)); }

// One pass over the readings. For each it finds the cheapest chains in which that one is true.
class Explainer {
 public:
  Explainer(Tracer& tracer, const Readings& trace, std::span<const Reading> readings)
      : tracer_(tracer),
        is_timed_(trace.is_timed),
        readings_(readings),
        odds_(trace, readings, std::bind_front(&Tracer::is_along_roads, &tracer)),
        error_scale_(tracer.error_scale(readings)) {}

  Explanation run() {
    open_.push_back({&chains_.emplace_back()});
    for (at_ = 0; at_ < readings_.size() && !tracer_.is_spent(); ++at_) {
      weigh_reading();
      move_on();
    }
    return conclude();
  }

 private:
  // How the car came to a true fix from the one before.
  enum class Link : uint8_t { kStarts, kDrives, kClockSkips, kStands };

  // A chain of true fixes, by its last. All begin with the empty one.
  struct Chain {
    bool is_empty() const { return before == nullptr; }

    const Chain* before = nullptr;
    size_t reading = 0;
    Link link = Link::kStarts;
    // The first is the cost of all readings up to this one, and the second that of the last link's roads alone.
    float cost = 0;
    float roads_cost = 0;
    float length_m = 0;
    // The mean over the last link. Negative if that tells nothing of the next.
    float speed_m_s = -1;
    // The reading after its last skip of the clock, if that had a discount.
    std::optional<size_t> discounted_at;
    Tracer::Sighted sighted;
    Trace trace;
    // Those that lost at this reading.
    std::vector<Rival> rivals;
  };
  // A chain that a later reading may still extend.
  struct Open {
    const Chain* chain = nullptr;
    // With the readings since.
    float cost = 0;
    // What its roads to the reading before cost, if they were searched. Those to the next one will cost about as much.
    float roads_cost = 0;
  };
  struct OpenStand {
    const Chain* chain = nullptr;
    float cost = 0;
    Stand stand;
  };
  // A way to take the current reading for true.
  struct Option {
    const Chain* chain = nullptr;
    Link link = Link::kStarts;
    bool passes_strays = false;
    // Without the link's roads, and with the least that they are expected to add. The second decides on a search.
    float cost = 0;
    float least_cost = 0;
    Coordinate place;
    bool is_discounted = false;
  };

  const Reading& now() const { return readings_[at_]; }

  // Finds the cheapest chains that end in the current reading, and their rivals.
  void weigh_reading() {
    previous_ = std::exchange(newest_, nullptr);
    found_.clear();
    limit_ = first_limit();
    if (at_ > 0 && odds_.line_cost(at_ - 1, at_) > 0) {
      for (Open& open : open_) open.roads_cost = 0;
    }
    // Options that pass no strays take short searches, whose results then spare most of the others.
    const bool fits_a_stand = list_stand();
    for (const bool over_strays : {false, true}) {
      for (const Open& open : open_) {
        if (open.cost + open.roads_cost > limit_ || fits_a_stand) continue;
        if (over_strays == (!open.chain->is_empty() && odds_.has_strays(open.chain->reading, at_))) list_options(open);
      }
      try_options();
    }
    if (found_.size() > 1) merge_found();
  }

  // A chain that passes over strays has not yet paid for the way back, and so seems cheaper than it is. The limit
  // always allows that way, and a next step after it. Otherwise a run of strays could never end.
  float first_limit() const {
    constexpr float kUsualStepCost = 6;
    const Chain& best = *open_.front().chain;
    float limit = kGivenUpCost + cost_so_far(best, at_ + 1);
    if (!best.is_empty() && odds_.has_strays(best.reading, at_)) {
      const float jump_cost = Odds::jump_cost(line_between(best.sighted.place, now().place));
      limit = std::max(limit, best.cost + odds_.passing(best.reading, at_) + jump_cost + kRivalCost);
    }
    return previous_ == nullptr ? limit : std::max(limit, previous_->cost + kUsualStepCost);
  }

  // Chains that came to this reading in different ways may face different ways, so the next reading has to decide
  // between them. The others become rivals.
  void merge_found() {
    std::ranges::stable_sort(found_, {}, &Chain::cost);
    size_t kept = 1;
    for (Chain* loser : std::span{found_}.subspan(1)) {
      const auto came_alike = [&](const Chain* other) {
        return other->link == loser->link && other->before->reading == loser->before->reading;
      };
      const auto end = found_.begin() + static_cast<ptrdiff_t>(kept);
      const auto alike = std::find_if(found_.begin(), end, came_alike);
      const bool may_win =
          loser->link != Link::kStands && newest_->link != Link::kStands && loser->cost < newest_->cost + kRunnerUpCost;
      if (alike == end && may_win && kept < kMostChainsOfReading) {
        found_[kept++] = loser;
      } else {
        add_rival(alike == end ? *newest_ : **alike, *loser, loser->cost, now().index);
      }
    }
    found_.resize(kept);
  }

  void list_options(const Open& open) {
    const Chain& chain = *open.chain;
    if (odds_.is_repeat(at_)) {
      // A repeat is true only if the reading before is. A phone that still gives a speed is likelier to be frozen.
      const float cost = chain.cost + (now().speed_m_s > kMovingSpeed ? kStandCost : 0);
      if (&chain == previous_) options_.push_back({&chain, Link::kStands, false, cost, cost, now().place});
    } else if (!chain.is_empty()) {
      list_drives(open);
    } else if (at_ + 1 < readings_.size()) {
      const float cost = odds_.starting(at_);
      // A later start is a rival if it is close after its first step, which may cost the other chains more.
      options_.push_back({&chain, Link::kStarts, false, cost, cost - kRivalCost, now().place});
    }
  }

  // True if the best chain ends in a stand that this reading bears out. No drive to it could then win.
  bool list_stand() {
    if (stands_.empty()) return false;
    if (now().speed_m_s >= 0 || odds_.step_m(at_) > Stand::kLongestStepM || odds_.is_repeat(at_)) {
      stands_.clear();
      return false;
    }
    const Chain& leader = *open_.front().chain;
    const float error_m =
        leader.is_empty() ? error_scale_ * Receiver::claim_of(now()) : leader.trace.receiver().error_m();
    for (OpenStand& open : stands_) open.cost += open.stand.add(now().place, odds_.seconds(at_ - 1, at_), error_m);
    std::ranges::sort(stands_, {}, &OpenStand::cost);
    const OpenStand& best = stands_.front();
    // A stand that loses is no rival, as it is about as long as the drives that beat it.
    options_.push_back({best.chain, Link::kStands, false, best.cost, best.cost + kRivalCost, best.stand.middle()});
    return leader.link == Link::kStands && best.cost < open_.front().cost + kUsualStandCost;
  }

  void list_drives(const Open& open) {
    constexpr float kTopFreeFlow = 33;
    // A shorter line may be a brisk start, which costs about as much as a skip.
    constexpr float kLeastSkipM = 350;
    const Chain& chain = *open.chain;
    const size_t from = chain.reading;
    const float cost = chain.cost + odds_.passing(from, at_) + (is_timed_ ? 0 : odds_.line_cost(from, at_));
    Option option{&chain, Link::kDrives, odds_.has_strays(from, at_), cost, cost + open.roads_cost, now().place};
    if (!is_timed_) return options_.push_back(option);

    const float line_m = line_between(readings_[from].place, now().place);
    const float m_s = odds_.mean_speed(from, at_, line_m), elapsed_s = odds_.seconds(from, at_);
    option.least_cost += Odds::speed_cost(m_s, kTopFreeFlow, std::min(chain.speed_m_s, m_s), elapsed_s);
    options_.push_back(option);
    if (line_m < kLeastSkipM || guessed_s(line_m) < elapsed_s) return;
    option.link = Link::kClockSkips;
    option.cost += Odds::clock_skip_cost(line_m);
    if (option.cost - Odds::kLoneSkipDiscount > limit_) return;
    const bool is_paired = chain.discounted_at && odds_.seconds(*chain.discounted_at, at_) < kPairedSkipsS;
    const float discount = is_paired ? -Odds::kLoneSkipDiscount : odds_.skip_discount(from, at_, line_m);
    option.is_discounted = discount > 0;
    option.cost -= discount;
    option.least_cost = option.cost + open.roads_cost + kRivalCost / 2;
    options_.push_back(option);
  }

  void try_options() {
    std::ranges::sort(options_, {}, &Option::least_cost);
    size_t searches = 0;
    for (const Option& option : options_) {
      if (option.least_cost > limit_ || has_no_future(option)) continue;
      if (option.passes_strays) {
        // Such searches are long, and all in vain during a drive off the map.
        if (newest_ == nullptr && searches == 0 && !tracer_.off_road_m(now().place)) break;
        if (searches++ == kMostSearchesOverStrays) break;
      }
      std::optional<Chain> chain = extended(option);
      if (!chain) continue;
      for (Open& open : open_) {
        if (option.passes_strays && open.chain->reading <= option.chain->reading) open.roads_cost = chain->roads_cost;
      }
      Chain* const found = found_.emplace_back(&chains_.emplace_back(std::move(*chain)));
      if (newest_ == nullptr || found->cost < newest_->cost) newest_ = found;
      limit_ = std::min(limit_, newest_->cost + kRivalCost);
    }
    options_.clear();
  }

  // Whether the later readings show, with no search, that the best chain had better pass over this one.
  bool has_no_future(const Option& option) const {
    const auto& [best, cost, roads_cost] = open_.front();
    if (option.least_cost <= cost + kRivalCost || best->is_empty() || roads_cost > 0) return false;
    return option.least_cost + odds_.future(at_) > best->cost + odds_.future(best->reading, at_ + 1) + kFutureCost;
  }

  float line_between(Coordinate from, Coordinate to) const {
    const bool is_last_step = from == readings_[at_ - 1].place && to == now().place;
    return is_last_step ? odds_.step_m(at_) : static_cast<float>(distance_m(from, to));
  }

  // Nothing if the reading fits no road, or only at a cost above the limit.
  std::optional<Chain> extended(const Option& option) {
    const Chain& before = *option.chain;
    if (std::optional<Chain> longer = prolonged_stand(option)) return longer;
    const float line_m = before.is_empty() ? 0 : line_between(before.sighted.place, option.place);
    const bool is_clocked = is_timed_ && option.link == Link::kDrives;
    const bool skips = option.link == Link::kClockSkips;
    const double elapsed_s = is_clocked ? driving_s(odds_.seconds(before.reading, at_), line_m)
                                        : std::max(guessed_s(line_m), skips ? kLeastSkipS : 0);
    const float weight = std::min(kRoadsWeight, kUsualDriveS / static_cast<float>(elapsed_s));
    const bool skips_far = skips && line_m > kFarthestSkipM;
    // No roads cost more than a jump. A skip of the clock has paid for its distance.
    const float jump_cost = skips_far ? 0 : Odds::jump_cost(skips ? 0 : line_m);
    Terms terms{.may_be_vague = !option.passes_strays && elapsed_s > kVagueAfterS,
                .is_straight = option.link == Link::kDrives && odds_.is_drawn(before.reading, at_)};
    if (option.link != Link::kStarts && option.cost + jump_cost > limit_)
      terms.ceiling = (limit_ - option.cost) / weight;

    Chain chain{.before = &before, .reading = at_, .link = option.link, .trace = before.trace};
    // A car that has stood since its first fix has not driven from there to the stand's middle.
    const bool stands_from_start =
        option.link == Link::kStands && before.link == Link::kStarts && !odds_.is_repeat(at_);
    if (stands_from_start) chain.trace.restart();
    const Tracer::Sighted from = stands_from_start ? Tracer::Sighted{} : before.sighted;
    if (!skips) chain.discounted_at = before.discounted_at;
    if (option.is_discounted) chain.discounted_at = at_;
    Tracer::let_go_if_adrift(chain.trace, now());
    if (skips_far) chain.trace.restart();
    if (chain.trace.hypotheses().empty()) chain.trace.expect_error_scale(error_scale_);
    if (option.link == Link::kStands) chain.trace.halt();
    Reading fix = now();
    fix.place = option.place;
    fix.unix_ms = chain.trace.motion().unix_ms() + std::max<int64_t>(1, std::llround(1000 * elapsed_s));
    std::optional<Tracer::Drive> drive = tracer_.follow(chain.trace, from, fix, terms);
    // A way round that is far longer than the line through the fixes between shows that the map lacks their road.
    if (drive && option.passes_strays && drive->length_m > odds_.along_m(before.reading, at_) + kLikelyDetourM) {
      chain.trace.restart();
      drive = tracer_.follow(chain.trace, from, fix, terms);
    }
    if (!drive) return std::nullopt;

    chain.sighted = drive->to;
    chain.length_m = before.length_m + drive->length_m;
    chain.roads_cost = drive->jumps ? jump_cost : std::min(jump_cost, drive->cost * weight);
    chain.cost = option.cost + chain.roads_cost;
    if (option.link == Link::kStands) chain.speed_m_s = 0;
    if (option.link == Link::kDrives && !terms.is_straight)
      chain.cost += odds_.way_round_cost(before.reading, at_, drive->length_m);
    if (!is_clocked) return chain;
    const float seconds = odds_.seconds(before.reading, at_);
    const float m_s = odds_.mean_speed(before.reading, at_, std::max(drive->length_m, line_m));
    chain.cost += Odds::speed_cost(m_s, drive->top_m_s, before.speed_m_s, seconds);
    if (1000 * seconds <= kSilenceMs) chain.speed_m_s = m_s;
    return chain;
  }

  // A stand whose middle has hardly moved since the reading before keeps its place on the roads.
  std::optional<Chain> prolonged_stand(const Option& option) const {
    constexpr double kSameMiddleM = 3;
    if (option.link != Link::kStands || previous_ == nullptr || previous_->link != Link::kStands ||
        previous_->before != option.chain || distance_m(previous_->sighted.place, option.place) > kSameMiddleM)
      return std::nullopt;
    Chain chain = *previous_;
    chain.rivals.clear();
    chain.reading = at_;
    chain.sighted.index = now().index;
    chain.cost = option.cost + chain.roads_cost;
    return chain;
  }

  float cost_so_far(const Chain& chain, size_t next) const {
    return chain.is_empty() ? odds_.starting_so_far(next) : chain.cost + odds_.passing_so_far(chain.reading, next);
  }

  // Opens the chains that end in the current reading, and gives up those that have become too dear, but not the newest.
  void move_on() {
    for (const Chain* chain : found_) open_.push_back({chain});
    for (Open& open : open_) open.cost = cost_so_far(*open.chain, at_ + 1);
    std::ranges::sort(open_, {}, &Open::cost);
    const float limit = open_.front().cost + kGivenUpCost;
    while (open_.size() > kMostOpenChains || open_.back().cost > limit) open_.pop_back();
    if (newest_ != nullptr && std::ranges::find(open_, newest_, &Open::chain) == open_.end())
      open_.push_back({newest_, newest_->cost});
    while (!stands_.empty() && (stands_.size() >= kMostOpenStands || stands_.back().cost > limit)) stands_.pop_back();
    if (newest_ == nullptr || newest_->link == Link::kStands) return;
    const bool is_start = newest_->link == Link::kStarts;
    if (!is_start && (at_ + 1 == readings_.size() || odds_.step_m(at_ + 1) > kLongestFirstStepM)) return;
    stands_.push_back(
        {newest_, newest_->cost + (is_start ? kFirstStandCost : kStandCost), Stand{now().place, is_start}});
  }

  // Notes on the winner that a chain of some cost has lost to it, if that was close. It differs from where they fork.
  static void add_rival(Chain& winner, const Chain& loser, float cost, uint32_t to_fix) {
    if (cost > winner.cost + kRivalCost || loser.length_m == winner.length_m) return;
    const Chain *shared = winner.before, *other = &loser;
    while (shared != other && !shared->is_empty()) {
      const Chain*& later = other->is_empty() || shared->reading > other->reading ? shared : other;
      later = later->before;
    }
    winner.rivals.push_back({.from_fix = shared->sighted.index,
                             .to_fix = to_fix,
                             .chance = chance_of(cost - winner.cost),
                             .change_m = std::abs(loser.length_m - winner.length_m)});
  }

  Explanation conclude() {
    // It takes two fixes to make a trip.
    std::erase_if(open_, [](const Open& open) { return open.chain->link == Link::kStarts; });
    if (open_.empty()) return {};
    for (Open& open : open_) open.cost = open.chain->cost + odds_.passing(open.chain->reading, readings_.size());
    std::ranges::sort(open_, {}, &Open::cost);
    Chain last = *open_.front().chain;
    last.cost = open_.front().cost;
    for (const Open& open : open_) add_rival(last, *open.chain, open.cost, readings_.back().index);

    Explanation best;
    std::vector<Tracer::Sighted> fixes;
    std::vector<uint32_t> after_skips;
    for (const Chain* chain = &last; !chain->is_empty(); chain = chain->before) {
      fixes.push_back(chain->sighted);
      std::ranges::copy(chain->rivals, std::back_inserter(best.rivals));
      if (chain->link == Link::kClockSkips) after_skips.push_back(chain->sighted.index);
    }
    std::ranges::reverse(fixes);
    best.trip = tracer_.trip_through(fixes);
    if (!fixes.empty()) {
      for (const Lineage::Contest& lost : tracer_.contests(last.trace, fixes.back()))
        best.rivals.push_back({.chance = chance_of(lost.cost), .change_m = lost.change_m});
    }
    std::vector<Mark>& marks = best.trip.marks;
    for (const uint32_t fix : after_skips) {
      const auto mark = std::ranges::lower_bound(marks, fix, {}, &Mark::fix);
      if (mark != marks.end() && mark != marks.begin() && mark->way == Mark::Way::kFollowed)
        mark->way = Mark::Way::kNoFixes;
    }
    return best;
  }

  Tracer& tracer_;
  const bool is_timed_;
  const std::span<const Reading> readings_;
  const Odds odds_;
  // The filter would learn this too, but so slowly that the first fixes of a poor trace would seem to be strays.
  const float error_scale_;
  size_t at_ = 0;

  std::pmr::monotonic_buffer_resource memory_;
  std::pmr::deque<Chain> chains_{&memory_};
  // Both are cheapest first.
  std::vector<Open> open_;
  std::vector<OpenStand> stands_;
  // The cheapest chains that end in the current reading and in the one before, if any do.
  Chain* newest_ = nullptr;
  const Chain* previous_ = nullptr;
  // A chain for the current reading that costs more is of no interest.
  float limit_ = 0;
  std::vector<Option> options_;
  // All chains that end in the current reading.
  std::vector<Chain*> found_;
};

}  // namespace

Explanation explain(Tracer& tracer, const Readings& trace, std::span<const Reading> readings) {
  return Explainer{tracer, trace, readings}.run();
}

}  // namespace kestrel::match
