#pragma once

#include "query/job_tools.h"

namespace kestrel::query {

// One call's hold on the costs of one metric. At first its regions may all have only lower bounds. The call searches,
// tells it the regions that it came to, and searches again until those are exact. No path through any other can then
// be faster. Borrows the tools.
class MetricView {
 public:
  MetricView(StagedPtr live, const MetricId& metric, const JobTools& tools);

  const MetricId& metric() const { return metric_; }
  // Whether it has costs, in which every region that has been needed is exact.
  bool is_ready() const { return view_ != nullptr && !lacks_some_; }
  // Only while it is ready.
  const Staged& staged() const { return *view_; }

  // Asks for these regions to be exact, and returns is_ready().
  bool need(std::span<const RegionId> regions);
  // Asks for the following slot to be made in the background, for those regions. Only while it is ready.
  void note_end_is_near() const;
  net::Task<Result<>> make_ready(Instant deadline);

 private:
  StagedPtr live_;
  MetricId metric_;
  JobTools tools_;
  StagedPtr view_;
  ShortList<RegionId, 4> needed_;
  bool lacks_some_ = false;
};

// Works on a piece of another node's call that names a metric. Borrows the piece.
template <typename In, typename Out>
net::Task<> work_under_metric(const In& piece, StagedPtr live, JobTools tools, Instant deadline,
                              Callback<void(Result<Out>)> done) {
  const Result<MetricId> metric = MetricId::parse(piece.metric());
  if (!metric) co_return done(error_of(metric));
  const RegionId region = region_of(live->costs.map(), piece);
  if (!region.valid() || !live->holds(region))
    co_return done(error(Code::kAborted, "a replica lacks region {} under snapshot {}", region, live->id()));
  MetricView view{live, *metric, tools};
  view.need({&region, 1});
  while (true) {
    const Result<> ready = co_await view.make_ready(deadline);
    if (!ready) co_return done(error_of(ready));
    Result<Out> reply = work_on(piece, view.staged(), tools.search);
    if constexpr (requires { reply->regions(); }) {
      if (reply && !view.need(std::vector<RegionId>(reply->regions().begin(), reply->regions().end()))) continue;
    }
    co_return done(std::move(reply));
  }
}

}  // namespace kestrel::query
