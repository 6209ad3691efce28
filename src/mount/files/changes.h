// What a machine has done to a file's bytes since it last published them. The bytes themselves are in the
// draft, and `replay` is the only way in which two machines' work is merged.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "wick/entry.h"
#include "wick/files.h"

namespace wick::mount {

class Changes {
 public:
  // None yet, to a file of this size.
  explicit Changes(uint64_t size = 0) : base_size_(size) {}

  // Each is given the size that the draft had before.
  void append(uint64_t size) { tail_ = tail_.value_or(size); }
  void write(uint64_t size, uint64_t offset, uint64_t length);
  void resize(uint64_t size, uint64_t new_size);
  // For a page of a mapping, of which only the bytes that differ have been stored to. Both are as long.
  void store(uint64_t size, uint64_t offset, std::string_view before, std::string_view after);
  // Puts these after changes that were never published.
  void follow(const Changes& earlier);

  bool empty() const { return only_append() && !tail_; }
  // The file was emptied, so it takes the place of any other version.
  bool replace() const { return replace_; }
  bool only_append() const { return !replace_ && !edit_; }
  // No byte has been overwritten or cut off.
  bool only_grow() const { return !replace_ && !overwrite_; }
  // The first offset from this one on that may have been written, or UINT64_MAX.
  uint64_t next_written(uint64_t offset) const;
  uint64_t base_size() const { return base_size_; }

  // A new draft, of the base with these changes, whose bytes are in `own`. Blocks.
  Result<std::unique_ptr<Draft>> replay(const Client& client, const std::optional<Entry>& base,
                                        Draft& own) const;
  // For when such a draft takes the place of the one that had `size`.
  void move_onto(uint64_t base_size, uint64_t size, uint64_t new_size);

 private:
  void add_range(uint64_t begin, uint64_t end);
  void cut(uint64_t size);

  uint64_t base_size_;
  bool replace_ = false;
  bool edit_ = false;
  bool overwrite_ = false;
  // The rest apply in this order, and mean nothing once it is a replacement.
  std::optional<uint64_t> cut_to_;
  std::map<uint64_t, uint64_t> written_;  // The end of each range, by its beginning. None touch.
  uint64_t extended_to_ = 0;
  std::optional<uint64_t> tail_;  // Where the first append began. All from there on goes at the base's end.
};

}  // namespace wick::mount
