#include "net/plain_text.h"

#include <gtest/gtest.h>

#include <cctype>
#include <vector>

#include "base/random.h"

namespace kestrel::net {
namespace {

bool is_plain(char letter) {
  return std::isprint(static_cast<unsigned char>(letter)) != 0 && letter != '"' && letter != '\\';
}

TEST(PlainText, EndsAtTheFirstOtherByteWhereverThatIs) {
  Random random{1};
  for (size_t size = 0; size <= 33; ++size) {
    // With no room behind it, a sanitizer notices a read beyond its end.
    std::vector<char> text(size);
    for (size_t turn = 0; turn < 256 * (size + 1); ++turn) {
      for (char& letter : text) letter = static_cast<char>(random.chance(0.02) ? random() : ' ' + random.below(95));
      if (turn / 256 < size) text[turn / 256] = static_cast<char>(turn);
      ASSERT_EQ(plain_letters_in({text.data(), size}), std::ranges::find_if_not(text, is_plain) - text.begin())
          << size << " " << turn;
    }
  }
}

}  // namespace
}  // namespace kestrel::net
