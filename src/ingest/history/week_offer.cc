#include "ingest/history/week_offer.h"

#include "base/hash.h"

namespace kestrel::ingest {

namespace pb = snapshot::pb;

pb::Week offer_of(WeekTable files, bool is_repeat, const pb::Week& known, snapshot::Blobs& blobs) {
  pb::Week offer;
  *offer.add_tables() = files.save(blobs);
  offer.set_is_repeat(is_repeat);
  offer.set_losses(known.losses());
  return offer;
}

pb::Week offer_to_reset(const pb::Week& known) {
  pb::Week offer;
  offer.set_is_reset(true);
  offer.set_losses(known.losses());
  return offer;
}

pb::Week offer_to_regain(std::deque<WeekTable> lost, const pb::Week& known, snapshot::Blobs& blobs) {
  pb::Week offer;
  offer.set_generation(1);
  for (WeekTable& table : lost) *offer.add_tables() = table.save(blobs);
  offer.set_losses(known.losses());
  return offer;
}

uint64_t mark_of_offer(const pb::Week& offer) {
  uint64_t mark = offer.is_repeat() ? 1 : is_to_regain(offer) ? 2 : 0;
  for (const store::BlobHash blob : snapshot::blobs_of(offer)) mark = mix64(mark + blob);
  return mark;
}

bool has_taken(const pb::Week& week, const pb::Week& offer) {
  return std::ranges::count(week.offers(), mark_of_offer(offer)) != 0;
}

}  // namespace kestrel::ingest
