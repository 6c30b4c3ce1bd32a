#include "import/car.h"

#include "import/tag_list.h"

namespace kestrel::import {

std::optional<Access> access_named(std::string_view word) {
  if (is_one_of(word, {"yes", "permissive", "designated", "public", "motorcar", "motor_vehicle", "vehicle"})) {
    return Access::kYes;
  }
  if (is_one_of(word, {"destination", "customers", "customer", "delivery", "residents", "visitors", "guests",
                       "discouraged", "hov"})) {
    return Access::kDestination;
  }
  if (is_one_of(word, {"private", "permit", "permit_holder", "license", "employees", "staff", "members"})) {
    return Access::kPrivate;
  }
  const bool closed =
      is_one_of(word, {"no", "restricted", "official", "use_sidepath", "dismount"}) ||
      is_one_of(word,
                {"agricultural", "forestry", "emergency", "emergency_vehicle", "military", "police", "disabled"}) ||
      is_one_of(word, {"psv", "bus", "minibus", "coach", "tourist_bus", "school_bus", "taxi", "share_taxi", "tram"}) ||
      is_one_of(word, {"hgv", "goods", "hazmat", "trailer", "caravan", "motorhome", "motorcycle", "moped", "mofa"}) ||
      is_one_of(word, {"atv", "golf_cart", "snowmobile", "foot", "bicycle", "horse"});
  return closed ? std::optional{Access::kNo} : std::nullopt;
}

}  // namespace kestrel::import
