#include "cluster/view_source.h"

namespace kestrel::cluster {

ViewPtr ViewSource::view() const {
  const std::lock_guard lock{mutex_};
  return view_;
}

std::vector<std::string> ViewSource::absent_urls(pb::Role role) const {
  const std::lock_guard lock{mutex_};
  return absent_.urls_of(role);
}

void ViewSource::on_change(std::function<void(const ViewPtr&)> listener) {
  const std::lock_guard lock{mutex_};
  listeners_.push_back(std::move(listener));
}

void ViewSource::publish(ClusterView view) {
  const ViewPtr next = std::make_shared<ClusterView>(std::move(view));
  std::unique_lock lock{mutex_};
  const ViewPtr last = std::exchange(view_, next);
  generation_.fetch_add(1, std::memory_order_release);
  if (next->layout_hash() == last->layout_hash() && next->servable_snapshot() == last->servable_snapshot()) return;
  absent_.follow(*last, *next);
  const auto listeners = listeners_;
  lock.unlock();
  for (const auto& listener : listeners) listener(next);
}

}  // namespace kestrel::cluster
