#include <gtest/gtest.h>

#include "base/random.h"
#include "store/entry.h"
#include "store/manifest.h"
#include "store/membership.h"

namespace kestrel::store {
namespace {

constexpr MemberId kA{1};
constexpr MemberId kB{2};

Coverage coverage_of(std::initializer_list<Receipt> ends) {
  Coverage coverage;
  for (const Receipt& end : ends) coverage.extend(end);
  return coverage;
}

Members members(const std::string& names) {
  Members named;
  for (const char name : names) named.emplace_back(std::string{name});
  return named;
}

MemberSet ids(const std::string& names) {
  MemberSet named;
  for (const Member& member : members(names)) named.insert(member.id);
  return named;
}

TEST(Coverage, ALaterEpochCoversAllOfTheEarlierOnes) {
  const Coverage coverage = coverage_of({{kA, {7, 3}}});
  EXPECT_TRUE(coverage.covers(Receipt{kA, {7, 3}}));
  EXPECT_TRUE(coverage.covers(Receipt{kA, {6, 1000}}));
  EXPECT_FALSE(coverage.covers(Receipt{kA, {7, 4}}));
  EXPECT_FALSE(coverage.covers(Receipt{kB, {1, 1}}));
}

TEST(Coverage, IsOnlyPartlyOrdered) {
  Coverage left = coverage_of({{kB, {1, 1}}, {kA, {1, 9}}});
  const Coverage right = coverage_of({{kB, {1, 5}}});
  EXPECT_FALSE(left.covers(right) || right.covers(left));
  Coverage both = left;
  both.extend(right);
  EXPECT_EQ(both, coverage_of({{kA, {1, 9}}, {kB, {1, 5}}}));
  left.intersect(right);
  EXPECT_EQ(left, coverage_of({{kB, {1, 1}}}));
}

TEST(Manifest, OfAnotherMapMustCoverTheProbesThatAnyRegionDidAndTheOrders) {
  const Coverage low = coverage_of({{kA, {1, 1}}});
  const Coverage high = coverage_of({{kA, {1, 2}}});
  const Manifest earlier{.id = 1, .coverage = {low, high}};
  EXPECT_FALSE((Manifest{.id = 2, .coverage = {high, low}}.follows(earlier)));
  EXPECT_TRUE((Manifest{.id = 2, .coverage = {low, high}}.follows(earlier)));
  EXPECT_FALSE((Manifest{.id = 2, .term = 7}.follows({.id = 1, .term = 8})));
  EXPECT_FALSE((Manifest{.id = 9, .seen_below = 5}.follows({.id = 5})));
  EXPECT_TRUE((Manifest{.id = 9, .seen_below = 5}.follows({.id = 4})));
  EXPECT_TRUE((Manifest{.id = 2, .term = 8}.follows({.id = 1, .term = 8})));

  const MapKey other = key_of_map("other");
  EXPECT_TRUE((Manifest{.id = 2, .coverage = {high, high, high}, .map = other}.follows(earlier)));
  // The last region has the orders. They must reach as far as anything did, and the others need not follow them.
  EXPECT_TRUE((Manifest{.id = 2, .coverage = {low, high}, .map = other}.follows(earlier)));
  EXPECT_FALSE((Manifest{.id = 2, .coverage = {high, low}, .map = other}.follows(earlier)));
  const Manifest uneven{.id = 1, .coverage = {low, high, low}};
  EXPECT_FALSE((Manifest{.id = 2, .coverage = {low, high}, .map = other}.follows(uneven)));
  EXPECT_FALSE((Manifest{.id = 2, .coverage = {high, low}, .map = other}.follows(uneven)));
  EXPECT_FALSE((Manifest{.id = 2, .coverage = {high, Coverage{}, high}, .map = other}.follows(earlier)));
}

TEST(Receipt, HasOneSpelling) {
  const Receipt receipt{kB, {0xabc, 17}};
  EXPECT_EQ(receipt.text(), "00000002-abc-11");
  EXPECT_EQ(Receipt::parse(receipt.text()).value(), receipt);
  for (const char* text :
       {"", "-", "2-abc-11", "00000002-abc-11-", "00000002-abc", "00000002-0-0", "00000002-abc-11111111111111111"}) {
    EXPECT_FALSE(Receipt::parse(text)) << text;
  }
}

TEST(Entry, FindsEachRegionsPart) {
  const std::vector<Part> parts{{RegionId{9}, "nine"}, {RegionId{0}, ""}, {RegionId{4}, "four"}};
  const Entry entry = Entry::parse(Entry{parts}.bytes()).value();
  for (const Part& part : parts) EXPECT_EQ(entry.find(part.region), part.bytes);
  for (const int absent : {1, 5, 10}) EXPECT_EQ(entry.find(RegionId(absent)), std::nullopt);
}

TEST(Entry, WhateverParsesStaysWithinItsBytes) {
  const std::vector<Part> parts{{RegionId{1}, "one"}, {RegionId{2}, "two"}};
  Random random{1};
  for (int trial = 0; trial < 100'000; ++trial) {
    std::string bytes = Entry{parts}.bytes();
    for (int flips = random.below(3); flips >= 0; --flips) bytes[random.below(bytes.size())] ^= 1 << random.below(8);
    if (random.chance(0.2)) bytes.resize(random.below(bytes.size()));
    const Result<Entry> entry = Entry::parse(bytes);
    if (!entry) continue;
    size_t size = 40;
    for (size_t index = 0; index < entry->part_count(); ++index) size += 8 + entry->part(index).bytes.size();
    ASSERT_EQ(size, bytes.size()) << "trial " << trial;
  }
}

TEST(Membership, AChangeNeedsBothMajorities) {
  const Membership changing{.voters = members("abc"), .next_voters = members("bcdef")};
  EXPECT_TRUE(changing.is_quorum(ids("bcd")));
  EXPECT_FALSE(changing.is_quorum(ids("abc")));
  EXPECT_FALSE(changing.is_quorum(ids("cdef")));
}

TEST(Membership, HalfMeetsEveryQuorumButIsNone) {
  const Membership four{.voters = members("abcd"), .learners = members("e")};
  EXPECT_TRUE(four.meets_every_quorum(ids("ab")));
  EXPECT_FALSE(four.is_quorum(ids("abe")));
  EXPECT_FALSE(four.meets_every_quorum(ids("ae")));
}

TEST(Membership, RefusesANodeNamedTwiceInTwoSpellings) {
  EXPECT_FALSE(parse_members({"http://a:1", "a:1"}));
  EXPECT_FALSE(parse_members({}));
}

}  // namespace
}  // namespace kestrel::store
