#include "base/metric.h"

namespace kestrel {

std::string MetricId::name() const { return std::string{profile == Profile::kCar ? "" : name_of(profile)}; }

}  // namespace kestrel
