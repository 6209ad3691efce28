// The memory of one shared index (preload/index_layout.h): the jobs' pages, a heap whose blocks are used
// again, and hash tables in that heap.
#pragma once

#include <bitset>
#include <memory>
#include <string>
#include <vector>

#include "platform/linux/descriptor.h"
#include "preload/index_layout.h"
#include "wick/threads.h"

namespace wick::mount {

class IndexFile {
 public:
  using Offset = preload::Offset;
  using Table = preload::Table;

  // Makes the file in `folder`, and removes it when destroyed. Its heap may grow to `most_bytes`.
  // With no folder, it is in none, and ends with this process.
  static constexpr int kNoFolder = -1;
  static Result<std::unique_ptr<IndexFile>> create(int folder, std::string name, size_t most_bytes);
  ~IndexFile();

  const std::string& name() const { return name_; }
  int descriptor() const { return file_.get(); }
  size_t heap_size() const { return used_ - preload::kHeapStart; }
  preload::Heap heap() const { return {memory_, used_}; }
  template <typename Record>
  Record& at(size_t offset) {
    return *reinterpret_cast<Record*>(memory_ + offset);
  }
  preload::Header& header() { return at<preload::Header>(0); }

  // Gives 0 if there is none left.
  size_t take_job_page();
  void release_job_page(size_t page);

  // The heap may change only while the result lives. Readers meanwhile go to FUSE.
  [[nodiscard]] auto begin_change() {
    if (changes_++ == 0) ++header().sequence;
    std::atomic_thread_fence(std::memory_order_release);
    return Finally([this] {
      if (--changes_ == 0) ++header().sequence;
    });
  }

  // Gives a block of zeros, or 0 if the heap is full.
  Offset allocate(size_t size);
  // Wipes the block too.
  void free(Offset block, size_t size);
  void free_all();
  // Whether `allocate` has failed since the last `free_all`.
  bool overflowed() const { return overflowed_; }

  // Makes room for that many records in all, which `insert` needs. False if the heap is full.
  bool reserve(Table& table, size_t count);
  void insert(Table& table, Table::Slot slot);
  void erase(Table& table, Table::Slot slot);
  std::vector<Table::Slot> contents(const Table& table);
  void clear(Table& table);

 private:
  IndexFile(int folder, std::string name, Descriptor file, char* memory, size_t mapped)
      : folder_(folder), name_(std::move(name)), file_(std::move(file)), memory_(memory), mapped_(mapped) {}

  std::vector<Offset>& free_blocks(size_t size);
  bool grow_to(size_t end);
  Table::Slot& slot_at(const Table& table, uint32_t position);

  int folder_;
  std::string name_;
  Descriptor file_;
  char* memory_;
  size_t mapped_;
  size_t used_ = preload::kHeapStart;
  size_t reserved_ = preload::kHeapStart;
  int changes_ = 0;
  bool overflowed_ = false;
  std::bitset<preload::kPagesBeforeHeap> job_pages_;
  std::vector<std::vector<Offset>> free_blocks_;  // By class of size.
};

}  // namespace wick::mount
