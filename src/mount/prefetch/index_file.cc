#include "mount/prefetch/index_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <bit>

namespace wick::mount {
namespace {

using preload::kHeapStart;
using preload::kPageSize;

constexpr size_t kGrain = 16;
constexpr size_t kLargestSmallBlock = 1024;
constexpr size_t kSmallestGrowth = 16 << 10;
constexpr size_t kLargestGrowth = 256 << 10;
constexpr size_t kLargestHeap = 1 << 30;

size_t round_up(size_t size, size_t unit) { return (size + unit - 1) / unit * unit; }
size_t block_size(size_t size) {
  return size <= kLargestSmallBlock ? round_up(size, kGrain) : std::bit_ceil(size);
}

}  // namespace

// Every page is reserved before it is used, since touching one that the system cannot give would kill the
// node.
Result<std::unique_ptr<IndexFile>> IndexFile::create(int folder, std::string name, size_t most_bytes) {
  Descriptor file(folder == kNoFolder
                      ? memfd_create(name.c_str(), MFD_CLOEXEC)
                      : openat(folder, name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return system_error("cannot make a shared index");
  const size_t mapped = kHeapStart + round_up(std::min(most_bytes, kLargestHeap), kPageSize);
  void* memory = MAP_FAILED;
  if (fchmod(file.get(), 0444) == 0 && fallocate(file.get(), 0, 0, kPageSize) == 0)
    memory = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) {
    const auto error = system_error("cannot map a shared index");
    unlinkat(folder, name.c_str(), 0);
    return error;
  }
  return std::unique_ptr<IndexFile>(
      new IndexFile(folder, std::move(name), std::move(file), static_cast<char*>(memory), mapped));
}

IndexFile::~IndexFile() {
  // Readers are shut out for good, since nothing will keep the index true any more.
  ++header().sequence;
  munmap(memory_, mapped_);
  unlinkat(folder_, name_.c_str(), 0);
}

size_t IndexFile::take_job_page() {
  size_t page = 1;
  while (page < job_pages_.size() && job_pages_[page]) ++page;
  if (page == job_pages_.size() || fallocate(file_.get(), 0, page * kPageSize, kPageSize) != 0) return 0;
  job_pages_[page] = true;
  return page;
}

void IndexFile::release_job_page(size_t page) {
  std::memset(memory_ + page * kPageSize, 0, kPageSize);
  job_pages_[page] = false;
}

std::vector<IndexFile::Offset>& IndexFile::free_blocks(size_t size) {
  const size_t size_class =
      size <= kLargestSmallBlock ? size / kGrain : kLargestSmallBlock / kGrain + std::bit_width(size);
  if (size_class >= free_blocks_.size()) free_blocks_.resize(size_class + 1);
  return free_blocks_[size_class];
}

bool IndexFile::grow_to(size_t end) {
  if (end > mapped_) return false;
  const size_t ahead = std::clamp(heap_size(), kSmallestGrowth, kLargestGrowth);
  end = std::min(round_up(end + ahead, kPageSize), mapped_);
  if (fallocate(file_.get(), 0, reserved_, end - reserved_) != 0) return false;
  madvise(memory_ + reserved_, end - reserved_, MADV_POPULATE_WRITE);
  header().size = reserved_ = end;
  return true;
}

IndexFile::Offset IndexFile::allocate(size_t size) {
  WICK_CHECK(changes_ > 0);
  size = block_size(size);
  if (std::vector<Offset>& blocks = free_blocks(size); !blocks.empty()) {
    const Offset block = blocks.back();
    blocks.pop_back();
    return block;
  }
  if (used_ + size > reserved_ && !grow_to(used_ + size)) {
    overflowed_ = true;
    return 0;
  }
  return static_cast<Offset>(std::exchange(used_, used_ + size));
}

void IndexFile::free(Offset block, size_t size) {
  WICK_CHECK(changes_ > 0);
  std::memset(memory_ + block, 0, size);
  free_blocks(block_size(size)).push_back(block);
}

void IndexFile::free_all() {
  WICK_CHECK(changes_ > 0);
  header().directories = {};
  std::memset(memory_ + kHeapStart, 0, heap_size());
  used_ = kHeapStart;
  free_blocks_.clear();
  overflowed_ = false;
}

IndexFile::Table::Slot& IndexFile::slot_at(const Table& table, uint32_t position) {
  return at<Table::Slot>(table.slots + (position & (table.capacity - 1)) * sizeof(Table::Slot));
}

bool IndexFile::reserve(Table& table, size_t count) {
  if (count * 2 <= table.capacity) return true;
  const size_t capacity = std::bit_ceil(count * 2);
  const Offset slots = allocate(capacity * sizeof(Table::Slot));
  if (slots == 0) return false;
  const std::vector<Table::Slot> kept = contents(table);
  clear(table);
  table = {slots, static_cast<uint32_t>(capacity), 0};
  for (const Table::Slot slot : kept) insert(table, slot);
  return true;
}

void IndexFile::insert(Table& table, Table::Slot slot) {
  WICK_CHECK(changes_ > 0 && table.count * 2 < table.capacity);
  uint32_t position = slot.hash;
  while (slot_at(table, position).record != 0) ++position;
  slot_at(table, position) = slot;
  ++table.count;
}

// The slots after it are inserted again, since a search would stop at the gap.
void IndexFile::erase(Table& table, Table::Slot slot) {
  uint32_t position = slot.hash;
  for (; slot_at(table, position).record != slot.record; ++position)
    WICK_CHECK(slot_at(table, position).record != 0);
  slot_at(table, position) = {};
  --table.count;
  while (slot_at(table, ++position).record != 0) {
    --table.count;
    insert(table, std::exchange(slot_at(table, position), {}));
  }
}

std::vector<IndexFile::Table::Slot> IndexFile::contents(const Table& table) {
  std::vector<Table::Slot> slots;
  slots.reserve(table.count);
  for (uint32_t position = 0; position < table.capacity; ++position) {
    if (slot_at(table, position).record != 0) slots.push_back(slot_at(table, position));
  }
  return slots;
}

void IndexFile::clear(Table& table) {
  if (table.capacity != 0) free(table.slots, table.capacity * sizeof(Table::Slot));
  table = {};
}

}  // namespace wick::mount
