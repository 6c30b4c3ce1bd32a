#include "map/signs.h"

#include <gmock/gmock.h>

#include <osmium/builder/attr.hpp>

#include "import/drawn_osm.h"
#include "import/read_signs.h"

namespace kestrel::import {
namespace {

using testing::ElementsAre;

map::Signs signs_on(const Streets& streets, std::string_view ends) {
  return map::Signs::unpack(streets.network.names[streets.network.roads[streets.segment(ends).road].name]);
}

TEST(Signs, ARampHasItsDestinationsAndTheNumberOfItsExit) {
  DrawnOsm osm{{"A B C", "    D"}};
  osm.node('B', "highway=motorway_junction,ref=12a")
      .way("ABC", "highway=motorway,ref=A 1;E 80")
      .way("BD", "highway=motorway_link,oneway=yes,destination=Braga;Vila Real,destination:ref=A 3;A 4");
  const Streets streets = osm.import();
  EXPECT_EQ(signs_on(streets, "BC").name, "A 1; E 80");
  EXPECT_EQ(signs_on(streets, "BC").ref, "A 1; E 80");
  EXPECT_EQ(signs_on(streets, "BC").exits, "");
  EXPECT_EQ(signs_on(streets, "BD").name, "");
  EXPECT_EQ(signs_on(streets, "BD").exits, "12a");
  EXPECT_THAT(signs_on(streets, "BD").destinations, ElementsAre("A 3, A 4: Braga, Vila Real", ""));
}

TEST(Signs, ATwoWayRoadHasOnlyDestinationsThatNameTheirDirection) {
  DrawnOsm osm{{"A B C"}};
  const Streets streets = osm.way("AB", "destination=Maia").way("BC", "destination:backward=Gaia").import();
  EXPECT_THAT(signs_on(streets, "AB").destinations, ElementsAre("", ""));
  EXPECT_THAT(signs_on(streets, "BC").destinations, ElementsAre("", "Gaia"));
}

TEST(Signs, OneThatIsNotUtf8BecomesText) {
  const auto signs_of = [](std::initializer_list<std::pair<const char*, const char*>> tags) {
    osmium::memory::Buffer buffer{1024};
    return way_signs(
        buffer.get<osmium::TagList>(osmium::builder::add_tag_list(buffer, osmium::builder::attr::_tags(tags))));
  };
  EXPECT_EQ(signs_of({{"name", "S\xE3o"}}), "S?o");
  EXPECT_EQ(signs_of({{"name", "São"}, {"ref", "N\xBA 1"}}), (map::Signs{"São", "N? 1"}.pack()));
}

}  // namespace
}  // namespace kestrel::import
