#include "cluster/control/sick_nodes.h"

#include <ranges>

namespace kestrel::cluster {
namespace {

constexpr double kLeastStallsPerS = 4;
constexpr double kLeastStarvedShare = 0.5;
constexpr double kLeastResent = 12;
constexpr double kLeastResentShare = 0.01;
// Than the median of its role. A lossy node's peers resend too, and nodes on a crowded machine all stall.
constexpr double kTimesWorse = 4;

double lower_median(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace

std::optional<SickNodes::Rates> SickNodes::History::rates() const {
  if (totals.empty() || totals.back().first - totals.front().first < kWindow) return std::nullopt;
  const auto& [began, first] = totals.front();
  const auto& [ended, last] = totals.back();
  const auto resent = static_cast<double>(last.resent_packets() - first.resent_packets());
  return Rates{static_cast<double>(last.stalls() - first.stalls()) / to_seconds(ended - began), resent,
               resent / (static_cast<double>(last.packets() - first.packets()) + 1),
               static_cast<double>(last.starved_ms() - first.starved_ms()) / 1000 / to_seconds(ended - began)};
}

void SickNodes::observe(Members living, Instant now) {
  record(living, now);
  for (const pb::Role role : {pb::INGEST, pb::TRAFFIC, pb::QUERY}) compare(living, role, now);
  choose_avoided(living);
}

void SickNodes::record(Members living, Instant now) {
  std::map<std::string, History> missing = std::exchange(nodes_, {});
  for (const Member* member : living) {
    nodes_.insert(missing.extract(member->node.name()));
    History& history = nodes_[member->node.name()];
    if (history.start != member->start) history = {.start = member->start};
    if (now > history.sick_until) history.sickness.clear();
    auto& totals = history.totals;
    if (member->report.has_symptoms() && (totals.empty() || totals.back().first < member->heard))
      totals.emplace_back(member->heard, member->report.symptoms());
    while (totals.size() > 1 && totals.back().first - totals[1].first >= kWindow) totals.pop_front();
  }
  // The others have been resending to a node that is lost.
  if (missing.empty()) return;
  for (History& history : nodes_ | std::views::values) history.totals.clear();
}

void SickNodes::compare(Members living, pb::Role role, Instant now) {
  std::vector<std::pair<History*, Rates>> judged;
  std::vector<double> stalls;
  std::vector<double> resent_shares;
  std::vector<double> starved_shares;
  for (const Member* member : living) {
    History& history = nodes_.at(member->node.name());
    const std::optional<Rates> rates = history.rates();
    if (member->node.role() != role || !rates) continue;
    judged.emplace_back(&history, *rates);
    stalls.push_back(rates->stalls_per_s);
    resent_shares.push_back(rates->resent_share);
    starved_shares.push_back(rates->starved_share);
  }
  if (judged.empty()) return;
  const double most_stalls = std::max(kLeastStallsPerS, kTimesWorse * lower_median(stalls));
  const double most_resent_share = std::max(kLeastResentShare, kTimesWorse * lower_median(resent_shares));
  const double most_starved_share = std::max(kLeastStarvedShare, kTimesWorse * std::ranges::min(starved_shares));
  for (const auto& [history, rates] : judged) {
    if (rates.starved_share > most_starved_share) {
      history->sickness = fmt::format("it waits for a core {:.0f}% of the time; check what else runs on its machine",
                                      100 * std::min(rates.starved_share, 1.0));
    } else if (rates.stalls_per_s > most_stalls) {
      history->sickness = fmt::format("it stalls {:.0f} times a second; check its CPU limit", rates.stalls_per_s);
    } else if (rates.resent >= kLeastResent && rates.resent_share > most_resent_share) {
      history->sickness = fmt::format("it resends {:.0f}% of its packets; check its link", 100 * rates.resent_share);
    } else {
      continue;
    }
    history->sick_until = now + kRecovery;
  }
}

void SickNodes::choose_avoided(Members living) {
  std::vector<std::string> sick;
  size_t well = 0;
  for (const Member* member : living) {
    if (member->node.role() != pb::QUERY || member->node.draining()) continue;
    if (nodes_.at(member->node.name()).sickness.empty()) {
      ++well;
    } else {
      sick.push_back(member->node.name());
    }
  }
  if (sick.empty() || well < 2) {
    avoided_.clear();
  } else if (std::ranges::count(sick, avoided_) == 0) {
    avoided_ = sick.front();
  }
}

std::vector<std::string> SickNodes::describe() const {
  std::vector<std::string> lines;
  for (const auto& [name, history] : nodes_) {
    if (!history.sickness.empty()) lines.push_back(fmt::format("{} is sick: {}", name, history.sickness));
  }
  return lines;
}

}  // namespace kestrel::cluster
