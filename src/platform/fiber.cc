#include "platform/fiber.h"

#include <cxxabi.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <memory>
#include <utility>
#include <vector>

#include "wick/error.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#include <sanitizer/lsan_interface.h>
#endif
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace wick {
namespace {

namespace context = boost::context::detail;

#ifdef __SANITIZE_ADDRESS__
// Stacks are larger under a sanitizer, whose frames are several times the usual size.
constexpr size_t kStackSize = 1 << 20;

void leave_stack(void** saved, const void* to, size_t size) {
  __sanitizer_start_switch_fiber(saved, to, size);
}
void reach_stack(void* saved, const void** from, size_t* size) {
  __sanitizer_finish_switch_fiber(saved, from, size);
}
void adopt_stack(const void* stack) { __lsan_register_root_region(stack, kStackSize); }
void disown_stack(const void* stack) {
  __lsan_unregister_root_region(stack, kStackSize);
  __asan_unpoison_memory_region(stack, kStackSize);
}
#else
constexpr size_t kStackSize = 256 << 10;

void leave_stack(void**, const void*, size_t) {}
void reach_stack(void*, const void**, size_t*) {}
void adopt_stack(const void*) {}
void disown_stack(const void*) {}
#endif

// ThreadSanitizer keeps a record of calls for each stack, and must be told which is running.
#ifdef __SANITIZE_THREAD__
void* new_record() { return __tsan_create_fiber(0); }
void drop_record(void* record) { __tsan_destroy_fiber(record); }
[[gnu::always_inline]] inline void swap_record(void*& other) {
  __tsan_switch_to_fiber(std::exchange(other, __tsan_get_current_fiber()), 0);
}
#else
void* new_record() { return nullptr; }
void drop_record(void*) {}
void swap_record(void*&) {}
#endif

constexpr size_t kGuardSize = 64 << 10;
constexpr size_t kManyIdleFibers = 2048;
// Beyond that, one in this many is destroyed as it finishes. Unmapping a stack holds up all the process's
// system threads, and a backlog of calls ends just when they have most to do.
constexpr unsigned kFinishesForEachDestroyed = 64;
constexpr size_t kAlwaysKept = 128;
constexpr int kGuardInstall = 102;  // MADV_GUARD_INSTALL, from Linux 6.13.
// On older kernels a guard costs two of a process's 65,530 mappings, so only this many stacks get one.
constexpr int kMostProtectedStacks = 24'000;

std::atomic<int> live_stacks = 0;
thread_local std::vector<std::unique_ptr<Fiber>> idle_fibers;
// The fewest idle fibers that there have been since the last `take_spare`.
thread_local size_t fewest_idle = 0;
thread_local unsigned surplus_finishes = 0;

// Room for stacks is mapped for many at once, since each mapping holds up all the process's system threads.
class StackRoom {
 public:
  ~StackRoom() {
    if (left_ > 0) munmap(start_, left_);
  }

  char* take() {
    if (left_ == 0) map_more();
    left_ -= kEach;
    return start_ + left_;
  }

 private:
  static constexpr size_t kEach = kGuardSize + kStackSize;
  static constexpr size_t kAtOnce = 32 * kEach;

  void map_more() {
    void* memory = mmap(nullptr, kAtOnce, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
    if (memory == MAP_FAILED) panic("no memory for a thread's stack");
    // A huge page would make several whole stacks resident.
    madvise(memory, kAtOnce, MADV_NOHUGEPAGE);
    start_ = static_cast<char*>(memory);
    left_ = kAtOnce;
  }

  char* start_ = nullptr;
  size_t left_ = 0;
};

char* map_stack() {
  thread_local StackRoom room;
  char* memory = room.take();
  const bool can_protect = ++live_stacks <= kMostProtectedStacks;
  if (madvise(memory, kGuardSize, kGuardInstall) != 0 && can_protect) mprotect(memory, kGuardSize, PROT_NONE);
  return memory + kGuardSize;
}

}  // namespace

Fiber::Fiber()
    : stack_(map_stack()),
      other_side_(context::make_fcontext(stack_ + kStackSize, kStackSize, enter)),
      other_record_(new_record()) {
  adopt_stack(stack_);
}

Fiber::~Fiber() {
  drop_record(other_record_);
  disown_stack(stack_);
  munmap(stack_ - kGuardSize, kGuardSize + kStackSize);
  --live_stacks;
}

Fiber& Fiber::take(Body body, void* argument) {
  if (idle_fibers.empty()) idle_fibers.push_back(std::make_unique<Fiber>());
  Fiber* fiber = idle_fibers.back().release();
  idle_fibers.pop_back();
  fewest_idle = std::min(fewest_idle, idle_fibers.size());
  fiber->body_ = body;
  fiber->argument_ = argument;
  return *fiber;
}

std::vector<std::unique_ptr<Fiber>> Fiber::take_spare() {
  const size_t unneeded = fewest_idle - std::min(fewest_idle, kAlwaysKept);
  const auto end = idle_fibers.begin() + static_cast<ptrdiff_t>((unneeded + 1) / 2);
  std::vector<std::unique_ptr<Fiber>> spare(std::make_move_iterator(idle_fibers.begin()),
                                            std::make_move_iterator(end));
  idle_fibers.erase(idle_fibers.begin(), end);
  fewest_idle = idle_fibers.size();
  return spare;
}

int Fiber::count() { return live_stacks; }

bool Fiber::resume() {
  void* saved = nullptr;
  swap_exceptions();
  leave_stack(&saved, stack_, kStackSize);
  const context::fcontext_t to = other_side_;
  swap_record(other_record_);
  other_side_ = context::jump_fcontext(to, this).fctx;
  reach_stack(saved, nullptr, nullptr);
  swap_exceptions();
  if (body_ != nullptr) return false;

  std::unique_ptr<Fiber> finished(this);
  if (idle_fibers.size() < kManyIdleFibers || ++surplus_finishes % kFinishesForEachDestroyed != 0)
    idle_fibers.push_back(std::move(finished));
  return true;
}

void Fiber::suspend() {
  void* saved = nullptr;
  leave_stack(&saved, caller_stack_, caller_stack_size_);
  const context::fcontext_t to = other_side_;
  swap_record(other_record_);
  other_side_ = context::jump_fcontext(to, nullptr).fctx;
  reach_stack(saved, &caller_stack_, &caller_stack_size_);
}

void Fiber::enter(context::transfer_t from) {
  auto& self = *static_cast<Fiber*>(from.data);
  reach_stack(nullptr, &self.caller_stack_, &self.caller_stack_size_);
  self.other_side_ = from.fctx;
  for (;;) {
    self.body_(self.argument_);
    self.body_ = nullptr;
    self.suspend();
  }
}

// Without this, a fiber that blocked in a `catch` would leave its exception to the next one to run.
void Fiber::swap_exceptions() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
}

}  // namespace wick
