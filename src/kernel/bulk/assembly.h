// A message being put together from chunks that come in any order, some of them twice.
#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "kernel/bulk/parity.h"
#include "kernel/bulk/warm.h"
#include "kernel/wire/packet.h"
#include "wick/bytes.h"

namespace wick::kernel {

class Assembly {
 public:
  explicit Assembly(uint32_t size)
      : size_(size),
        missing_(chunks_in(size)),
        present_(missing_),
        buffer_(std::make_shared_for_overwrite<char[]>(size)) {}

  // True once the message is whole.
  bool add(const Frame& chunk) {
    if (chunk.total != size_) return missing_ == 0;
    if (chunk.index >= present_.size()) {
      rebuild(chunk.index - present_.size(), chunk.data);
    } else if (!present_[chunk.index]) {
      place(chunk.index, chunk.data);
    }
    return missing_ == 0;
  }

  uint32_t size() const { return size_; }
  Bytes bytes() const { return {buffer_, {buffer_.get(), size_}}; }

 private:
  void place(uint32_t index, std::string_view bytes) {
    present_[index] = true;
    Writer(&buffer_[index * kChunkSize]).bytes(bytes.substr(0, size_of_chunk(size_, index)));
    --missing_;
    if (index + 1 < present_.size())
      warm({&buffer_[(index + 1) * kChunkSize], size_of_chunk(size_, index + 1)});
  }

  // Parity is of use only if its stripe lacks exactly one chunk. It is not kept for later.
  void rebuild(uint32_t stripe, std::string_view parity) {
    const uint32_t stripes = stripes_in(size_);
    std::optional<uint32_t> lost;
    for (uint32_t index = stripe; index < present_.size(); index += stripes) {
      if (!present_[index] && std::exchange(lost, index)) return;
    }
    if (!lost) return;
    Parity bytes;
    std::ranges::copy(parity, bytes.begin());
    for (uint32_t index = stripe; index < present_.size(); index += stripes) {
      if (index != *lost) add_to_parity(bytes, {&buffer_[index * kChunkSize], size_of_chunk(size_, index)});
    }
    place(*lost, view_of(bytes));
  }

  uint32_t size_;
  uint32_t missing_;
  std::vector<bool> present_;
  std::shared_ptr<char[]> buffer_;
};

}  // namespace wick::kernel
