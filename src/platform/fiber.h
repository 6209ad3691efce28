// A stack and the switch to and from it. Fibers nest like calls: whoever resumes one continues when it
// suspends. Each system thread keeps its finished fibers for reuse, so starting one is only a switch.
#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <cstddef>
#include <memory>
#include <vector>

namespace wick {

class Fiber {
 public:
  using Body = void (*)(void* argument) noexcept;

  // A fiber that will run `body` when first resumed.
  static Fiber& take(Body body, void* argument);
  // Half of the finished fibers that this system thread has not needed since the last call. Any thread may
  // destroy them.
  static std::vector<std::unique_ptr<Fiber>> take_spare();
  // In the whole process, finished ones too.
  static int count();

  // Returns true if the body has returned, in which case the fiber must not be used again.
  bool resume();
  // From within the body: goes back to the caller of `resume`.
  void suspend();

  Fiber();
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

 private:
  // What the C++ runtime keeps for each system thread (Itanium ABI, `__cxa_eh_globals`).
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };

  static void enter(boost::context::detail::transfer_t from);
  void swap_exceptions();

  char* stack_;
  boost::context::detail::fcontext_t other_side_;
  void* other_record_;
  Body body_ = nullptr;
  void* argument_ = nullptr;
  Exceptions exceptions_;
  const void* caller_stack_ = nullptr;
  size_t caller_stack_size_ = 0;
};

}  // namespace wick
