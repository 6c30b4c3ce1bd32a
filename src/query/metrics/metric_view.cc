#include "query/metrics/metric_view.h"

#include "query/metrics/metric_keeper.h"
#include "query/metrics/metric_part.h"

namespace kestrel::query {

MetricView::MetricView(StagedPtr live, const MetricId& metric, const JobTools& tools)
    : live_(std::move(live)), metric_(metric), tools_(tools), view_(tools.metrics->find(live_->id(), metric)) {}

bool MetricView::need(std::span<const RegionId> regions) {
  for (const RegionId region : regions) {
    if (std::ranges::count(span_of(needed_), region) == 0) needed_.push_back(region);
    const bool has_it = view_ && view_->is_exact(region) && (view_->holds(region) || !live_->holds(region));
    if (has_it) view_->parts[region]->note_use(tools_.scope.now());
    lacks_some_ |= !has_it;
  }
  return is_ready();
}

void MetricView::note_end_is_near() const {
  for (const RegionId region : needed_) view_->parts[region]->usage->note_end_is_near(tools_.scope.now());
}

net::Task<Result<>> MetricView::make_ready(Instant deadline) {
  if (is_ready()) co_return Result<>{};
  // Or the keeper might wait for this call to give up parts that it does not need.
  view_ = nullptr;
  const net::Future<Result<StagedPtr>> provided;
  net::Scope& scope = tools_.scope;
  const auto accept = scope.guard([provided](Result<StagedPtr> view) { provided.set(std::move(view)); });
  tools_.metrics->provide(live_, metric_, {needed_.begin(), needed_.end()}, deadline,
                          [&loop = scope.loop(), accept](Result<StagedPtr> view) {
                            loop.post([accept = accept, view = std::move(view)]() mutable { accept(std::move(view)); });
                          });
  const net::TimerId timer = scope.after(deadline - scope.now(), [provided] { provided.set(metric_is_late()); });
  Result<StagedPtr> view = co_await provided;
  scope.cancel(timer);
  if (!view) co_return error_of(view);
  view_ = std::move(*view);
  lacks_some_ = false;
  co_return Result<>{};
}

}  // namespace kestrel::query
