#include "support/metered_heap.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <new>

#include "platform/sim/work_meter.h"

namespace {

thread_local int64_t blocks = 0;

}  // namespace

void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  ++wick::sim::work_done;
  ++blocks;
  return std::malloc(size == 0 ? 1 : size);
}

void* operator new(size_t size) {
  void* memory = operator new(size, std::nothrow);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

void operator delete(void* memory) noexcept {
  ++wick::sim::work_done;
  if (memory != nullptr) --blocks;
  std::free(memory);
}

void operator delete(void* memory, size_t /*size*/) noexcept { operator delete(memory); }

namespace wick::test {

int64_t blocks_in_use() { return blocks; }

void expect_short_turns(const sim::Machine& machine) {
  constexpr uint64_t kMostWorkInTurn = 300'000;
  EXPECT_LE(machine.largest_turn(), kMostWorkInTurn)
      << machine.name() << " did too much in one turn of its loop; cut that work into slices";
}

}  // namespace wick::test
