// A message being put together from chunks that come in any order and size, some of them twice.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "kernel/bulk/parity.h"
#include "kernel/wire/packet.h"
#include "wick/bytes.h"

namespace wick::kernel {

class Assembly {
 public:
  explicit Assembly(uint32_t size) : size_(size), buffer_(std::make_shared_for_overwrite<char[]>(size)) {}

  // Takes a chunk or parity. True once the message is whole.
  bool add(const Frame& frame);

  uint32_t size() const { return size_; }
  Bytes bytes() const { return {buffer_, {buffer_.get(), size_}}; }
  // Whether parity has made up for a chunk, which its sender would otherwise send again.
  bool was_rebuilt() const { return was_rebuilt_; }

 private:
  bool has(Extent extent) const;
  void place(uint32_t offset, std::string_view bytes);
  void take_parity(const Frame& frame);

  uint32_t size_;
  uint32_t reached_ = 0;                // Nothing has arrived from here on.
  std::map<uint32_t, uint32_t> holes_;  // What is missing before that: the start of each, by its end.
  std::shared_ptr<char[]> buffer_;
  Grid grid_;
  std::vector<Parity::Rows> parity_;  // By stripe. Rows are kept only while they are too few.
  bool was_rebuilt_ = false;
};

}  // namespace wick::kernel
