// One request from Linux, which is answered exactly once.
//
// If its process is told to end, it is answered at once, and the work that it began carries on unheard: a
// change cannot be called back. So every answer says whether Linux took it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "mount/files/call.h"
#include "mount/fuse/fuse.h"
#include "mount/fuse/processes.h"
#include "wick/bytes.h"
#include "wick/error.h"
#include "wick/loop.h"
#include "wick/threads.h"

namespace wick::mount {

// For a call that publishes drafts. Silence does not show that it has failed for good, since a log is saved
// again later, and the servers may name the version of an earlier close.
Result<void> outcome_of_save(Result<void> saved);

class Request final : public Call {
 public:
  Request(Loop& loop, const Processes& processes, fuse_req_t request);
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  ~Request() override;

  pid_t thread() const override { return thread_; }
  uid_t user() const { return user_; }
  bool is_answered() const override { return unanswered_ == nullptr; }

  bool answer(std::string_view bytes = {});
  void answer_in_parts(std::span<const Bytes> parts);  // May block.
  template <typename Reply>
  bool answer_with(const Reply& reply) {
    return answer({reinterpret_cast<const char*>(&reply), sizeof reply});
  }

  // Runs a wait that any signal ends, as one for a lock. False if one did, and the wait has been cancelled.
  bool until_interrupted(const std::function<void()>& wait);

  bool see_through() override;

  Result<void> refuse(int error_number) override;
  void refuse(const Error& error);
  // For a refusal by number that is about to be made.
  void note_cause(const Error& error);
  // Why it was refused, if its program was given an error because no server answered, or had sound bytes.
  const std::optional<Error>& outage() const { return outage_; }

 private:
  void on_interrupt();

  Loop& loop_;
  const Processes& processes_;
  fuse_req_t unanswered_;
  pid_t thread_;
  uid_t user_;
  bool interruptible_ = true;
  std::optional<Error> outage_;
  std::optional<Timer> signal_check_;
  Signal interrupted_{loop_};
};

}  // namespace wick::mount
