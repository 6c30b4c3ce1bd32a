#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <string_view>

namespace kestrel::net {

// Protobuf's wire format. Writing that and having the generated code parse it is faster than setting each value.
class WireEncoder {
 public:
  // The buffer's size is the room in it.
  explicit WireEncoder(std::string& buffer) : buffer_(buffer) {}

  std::string_view bytes() const { return {buffer_.data(), size_}; }

  template <auto Write, typename T>
  void add(uint32_t tag, T number) {
    end_at(Write(number, after_tag(tag, 0)));
  }
  void add_text(uint32_t tag, std::string_view text) {
    uint8_t* const start = CodedOutputStream::WriteVarint64ToArray(text.size(), after_tag(tag, text.size()));
    end_at(std::ranges::copy(text, start).out);
  }

  void erase(size_t start, size_t length) {
    std::memmove(at(start), at(start + length), size_ - start - length);
    size_ -= length;
  }

  // Returns what to give to close().
  size_t open(uint32_t tag) {
    end_at(after_tag(tag, 0) + 1);
    return size_;
  }
  void close(size_t start) {
    const size_t length = size_ - start;
    if (const size_t more = CodedOutputStream::VarintSize64(length) - 1; more > 0) {
      make_room(more);
      std::memmove(at(start + more), at(start), length);
      size_ += more;
    }
    CodedOutputStream::WriteVarint64ToArray(length, at(start - 1));
  }

 private:
  using CodedOutputStream = google::protobuf::io::CodedOutputStream;

  static constexpr size_t kTagAndNumberBytes = 15;

  uint8_t* at(size_t offset) { return reinterpret_cast<uint8_t*>(buffer_.data()) + offset; }
  void end_at(const uint8_t* end) { size_ = end - at(0); }
  void make_room(size_t bytes) {
    if (size_ + bytes > buffer_.size()) buffer_.resize(size_ + size_ / 2 + bytes);
  }
  uint8_t* after_tag(uint32_t tag, size_t text_bytes) {
    make_room(kTagAndNumberBytes + text_bytes);
    return CodedOutputStream::WriteTagToArray(tag, at(size_));
  }

  std::string& buffer_;
  size_t size_ = 0;
};

}  // namespace kestrel::net
