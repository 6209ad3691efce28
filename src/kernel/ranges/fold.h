// The parity of a span is its bytes, folded over at a packet's capacity and added by exclusive or. So it
// gives back whatever one packet has held of the span, wherever the cells were cut.
#pragma once

#include <algorithm>
#include <cstring>
#include <string>

namespace wick::kernel {

// Adds bytes that lie at that offset of the span.
inline void fold_into(std::string& parity, size_t offset, std::string_view bytes) {
  using Word = uint64_t __attribute__((vector_size(16), aligned(1), may_alias));
  for (size_t place = offset % parity.size(); !bytes.empty(); place = 0) {
    const size_t count = std::min(bytes.size(), parity.size() - place);
    char* sum = &parity[place];
    size_t done = 0;
    for (; done + sizeof(Word) <= count; done += sizeof(Word))
      *reinterpret_cast<Word*>(sum + done) ^= *reinterpret_cast<const Word*>(&bytes[done]);
    for (; done < count; ++done) sum[done] = static_cast<char>(sum[done] ^ bytes[done]);
    bytes.remove_prefix(count);
  }
}

}  // namespace wick::kernel
