// Saves an object's state bit for bit, loads it into a new object, or only measures it. One list serves all three:
//
//   class Gates {
//    public:
//     void serialize(auto& serializer) { serializer(now_s_, passers_by_segment_); }
//
// The bytes mirror the classes, so only a build of the sources that saved them may load them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace kestrel {

class Serializer {
 public:
  static Serializer measuring() { return Serializer{Mode::kMeasuring}; }
  static Serializer saving() { return Serializer{Mode::kSaving, true}; }
  // Saves even what must not be stored. Such bytes may go from one node's memory to another's, but never to a disk.
  static Serializer saving_unredacted() { return Serializer{Mode::kSaving}; }
  // Takes what `bytes` gave, or with `add_part` each `part` in turn.
  static Serializer loading(std::span<const uint8_t> bytes = {});
  void add_part(std::span<const uint8_t> bytes);

  // Takes objects with a `serialize`, plain values with no pointers, and pairs, vectors, sets and maps of any of these.
  void operator()(auto&... values) { (visit(values), ...); }
  // Saves a copy of the value, from which `redact` has taken what must not be stored.
  template <typename T>
  void redacted(T& value, auto redact) {
    if (!redacts_) return visit(value);
    T stored = value;
    redact(stored);
    visit(stored);
  }
  // For a large array that is made anew with its object, and of which few items have changed since.
  template <typename Array>
  void sparse(Array& items, auto has_changed);

  // For an object that rebuilds an index after it is loaded.
  bool is_loading() const { return mode_ == Mode::kLoading; }
  // For one that leaves something out of what is stored.
  bool redacts() const { return redacts_; }
  // Whether the bytes that it saves or measures are meant for a disk.
  bool is_for_disk() const { return redacts_ || mode_ == Mode::kMeasuring; }
  size_t size() const { return size_; }
  // What was saved, in an order that compresses well. Its parts have under 10 MiB each, and threads may share the work.
  size_t parts() const { return pieces_by_part().size(); }
  std::vector<uint8_t> part(size_t index) const;
  std::vector<uint8_t> bytes() const;
  // Whether loading took all the bytes, and wanted no more. If not, the objects are of no use.
  bool has_loaded_all() const;

 private:
  enum class Mode : uint8_t { kMeasuring, kSaving, kLoading };
  // Plain values of one size, end to end. A table grows by pieces, so that saving moves no large array twice.
  struct Piece {
    uint32_t width = 0;
    std::vector<uint8_t> rows;
  };
  struct Table {
    std::vector<size_t> pieces;
    // How many of those have been loaded whole, and how many bytes of the next.
    size_t pieces_loaded = 0;
    size_t bytes_loaded = 0;
  };

  explicit Serializer(Mode mode, bool redacts = false) : mode_(mode), redacts_(redacts) {}

  void copy(void* values, size_t width, size_t count) {
    size_ += width * count;
    if (mode_ != Mode::kMeasuring && count != 0) copy({static_cast<uint8_t*>(values), width * count}, width);
  }
  void copy(std::span<uint8_t> bytes, size_t width);
  Table& table_of(size_t width);
  std::vector<std::span<const Piece>> pieces_by_part() const;
  void save(std::span<const uint8_t> bytes, size_t width);
  void load(std::span<uint8_t> bytes, size_t width);
  size_t count(size_t items);
  template <typename T>
  void visit(T& value);
  template <typename T>
  void visit_plain(std::span<T> values);
  template <typename Item, typename Set>
  void visit_keyed(Set& items);

  Mode mode_;
  bool redacts_;
  // By the size of their values.
  std::vector<Table> tables_;
  std::vector<Piece> pieces_;
  size_t size_ = 0;
  size_t loadable_ = 0;
  bool has_run_out_ = false;
};

template <typename Array>
void Serializer::sparse(Array& items, auto has_changed) {
  std::vector<uint32_t> steps;
  for (size_t index = 0, last = 0; !is_loading() && index < items.size(); ++index) {
    if (!has_changed(items[index])) continue;
    steps.push_back(index - last);
    last = index;
  }
  visit(steps);
  for (size_t index = 0; const uint32_t step : steps) {
    has_run_out_ |= (index += step) >= items.size();
    if (!has_run_out_) visit(items[index]);
  }
}

template <typename T>
void Serializer::visit(T& value) {
  if constexpr (requires { value.serialize(*this); }) {
    value.serialize(*this);
  } else if constexpr (std::is_trivially_copyable_v<T>) {
    static_assert(!std::is_pointer_v<T>);
    visit_plain(std::span{&value, 1});
  } else if constexpr (requires { value.second; }) {
    (*this)(value.first, value.second);
  } else if constexpr (requires { typename T::mapped_type; }) {
    visit_keyed<std::pair<typename T::key_type, typename T::mapped_type>>(value);
  } else if constexpr (requires { typename T::key_type; }) {
    visit_keyed<typename T::key_type>(value);
  } else {
    using Item = typename T::value_type;
    value.resize(count(value.size()));
    if constexpr (std::is_same_v<Item, bool>) {
      std::vector<uint8_t> flags(value.begin(), value.end());
      copy(flags.data(), 1, flags.size());
      value.assign(flags.begin(), flags.end());
    } else if constexpr (std::is_trivially_copyable_v<Item> && !requires(Item item) { item.serialize(*this); }) {
      visit_plain(std::span{value.data(), value.size()});
    } else {
      for (Item& item : value) visit(item);
    }
  }
}

// Padding, and an empty optional, hold whatever was in that memory before. They are saved as zeros.
template <typename T>
void Serializer::visit_plain(std::span<T> values) {
  if (mode_ != Mode::kSaving) return copy(values.data(), sizeof(T), values.size());
  for (T value : values) {
#if __has_builtin(__builtin_clear_padding)
    __builtin_clear_padding(&value);
#endif
    if constexpr (requires { value.has_value(); }) {
      if (!value.has_value()) std::memset(static_cast<void*>(&value), 0, sizeof value);
    }
    copy(&value, sizeof value, 1);
  }
}

// A hashed one is saved in the order of its keys, so that equal contents give equal bytes. It may come back in another
// order, apart from items with one key: a hashed table puts each of those before the others.
template <typename Item, typename Set>
void Serializer::visit_keyed(Set& items) {
  constexpr bool kIsHashed = requires { typename Set::hasher; };
  std::vector<Item> listed(items.begin(), items.end());
  if constexpr (kIsHashed && requires { typename Set::mapped_type; }) {
    if (mode_ == Mode::kSaving) std::ranges::stable_sort(listed, {}, &Item::first);
  } else if constexpr (kIsHashed) {
    std::ranges::sort(listed);
  }
  visit(listed);
  if (!is_loading()) return;
  if (kIsHashed) std::ranges::reverse(listed);
  items.clear();
  items.insert(std::make_move_iterator(listed.begin()), std::make_move_iterator(listed.end()));
}

}  // namespace kestrel
