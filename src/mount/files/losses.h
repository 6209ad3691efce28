// Who has changed a draft, and who has yet to hear that one was given up. The file goes on from its stored
// version then, so the error must stay with the handles.
#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "mount/files/openers.h"
#include "wick/error.h"

namespace wick::mount {

class Losses {
 public:
  // These are about the changes since the last save.
  void note_change(uint64_t handle, pid_t thread);
  void note_emptying(uint64_t handle) { emptiers_.insert(handle); }
  // Stores name no handle. So all are refused while one whose stores may be lost is open, until the file is
  // locked.
  Result<void> note_store();
  bool has_changed(uint64_t handle) const { return authors_.contains(handle) || emptiers_.contains(handle); }
  const std::set<pid_t>& writing_threads() const { return threads_; }
  void forget_changes();
  void released(uint64_t handle);

  // These three are for a draft that has been given up, and is still on its inode.
  void note_told(uint64_t handle) { told_.insert(handle); }
  // Whether an open handle has changed it in place, and so relies on its bytes.
  bool has_editor(const Openers& openers) const;
  // The draft leaves, and each handle that is open keeps the error.
  void hand_out(const Error& error, const Openers& openers);

  // An editor's later bytes would land in another version than its earlier ones, so it is refused from then
  // on. An appender is refused once.
  Result<void> check_write(uint64_t handle);
  // In these two every handle hears of the loss once, and an editor always.
  Result<void> check_sync(uint64_t handle);
  Result<void> check_close(uint64_t handle, const std::function<bool()>& is_heard_by_opener);
  // For an unlock by these processes.
  Result<void> check_unlock(const std::set<pid_t>& takers);
  // These processes have been shown the stored version. If they have locked this very file, an editor that
  // knows of its loss may start again.
  void note_lock(const std::set<pid_t>& takers, bool is_of_this_file);
  // Forgets the unheard loss of one of their handles that had only emptied the file, and gives that handle.
  std::optional<uint64_t> take_emptying(const std::set<pid_t>& takers);

 private:
  // In order of what they may have lost. The last two count as editors.
  enum class Role : uint8_t { bystander, mapper, appender, emptier, editor };
  struct Loss {
    Error error;
    pid_t opener = 0;
    Role role = Role::bystander;
    bool is_told = false;
  };
  Role role_of(uint64_t handle, const Openers& openers) const;
  Result<void> tell(uint64_t handle);

  std::set<uint64_t> authors_;
  std::set<uint64_t> emptiers_;
  bool has_stores_ = false;
  std::map<uint64_t, Error> lost_stores_;  // By the handles that may have made them.
  std::set<pid_t> threads_;
  std::set<uint64_t> told_;
  std::map<uint64_t, Loss> losses_;  // By handle.
};

}  // namespace wick::mount
