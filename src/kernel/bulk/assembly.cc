#include "kernel/bulk/assembly.h"

#include "kernel/bulk/warm.h"

namespace wick::kernel {

bool Assembly::add(const Frame& frame) {
  if (frame.total == size_) frame.is_parity() ? take_parity(frame) : place(frame.offset, frame.data);
  return reached_ == size_ && holes_.empty();
}

bool Assembly::has(Extent extent) const {
  const auto hole = holes_.upper_bound(extent.offset);
  return extent.end() <= reached_ && (hole == holes_.end() || hole->second >= extent.end());
}

void Assembly::place(uint32_t offset, std::string_view bytes) {
  // Nearly every hole is a whole packet, so only a sender that means harm makes this many.
  if (holes_.size() > 16 + size_ / 512) return;
  const uint32_t end = offset + bytes.size();
  Writer(&buffer_[offset]).bytes(bytes);
  for (auto hole = offset < reached_ ? holes_.upper_bound(offset) : holes_.end();
       hole != holes_.end() && hole->second < end;) {
    if (hole->second < offset) holes_.emplace(offset, hole->second);
    hole->second = end;
    if (hole->first <= end) hole = holes_.erase(hole);
  }
  if (offset > reached_) holes_.emplace(offset, reached_);
  reached_ = std::max(reached_, end);
  warm(std::string_view(buffer_.get(), size_).substr(end, bytes.size()));
}

void Assembly::take_parity(const Frame& frame) {
  if (parity_.empty()) {
    grid_ = frame.grid();
    parity_.resize(grid_.stripes());
  }
  if (frame.grid() != grid_) return;
  const uint32_t stripes = grid_.stripes();
  const uint32_t stripe = frame.index % stripes;
  std::vector<Extent> lost;
  for (uint32_t index = stripe; index < grid_.cells(); index += stripes) {
    if (!has(grid_.cell(index))) lost.push_back(grid_.cell(index));
  }
  if (lost.empty()) return;
  Parity::Rows& received = parity_[stripe];
  received[frame.index / stripes] = frame.data;
  if (received.size() - std::ranges::count(received, "") < lost.size()) return;

  Parity parity(grid_);
  for (uint32_t index = stripe; index < grid_.cells(); index += stripes) {
    const Extent cell = grid_.cell(index);
    parity.add({&buffer_[cell.offset], has(cell) ? cell.size : 0});
  }
  const std::vector<std::string> cells = parity.rebuild(std::exchange(received, {}));
  for (size_t each = 0; each < lost.size(); ++each)
    place(lost[each].offset, {cells[each].data(), lost[each].size});
  was_rebuilt_ = true;
}

}  // namespace wick::kernel
