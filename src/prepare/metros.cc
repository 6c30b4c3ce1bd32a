#include "prepare/metros.h"
namespace kestrel::prepare {
Metros::Metros(const CutGraph&) {}
std::vector<MetroId> Metros::all() const { return {MetroId{0}}; }
Metros::Parting Metros::part(const CutGraph&, const std::vector<MetroId>&) const { return {}; }
}  // namespace kestrel::prepare
